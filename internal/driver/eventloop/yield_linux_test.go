package eventloop

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestLoopAlternatesWithAGoroutineThatYields(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p, err := newEpollPoller(func(int, events) {}, false)
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()

	// The runtime's monitor polls the network after 10 ms, which is 20 steps.
	const stepDuration, totalStepCount, maxStepsPerYield = 500 * time.Microsecond, 60, 8
	var stepCount atomic.Int32
	go func() {
		for range totalStepCount {
			for start := time.Now(); time.Since(start) < stepDuration; {
			}
			stepCount.Add(1)
			runtime.Gosched()
		}
	}()
	for now := time.Duration(0); stepCount.Load() < totalStepCount; now += networkYieldInterval {
		countBefore := stepCount.Load()
		p.yield(now)
		if count := stepCount.Load() - countBefore; count > maxStepsPerYield {
			t.Fatalf("the goroutine ran %d steps in one yield, expected at most %d", count, maxStepsPerYield)
		}
	}
}
