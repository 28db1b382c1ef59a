package topic

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// Before wire.VersionDeterministicApply, a stale deadline can expire a record before its tick (GetTickAlignment). A snapshot
// has no stale deadline, so those of the other replicas are hidden from a replica that has installed one. The deadline of the
// retained messages, or that of the pins, is known again once one of them expires: every replica then makes it exact.

// DeadlineResetDuration is the log time for which the commands of BuildDeadlineReset make every replica call expire at each
// multiple of coarseExpiryInterval, so that a hidden deadline adds no call.
const DeadlineResetDuration = 3 * coarseExpiryInterval

// markDeadlinesHidden follows the installation of a snapshot.
func (s *Shard) markDeadlinesHidden() {
	if s.version > wire.InitialShardVersion && s.version < wire.VersionDeterministicApply {
		s.restoredAt, s.filterPins.hasHiddenDeadline = s.now, true
		s.retained.hasHiddenDeadline = s.mayHaveHadRetained()
	}
}

func (s *Shard) mayHaveHadRetained() bool { return s.GetEndOffset() > 0 || s.config.Inherits }

// HasHiddenDeadlines reports whether another replica may have a deadline that changes the state, and that this one lacks.
func (s *Shard) HasHiddenDeadlines() bool {
	return s.version < wire.VersionDeterministicApply && (s.retained.hasHiddenDeadline || s.filterPins.hasHiddenDeadline)
}

// HasExpiringRecords reports whether the shard has a keyed record with a time to live.
func (s *Shard) HasExpiringRecords() bool { return s.getRecordDeadline() != stream.Never }

// CanApply reports whether the effect of the next entry, which has logTime, is independent of the hidden deadlines.
func (s *Shard) CanApply(logTime time.Duration) bool {
	if !s.HasHiddenDeadlines() || !s.HasExpiringRecords() || logTime < s.records.queue[0].expiresAt || logTime < s.computeMinHiddenDeadline() {
		return true
	}
	// A call of expire would remove a record, so every replica must have a reason to make it.
	return logTime >= s.computeReplicatedDeadline() ||
		slices.ContainsFunc(s.filterPins.pins, func(pin *filterPin) bool { return pin.expiresAt <= logTime }) ||
		slices.ContainsFunc(s.retained.messages, func(entry *retainedEntry) bool { return entry.expiresAt <= logTime })
}

// computeMinHiddenDeadline ignores inherited retained messages. They expire at any log time, so on a busy shard
// each snapshot would be followed by an entry that needs another.
func (s *Shard) computeMinHiddenDeadline() time.Duration {
	interval := coarseExpiryInterval
	if s.now.Truncate(recordTickInterval) <= s.restoredAt {
		interval = recordTickInterval // wire.RecordGetOrStart leaves the tick of a record that it has expired.
	}
	return s.now.Truncate(interval) + interval
}

// BuildDeadlineReset returns commands that give all replicas equal deadlines within DeadlineResetDuration. They add pins and a
// retained message that expire by then and that no client can read. The previous release accepts them from a follower.
// counter must exceed that of the member's previous call.
func (s *Shard) BuildDeadlineReset(member wire.MemberID, counter uint64, unixMicro int64) (commands [][]byte) {
	for lifetime := time.Duration(0); lifetime < DeadlineResetDuration; lifetime += coarseExpiryInterval {
		pin := wire.PinCommand{Filter: fmt.Appendf(nil, "hivelane/deadline/%d/%s/+", member, lifetime), Lifetime: lifetime}
		commands = append(commands, pin.Append(nil))
	}
	if !s.mayHaveHadRetained() {
		return commands
	}
	content := wire.Content{UnixMicro: unixMicro, Headers: wire.Headers{}.Add(wire.MessageExpiryHeader, "1"), Payload: []byte{1}}
	publish := wire.PublishCommand{
		Producer: uint64(member), PublishHeader: wire.PublishHeader{Counter: counter, LowestCounter: counter, Flags: wire.PublishRetain},
		Topic: fmt.Appendf(nil, "$hivelane/deadline/%d", member), Content: content.Append(nil),
	}
	return append(commands, publish.Append(nil))
}
