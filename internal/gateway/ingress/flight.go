package ingress

import "time"

const (
	// bytesPerCost is about the payload that costs the cluster as much as the rest of a publish.
	bytesPerCost = 1 << 10
	// maxLatencySampleCount bounds Flight.Latencies. Further samples are dropped until it is emptied.
	maxLatencySampleCount = 64
)

// ComputeCost returns the work that a proposal of byteCount bytes causes, in units of a small publish.
func ComputeCost(byteCount int) int { return 1 + byteCount/bytesPerCost }

// Flight measures the proposals between their forwarding and their result, for overload control.
type Flight struct {
	// PendingCost is the cost of the unanswered proposals, and AcknowledgedCost a running total.
	PendingCost, AcknowledgedCost int64
	// Latencies has samples of the times to acknowledgment. Its reader empties it.
	Latencies []time.Duration
}

func (f *Flight) recordAcknowledgment(entry *pendingEntry, latency time.Duration) {
	f.AcknowledgedCost += int64(entry.cost)
	// Samples are weighted by cost, or a few large publishes would give none.
	if f.AcknowledgedCost%latencySampleInterval < int64(entry.cost) && len(f.Latencies) < maxLatencySampleCount {
		f.Latencies = append(f.Latencies, latency)
	}
}

// GetFlight returns the live measurements.
func (i *Ingress) GetFlight() *Flight { return &i.pending.flight }

// LimitHeldBytes lowers the limit of the proposals that wait for a leader to limitBytes.
func (i *Ingress) LimitHeldBytes(limitBytes int64) {
	i.heldLimitBytes = int(min(limitBytes, maxHeldBytes))
}
