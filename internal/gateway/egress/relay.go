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
	// wasOutlier is link.Manager.IsOutlier as of the last check.
	wasOutlier bool
}

func (table *relayTable) getDeadline() time.Duration {
	if len(table.topics) == 0 {
		return stream.Never
	}
	return table.checkAt
}

// getRelay returns nil for a topic outside of a relay tree.
func (e *Egress) getRelay(t *topic) *relayState { return e.topics.relays.load(t.relay) }

func (e *Egress) hasChildren(t *topic) bool { return t.relay != 0 && len(e.getRelay(t).children) > 0 }

func (e *Egress) hasParent(t *topic) bool { return t.relay != 0 && e.getRelay(t).parent != 0 }

// selectFrameType returns relayType if the source is a relay.
func (e *Egress) selectFrameType(t *topic, brokerType, relayType wire.Type) wire.Type {
	if e.hasParent(t) {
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

func (e *Egress) mustOpenDirectly(t *topic) bool {
	return e.hasChildren(t) || (t.relay != 0 && e.getRelay(t).redirectionCount > maxRedirectionCount)
}

func (e *Egress) ensureRelayState(t *topic) *relayState {
	if t.relay == 0 {
		t.relay = e.topics.relays.allocate(new(relayState))
		t.referenceCount++
		e.relays.topics = append(e.relays.topics, t)
	}
	return e.getRelay(t)
}

func (e *Egress) noteRelayOutage(t *topic) {
	e.getRelay(t).waitingSince = e.clock.Now
	e.relays.checkAt = min(e.relays.checkAt, e.clock.Now+relayTimeout)
}

func (e *Egress) followRedirection(t *topic, parent wire.NodeID, address string) {
	relay := e.ensureRelayState(t)
	relay.redirectionCount++
	if parent == relay.failedParent || parent == e.links.GetSelf().ID {
		relay.redirectionCount = maxRedirectionCount + 1
	}
	if e.mustOpenDirectly(t) {
		e.leaveParent(t)
		return
	}
	relay.parent, relay.parentAddress = parent, address
	e.noteRelayOutage(t)
	e.checkParent(t)
}

func (e *Egress) leaveParent(t *topic) {
	e.closeFeed(t)
	relay := e.getRelay(t)
	relay.failedParent, relay.parent = relay.parent, 0
	e.openFeedAtBroker(t, t.head)
}

func (e *Egress) checkParent(t *topic) {
	relay := e.getRelay(t)
	switch peer, source := e.links.GetPeer(relay.parent), e.topics.getSource(t); {
	case peer != nil && peer.IsQuarantined():
		e.leaveParent(t)
		return
	case source == nil && peer != nil:
		e.openFeed(t, peer, t.head)
	case source == nil && e.clock.Now-relay.waitingSince >= relayTimeout, source != nil && source.IsClosed():
		e.logger.Debug("relay lost", "topic", string(e.topics.getName(t)), "relay_id", relay.parent)
		e.leaveParent(t)
		return
	}
	e.links.Connect(relay.parent, relay.parentAddress)
}

// canServeChild is false if this node is slow and peer has a faster path. A node on the same host has none.
func (e *Egress) canServeChild(peer link.Session) bool {
	return !peer.IsClosed() && (!e.links.IsOutlier() || peer.GetInfo().SharesMachineWith(new(e.links.GetSelf())))
}

func (e *Egress) checkRelays() {
	table, now := &e.relays, e.clock.Now
	if len(table.topics) == 0 || (now < table.checkAt && table.wasOutlier == e.links.IsOutlier()) {
		return
	}
	table.wasOutlier = e.links.IsOutlier()
	checkAt := now + parentRenewalInterval
	table.topics = slices.DeleteFunc(table.topics, func(t *topic) bool {
		relay := e.getRelay(t)
		if !t.isOpen && now-relay.waitingSince >= relayTimeout {
			e.closeChildren(t, func(relayChild) bool { return true })
		}
		e.closeChildren(t, func(child relayChild) bool { return !e.canServeChild(child.peer) })
		e.closeTopicIfUnused(t)
		if t.isClosed() || (t.isOpen && !e.hasParent(t) && !e.hasChildren(t)) {
			e.topics.relays.release(&t.relay)
			e.topics.releaseReference(t)
			return true
		}
		if e.hasParent(t) {
			e.checkParent(t)
		}
		if timeoutAt := relay.waitingSince + relayTimeout; !t.isOpen && timeoutAt > now {
			checkAt = min(checkAt, timeoutAt)
		}
		return false
	})
	table.checkAt = checkAt
}

func (e *Egress) closeChildren(t *topic, shouldClose func(relayChild) bool) {
	relay := e.getRelay(t)
	relay.children = slices.DeleteFunc(relay.children, func(child relayChild) bool {
		if !shouldClose(child) {
			return false
		}
		child.peer.Send(&wire.FeedClosed{Feed: child.feed})
		return true
	})
}

func (e *Egress) removeChild(t *topic, peer link.Session) {
	if relay := e.getRelay(t); relay != nil {
		relay.children = slices.DeleteFunc(relay.children, func(child relayChild) bool { return child.peer == peer })
	}
}

func (t *topic) announceHead(child relayChild) {
	child.peer.Send(&wire.FeedOpened{Feed: child.feed, Cursor: t.head, Head: t.getNewestPosition()})
}

func (e *Egress) resumeRelay(t *topic, hasJumped bool) {
	e.getRelay(t).redirectionCount = 0
	if hasJumped {
		for _, child := range e.getRelay(t).children {
			t.announceHead(child)
		}
	}
}

// relayMessage forwards the message at the head.
func (e *Egress) relayMessage(t *topic, content []byte) {
	e.closeChildren(t, func(child relayChild) bool {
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
	t := e.topics.findName(open.Topic)
	if t != nil {
		e.removeChild(t, peer)
	}
	if t == nil || !t.isOpen || !e.canServeChild(peer) {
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
	if t := e.topics.findName(closing.Topic); t != nil {
		e.removeChild(t, peer)
		e.closeTopicIfUnused(t)
	}
	return nil
}
