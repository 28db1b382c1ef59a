package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/broker/topic"
)

// Shard keys cannot be changed, so a poor one must show under a test's load, long before its shard fills a core.
const (
	// A shard is hot if it stores hotShardRatio times the message bytes of this broker's median replica.
	hotShardRatio = 10
	// minHotShardBytes gives the search for the cause 128 samples.
	minHotShardBytes = 1 << 20
)

// listShardKeyProblems names the shard key that makes this broker's largest led shard hot, if there is one.
func (b *Broker) listShardKeyProblems() []problem.Problem {
	if b.cluster.ShardKeys.IsZero() {
		return nil
	}
	var largest *shard
	var sizes []int64
	for _, s := range b.shards {
		if s == nil {
			continue
		}
		sizes = append(sizes, s.state.CountStreamBytes())
		if s.group.IsLeader() && (largest == nil || s.state.CountStreamBytes() > largest.state.CountStreamBytes()) {
			largest = s
		}
	}
	if largest == nil {
		return nil
	}
	slices.Sort(sizes)
	if largest.state.CountStreamBytes() < max(hotShardRatio*sizes[(len(sizes)-1)/2], minHotShardBytes) {
		return nil
	}
	prefix := largest.findDominantPrefix()
	if prefix == "" {
		return nil
	}
	key, _ := b.cluster.ShardKeys.Match([]byte(prefix))
	return []problem.Problem{problem.New(problem.HotShard,
		"the shard key %q puts all topics of %q on shard %d, which has over %d times the usual load and cannot use "+
			"more than one core; spread those topics over more prefixes, or create the cluster with a longer key",
		key, prefix+"/#", largest.id, hotShardRatio)}
}

// findDominantPrefix returns the match of a shard key that has brought most of the shard's message bytes there, or "".
// The prefix's largest topic does not count, since that would be on one shard without the key too.
func (s *shard) findDominantPrefix() string {
	topicBytes := map[string]int64{}
	var totalBytes int64
	s.state.VisitUsage(func(sample topic.UsageSample) {
		if sample.Kind == topic.UsageMessages {
			topicBytes[string(sample.Topic)] += sample.ByteCount
			totalBytes += sample.ByteCount
		}
	})
	prefixBytes, largestTopicBytes := map[string]int64{}, map[string]int64{}
	for name, byteCount := range topicBytes {
		if key, prefix := s.broker.cluster.ShardKeys.Match([]byte(name)); key != "" {
			prefixBytes[string(prefix)] += byteCount
			largestTopicBytes[string(prefix)] = max(largestTopicBytes[string(prefix)], byteCount)
		}
	}
	for prefix, byteCount := range prefixBytes {
		// At most one prefix has more than half, so the order of the map has no effect.
		if byteCount-largestTopicBytes[prefix] > totalBytes/2 {
			return prefix
		}
	}
	return ""
}
