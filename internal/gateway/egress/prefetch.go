package egress

import (
	"encoding/binary"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxPrefetchSubscriptionCount covers the usual topic. A larger one pays for its writes, not for misses.
	maxPrefetchSubscriptionCount = 4
	// subscriberPrefetchBytes covers a Subscriber and the first fields of the session that embeds it.
	subscriberPrefetchBytes = 128
)

// prefetchTopics is the link.Prefetcher of feed messages. It loads their topics, then the subscriptions
// that are not inline, and then the subscribers.
func (e *Egress) prefetchTopics(stage int, frames []wire.RawFrame) (hasNextStage bool) {
	if stage == 0 {
		e.upcoming = e.upcoming[:0]
		for _, frame := range frames {
			if frame.Type != wire.TypeFeedMessage || len(frame.Body) < 4 {
				continue
			}
			if t := e.topics.findSlot(binary.LittleEndian.Uint32(frame.Body)); t != nil {
				prefetch.Value(t)
				e.upcoming = append(e.upcoming, t)
			}
		}
		return len(e.upcoming) > 0
	}
	for _, t := range e.upcoming {
		for _, s := range t.subscriptions[:min(len(t.subscriptions), maxPrefetchSubscriptionCount)] {
			switch isInline := s == &t.inlineSubscriptions[0] || s == &t.inlineSubscriptions[1]; {
			case stage == 1 && !isInline:
				prefetch.Value(s)
			case stage == 2:
				prefetch.Prefix(s.subscriber, subscriberPrefetchBytes)
			}
		}
	}
	return stage < 2
}
