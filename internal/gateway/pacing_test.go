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
			p.adaptInterval(true, clientCount)
		}
		if p.interval != test.expected {
			t.Errorf("%s: interval = %s, expected %s", name, p.interval, test.expected)
		}
	}
}

func TestOnlyAStandingWaitForTheLoopCounts(t *testing.T) {
	var p clientPacer
	for tick := range 10 * standingTickCount {
		wait := time.Second
		if tick%standingTickCount == 0 {
			wait = 0
		}
		if standing := p.measureStandingWait(wait); standing != 0 {
			t.Fatalf("tick %d: standing wait = %s although the queue has drained, expected 0", tick, standing)
		}
	}
	if standing := p.measureStandingWait(minQueueing); standing != minQueueing {
		t.Errorf("standing wait = %s, expected %s", standing, minQueueing)
	}
}
