package host

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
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
		scheduleHeadroomUpdate(readCollectorTotals())
		(&collectionSchedule{readSample: readHeapSample, collect: runtime.GC}).scheduleCheck()
	}
}

// collectorTotals are the runtime's metrics after a collection.
type collectorTotals struct {
	markTime                       time.Duration
	cycleCount, liveBytes, percent uint64
}

func readCollectorTotals() collectorTotals {
	samples := []metrics.Sample{
		{Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"},
	}
	metrics.Read(samples)
	return collectorTotals{
		markTime:   time.Duration(samples[0].Value.Float64() * float64(time.Second)),
		cycleCount: samples[1].Value.Uint64(), liveBytes: samples[2].Value.Uint64(), percent: samples[3].Value.Uint64(),
	}
}

func scheduleHeadroomUpdate(previous collectorTotals) {
	// The next collection frees this object. Its pointer keeps it from sharing a block with a live one.
	runtime.AddCleanup(new(*byte), updateHeadroom, previous)
}

func updateHeadroom(previous collectorTotals) {
	current := readCollectorTotals()
	markTime := (current.markTime - previous.markTime) / time.Duration(max(current.cycleCount-previous.cycleCount, 1))
	if percent := computeCollectorPercent(markTime, current.liveBytes); percent != current.percent {
		debug.SetGCPercent(int(percent))
	}
	scheduleHeadroomUpdate(current)
}

func computeCollectorPercent(markTime time.Duration, liveBytes uint64) uint64 {
	addedBytes := min(max(markTime-briefMarkTime, 0).Milliseconds()*headroomPerMillisecond, maxAddedHeadroomBytes)
	return min(defaultCollectorPercent+100*uint64(addedBytes)/max(liveBytes, 1), maxCollectorPercent)
}
