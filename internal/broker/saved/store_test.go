package saved

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// timingDisk records the wall clock of each write.
type timingDisk struct {
	Disk
	clock      *stream.Clock
	writeTimes []time.Duration
}

func (*timingDisk) ListFiles() ([]string, error) { return nil, nil }
func (*timingDisk) RemoveFiles([]string) error   { return nil }

func (d *timingDisk) WriteFile(string, [][]byte) error {
	d.writeTimes = append(d.writeTimes, time.Duration(d.clock.UnixMicro)*time.Microsecond)
	return nil
}

func (*timingDisk) Run(operation, done func()) {
	operation()
	done()
}

func TestFlushesFollowTheWallClock(t *testing.T) {
	const interval = 500 * time.Millisecond
	for _, startedAt := range []time.Duration{3 * time.Millisecond, 498 * time.Millisecond} {
		disk := &timingDisk{clock: &stream.Clock{UnixMicro: startedAt.Microseconds()}}
		store := Open(Config{
			Disk: disk, Clock: disk.clock, Cluster: wire.Cluster{ShardCount: 1},
			FlushInterval: interval, ListingInterval: time.Hour,
		}, nil)
		store.Poll()
		for range 3 {
			store.AppendState(store.EnsureEntry(Key{}), &Summary{Header: Header{Kind: KindInheritance}}, nil)
			store.Poll()
			disk.clock.Now = store.GetFlushTime()
			disk.clock.UnixMicro = (startedAt + disk.clock.Now).Microseconds()
			store.Poll()
		}
		if expected := []time.Duration{interval, 2 * interval, 3 * interval}; !slices.Equal(disk.writeTimes, expected) {
			t.Errorf("start at %v: writes at %v, expected %v", startedAt, disk.writeTimes, expected)
		}
		if flushTime := store.GetFlushTime(); flushTime != stream.Never {
			t.Errorf("start at %v: GetFlushTime() = %v without a record, expected stream.Never", startedAt, flushTime)
		}
	}
}
