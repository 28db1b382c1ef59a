package egress

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// The relay tree has no cycle, because a node takes a child only while its own feed is open, and a
// node that has children opens its feed only on a broker.
const (
	// maxChildCount children on other hosts keep a relay's writes for one message within about 250 µs.
	maxChildCount = 16
	// maxChildQueuedBytes limits a child's link. On overflow its feed is closed, and it resumes from its cursor.
	maxChildQueuedBytes = 8 << 20
	// After maxRedirectionCount redirections or a failed relay's second nomination, a node insists on a broker.
	maxRedirectionCount = 8
	// relayTimeout is the longest wait for a link to a parent, and the longest time for which a relay
	// without a feed keeps its children.
	relayTimeout = 250 * time.Millisecond
	// parentRenewalInterval is well within the lifetime of an on-demand link.
	parentRenewalInterval = 10 * time.Second
)

type relayChild struct {
	peer link.Session
	feed uint64
}

// relayState is a topic's part in a relay tree.
type relayState struct {
	children []relayChild

	// parent is the relay that serves the feed or is being dialed, or 0.
	parent        wire.NodeID
	parentAddress string
	failedParent  wire.NodeID
	// redirectionCount is reset when the feed opens.
	redirectionCount int
	// waitingSince is the start of the dial, or of the time without a feed.
	waitingSince time.Duration
}

type relayTable struct {
	// topics have a relayState.
	topics  []*topic
	checkAt time.Duration
}

func (table *relayTable) getDeadline() time.Duration {
	if len(table.topics) == 0 {
		return stream.Never
	}
	return table.checkAt
}

func (t *topic) hasChildren() bool { return t.relay != nil && len(t.relay.children) > 0 }

func (t *topic) hasParent() bool { return t.relay != nil && t.relay.parent != 0 }

// selectFrameType returns relayType if the source is a relay.
func (t *topic) selectFrameType(brokerType, relayType wire.Type) wire.Type {
	if t.hasParent() {
		return relayType
	}
	return brokerType
}

func (r *relayState) iterateChildren(yield func(link.Session) bool) {
	for _, child := range r.children {
		if !yield(child.peer) {
			return
		}
	}
}

func (t *topic) mustOpenDirectly() bool {
	return t.hasChildren() || t.relay != nil && t.relay.redirectionCount > maxRedirectionCount
}

func (e *Egress) ensureRelayState(t *topic) *relayState {
	if t.relay == nil {
		t.relay = new(relayState)
		t.referenceCount++
		e.relays.topics = append(e.relays.topics, t)
	}
	return t.relay
}

func (e *Egress) noteRelayOutage(t *topic) {
	t.relay.waitingSince = e.clock.Now
	e.relays.checkAt = min(e.relays.checkAt, e.clock.Now+relayTimeout)
}

func (e *Egress) followRedirection(t *topic, parent wire.NodeID, address string) {
	relay := e.ensureRelayState(t)
	relay.redirectionCount++
	if parent == relay.failedParent || parent == e.links.GetSelf().ID {
		relay.redirectionCount = maxRedirectionCount + 1
	}
	if t.mustOpenDirectly() {
		e.leaveParent(t)
		return
	}
	relay.parent, relay.parentAddress = parent, address
	e.noteRelayOutage(t)
	e.checkParent(t)
}

func (e *Egress) leaveParent(t *topic) {
	e.closeFeed(t)
	t.relay.failedParent, t.relay.parent = t.relay.parent, 0
	e.openFeedAtBroker(t, t.head)
}

func (e *Egress) checkParent(t *topic) {
	relay := t.relay
	switch peer := e.links.GetPeer(relay.parent); {
	case t.getSource() == nil && peer != nil:
		e.openFeed(t, peer, t.head)
	case t.getSource() == nil && e.clock.Now-relay.waitingSince >= relayTimeout, t.getSource() != nil && t.getSource().IsClosed():
		e.logger.Debug("relay lost", "topic", t.name, "relay_id", relay.parent)
		e.leaveParent(t)
		return
	}
	e.links.Connect(relay.parent, relay.parentAddress)
}

func (e *Egress) checkRelays() {
	table, now := &e.relays, e.clock.Now
	if len(table.topics) == 0 || now < table.checkAt {
		return
	}
	checkAt := now + parentRenewalInterval
	table.topics = slices.DeleteFunc(table.topics, func(t *topic) bool {
		relay := t.relay
		if !t.isOpen && now-relay.waitingSince >= relayTimeout {
			t.closeChildren(func(relayChild) bool { return true })
		}
		t.closeChildren(func(child relayChild) bool { return child.peer.IsClosed() })
		e.closeTopicIfUnused(t)
		if t.name == "" || t.isOpen && !t.hasParent() && !t.hasChildren() {
			t.relay = nil
			e.topics.releaseReference(t)
			return true
		}
		if t.hasParent() {
			e.checkParent(t)
		}
		if timeoutAt := relay.waitingSince + relayTimeout; !t.isOpen && timeoutAt > now {
			checkAt = min(checkAt, timeoutAt)
		}
		return false
	})
	table.checkAt = checkAt
}

func (t *topic) closeChildren(shouldClose func(relayChild) bool) {
	t.relay.children = slices.DeleteFunc(t.relay.children, func(child relayChild) bool {
		if !shouldClose(child) {
			return false
		}
		child.peer.Send(&wire.FeedClosed{Feed: child.feed})
		return true
	})
}

func (t *topic) removeChild(peer link.Session) {
	if t.relay != nil {
		t.relay.children = slices.DeleteFunc(t.relay.children, func(child relayChild) bool { return child.peer == peer })
	}
}

func (t *topic) announceHead(child relayChild) {
	child.peer.Send(&wire.FeedOpened{Feed: child.feed, Cursor: t.head, Head: t.getNewestPosition()})
}

func (e *Egress) resumeRelay(t *topic, hasJumped bool) {
	t.relay.redirectionCount = 0
	if hasJumped {
		for _, child := range t.relay.children {
			t.announceHead(child)
		}
	}
}

// relayMessage forwards the message at the head.
func (e *Egress) relayMessage(t *topic, content []byte) {
	t.closeChildren(func(child relayChild) bool {
		if child.peer.CountQueuedBytes() > maxChildQueuedBytes {
			e.relays.checkAt = e.clock.Now
			return true
		}
		message := wire.FeedMessage{Feed: child.feed, Sequence: t.head.Sequence, Content: content}
		child.peer.Commit(message.Append(child.peer.Buffer(len(content))), stream.Immediate)
		return false
	})
}

func (e *Egress) handleOpenFeed(peer link.Session, body []byte) error {
	var open wire.OpenFeed
	if err := open.Decode(body); err != nil {
		return err
	}
	t := e.topics.byName[string(open.Topic)]
	if t != nil {
		t.removeChild(peer)
	}
	if t == nil || !t.isOpen {
		peer.Send(&wire.FeedClosed{Feed: open.Feed})
		return nil
	}
	relay := e.ensureRelayState(t)
	if !open.Direct {
		if next := e.links.ChooseRelay(peer, relay.iterateChildren, maxChildCount); next != nil {
			peer.Send(&wire.FeedClosed{Feed: open.Feed, Relay: next.GetInfo().ID, RelayAddress: next.GetInfo().Address})
			return nil
		}
	}
	child := relayChild{peer: peer, feed: open.Feed}
	relay.children = append(relay.children, child)
	t.announceHead(child)
	return nil
}

func (e *Egress) handleCloseFeed(peer link.Session, body []byte) error {
	var closing wire.CloseFeed
	if err := closing.Decode(body); err != nil {
		return err
	}
	if t := e.topics.byName[string(closing.Topic)]; t != nil {
		t.removeChild(peer)
		e.closeTopicIfUnused(t)
	}
	return nil
}
