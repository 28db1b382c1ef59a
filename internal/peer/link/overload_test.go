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

// runAdmission makes n acknowledge rate publishes per second for duration.
func (f fixture) runAdmission(n *testNode, duration time.Duration, rate int, isThrottled bool) {
	const step = 10 * time.Millisecond
	for range duration / step {
		counts := n.manager.overload.counts
		counts.AcknowledgedCount += uint64(rate / int(time.Second/step))
		if isThrottled {
			counts.ThrottledCount++
		}
		n.manager.RecordAdmission(counts)
		f.run(step)
	}
}

func TestOverloadIsToldFromAFaultByTheGoodput(t *testing.T) {
	for name, test := range map[string]struct {
		usualRate int
		// throttledRates has the goodput of each half second in which clients wait.
		throttledRates []int
		expected       bool
	}{
		"demand rises":              {10_000, []int{14_000, 13_000, 14_000}, true},
		"capacity falls":            {10_000, []int{9_000, 9_000, 9_000}, false},
		"catch-up after a fault":    {10_000, []int{2_000, 18_000, 18_000}, false},
		"fault during an overload":  {10_000, []int{14_000, 14_000, 2_000, 2_000, 2_000}, false},
		"short dip in an overload":  {10_000, []int{14_000, 14_000, 3_000, 14_000}, true},
		"burst in an idle cluster":  {0, []int{200, 200}, false},
		"random rise of a low rate": {300, []int{400, 400, 400}, false},
	} {
		f := newFixture()
		nodes := f.startBrokersOn("a", "b", "c")
		f.runAdmission(nodes[0], 10*time.Second, test.usualRate, false)
		for _, rate := range test.throttledRates {
			f.runAdmission(nodes[0], time.Second/2, rate, true)
		}
		if actual := nodes[1].manager.hostTable.slowRoundTrip > congestionAllowance; actual != test.expected {
			t.Errorf("%s: another node applies congestionAllowance: %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestOverloadAfterAFallOfTheDemand(t *testing.T) {
	for name, test := range map[string]struct {
		// fallenRates has the goodput of each half second before clients wait.
		fallenRates []int
		expected    bool
	}{
		"steady demand":        {[]int{4_000, 4_000, 4_000, 4_000, 4_000, 4_000, 4_000}, true},
		"no demand":            {[]int{0, 0, 0, 0, 0, 0, 0}, true},
		"catch-up after a dip": {[]int{4_000, 4_000, 4_000, 4_000, 4_000, 4_000, 0}, false},
	} {
		f := newFixture()
		nodes := f.startBrokersOn("a", "b", "c")
		f.runAdmission(nodes[0], 10*time.Second, 10_000, false)
		for _, rate := range test.fallenRates {
			f.runAdmission(nodes[0], time.Second/2, rate, false)
		}
		f.runAdmission(nodes[0], time.Second, 6_000, true)
		if actual := nodes[1].manager.IsCongested(); actual != test.expected {
			t.Errorf("%s: IsCongested() = %t, expected %t", name, actual, test.expected)
		}
	}
}

// The broker has seen no goodput during the partition.
func TestBrokerThatReturnsDuringAFaultReportsNoOverload(t *testing.T) {
	const rate = 2000
	f := newFixture()
	nodes := f.startNodesOn([]string{"a", "b", "c"}, []string{"d"})
	gateway := nodes[3]
	f.runAdmission(gateway, 5*time.Second, rate, false)
	f.Block(gateway.Address, nodes[0].Address)
	f.runAdmission(gateway, 6*time.Second, rate, false)
	f.Unblock(gateway.Address, nodes[0].Address)
	f.runAdmission(gateway, 4*time.Second, rate, true)
	for _, n := range nodes {
		if n.manager.hostTable.slowRoundTrip > congestionAllowance {
			t.Errorf("%s applies congestionAllowance, expected no node to", n.Address)
		}
	}
}
