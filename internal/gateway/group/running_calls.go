package group

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A worker joins again only after its calls. Until then, it renews a running record on each of their shards, which
// extends the wait for an interrupted call (late_acknowledgment.go) and delays a takeover. The record expires if the worker dies.

const (
	runningRecordPrefix = "group/running/"
	// runningWriteTimeout ends the attempts of a write, which the worker's next renewal replaces.
	runningWriteTimeout = 2 * time.Second
	// maxRunningWritesPerShard, times the number of shards, limits a connection's writes per runningWriteTimeout.
	// Further ones are dropped.
	maxRunningWritesPerShard = 16
)

// takeoverToken, which no delivery has, is the interruptedCall.token of a lease that was released during waitForPreviousWorker.
var takeoverToken = wire.Position{Sequence: 1}

// RunningCallBudget counts one connection's recent writes of running records. The zero value has none.
type RunningCallBudget struct{ writeCount int }

func makeRunningKey(groupID string) []byte { return []byte(runningRecordPrefix + groupID) }

// RecordRunningCalls writes the running records of calls for an encoded principal, whose permission the caller has checked.
// client is the worker's JoinRequest.Client.
func (t *Groups) RecordRunningCalls(budget *RunningCallBudget, principal string, client uint64, calls *wire.GroupRunningCalls) {
	write := wire.RecordCommand{
		Operation: wire.RecordPut, Key: makeRunningKey(ComputeID(calls.Filter, calls.Name)), Value: wire.AppendUint64(nil, client),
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

// readRunningRecord passes the JoinRequest.Client of the worker that announces a call on the lease's shard, or 0.
func (l *lease) readRunningRecord(done func(client uint64)) {
	l.propose(buildRead(wire.RecordGet, makeRunningKey(l.member.group.id)), func(stored result) {
		if stored.isRefused() {
			stored.value = nil
		}
		r := wire.NewReader(stored.value)
		done(r.ReadUint64())
	})
}

// waitForPreviousWorker follows a takeover. It calls done once no call is announced, or its worker has joined again.
func (l *lease) waitForPreviousWorker(waiting ticket, done func()) {
	m := l.member
	l.readRunningRecord(func(client uint64) {
		if l.runningClient = client; !l.hasAnnouncedCall() {
			done()
		} else if waiting.isValid() {
			m.tier.schedule(takeoverDelay, func() { l.waitForPreviousWorker(waiting, done) })
		}
	})
}

func (l *lease) hasAnnouncedCall() bool {
	return l.runningClient != 0 && !slices.ContainsFunc(l.member.group.record.entries, func(entry memberEntry) bool { return entry.client == l.runningClient })
}
