package mqtt

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A shared subscription, $share/NAME/FILTER, is a member of a consumer group. The group has the cursors,
// so a session stores only the subscription, and joins again when it is resumed.

const (
	sharePrefix = "$share/"
	// A client with positions gets these user properties on a shared subscription's deliveries.
	propertyShard        = "shard"
	propertyFencingToken = "fencing_token"
	propertyAttempt      = "attempt"
)

func isShared(text string) bool { return strings.HasPrefix(text, sharePrefix) }

// readsAllShards reports whether the subscription to text costs work on every shard.
func readsAllShards(text string) bool { return isShared(text) || filter.HasWildcard(text) }

func splitShared(text string) (name, pattern string) {
	name, pattern, _ = strings.Cut(strings.TrimPrefix(text, sharePrefix), "/")
	return name, pattern
}

func (c *client) selectMemberCloseReason() group.CloseReason {
	if c.hasDisconnectedNormally {
		return group.Disconnected
	}
	reason := c.GetMemberCloseReason()
	if reason == group.ClosedByGateway && c.isTakenOver {
		// The worker has lost this connection, or has restarted.
		return group.Failed
	}
	return reason
}

// sharedMember is the group.Sink of a shared subscription.
type sharedMember struct {
	*group.Member
	subscription *subscription
	outbox       *outbox
	// patternCheck is set while the SUBACK waits for it.
	patternCheck *patternCheck
	// bufferedBytes is the member's part of subscriptionSet.memberBytes.
	bufferedBytes int32
	// message is set while it is being delivered. isOversize means that it exceeds the client's packet size.
	message    *wire.GroupMessage
	isOversize bool
	// hasExpired is set if its Message Expiry Interval has passed.
	hasExpired bool
	// sentSequence equals that of message once it awaits a PUBACK.
	sentSequence uint64
	// isRefused is set by each refusal of a message.
	isRefused bool
	earlyPubacks
}

func (s *subscriptionSet) joinGroup(joined *subscription) *packet.Error {
	name, pattern := splitShared(joined.filter)
	sink := &sharedMember{subscription: joined, outbox: s.outbox}
	// A SUBSCRIBE adds its subscription after the join, so one that is listed already comes from a stored session.
	isResumed := slices.Contains(s.byID, joined)
	member, refusal := s.client.JoinGroup(sink, group.JoinRequest{
		Filter: pattern, Name: name, Client: xxhash.Sum64(s.session.key), StartsAtEnd: true, LacksRecall: true,
		Timeout:           time.Duration(s.client.memberLimits.timeoutMillis) * time.Millisecond,
		MaxAttemptCount:   s.client.memberLimits.maxAttemptCount,
		ListKeptMessages:  sink.listKeptMessages,
		FindQueueProgress: sink.findQueueProgress, IsResumed: isResumed, Concurrency: int(s.client.memberLimits.concurrency),
	})
	if refusal == nil {
		sink.Member, joined.member = member, sink
		s.client.memberLimits.hasJoined = true
		member.SetKeepsMessages(!s.client.memberLimits.areRetriesDisabled) // Until a PUBACK that is not early.
		if s.client.memberLimits.areRetriesDisabled {
			member.DisableRetries()
		}
	} else if refusal.Status.IsTransient() {
		// No client repeats a refused SUBSCRIBE.
		s.client.disconnect(translateRefusal(refusal))
	}
	return translateRefusal(refusal)
}

// ConfirmJoin implements group.Sink.
func (m *sharedMember) ConfirmJoin() {
	if m.patternCheck != nil {
		m.patternCheck.isJoined = true
	} else if s := m.subscription; s.handleConfirmation != nil {
		m.outbox.client.server.schedule(0, s.handleConfirmation)
		s.handleConfirmation = nil
	}
}

// DeliverGroupMessage implements group.Sink.
func (m *sharedMember) DeliverGroupMessage(message *wire.GroupMessage) group.Outcome {
	s := m.subscription
	source := origin{subscription: s, kind: kindShared, cursorBefore: wire.Position{Sequence: message.Sequence}}
	next := delivery{origin: source, topic: message.Topic, position: message.Position, content: message.Content}
	switch {
	case s.holdCount > 0 || s.handleConfirmation != nil || m.outbox.client.IsClosed():
		return group.Refused
	case !m.outbox.hasTurn(s, s.turn):
		return m.block()
	case message.Gap == wire.GapNone:
	case m.outbox.client.sendsPositions:
		next = makeGapNotice(source, s.filter, message.Gap.String(), wire.Position{})
	default:
		if m.outbox.beginSessionLoss(s, message.Gap.String()); !m.outbox.loss.isSaved {
			return m.block()
		}
		return group.Completed
	}
	m.message = message
	m.sentSequence = 0
	m.isOversize, m.hasExpired = false, false
	isSent := m.outbox.sendDelivery(&next)
	m.message = nil
	switch {
	case !isSent:
		return m.block()
	case m.hasExpired:
		m.RecordExpiredMessage(message.Topic)
		if m.outbox.client.sendsPositions {
			// A retry takes credit, which may leave none for a successor that would end its run.
			if run := m.outbox.expiredRuns.findOpenRun(m.subscription); run != nil && message.Attempt > 1 {
				m.outbox.scheduleExpiryNotice(run, 0)
			}
			return group.Withheld
		}
		return group.Expired
	case m.isOversize:
		return group.TooLarge
	case m.sentSequence != message.Sequence:
		// The message went out at QoS 0.
		return group.Completed
	}
	return group.Sent
}

func (m *sharedMember) block() group.Outcome {
	m.isRefused = true
	m.outbox.requestTurn(m.subscription)
	return group.Refused
}

// resumeInTurn follows a result of the member's delivery, and precedes resumeDeliveries.
func (m *sharedMember) resumeInTurn() {
	if m.outbox.isEgressBlocked || m.outbox.backlog.hasTurns() {
		m.block()
	} else {
		m.Resume()
	}
}

// RecallShards implements group.Sink. MQTT cannot take back a delivery.
func (m *sharedMember) RecallShards(wire.ShardList) {}

// ReportOversizeMessage implements group.Sink.
func (m *sharedMember) ReportOversizeMessage(topic string, position wire.Position) {
	if m.outbox.client.sendsPositions && !m.outbox.client.IsClosed() {
		// The notice has no sequence, so its PUBACK acknowledges nothing in the group.
		m.outbox.queueNotice(makeGapNotice(origin{subscription: m.subscription, kind: kindShared}, topic, reasonTooLarge,
			position))
	}
}

// acknowledge follows the PUBACK of a kindShared delivery.
func (m *sharedMember) acknowledge(acknowledged *origin) {
	m.Acknowledge(acknowledged.cursorBefore.Sequence, acknowledged.cursorBefore.Sequence)
	m.resumeInTurn()
}

// resolveExpiredRun passes the result for the run's messages to the group.
func (m *sharedMember) resolveExpiredRun(run *expiredRun, outcome wire.GroupOutcome) {
	m.HandleResult(&wire.GroupResult{Outcome: outcome, FirstSequence: run.firstSequence, LastSequence: run.lastSequence})
}

// requestRetry counts a failed attempt for a kindShared delivery. Its PUBACK then has no effect.
func (m *sharedMember) requestRetry(failed *origin, delay time.Duration) {
	sequence := failed.cursorBefore.Sequence
	m.HandleResult(&wire.GroupResult{
		Outcome: wire.GroupFailed, FirstSequence: sequence, LastSequence: sequence,
		DelayMillis: uint32(delay.Milliseconds()), StartedSequence: sequence, IsSingle: true,
	})
	m.resumeInTurn()
}

func (m *sharedMember) appendProperties(properties packet.Properties) packet.Properties {
	if m.message == nil {
		return properties
	}
	s := m.outbox.client.server
	s.text = strconv.AppendUint(s.text[:0], uint64(m.message.Shard), 10)
	properties = properties.AddUser([]byte(propertyShard), s.text)
	s.text = wire.AppendPositionText(s.text[:0], m.message.Token)
	properties = properties.AddUser([]byte(propertyFencingToken), s.text)
	s.text = strconv.AppendUint(s.text[:0], uint64(m.message.Attempt), 10)
	return properties.AddUser([]byte(propertyAttempt), s.text)
}

// HandleGroupFailure implements group.Sink. MQTT cannot end one subscription, so the connection closes.
func (m *sharedMember) HandleGroupFailure(status wire.Status, detail string) {
	reason := packet.ReasonServerUnavailable
	if status == wire.StatusSubjectQuota {
		reason = packet.ReasonQuotaExceeded
	} else {
		// The client's next PUBACK then fails, so it does not run the deliveries that wait in its socket.
		stream.ResetOnClose(m.outbox.client.Conn)
	}
	m.outbox.client.disconnect(&packet.Error{Reason: reason, Detail: detail})
}

// UpdateUsage implements group.Sink.
func (m *sharedMember) UpdateUsage() {
	if m.outbox.client.IsClosed() {
		// After an UNSUBSCRIBE the connection no longer lists the member, which waits for its last PUBACKs.
		m.outbox.client.server.schedule(0, func() { m.Close(m.outbox.client.selectMemberCloseReason(), nil) })
		return
	}
	m.setBufferedBytes(m.CountBufferedBytes() + m.earlyBytes)
}

func (m *sharedMember) setBufferedBytes(byteCount int) {
	m.subscription.set.memberBytes += int32(byteCount) - m.bufferedBytes
	m.bufferedBytes = int32(byteCount)
	m.outbox.client.UpdateUsage()
}

// leave follows an UNSUBSCRIBE. The client still acknowledges what it has received, so nothing is repeated.
func (m *sharedMember) leave() {
	m.stopPatternCheck()
	m.Drain(func() { m.setBufferedBytes(0) })
}

func (s *subscriptionSet) listMembers() (members []*group.Member) {
	for member := range s.listSharedMembers {
		members = append(members, member.Member)
	}
	return members
}

// findQueueProgress implements group.JoinRequest.FindQueueProgress. A worker that has acknowledged a later delivery
// than the member's oldest has started that one too.
func (m *sharedMember) findQueueProgress() time.Duration {
	for _, sent := range m.outbox.window.inFlight {
		if sent.subscription == m.subscription && sent.order < m.outbox.acknowledgedOrder {
			return 0
		}
	}
	return m.outbox.acknowledgedAt
}
