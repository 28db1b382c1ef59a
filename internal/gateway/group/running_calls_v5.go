package group

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/bitset"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

// A worker joins again only after its calls. Until then, it renews a running record on each of their shards, which
// extends the wait for an interrupted call (late_acknowledgment.go) and delays a takeover. The record expires if the worker dies.

const (
	// runningWriteTimeout ends the attempts of a write, which the worker's next renewal replaces.
	runningWriteTimeout = 2 * time.Second
	// maxRunningWritesPerShard limits a connection's writes in flight to one shard. Further ones wait.
	maxRunningWritesPerShard = 16
	// maxAnnouncementCount limits a connection's frames per runningWriteTimeout, of which a member sends up to 14.
	// Further ones are dropped.
	maxAnnouncementCount = 14 * maxOwnedRecordCount
)

// takeoverToken, which no delivery has, is the interruptedCall.token of a lease that was released between its
// takeover and strandActive.
var takeoverToken = wire.Position{Sequence: 1}

// runningWriteBudget limits one connection's writes of running records. The zero value has none.
type runningWriteBudget struct {
	// recent has the announcements of the last runningWriteTimeout, which follow expiredCount others.
	recent       fifo.Queue[*announcement]
	expiredCount int
	shards       []announcementWriter
}

// announcement is one wire.GroupRunningCalls.
type announcement struct {
	command []byte
	// unwritten has the shards that have not answered command.
	unwritten   bitset.Set
	isAbandoned bool
}

// announcementWriter has started one shard's writes of the announcements before nextIndex, and writeCount are in flight.
type announcementWriter struct{ nextIndex, writeCount int }

func makeRunningKey(groupID string) []byte { return []byte(wire.GroupRunningPrefix + groupID) }

func (t *Groups) writeRunningRecords(
	budget *runningWriteBudget, principal string, client uint64, calls *wire.GroupRunningCalls,
) {
	if budget.recent.Len() >= maxAnnouncementCount {
		return
	}
	write := wire.RecordCommand{
		Operation: wire.RecordPut, Key: makeRunningKey(ComputeID(calls.Filter, calls.Name)), Value: wire.AppendUint64(nil, client),
		TimeToLiveMillis: min(max(uint64(calls.DurationMillis), 1), uint64(wire.MaxRunningCallsDuration.Milliseconds())),
	}
	setOwner(&write, principal)
	added := &announcement{command: write.Append(nil)}
	for shard := range calls.Shards.All {
		if int(shard) < t.shardCount {
			added.unwritten.Add(int(shard))
		}
	}
	if budget.shards == nil {
		budget.shards = make([]announcementWriter, t.shardCount)
	}
	budget.recent.Push(added)
	for shard := added.unwritten.FindNext(0); shard >= 0; shard = added.unwritten.FindNext(shard + 1) {
		t.startRunningWrites(budget, shard)
	}
	t.schedule(runningWriteTimeout, func() { t.expireAnnouncement(budget) })
}

func (t *Groups) startRunningWrites(budget *runningWriteBudget, shard int) {
	w := &budget.shards[shard]
	w.nextIndex = max(w.nextIndex, budget.expiredCount)
	for ; w.writeCount < maxRunningWritesPerShard && w.nextIndex < budget.expiredCount+budget.recent.Len(); w.nextIndex++ {
		if next := budget.recent.Get(w.nextIndex - budget.expiredCount); next.unwritten.Contains(shard) {
			w.writeCount++
			t.propose(wire.ShardID(shard), next.command, &next.isAbandoned, func(result) {
				next.unwritten.Remove(shard)
				w.writeCount--
				t.startRunningWrites(budget, shard)
			})
		}
	}
}

// expireAnnouncement abandons the writes of the oldest one.
func (t *Groups) expireAnnouncement(budget *runningWriteBudget) {
	oldest := budget.recent.Pop()
	oldest.isAbandoned = true
	budget.expiredCount++
	if budget.recent.Len() == 0 {
		*budget = runningWriteBudget{}
		return
	}
	for shard := oldest.unwritten.FindNext(0); shard >= 0; shard = oldest.unwritten.FindNext(shard + 1) {
		if w := &budget.shards[shard]; w.nextIndex >= budget.expiredCount {
			w.writeCount--
			t.startRunningWrites(budget, shard)
		}
	}
}

// readRunningRecord passes the JoinRequest.Client of the worker that announces a call on the lease's shard, or 0.
func (l *lease) readRunningRecord(done func(client uint64)) {
	l.propose(buildRead(wire.RecordGet, makeRunningKey(l.member.membership.id)), func(stored result) {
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
		isCaller := func(entry memberEntry) bool { return entry.client == client }
		if client == 0 || slices.ContainsFunc(m.membership.record.entries, isCaller) {
			done()
		} else if waiting.isValid() {
			m.tier.schedule(takeoverDelay, func() { l.waitForPreviousWorker(waiting, done) })
		}
	})
}
