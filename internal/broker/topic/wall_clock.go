package topic

import "github.com/hivelane/hivelane/internal/wire"

// A shard publishes wills itself, and so needs the wall clock for their timestamps. Log time is no substitute,
// because it stands still in each outage. So the leader puts its wall clock into the log whenever the two have drifted apart.

// NeedsWallClock reports whether the shard has a will whose timestamp a wire.CommandSetWallClock would correct.
func (s *Shard) NeedsWallClock() bool {
	return len(s.records.willsBySession) > 0
}

// applyWallClock precedes the expiries of its entry.
func (s *Shard) applyWallClock(command []byte) wire.Status {
	unixMicro, err := wire.DecodeWallClockCommand(command)
	if err != nil {
		return wire.StatusInvalid
	}
	s.startUnixMicro = unixMicro - s.now.Microseconds()
	return wire.StatusAcknowledged
}

var wallClockSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte { return wire.AppendUint64(buffer, uint64(s.startUnixMicro)) },
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.startUnixMicro = int64(r.ReadUint64())
		return 0, nil
	},
	findEntry: func(*Shard, int) int { return -1 },
}
