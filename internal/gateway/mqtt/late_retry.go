package mqtt

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// A library can queue a retry request until it has read the answer to an earlier publish, and still write its PUBACKs.
// MQTT.js does so while it replays its unanswered publishes after a CONNACK. So the request can follow the PUBACK of
// the failed message, whose topic has gone on by then. The member keeps a copy, and the request makes it a dead letter.
//
// A PUBACK is early if its delivery precedes the answer to one of the client's publishes. Any other shows that the
// client has read all answers, and so has sent its queue. No delivery and no acknowledgment waits for any of this.
//
// MQTT.js drops its queue at a close. So if the client's last publish belongs to an earlier connection, an abnormal
// close also gives up the messages that it has acknowledged early since that replay began, unless a probe has
// confirmed its end (replay_probe.go).

const (
	// Beyond these limits of one member, the oldest copy is dropped, and its request is an error.
	maxEarlyPubackCount = maxInFlightCount
	maxEarlyPubackBytes = 4 << 20
)

type earlyPuback struct {
	packetID uint16
	message  *group.KeptMessage
}

// earlyPubacks is the part of a sharedMember that awaits late retry requests.
type earlyPubacks struct {
	// early is in the order of the PUBACKs. The last replayCount have arrived in the current replay.
	early                   []earlyPuback
	earlyBytes, replayCount int
	// flushedOrder is 0 after an early PUBACK, and window.lastOrder at the next one that is not. The queue can
	// follow that one within the same turn of the client's event loop, and precedes the PUBACK of any later delivery.
	flushedOrder uint64
}

// recordPuback precedes the acknowledgment of sent. isAnswered means that no publish of the client awaits its answer.
func (m *sharedMember) recordPuback(packetID uint16, sent *sentDelivery, isAnswered bool) {
	limits := &m.outbox.client.memberLimits
	switch {
	case limits.areRetriesDisabled:
		m.SetKeepsMessages(false)
		return
	case !isAnswered || sent.answerCount != limits.answerCount:
		m.flushedOrder = 0
		m.SetKeepsMessages(true)
	case len(m.early) > 0 && m.flushedOrder == 0:
		m.flushedOrder = m.outbox.window.lastOrder
		m.subscription.set.endReplay()
	case len(m.early) == 0 || sent.order > m.flushedOrder:
		m.earlyPubacks = earlyPubacks{}
		m.SetKeepsMessages(false)
		m.subscription.set.endReplay()
		return
	}
	message := m.GetKeptMessage(sent.cursorBefore.Sequence)
	if message == nil {
		return
	}
	m.early, m.earlyBytes = append(m.early, earlyPuback{packetID, message}), m.earlyBytes+message.CountBytes()
	for len(m.early) > maxEarlyPubackCount || (len(m.early) > 1 && m.earlyBytes > maxEarlyPubackBytes) {
		m.earlyBytes -= m.early[0].message.CountBytes()
		m.early[0], m.early = earlyPuback{}, m.early[1:]
	}
	if limits.replay == replayWithDuplicate && m.replayCount == 0 && isAnswered {
		m.outbox.sendProbe(limits.computeFirstProbeID())
	}
	if limits.replay != replayNone {
		m.replayCount = min(m.replayCount+1, len(m.early))
	}
}

// listKeptMessages implements group.JoinRequest.ListKeptMessages.
func (m *sharedMember) listKeptMessages(yield func(*group.KeptMessage) bool) {
	for _, next := range m.early {
		if !yield(next.message) {
			return
		}
	}
}

// recordPublish precedes the handling of each publish of a connection with a member.
func (s *subscriptionSet) recordPublish(request *packet.Publish) {
	isFromEarlierConnection := request.Duplicate
	if string(request.Topic) == retryTopic {
		packetID, _, isValid := parseRetryRequest(string(request.Payload))
		isFromEarlierConnection = isValid && !s.outbox.window.pool.hasDrawn(packetID)
	}
	switch limits := &s.client.memberLimits; {
	case request.QoS == 0 || !isFromEarlierConnection:
		s.endReplay()
	case request.Duplicate || limits.replay >= replayWithDuplicate:
		limits.replay = replayWithDuplicate
	default:
		limits.replay = replayWithoutDuplicate
	}
}

func (s *subscriptionSet) endReplay() {
	if s.client.memberLimits.replay != replayNone {
		for member := range s.listSharedMembers {
			member.replayCount = 0
		}
	}
	s.client.memberLimits.replay = replayNone
}

func (s *subscriptionSet) listSharedMembers(yield func(*sharedMember) bool) {
	for _, listed := range s.byID {
		if listed != nil && listed.member != nil && !yield(listed.member) {
			return
		}
	}
}

// giveUpAcknowledged takes a retry request for a delivery of this connection that has had its PUBACK.
func (s *subscriptionSet) giveUpAcknowledged(packetID uint16) *packet.Error {
	for m := range s.listSharedMembers {
		if index := slices.IndexFunc(m.early, func(next earlyPuback) bool { return next.packetID == packetID }); index >= 0 {
			m.GiveUpAcknowledged(m.early[index].message, true)
			m.earlyBytes -= m.early[index].message.CountBytes()
			m.early = slices.Delete(m.early, index, index+1)
			m.UpdateUsage()
			return nil
		}
	}
	s.client.ReportRefusal("a retry request that follows its PUBACK", fmt.Sprintf(
		"has acknowledged a failed message, which is not repeated: publish to %s at QoS 0, before the PUBACK", retryTopic))
	return packet.NewError(packet.ReasonImplementationError,
		"delivery %d cannot be repeated, because its PUBACK has preceded the request", packetID)
}

// dropEarlyPubacks precedes the close of the member.
func (m *sharedMember) dropEarlyPubacks() {
	if c := m.outbox.client; !c.hasDisconnectedNormally && c.memberLimits.replay != replayConfirmed {
		for _, unconfirmed := range m.early[len(m.early)-m.replayCount:] {
			m.GiveUpAcknowledged(unconfirmed.message, false)
		}
	}
	m.earlyPubacks = earlyPubacks{}
}
