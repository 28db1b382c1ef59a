package gateway

import (
	"testing"
	"time"
)

func TestOnlyALastingSurgeExtendsTheWriteInterval(t *testing.T) {
	const usualCount, clientCount = 300, 10_000
	for name, test := range map[string]struct {
		countMessages func(tick int) uint64
		expected      time.Duration
	}{
		"a fan-out every 3 s": {func(tick int) uint64 { return usualCount * uint64(1+5*max(1-tick%30, 0)) }, maxFaultWriteInterval},
		"twice the demand":    {func(int) uint64 { return 2 * usualCount }, maxWriteInterval},
	} {
		p := clientPacer{demand: usualCount / pacingTickInterval.Seconds(), usualDemand: usualCount / pacingTickInterval.Seconds()}
		for tick := range 100 {
			p.messageCount = test.countMessages(tick)
			p.measureDemand(p.tickAt + pacingTickInterval)
			p.adaptInterval(queueSample{elapsed: pacingTickInterval, networkQueueing: time.Second}, clientCount)
		}
		if p.interval != test.expected {
			t.Errorf("%s: interval = %s, expected %s", name, p.interval, test.expected)
		}
	}
}

// runTicks gives p the same sample for duration, and returns the longest interval.
func runTicks(p *clientPacer, sample queueSample, duration time.Duration) (longest time.Duration) {
	sample.elapsed = pacingTickInterval
	for range duration / pacingTickInterval {
		p.adaptInterval(sample, 10_000)
		longest = max(longest, p.interval)
	}
	return longest
}

func TestOnlyALastingQueueStartsThePacing(t *testing.T) {
	for name, test := range map[string]struct {
		sample queueSample
		minAge time.Duration
	}{
		"loop":    {queueSample{hasLoopQueue: true, isLoopBusy: true}, 2 * time.Second},
		"network": {queueSample{networkQueueing: time.Second}, 300 * time.Millisecond},
	} {
		var p clientPacer
		for range 10 {
			if interval := runTicks(&p, test.sample, test.minAge-pacingTickInterval); interval != 0 {
				t.Fatalf("%s: interval = %s for a queue that drains, expected 0", name, interval)
			}
			runTicks(&p, queueSample{isLoopBusy: true}, pacingTickInterval)
		}
		if interval := runTicks(&p, test.sample, test.minAge); interval != initialWriteInterval {
			t.Errorf("%s: interval = %s after %s, expected %s", name, interval, test.minAge, initialWriteInterval)
		}
	}
}

func TestOnlyAStandingQueueOfTheLoopExtendsTheInterval(t *testing.T) {
	const standingAge = 500 * time.Millisecond
	p, queued := clientPacer{interval: initialWriteInterval}, queueSample{hasLoopQueue: true, isLoopBusy: true}
	for range 10 {
		p.interval = initialWriteInterval
		if interval := runTicks(&p, queued, standingAge-pacingTickInterval); interval >= initialWriteInterval {
			t.Fatalf("interval = %s for a queue that drains, expected less than %s", interval, initialWriteInterval)
		}
		runTicks(&p, queueSample{isLoopBusy: true}, pacingTickInterval)
	}
	runTicks(&p, queued, standingAge-pacingTickInterval)
	if previous := p.interval; previous == 0 || runTicks(&p, queued, pacingTickInterval) <= previous {
		t.Errorf("interval = %s for a standing queue, expected a growth from %s", p.interval, previous)
	}
}

func TestPacingEndsOnceTheLoopHasSpareTime(t *testing.T) {
	var p clientPacer
	runTicks(&p, queueSample{hasLoopQueue: true, isLoopBusy: true}, 5*time.Second)
	if runTicks(&p, queueSample{isLoopBusy: true}, 5*pacingTickInterval); p.interval == 0 {
		t.Fatal("interval = 0 while the loop is full, expected pacing")
	}
	if runTicks(&p, queueSample{}, pacingTickInterval); p.interval != 0 {
		t.Errorf("interval = %s while the loop has spare time, expected 0", p.interval)
	}
}

func TestShortQueueOfASurgeHoldsMessagesForAtMostASecond(t *testing.T) {
	p := clientPacer{demand: 3000, usualDemand: 1000}
	interval := runTicks(&p, queueSample{networkQueueing: 70 * time.Millisecond}, time.Minute)
	if interval != time.Second {
		t.Errorf("interval = %s for a queue of 70 ms, expected 1s", interval)
	}
}
