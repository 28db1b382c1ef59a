package host

import (
	"runtime/metrics"
	"time"
)

// A message passes three to five nodes, and is late if any of them marks. So collections at different times delay
// several times as many messages as simultaneous ones (journal/slow-seconds.md).
const (
	// All nodes collect at each multiple of collectionPeriod on the wall clock. It is a multiple of heapCheckInterval,
	// and below the 2 minutes after which the runtime would start a collection by itself.
	collectionPeriod  = 116 * time.Second
	heapCheckInterval = 2 * time.Second
	// A burst, such as that of many connects, has a mean allocation rate at which the headroom would not last for
	// collectionPeriod. It has ended once the rate is below 1/burstRateDivisor of that mean. If its garbage fills
	// 1/burstHeadroomDivisor of the headroom, a collection follows at once. Each node would otherwise use up the rest
	// at a time of its own.
	burstRateDivisor     = 3
	burstHeadroomDivisor = 4
)

// heapSample has the runtime's metrics at one check.
type heapSample struct {
	cycleCount, percent uint64
	// markTime is the total of the finished collections.
	markTime time.Duration
	// usedBytes includes garbage. liveBytes is the result of the last collection, and the next is due at goalBytes.
	usedBytes, liveBytes, goalBytes int64
	// allocatedBytes is the total since the process started.
	allocatedBytes int64
}

func readHeapSample() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/gogc:percent"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/cpu/classes/gc/total:cpu-seconds"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	return heapSample{
		cycleCount: samples[0].Value.Uint64(), percent: samples[1].Value.Uint64(),
		usedBytes: getBytes(2), liveBytes: getBytes(3), goalBytes: getBytes(4), allocatedBytes: getBytes(5),
		markTime: time.Duration(samples[6].Value.Float64() * float64(time.Second)),
	}
}

// collectionSchedule starts the collections that the runtime would otherwise start at different times on each node.
type collectionSchedule struct {
	readSample func() heapSample
	collect    func()
	setPercent func(percent int) (previous int)

	previous heapSample
	// checkCount and allocatedBytes count from the last check before the latest collection.
	checkCount, allocatedBytes int64
	// isRateLow means that previous had a rate at which a burst has ended.
	isRateLow bool
}

// scheduleCheck makes the checks run, one at a time, for the rest of the process.
func (s *collectionSchedule) scheduleCheck() {
	now := time.Now()
	periodEnd := now.Truncate(collectionPeriod).Add(collectionPeriod)
	checkAt := now.Truncate(heapCheckInterval).Add(heapCheckInterval)
	time.AfterFunc(checkAt.Sub(now), func() {
		current := s.readSample()
		s.updateHeadroom(current)
		if s.checkBurstEnd(current) || checkAt.Equal(periodEnd) {
			s.collect()
		}
		s.scheduleCheck()
	})
}

// checkBurstEnd records current, and reports whether a burst has left its garbage in a heap that is slow to mark.
func (s *collectionSchedule) checkBurstEnd(current heapSample) bool {
	previous := s.previous
	s.previous = current
	if current.cycleCount != previous.cycleCount {
		s.checkCount, s.allocatedBytes = 0, 0
	}
	recentBytes := current.allocatedBytes - previous.allocatedBytes
	s.checkCount, s.allocatedBytes = s.checkCount+1, s.allocatedBytes+recentBytes
	// Both are upper bounds. usedBytes includes the previous cycle's garbage until that is swept.
	garbageBytes := min(current.usedBytes-current.liveBytes, s.allocatedBytes)
	headroomBytes, meanBytes := current.goalBytes-current.liveBytes, garbageBytes/s.checkCount
	wasBurst := meanBytes*int64(collectionPeriod/heapCheckInterval) > headroomBytes
	wasRateLow := s.isRateLow
	s.isRateLow = recentBytes < meanBytes/burstRateDivisor
	return current.percent > defaultCollectorPercent && wasBurst && s.isRateLow && !wasRateLow &&
		garbageBytes > headroomBytes/burstHeadroomDivisor
}
