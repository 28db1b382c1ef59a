package host

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestNodesThatStartAtDifferentTimesCollectTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runtimePeriod = 2 * time.Minute
		var mutex sync.Mutex // Guards startTimes.
		var startTimes [2][]time.Time
		for index := range startTimes {
			scheduleCollections(func() {
				mutex.Lock()
				startTimes[index] = append(startTimes[index], time.Now())
				mutex.Unlock()
				time.Sleep(time.Duration(index) * time.Second)
			})
			time.Sleep(37 * time.Second)
		}
		time.Sleep(10 * runtimePeriod)
		mutex.Lock()
		defer mutex.Unlock()
		first, second := startTimes[0], startTimes[1]
		if len(second) < 10 || !slices.Equal(first[len(first)-len(second):], second) {
			t.Fatalf("the nodes collected at %v and at %v, expected the same ten times", first, second)
		}
		if period := second[1].Sub(second[0]); period >= runtimePeriod {
			t.Errorf("period = %s, so the runtime collects first", period)
		}
	})
}
