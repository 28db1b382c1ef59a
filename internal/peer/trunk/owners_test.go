package trunk

import (
	"testing"
	"time"
)

// A hypervisor takes up to 300 ms at a time from each node, at random.
func TestStallsOfNoisyNodesCauseFewDials(t *testing.T) {
	t.Parallel()
	const hostCount, nodesPerHost, maxStall, duration = 8, 3, 300 * time.Millisecond, 30 * time.Second
	const trunkCount = hostCount
	for _, test := range []struct {
		name       string
		noisyCount int
		// A node runs for minRun to maxRun between its stalls, which last minStall to maxStall.
		minRun, maxRun, minStall time.Duration
		maxDialCount             int
	}{
		{"all nodes of a host", nodesPerHost, 0, 600 * time.Millisecond, 0, 4 * trunkCount},
		{"one node that often recovers", 1, 5 * time.Second, 6 * time.Second, 280 * time.Millisecond, 2 * trunkCount},
	} {
		f := startFleet(t, 1, hostCount, nodesPerHost, 1)
		f.SendInterval = 200 * time.Millisecond
		for _, n := range f.Nodes[:test.noisyCount] {
			var stallLater func()
			stallLater = func() {
				f.Schedule(test.minRun+f.DrawDuration(test.maxRun-test.minRun), func() {
					n.Pause()
					f.Schedule(test.minStall+f.DrawDuration(maxStall-test.minStall), func() {
						n.Resume()
						stallLater()
					})
				})
			}
			stallLater()
		}
		f.Run(duration)
		if f.dialCount > test.maxDialCount {
			t.Errorf("%s: %d dials in %s, expected at most %d", test.name, f.dialCount, duration, test.maxDialCount)
		}
	}
}
