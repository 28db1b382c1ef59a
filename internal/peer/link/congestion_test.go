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

// The third machine still remembers the first one's median round trip when the second reports its own.
func TestConsecutiveDelaysOfTwoMachinesAreNoCongestion(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	// The delays rise slowly, so that no session times out.
	for delay := time.Duration(0); delay <= 1500*time.Millisecond; delay += 20 * time.Millisecond {
		nodes[0].Output.Delay = delay
		f.run(100 * time.Millisecond)
	}
	nodes[0].Output.Delay = 0
	f.run(2 * time.Second)
	for delay := time.Duration(0); delay <= time.Second; delay += 50 * time.Millisecond {
		nodes[1].Output.Delay = delay
		f.run(100 * time.Millisecond)
	}
	if nodes[2].manager.IsCongested() {
		t.Error("IsCongested() = true, expected false")
	}
	expectQuarantined(t, nodes[2:], "b")
}

func TestShortOverlapOfTwoSlowHostsIsAShortCongestion(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	for delay := time.Duration(0); delay <= time.Second; delay += 50 * time.Millisecond {
		nodes[0].Output.Delay = delay
		f.run(100 * time.Millisecond)
	}
	nodes[0].Output.Delay = 0
	for delay := time.Duration(0); delay <= time.Second; delay += 50 * time.Millisecond {
		nodes[1].Output.Delay = delay
		f.run(70 * time.Millisecond)
	}
	if nodes[2].manager.IsCongested() {
		t.Error("IsCongested() = true after the first host's backlog has drained, expected false")
	}
}

func TestNodeWithFastLinksFindsNoCongestion(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	// The delay rises slowly, so that no session times out.
	for delay := time.Duration(0); delay <= 400*time.Millisecond; delay += 20 * time.Millisecond {
		nodes[0].Output.Delay, nodes[1].Output.Delay = delay, delay
		f.run(100 * time.Millisecond)
	}
	nodes[0].Output.Delay = 0
	f.run(time.Second)
	if nodes[2].manager.IsCongested() {
		t.Error("IsCongested() = true 1 s after one of two slow hosts has recovered, expected false")
	}
}

func TestCongestionEndsOnADistantNetwork(t *testing.T) {
	for _, idleDelay := range []time.Duration{90 * time.Millisecond, 180 * time.Millisecond} {
		f := newFixture()
		f.Conditions.Latency = idleDelay
		nodes := f.startBrokersOn("a", "b", "c")
		expectCongestion := func(phase string, expected bool) {
			t.Helper()
			for _, n := range nodes {
				if n.manager.IsCongested() != expected {
					t.Errorf("idleDelay=%s: %s has IsCongested() = %t %s, expected %t", idleDelay, n.Address, !expected, phase, expected)
				}
			}
		}
		f.run(5 * time.Second)
		expectCongestion("before the queue", false)
		// The delay rises slowly, so that no session times out.
		for delay := time.Duration(0); delay <= 500*time.Millisecond; delay += 10 * time.Millisecond {
			f.Conditions.Latency = idleDelay + delay
			f.run(100 * time.Millisecond)
		}
		expectCongestion("with the queue", true)
		f.Conditions.Latency = idleDelay
		f.run(14 * time.Second)
		expectCongestion("after the queue", false)
	}
}
