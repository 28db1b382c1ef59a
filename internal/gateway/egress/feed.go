package egress

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const latencySampleInterval = 16

// openFeedAtBroker leaves the feed closed if the shard has no source; a route change then opens it.
func (e *Egress) openFeedAtBroker(t *topic, after wire.Position) {
	if source := e.reader.GetSource(t.shard); source != nil {
		e.openFeed(t, source, after)
	}
}

func (e *Egress) openFeed(t *topic, source link.Session, after wire.Position) {
	e.closeFeed(t)
	e.topics.assignFeed(t, source)
	frame := wire.OpenFeed{
		Feed: t.feed, After: after, Direct: e.mustOpenDirectly(t), Topic: e.topics.getName(t),
		Principal: e.borrowPrincipal(t),
	}
	frameType := e.selectFrameType(t, wire.TypeOpenFeed, wire.TypeOpenRelayFeed)
	source.Commit(frame.AppendAs(source.Buffer(len(frame.Topic)+len(frame.Principal)), frameType), stream.Immediate)
}

func (e *Egress) closeFeed(t *topic) {
	if source := e.topics.getSource(t); source != nil && !source.IsClosed() {
		frame := wire.CloseFeed{Topic: e.topics.getName(t)}
		frameType := e.selectFrameType(t, wire.TypeCloseFeed, wire.TypeCloseRelayFeed)
		source.Commit(frame.AppendAs(source.Buffer(len(frame.Topic)), frameType), stream.Immediate)
	}
	e.forgetFeed(t)
}

// forgetFeed records that the source has ended the feed.
func (e *Egress) forgetFeed(t *topic) {
	if t.isOpen && t.relay != 0 {
		e.noteRelayOutage(t)
	}
	t.isOpen = false
	e.topics.unassignFeed(t)
}

func (e *Egress) handleFeedOpened(peer link.Session, body []byte) error {
	var opened wire.FeedOpened
	if err := opened.Decode(body); err != nil {
		return err
	}
	t := e.topics.findFeed(opened.Feed)
	if t == nil {
		return nil
	}
	if opened.Cursor.Epoch < max(t.head.Epoch, 1) {
		e.closeFeed(t)
		e.retryFeed(t, peer)
		return nil
	}
	t.isOpen, t.isLeaderless = true, false
	t.sourceSequence, t.announcedSequence = opened.Cursor.Sequence, opened.Head.Sequence
	hasJumped := t.head.Before(opened.Cursor)
	if hasJumped {
		t.head = opened.Cursor
	}
	if t.relay != 0 {
		e.resumeRelay(t, hasJumped)
	}
	e.visitTopic(t)
	return nil
}

func (e *Egress) handleFeedClosed(peer link.Session, body []byte) error {
	var closed wire.FeedClosed
	if err := closed.Decode(body); err != nil {
		return err
	}
	if t := e.topics.findFeed(closed.Feed); t != nil {
		e.forgetFeed(t)
		switch {
		case closed.Relay != 0:
			e.followRedirection(t, closed.Relay, closed.RelayAddress)
		case closed.Refusal != wire.StatusAcknowledged:
			e.refuseSubscriptions(t, &closed)
		default:
			e.retryFeed(t, peer)
		}
	}
	return nil
}

func (e *Egress) retryFeed(t *topic, failedSource link.Session) {
	if e.hasParent(t) {
		e.leaveParent(t)
	} else {
		e.noteRefusal(t.shard, failedSource)
	}
}

func (e *Egress) handleFeedMessage(peer link.Session, body []byte) error {
	var message wire.FeedMessage
	if err := message.Decode(body); err != nil {
		return err
	}
	t := e.topics.findFeed(message.Feed)
	switch {
	case t == nil:
	case !t.isOpen || message.Sequence != t.sourceSequence+1:
		e.logger.Warn("feed out of sequence", "topic", string(e.topics.getName(t)), "source", peer.GetInfo().Name,
			"sequence", message.Sequence, "expected", t.sourceSequence+1)
		e.closeFeed(t)
		e.retryFeed(t, peer)
	default:
		t.sourceSequence = message.Sequence
		if message.Sequence > t.head.Sequence {
			e.sampleMessage(t, message.Content)
			e.distributeMessage(t, message.Content)
		}
	}
	return nil
}

func (e *Egress) sampleMessage(t *topic, encodedContent []byte) {
	e.receivedCount++
	// The age of a message from before the feed's opening is the time for which a subscriber was away.
	if e.receivedCount%latencySampleInterval == 0 && t.sourceSequence > t.announcedSequence {
		e.statistics.DeliveryLatency.Observe(time.Duration(e.clock.UnixMicro-wire.ReadTimestamp(encodedContent)) * time.Microsecond)
	}
}

// distributeMessage advances the head by one message.
func (e *Egress) distributeMessage(t *topic, content []byte) {
	previousHead := t.head
	t.head.Sequence++
	if t.relay != 0 {
		e.relayMessage(t, content)
	}
	if t.isHot() {
		e.recordMessage(t, previousHead, content)
		e.scheduleSweep(t)
		return
	}
	for _, index := range e.topics.listSubscriptions(t) {
		s := e.getSubscription(index)
		if s.lag != 0 || (s.cursor == previousHead && s.isConfirmed && e.deliverMessage(s, content)) {
			continue
		}
		if s.cursor.Before(t.head) {
			e.beginLag(s)
		}
	}
	if t.laggingCount > 0 {
		e.recordMessage(t, previousHead, content)
	} else if t.history != 0 && !t.isSweeping {
		e.topics.histories.release(&t.history)
	}
}

// deliverMessage passes the message after the cursor, and reports whether the sink took it.
func (e *Egress) deliverMessage(s *Subscription, content []byte) bool {
	subscriber := e.getSubscriber(s)
	if subscriber.isBlocked || !subscriber.Sink.DeliverMessage(s, s.cursor.Sequence+1, content) {
		subscriber.isBlocked = true
		return false
	}
	s.cursor.Sequence++
	e.statistics.DeliveredCount++
	return true
}
