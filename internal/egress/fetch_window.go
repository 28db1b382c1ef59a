package egress

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// windowBytes limits the estimated size of the outstanding results, and so the time that live
	// messages wait behind them. On overflow, fetches wait in order.
	windowBytes = 512 << 10
	// Results from a distant broker are mostly in transit rather than queued. Their size is divided by
	// the round trip in units of roundTripUnit, so that the catch-up rate does not fall with distance.
	roundTripUnit = 2 * time.Millisecond
	maxDivisor    = 16
	// roundTripMemory is the time for which the shortest round trip counts as the network's delay.
	roundTripMemory = 10 * time.Second

	estimatedMessageBytes = 512
	minFetchCostBytes     = 4 << 10
)

// roundTrip is a broker's shortest recent one, so that queueing at an overloaded broker does not count.
type roundTrip struct{ duration, expiresAt time.Duration }

// fetchWindow is the flow control of fetches.
type fetchWindow struct {
	usedBytes int
	// roundTrips has only linked brokers.
	roundTrips map[wire.NodeID]roundTrip
}

func (w *fetchWindow) hasCapacity() bool { return w.usedBytes < windowBytes }

// reserve returns the bytes that a fetch from broker uses.
func (w *fetchWindow) reserve(broker wire.NodeID, estimatedBytes int) int {
	costBytes := estimatedBytes / min(max(int(w.roundTrips[broker].duration/roundTripUnit), 1), maxDivisor)
	w.usedBytes += costBytes
	return costBytes
}

func (w *fetchWindow) recordRoundTrip(broker wire.NodeID, sentAt, now time.Duration) {
	if shortest := w.roundTrips[broker]; now-sentAt <= shortest.duration || now >= shortest.expiresAt {
		w.roundTrips[broker] = roundTrip{duration: now - sentAt, expiresAt: now + roundTripMemory}
	}
}

// estimateFetchBytes guesses the size of the page after cursor.
func estimateFetchBytes(t *topic, cursor wire.Position) int {
	if cursor.Epoch != t.head.Epoch || !cursor.Before(t.head) {
		return minFetchCostBytes
	}
	return max(int(min(t.head.Sequence-cursor.Sequence, maxPageBytes/estimatedMessageBytes))*estimatedMessageBytes, minFetchCostBytes)
}
