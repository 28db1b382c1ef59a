package mqtt

import (
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// Paho Python sends its queued publishes when it has handled the CONNACK, and a new publish at once. So the first
// publishes of a connection can overtake older ones. If they were stored, the shard would refuse the lower counters,
// and Paho reports a refusal as a success.
//
// If the first counter skips some (counter_sequence.go), its publish therefore waits in the driver's buffer while the
// connection is read on, and those with lower counters are moved ahead of it. The acknowledgment of a delivery follows
// the queue, and so ends the wait. A server cannot ask for such a packet (journal/mqtt-overtaking.md), so the wait also
// has a timeout.
//
// Invariants:
//   - Two publishes of a topic change their order only if the shard would otherwise refuse the second.
//   - No publish passes a SUBSCRIBE or an UNSUBSCRIBE.

const (
	// overtakingWindow is the time after the CONNACK in which the first counter may be ahead of a queue.
	overtakingWindow = time.Second
	// The queue follows within a round trip. The wait for it lasts for minQueueTimeout plus the time that the connection
	// took to its CONNECT, which includes a round trip unless plain TCP passes through a proxy.
	minQueueTimeout = 150 * time.Millisecond
	maxQueueTimeout = 750 * time.Millisecond
)

// publishSorter is the state of a connection from its CONNACK until no overtaken publish is expected.
type publishSorter struct {
	inbox *inbox
	// deadline ends the overtakingWindow, or later the wait. That starts anew with each overtaken publish.
	deadline time.Duration
	// heldCounter is that of the publish that waits, or 0. heldBytes covers it and the packets that stay behind it.
	heldCounter uint64
	heldBytes   int
	// heldTopics has the topic hashes of the held publishes. A value is true if one of them has no counter.
	heldTopics map[uint64]bool
	hasTimer   bool
}

// startSorting follows the CONNACK. A client that starts clean, keeps no session and awaits its CONNACK has no queue.
func (i *inbox) startSorting() {
	mayHaveQueue := !i.client.hasCleanStart || i.session.wasPersistent || i.decoder.mayBePipelined()
	if i.client.version == packet.Version5 && mayHaveQueue {
		i.decoder.sorter = &publishSorter{inbox: i, deadline: i.client.server.clock.Now + overtakingWindow}
	}
}

// sortInput moves the passing packets to the start of data, and reports whether its first packet has to wait.
func (s *publishSorter) sortInput(data []byte) (mustWait bool) {
	client := s.inbox.client
	now := client.server.clock.Now
	timeout := min(minQueueTimeout+time.Duration(client.setupMillis)*time.Millisecond, maxQueueTimeout)
	var first packet.Publish
	raw, packetBytes, _ := packet.Split(data, client.server.maxPacketBytes)
	if packetBytes > 0 && followsQueue(raw.Type) {
		s.stop()
	}
	if packetBytes == 0 || raw.Type != packet.TypePublish || first.Decode(raw, client.version) != nil {
		return false
	}
	switch counter := s.findCounter(&first); {
	case counter == 0:
		return false
	case counter+1 < s.heldCounter:
		s.deadline = now + timeout
		return false
	case counter < s.heldCounter, client.expiredToken != nil:
		s.stop()
		return false
	case s.heldCounter != 0:
	case hasNoQueuedPredecessor(counter, first.Duplicate), s.inbox.isNextCounter(&first, counter):
		s.stop()
		return false
	case first.QoS == 0:
		return false // Its client would not repeat it after a close.
	default:
		s.heldTopics = make(map[uint64]bool)
		if s.heldCounter = counter; now < s.deadline {
			s.deadline = now + timeout
		}
		// The wait must not make a packet that preceded the CONNACK count as a confirmation of the session.
		if d := s.inbox.decoder; s.inbox.session.mayPrecedeConnack(packet.TypePublish, d.mayBePipelined()) {
			d.pipelinedBytes = max(d.pipelinedBytes, int32(len(data)))
		}
	}
	switch movedBytes, canWait := s.movePassingPackets(data); {
	case canWait && movedBytes > 0:
		return s.sortInput(data)
	case canWait && now < s.deadline:
		s.scheduleTimeout()
		return true
	}
	s.stop()
	return false
}

// followsQueue reports whether a client sends such a packet only after its queue, if at all.
func followsQueue(packetType packet.Type) bool {
	switch packetType {
	case packet.TypePuback, packet.TypePubrec, packet.TypePubcomp, packet.TypeDisconnect:
		return true
	default:
		return false
	}
}

func (s *publishSorter) stop() { s.inbox.decoder.sorter = nil }

// stopIfExpired follows a read that has left no input. The gateway may have read that input late, so it is sorted even
// after the deadline.
func (s *publishSorter) stopIfExpired() {
	if s.inbox.client.server.clock.Now >= s.deadline {
		s.stop()
	}
}

// findCounter returns 0 unless the client has chosen a valid counter for request.
func (s *publishSorter) findCounter(request *packet.Publish) uint64 {
	if !s.inbox.isNamedPublish(request) {
		return 0
	}
	text, _ := request.Properties.FindUser(propertyCounter)
	if counter, err := strconv.ParseUint(string(text), 10, 64); err == nil {
		return counter
	}
	return 0
}

// movePassingPackets examines the packets after heldBytes. data starts with the held publish.
func (s *publishSorter) movePassingPackets(data []byte) (movedBytes int, canWait bool) {
	var passing []byte
	for canWait = true; canWait; {
		rest := data[s.heldBytes+len(passing):]
		raw, packetBytes, err := packet.Split(rest, s.inbox.client.server.maxPacketBytes)
		if packetBytes == 0 {
			canWait = err == nil
			break
		}
		var isPassing bool
		if isPassing, canWait = s.classifyPacket(raw); isPassing {
			passing = append(passing, rest[:packetBytes]...)
			continue
		}
		s.heldBytes += copy(data[s.heldBytes:], rest[:packetBytes])
		canWait = canWait && s.heldBytes < maxBufferedBytes
	}
	if len(passing) > 0 {
		copy(data[len(passing):], data[:s.heldBytes])
	}
	return copy(data, passing), canWait
}

// classifyPacket returns canBePassed = false for a packet that follows the queue, or on which the later packets
// depend: a token refresh, a retry request, a topic alias or an error.
func (s *publishSorter) classifyPacket(raw packet.Packet) (isPassing, canBePassed bool) {
	if raw.Type != packet.TypePublish {
		// A queued request's reply may need the subscription.
		return raw.Type == packet.TypeSubscribe || raw.Type == packet.TypeUnsubscribe, !followsQueue(raw.Type)
	}
	var request packet.Publish
	err := request.Decode(raw, s.inbox.client.version)
	if err != nil || string(request.Topic) == tokenTopic || string(request.Topic) == retryTopic {
		return false, false
	}
	if _, hasAlias := request.Properties.Find(packet.TopicAlias); hasAlias {
		return false, false
	}
	counter, topicHash := s.findCounter(&request), xxhash.Sum64(request.Topic)
	hasUnnamedPublish, isTopicHeld := s.heldTopics[topicHash]
	if _, hasCounter := request.Properties.FindUser(propertyCounter); hasCounter {
		isPassing = counter != 0 && counter < s.heldCounter && !hasUnnamedPublish
	} else {
		// Its client would not repeat it after a close.
		isPassing = request.QoS == 0 && !isTopicHeld
	}
	if !isPassing {
		s.heldTopics[topicHash] = hasUnnamedPublish || counter == 0
	}
	return isPassing, len(s.heldTopics) < maxPendingAckCount
}

// scheduleTimeout has the driver offer the held input again at the deadline.
func (s *publishSorter) scheduleTimeout() {
	if s.hasTimer {
		return
	}
	s.hasTimer = true
	client := s.inbox.client
	client.server.schedule(s.deadline-client.server.clock.Now, func() {
		s.hasTimer = false
		if s.inbox.decoder.sorter != nil && !client.IsClosed() {
			client.PauseProposals()
			client.ResumeProposals()
		}
	})
}
