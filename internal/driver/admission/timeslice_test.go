package admission

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestGoroutinesThatWakeTogetherAlternateWithTheEventLoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const goroutineCount, maxCountPerYield = 100, 25
	var finishedCount atomic.Int32
	for range goroutineCount {
		go func() {
			WaitForTimeSlice()
			for startedAt := time.Now(); time.Since(startedAt) < timeSliceDuration/4; {
			}
			finishedCount.Add(1)
		}()
	}
	for previousCount := int32(0); previousCount < goroutineCount; previousCount = finishedCount.Load() {
		runtime.Gosched()
		if count := finishedCount.Load() - previousCount; count > maxCountPerYield {
			t.Fatalf("%d goroutines ran in one yield, expected at most %d", count, maxCountPerYield)
		}
	}
}
