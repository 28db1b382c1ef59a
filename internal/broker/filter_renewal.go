package broker

import "slices"

// A filter keeps the epochs of the idle topics that it matches, by the touches that a subscription to each would cause.
// It can match any number of topics that never get another message, so a shard renews only those in its first slots.
const (
	// maxRenewedTopicCount limits a shard's touches. The renewed records take at most 1/renewalMemoryDivisor of the memory limit.
	maxRenewedTopicCount = 128
	renewalMemoryDivisor = 64
	// maxRenewalVisitCount bounds the pause of one step.
	maxRenewalVisitCount = 256
)

// renewalPass is the progress of one pass over a shard's topics.
type renewalPass struct {
	nextSlot, topicCount int
	byteCount            int64
}

// renewFilterMatches visits each topic about twice per refresh interval.
func (s *shard) renewFilterMatches() {
	if s.filterFeedCount == 0 {
		return
	}
	b, pass := s.broker, &s.renewal
	stepCount := int(b.sweep.refreshInterval / 2 / sweepPeriod)
	limitBytes := b.config.MemoryLimitBytes / renewalMemoryDivisor / int64(len(b.shards))
	for range min(s.state.CountTopics()/stepCount+1, maxRenewalVisitCount) {
		record, found := s.state.FindNextTopic(pass.nextSlot)
		if !found || pass.topicCount == maxRenewedTopicCount || pass.byteCount >= limitBytes {
			*pass = renewalPass{}
			return
		}
		pass.nextSlot = record.Slot + 1
		// A record without stored messages counts even if it is not due, since it may have been renewed.
		isDue := s.isTouchDue(record.Info)
		if record.Head.Sequence == 0 || record.HasStoredMessage && !isDue || !s.hasMatchingFilterFeed(record.Name) {
			continue
		}
		pass.topicCount++
		pass.byteCount += record.ByteCount
		if isDue {
			s.proposeTouch(record.Name, nil)
		}
	}
}

func (s *shard) hasMatchingFilterFeed(name []byte) bool {
	table := &s.broker.filters
	table.matches = table.trie.AppendMatches(table.matches[:0], name)
	return slices.ContainsFunc(table.matches, func(f *filterFeed) bool {
		_, found := f.findShard(s.id)
		return found
	})
}
