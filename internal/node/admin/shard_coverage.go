package admin

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// shardCoverage tracks the shards in the brokers' answers to one request. A shard can have no leader that answers, and
// a former leader can answer beside its successor.
type shardCoverage struct {
	answeredCount int
	ledShards     []wire.ShardID
}

// addAnswer takes a broker's number of completely read shards, and the shards that it led.
func (c *shardCoverage) addAnswer(answeredCount int, ledShards []wire.ShardID) {
	c.answeredCount += answeredCount
	c.ledShards = append(c.ledShards, ledShards...)
}

// countShards returns how many of shardCount shards have at least one answer, and how many have exactly one.
func (c *shardCoverage) countShards(shardCount int) (coveredCount, singleCount int) {
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(c.ledShards))))
	duplicateCount := len(c.ledShards) - distinctCount
	return max(c.answeredCount-duplicateCount, 0), max(c.answeredCount-2*duplicateCount, 0)
}
