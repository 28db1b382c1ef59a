package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/wire"
)

// A shard publishes wills itself, and so needs the wall clock for their timestamps. Log time is no substitute,
// because it stands still in each outage. So the leader puts its wall clock into the log whenever the two have drifted apart.
// It does the same with the cluster time, at which a will's expiry interval starts.

// NeedsWallClock reports whether the shard has a will whose timestamp a wire.CommandSetWallClock would correct.
func (s *Shard) NeedsWallClock() bool {
	return len(s.records.willsBySession) > 0
}

// applyWallClock precedes the expiries of its entry.
func (s *Shard) applyWallClock(command []byte) wire.Status {
	unixMicro, clusterTime, bannedSubjects, err := wire.DecodeWallClockCommand(command)
	if err != nil {
		return wire.StatusInvalid
	}
	s.startUnixMicro = unixMicro - s.now.Microseconds()
	if !clusterTime.IsZero() {
		s.startClusterTime = clusterTime.Add(-s.now)
	}
	if len(bannedSubjects) > 0 && s.version >= wire.Version7 {
		s.cancelWills(bannedSubjects)
	}
	return wire.StatusAcknowledged
}

// restartWillExpiry lets the expiry interval of a will, which was stored storedFor ago, start now. Both estimates of
// the cluster time miss any outage since they were made, so the later one is the better.
func (s *Shard) restartWillExpiry(content *wire.Content, storedFor time.Duration) {
	byGateway, byLeader := content.Headers.GetExpiryStart().Add(storedFor), s.startClusterTime.Add(s.now)
	now := byGateway
	if !byLeader.IsZero() && (byLeader.Epoch != byGateway.Epoch || byLeader.Elapsed > byGateway.Elapsed) {
		now = byLeader
	}
	if !now.IsZero() {
		content.StartExpiry(now)
	}
}

var wallClockSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte { return wire.AppendUint64(buffer, uint64(s.startUnixMicro)) },
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.startUnixMicro = int64(r.ReadUint64())
		return 0, nil
	},
	findEntry: func(*Shard, int) int { return -1 },
}

var clusterTimeSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte { return wire.AppendClusterTime(buffer, s.startClusterTime) },
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.startClusterTime = clustertime.Time{Epoch: int64(r.ReadUint64()), Elapsed: time.Duration(r.ReadUint64())}
		return 0, nil
	},
	findEntry: func(*Shard, int) int { return -1 },
}
