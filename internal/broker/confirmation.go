package broker

import (
	"bytes"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxConfirmationCount bounds the waiting requests. Further ones are refused, and egress repeats them.
	maxConfirmationCount = 1 << 18
	// confirmationTimeout covers a touch that was lost without a change of leader.
	confirmationTimeout = failover.ConfirmationTimeout
	// confirmationOverheadBytes estimates a confirmation with its request and its map entry, besides their names.
	confirmationOverheadBytes = 320
)

// confirmation is a request that waits until a touch of its topic, proposed after the request
// arrived, is applied here. The topic then has a record, and its head is no older than the request.
type confirmation struct {
	// peer is nil once the request is cancelled.
	peer link.Session
	// Exactly one of feed and fetch is set.
	feed  *wire.OpenFeed
	fetch *wire.Fetch
	topic []byte
	// principal is encoded, or empty.
	principal  []byte
	cookie     uint64
	proposedAt time.Duration
}

func (c *confirmation) countBytes() int64 {
	return int64(confirmationOverheadBytes + 2*len(c.topic) + len(c.principal))
}

type feedKey struct {
	peer  link.Session
	topic string
}

type confirmations struct {
	count      int
	lastCookie uint64
	// feeds finds a pending feed when its session closes or replaces it.
	feeds map[feedKey]*confirmation
	// command is scratch space.
	command []byte
}

func (s *shard) confirmFeed(peer link.Session, request *wire.OpenFeed) {
	if refused := s.admitSubscribe(request); refused.status != wire.StatusAcknowledged {
		if s.state.IsInheriting() {
			// The topic may exist in a part that has yet to arrive, so egress opens the feed again.
			feed{peer: peer, id: request.Feed}.sendClosed()
			return
		}
		peer.Send(&wire.FeedClosed{Feed: request.Feed, Refusal: refused.status, Principal: request.Principal, Detail: string(refused.detail)})
		return
	}
	retained := *request
	retained.Topic, retained.Principal = bytes.Clone(request.Topic), bytes.Clone(request.Principal)
	c := &confirmation{peer: peer, feed: &retained, topic: retained.Topic, principal: retained.Principal}
	s.broker.confirmations.feeds[feedKey{peer, string(c.topic)}] = c
	s.awaitConfirmation(c)
}

func (s *shard) confirmFetch(peer link.Session, request *wire.Fetch) {
	retained := *request
	retained.Topic = bytes.Clone(request.Topic)
	s.awaitConfirmation(&confirmation{peer: peer, fetch: &retained, topic: retained.Topic})
}

func (s *shard) awaitConfirmation(c *confirmation) {
	b := s.broker
	b.confirmations.count++
	b.memory.readerBytes += c.countBytes()
	if b.confirmations.count > maxConfirmationCount || b.isReserveExhausted() || s.group.IsDelegating() {
		s.finishConfirmation(c, false)
		return
	}
	s.awaited = append(s.awaited, c)
	s.updateReaders()
	s.proposeConfirmation(c)
}

func (s *shard) proposeConfirmation(c *confirmation) {
	c.cookie, c.proposedAt = s.proposeTouch(c.topic, c.principal), s.broker.clock.Now
}

// drawCookie returns the local time in nanoseconds, raised to make it unique.
func (c *confirmations) drawCookie(now time.Duration) uint64 {
	c.lastCookie = max(c.lastCookie+1, uint64(now))
	return c.lastCookie
}

// proposeTouch charges a new record to an encoded principal, unless that is empty.
func (s *shard) proposeTouch(name, principal []byte) (cookie uint64) {
	table := &s.broker.confirmations
	if len(principal) > 0 {
		table.command = wire.AppendChargedTouchCommand(table.command[:0], principal, name)
	} else {
		table.command = wire.AppendTouchCommand(table.command[:0], name)
	}
	cookie = table.drawCookie(s.broker.clock.Now)
	s.proposeControl(cookie, table.command)
	return cookie
}

// repeatConfirmations proposes the touches again, since the previous leader may have lost them.
func (s *shard) repeatConfirmations() {
	for _, c := range s.awaited {
		s.proposeConfirmation(c)
	}
}

func (s *shard) cancelConfirmation(peer link.Session, name []byte) {
	if len(s.awaited) == 0 {
		return
	}
	feeds := s.broker.confirmations.feeds
	if c := feeds[feedKey{peer, string(name)}]; c != nil {
		delete(feeds, feedKey{peer, string(name)})
		c.peer = nil
	}
}

// completeConfirmations answers the request with cookie, and fails the earlier ones, whose touches were lost.
func (s *shard) completeConfirmations(cookie uint64) {
	for len(s.awaited) > 0 && s.awaited[0].cookie <= cookie {
		c := s.popConfirmation()
		s.finishConfirmation(c, c.cookie == cookie)
	}
}

// failConfirmations refuses the requests that were proposed before a time.
func (s *shard) failConfirmations(proposedBefore time.Duration) {
	for len(s.awaited) > 0 && s.awaited[0].proposedAt < proposedBefore {
		s.finishConfirmation(s.popConfirmation(), false)
	}
}

func (s *shard) popConfirmation() *confirmation {
	c := s.awaited[0]
	s.awaited[0] = nil
	s.awaited = s.awaited[1:]
	if len(s.awaited) == 0 {
		s.awaited = nil
		s.updateReaders()
	}
	return c
}

func (s *shard) finishConfirmation(c *confirmation, isConfirmed bool) {
	b := s.broker
	b.confirmations.count--
	b.memory.readerBytes -= c.countBytes()
	switch {
	case c.peer == nil:
	case c.fetch != nil && isConfirmed:
		b.answerFetch(c.peer, c.fetch, true)
	case c.fetch != nil:
		sendFetchStatus(c.peer, c.fetch, wire.FetchUnavailable)
	default:
		delete(b.confirmations.feeds, feedKey{c.peer, string(c.topic)})
		if info, found := s.state.Lookup(c.topic); found && isConfirmed {
			s.openFeed(c.peer, c.feed, info)
		} else {
			feed{peer: c.peer, id: c.feed.Feed}.sendClosed()
		}
	}
}
