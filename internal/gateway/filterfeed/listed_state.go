package filterfeed

import "github.com/hivelane/hivelane/internal/wire"

// A page lists a retained message that follows the cursor once that message has left the stream. A latest-only scan
// from that cursor returns the same message as expired state (expired_state.go). Neither read knows of the other, so
// the subscription remembers the latest-only messages of a shard's pages until its cursor has passed them all.

// maxListedCount limits the remembered messages of a node to about 40 MiB. On overflow, one can arrive twice.
const maxListedCount = 1 << 20

// listedState has the latest-only messages that the sink has taken from one shard's pages.
type listedState struct {
	positions map[wire.Position]struct{}
	// end follows those messages. It is zero until the pages have ended and the shard's feed is open.
	end wire.ShardCursor
}

// recordListedMessage follows the delivery of a page's message.
func (s *Subscription) recordListedMessage(index int, message *wire.RetainedMessage) {
	if s.latest == nil || !s.latest.filters.Matches(message.Topic) || s.feed.tier.listedCount >= maxListedCount {
		return
	}
	if s.listedStates == nil {
		s.listedStates = make(map[int]*listedState)
	}
	if s.listedStates[index] == nil {
		s.listedStates[index] = &listedState{positions: make(map[wire.Position]struct{})}
	}
	if !s.hasListed(index, message.Position) {
		s.listedStates[index].positions[message.Position] = struct{}{}
		s.feed.tier.listedCount++
	}
}

func (s *Subscription) hasListed(index int, position wire.Position) (isListed bool) {
	if listed := s.listedStates[index]; listed != nil {
		_, isListed = listed.positions[position]
	}
	return isListed
}

// releaseListedState follows the end of a shard's pages, and each move of its cursor without a message.
func (s *Subscription) releaseListedState(index int) {
	listed, shard := s.listedStates[index], &s.feed.shards[index]
	if listed == nil || s.cursors[index].isHeld || !shard.isOpen {
		return
	}
	if listed.end.Generation == 0 {
		listed.end = shard.getHead()
	}
	if listed.end.Compare(s.cursors[index].get()) <= 0 {
		s.deleteListedState(index)
	}
}

func (s *Subscription) deleteListedState(index int) {
	s.feed.tier.listedCount -= len(s.listedStates[index].positions)
	delete(s.listedStates, index)
}
