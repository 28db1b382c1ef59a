package link

import (
	"testing"
	"time"
)

func countTimeouts(nodes []*testNode) (count uint64) {
	for _, n := range nodes {
		count += n.manager.GetStatistics().TimeoutCount
	}
	return count
}

func TestOnlyALinkWithAQueueOutlastsRetransmissions(t *testing.T) {
	for _, test := range []struct {
		queueing, silence time.Duration
		expectsTimeout    bool
	}{
		{0, 500 * time.Millisecond, true},
		{130 * time.Millisecond, time.Second, false},
		{130 * time.Millisecond, 1400 * time.Millisecond, true},
	} {
		f := newFixture()
		nodes := f.startBrokersOn("a", "b", "c", "d")
		nodes[0].Output.Delay = test.queueing
		f.run(time.Second)
		f.Block(nodes[0].Address, nodes[1].Address)
		f.run(test.silence)
		f.Unblock(nodes[0].Address, nodes[1].Address)
		if count := countTimeouts(nodes); count > 0 != test.expectsTimeout {
			t.Errorf("%+v: %d links timed out", test, count)
		}
	}
}

func TestOverloadIsToldFromAFaultByTheGoodput(t *testing.T) {
	const step, usualRate = 10 * time.Millisecond, 10_000
	for name, test := range map[string]struct {
		// throttledRates has the goodput of each half second in which clients wait.
		throttledRates []int
		expected       bool
	}{
		"demand rises":             {[]int{14_000, 13_000, 14_000}, true},
		"capacity falls":           {[]int{9_000, 9_000, 9_000}, false},
		"catch-up after a fault":   {[]int{2_000, 18_000, 18_000}, false},
		"fault during an overload": {[]int{14_000, 14_000, 2_000, 2_000, 2_000}, false},
	} {
		f := newFixture()
		nodes := f.startBrokersOn("a", "b", "c")
		var counts AdmissionCounts
		runAtRate := func(duration time.Duration, rate int, waitsPerStep uint64) {
			for range duration / step {
				counts.AcknowledgedCount += uint64(rate / int(time.Second/step))
				counts.ThrottledCount += waitsPerStep
				nodes[0].manager.RecordAdmission(counts)
				f.run(step)
			}
		}
		runAtRate(10*time.Second, usualRate, 0)
		for _, rate := range test.throttledRates {
			runAtRate(time.Second/2, rate, 1)
		}
		if actual := nodes[1].manager.hostTable.slowRoundTrip > overloadAllowance; actual != test.expected {
			t.Errorf("%s: another node applies overloadAllowance: %t, expected %t", name, actual, test.expected)
		}
	}
}
