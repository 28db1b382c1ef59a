package host

import (
	"runtime"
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
			schedule := collectionSchedule{readSample: func() heapSample { return heapSample{} }, collect: func() {
				mutex.Lock()
				startTimes[index] = append(startTimes[index], time.Now())
				mutex.Unlock()
				time.Sleep(time.Duration(index) * time.Second)
			}}
			schedule.scheduleCheck()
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

func TestOnlyTheEndOfABurstStartsACollection(t *testing.T) {
	const liveBytes, headroomBytes = 300, 1200
	for _, test := range []struct {
		name    string
		percent uint64
		// allocatedBytes has the allocations before each check.
		allocatedBytes  []int64
		expectedIndexes []int
	}{
		{"steady", 500, slices.Repeat([]int64{10, 10, 25, 8}, 20), nil},
		{"an outage", 500, append(slices.Repeat([]int64{12}, 40), 0, 0), nil},
		{"a burst", 500, []int64{200, 200, 200, 12, 12, 12, 12}, []int{3}},
		{"a burst that continues", 500, []int64{200, 200, 150, 200, 100}, nil},
		{"a small burst", 500, []int64{100, 100, 12, 12, 12}, nil},
		{"a burst just below the limit", 500, []int64{140, 140, 12, 12, 12, 12}, nil},
		{"a brief marking", defaultCollectorPercent, []int64{200, 200, 200, 12, 12}, nil},
	} {
		var schedule collectionSchedule
		var indexes []int
		sample := heapSample{
			percent: test.percent, usedBytes: liveBytes, liveBytes: liveBytes, goalBytes: liveBytes + headroomBytes,
		}
		for index, byteCount := range test.allocatedBytes {
			sample.usedBytes, sample.allocatedBytes = sample.usedBytes+byteCount, sample.allocatedBytes+byteCount
			if schedule.checkBurstEnd(sample) {
				indexes = append(indexes, index)
				sample.cycleCount++ // The sweep has not finished before the test ends.
			}
		}
		if !slices.Equal(indexes, test.expectedIndexes) {
			t.Errorf("%s: collections after the checks %v, expected %v", test.name, indexes, test.expectedIndexes)
		}
	}
}

func TestHeapSampleCountsGarbage(t *testing.T) {
	const garbageBytes = 1 << 20
	runtime.GC()
	before := readHeapSample()
	garbage := allocateBlocks(garbageBytes, garbageBytes)
	after := readHeapSample()
	runtime.KeepAlive(garbage)
	if after.allocatedBytes-before.allocatedBytes < garbageBytes || after.usedBytes-before.usedBytes < garbageBytes ||
		before.goalBytes <= before.liveBytes || before.cycleCount == 0 {
		t.Errorf("the samples around an allocation of %d bytes are %+v and %+v", garbageBytes, before, after)
	}
}
