package host

import (
	"os"
	"runtime"
	"runtime/debug"
	"time"
)

// A collection delays a node's messages for as long as it marks, and sessions and TLS connections take long to mark. So
// the headroom, which is the garbage between two collections, grows with the marking time. A higher GOGC would also
// multiply the payloads in the heap, which cost no marking. The heap's limit takes precedence (journal/real-phones.md).
const (
	// A collection of up to briefMarkTime adds no headroom, and each further millisecond adds headroomPerMillisecond.
	// That lets a node with real phones reach its next scheduled collection.
	briefMarkTime          = 25 * time.Millisecond
	headroomPerMillisecond = 10 << 20
	// maxAddedHeadroomBytes also bounds the effect of a pause of the process, which counts as marking.
	maxAddedHeadroomBytes = 1 << 30
	// maxCollectorPercent does the same for a small heap.
	maxCollectorPercent     = 600
	defaultCollectorPercent = 100
)

// ScaleHeapHeadroom adjusts the collector's percentage after each collection from now on, and schedules the periodic
// ones, unless GOGC is set. With several processors, the collector does not take the event loop's.
func ScaleHeapHeadroom() {
	if os.Getenv("GOGC") == "" && runtime.GOMAXPROCS(0) == 1 {
		schedule := &collectionSchedule{
			readSample: readHeapSample, collect: runtime.GC, setPercent: debug.SetGCPercent, previous: readHeapSample(),
		}
		schedule.scheduleCheck()
	}
}

// updateHeadroom is polled. A runtime.AddCleanup would be prompter, but the runtime strands a cleanup on a processor
// that GOMAXPROCS removes, as it does after each write of a file.
func (s *collectionSchedule) updateHeadroom(current heapSample) {
	if cycleCount := current.cycleCount - s.previous.cycleCount; cycleCount > 0 {
		markTime := (current.markTime - s.previous.markTime) / time.Duration(cycleCount)
		if percent := computeCollectorPercent(markTime, uint64(current.liveBytes)); percent != current.percent {
			s.setPercent(int(percent))
		}
	}
}

func computeCollectorPercent(markTime time.Duration, liveBytes uint64) uint64 {
	addedBytes := min(max(markTime-briefMarkTime, 0).Milliseconds()*headroomPerMillisecond, maxAddedHeadroomBytes)
	return min(defaultCollectorPercent+100*uint64(addedBytes)/max(liveBytes, 1), maxCollectorPercent)
}
