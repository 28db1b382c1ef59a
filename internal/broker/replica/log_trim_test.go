package replica

import "testing"

func TestLogKeepsItsCapacityOnlyForRecurringSmallBursts(t *testing.T) {
	const burstBytes, quietSweepCount = 20 << 10, 8
	var l log
	l.reset(0, 0)
	appendAndDiscard := func(entryBytes int) {
		l.reserve(entryBytes)
		l.data = append(l.data, make([]byte, entryBytes)...)
		l.finishAppend(0)
		l.compactThrough(l.lastIndex)
	}
	runBurstAndSweeps := func() {
		appendAndDiscard(burstBytes)
		for range quietSweepCount {
			l.trim()
		}
	}
	runBurstAndSweeps()
	if capacity := cap(l.data); capacity < burstBytes {
		t.Errorf("capacity = %d after %d sweeps, so the next burst of %d bytes allocates", capacity, quietSweepCount, burstBytes)
	}
	for range 4 * quietSweepCount {
		l.trim()
	}
	if capacity := cap(l.data); capacity != 0 {
		t.Errorf("capacity = %d long after the last burst, expected 0", capacity)
	}

	appendAndDiscard(1 << 20)
	l.trim()
	if l.trim(); cap(l.data) != 0 {
		t.Errorf("capacity = %d in the second sweep after a large burst, expected 0", cap(l.data))
	}
}
