package host

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// A collection delays a node's messages for as long as it marks, and that time is proportional to the part of the heap
// that has pointers. With 18,000 TLS phones it is half a second. So the headroom, which is the garbage between two
// collections, grows with that part. A higher GOGC would also multiply the payloads in the heap, which cost no marking.
// The heap's limit takes precedence (journal/real-phones.md).
const (
	// briefScanBytes are marked within a few tens of milliseconds, and get no further headroom.
	briefScanBytes = 32 << 20
	// headroomPerScanByte lets a node with real phones reach the 2 minutes after which the runtime collects anyway.
	headroomPerScanByte = 6

	defaultCollectorPercent = 100
)

// ScaleHeapHeadroom adjusts the collector's percentage after each collection from now on, unless GOGC sets it.
func ScaleHeapHeadroom() {
	if os.Getenv("GOGC") == "" {
		updateCollectorPercent(defaultCollectorPercent)
	}
}

// updateCollectorPercent arranges its own next call.
func updateCollectorPercent(previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := computeCollectorPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	// The next collection frees this object. Its pointer keeps it from sharing a block with a live one.
	runtime.AddCleanup(new(*byte), updateCollectorPercent, percent)
}

func computeCollectorPercent(scanBytes, liveBytes uint64) int {
	// scanBytes includes what has been allocated since the collection that measured liveBytes.
	scanBytes = min(scanBytes, liveBytes)
	if scanBytes <= briefScanBytes {
		return defaultCollectorPercent
	}
	return defaultCollectorPercent + int(100*headroomPerScanByte*(scanBytes-briefScanBytes)/liveBytes)
}
