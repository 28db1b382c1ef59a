package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A worker joins again only after its calls. Until then, it renews a running record on each of their shards, which
// extends the wait for an interrupted call (late_acknowledgment.go). The record expires if the worker dies.

const (
	runningRecordPrefix = "group/running/"
	// runningWriteTimeout ends the attempts of a write, which the worker's next renewal replaces.
	runningWriteTimeout = time.Second
	// maxRunningWritesPerShard, times the number of shards, limits a connection's writes per runningWriteTimeout.
	// Further ones are dropped.
	maxRunningWritesPerShard = 16
)

// RunningCallBudget counts one connection's recent writes of running records. The zero value has none.
type RunningCallBudget struct{ writeCount int }

func makeRunningKey(groupID string) []byte { return []byte(runningRecordPrefix + groupID) }

// RecordRunningCalls writes the running records of calls for an encoded principal, whose permission the caller has checked.
func (t *Groups) RecordRunningCalls(budget *RunningCallBudget, principal string, calls *wire.GroupRunningCalls) {
	write := wire.RecordCommand{
		Operation: wire.RecordPut, Key: makeRunningKey(ComputeID(calls.Filter, calls.Name)), Value: []byte{1},
		TimeToLiveMillis: min(max(uint64(calls.DurationMillis), 1), uint64(wire.MaxRunningCallsDuration.Milliseconds())),
	}
	setOwner(&write, principal)
	command, writeCount, isAbandoned := write.Append(nil), 0, false
	for shard := range calls.Shards.All {
		if int(shard) < t.shardCount && budget.writeCount < maxRunningWritesPerShard*t.shardCount {
			writeCount++
			budget.writeCount++
			t.propose(shard, command, &isAbandoned, func(result) {})
		}
	}
	if writeCount > 0 {
		t.schedule(runningWriteTimeout, func() {
			isAbandoned = true
			budget.writeCount -= writeCount
		})
	}
}
