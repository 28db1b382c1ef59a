package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	initialWindowSize = 8
	maxWindowSize     = 2048
	// targetQueueingDelay is how long a delivery should wait behind others at the worker. A handover waits as long.
	targetQueueingDelay = 40 * time.Millisecond
	// minLatencyLifetime lets the baseline follow a worker whose network or handler has become slower.
	minLatencyLifetime = 10 * time.Second
)

// window limits a member's deliveries in flight to what it handles in targetQueueingDelay. A fixed size
// would either starve a fast worker or keep the shards of a slow one from moving.
type window struct {
	size int
	// minLatency is the shortest recent time from a delivery to its acknowledgment, measured at minLatencyAt.
	minLatency, minLatencyAt time.Duration
}

func newWindow() window { return window{size: initialWindowSize, minLatency: stream.Never} }

// recordAcknowledgment adjusts the size. inFlightCount includes the acknowledged delivery.
func (w *window) recordAcknowledgment(now, latency time.Duration, inFlightCount int) {
	// A delivery that was alone has waited behind no other.
	if latency < w.minLatency || w.size == 1 && now-w.minLatencyAt > minLatencyLifetime {
		w.minLatency, w.minLatencyAt = latency, now
	}
	if latency-w.minLatency > targetQueueingDelay {
		w.size = max(w.size-1, 1)
	} else if 2*inFlightCount >= w.size {
		w.size = min(w.size+1, maxWindowSize)
	}
}
