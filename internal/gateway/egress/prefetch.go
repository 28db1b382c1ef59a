package egress

import (
	"encoding/binary"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// topicPrefetchBytes covers what a live message needs of a topic.
	topicPrefetchBytes = unsafe.Offsetof(topic{}.shardIndex)
	// subscriberPrefetchBytes covers a Subscriber and the first fields of the session that embeds it.
	subscriberPrefetchBytes = 128
	// sweptPrefetchBytes also covers what a delivery counts. A swept session is rarely in the cache.
	sweptPrefetchBytes = 320
	// sweepPrefetchDistance is the number of visits that take as long as a cache miss.
	sweepPrefetchDistance = 2
)

// prefetchTopics is the link.Prefetcher of feed messages. It loads their topics, then the subscriptions that are not
// embedded, and then the subscribers. A topic whose list has spilled pays for its writes, not for misses.
func (e *Egress) prefetchTopics(stage int, frames []wire.RawFrame) (hasNextStage bool) {
	if stage == 0 {
		e.upcoming = e.upcoming[:0]
		for _, frame := range frames {
			if frame.Type != wire.TypeFeedMessage || len(frame.Body) < 4 {
				continue
			}
			if index := slot[topic](binary.LittleEndian.Uint32(frame.Body)); e.topics.contains(index) {
				prefetch.Prefix(e.topics.get(index), topicPrefetchBytes)
				e.upcoming = append(e.upcoming, e.topics.get(index))
			}
		}
		return len(e.upcoming) > 0
	}
	for _, t := range e.upcoming {
		if t.subscriptionCount > inlineSubscriptionCount {
			continue
		}
		for _, index := range t.inlineSubscriptions[:t.subscriptionCount] {
			switch isEmbedded := index&embeddedSlotFlag != 0; {
			case stage == 1 && !isEmbedded:
				prefetch.Value(e.subscriptions.get(index))
				hasNextStage = true
			case (stage == 1) == isEmbedded:
				prefetch.Prefix(e.getSubscriber(e.getSubscription(index)), subscriberPrefetchBytes)
			}
		}
	}
	return hasNextStage
}

// prefetchSweep loads what the next visits of a topic's sweep need: a subscription, and an earlier one's subscriber.
func (e *Egress) prefetchSweep(t *topic) {
	if index := t.sweepCount - 2*sweepPrefetchDistance; index >= 0 {
		prefetch.Value(e.getTopicSubscription(t, index))
	}
	if index := t.sweepCount - sweepPrefetchDistance; index >= 0 {
		prefetch.Prefix(e.getSubscriber(e.getTopicSubscription(t, index)), sweptPrefetchBytes)
	}
}
