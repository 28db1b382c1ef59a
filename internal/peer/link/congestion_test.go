package link

import (
	"testing"
	"time"
)

func TestOnlyADelayOfMostMachinesIsCongestion(t *testing.T) {
	for slowCount, expected := range map[int]bool{1: false, 3: true} {
		f := newFixture()
		nodes := f.startBrokersOn("a", "b", "c")
		setDelay := func(delay, duration time.Duration) {
			for _, n := range nodes[:slowCount] {
				n.Output.Delay = delay
			}
			f.run(duration)
		}
		expectCongestion := func(expected bool) {
			t.Helper()
			for _, n := range nodes {
				if n.manager.IsCongested() != expected {
					t.Errorf("slowCount=%d: %s has IsCongested() = %t, expected %t", slowCount, n.Address, !expected, expected)
				}
			}
		}
		// The delay rises slowly, so that no session times out.
		for delay := time.Duration(0); delay <= time.Second; delay += 20 * time.Millisecond {
			setDelay(delay, 100*time.Millisecond)
		}
		expectCongestion(expected)
		setDelay(0, 14*time.Second)
		expectCongestion(false)
	}
}
