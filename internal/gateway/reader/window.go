package reader

import (
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
)

// A tier's window limits the estimated size of its outstanding results, and so the time that live messages
// wait behind them. The window is used once per round trip. So that a reader still catches up with a shard
// that keeps growing, a request's cost is divided by the round trip in units of distanceUnit. So no delay
// raises the rate above one window per distanceUnit.
const (
	// distanceUnit applies to the shortest recent round trip, during which results are in transit and not queued.
	distanceUnit = 2 * time.Millisecond
	maxDivisor   = 16
	// roundTripMemory is the time for which the shortest round trip counts as the network's delay.
	roundTripMemory = 10 * time.Second
)

// roundTrip is a broker's shortest recent one, so that queueing at an overloaded broker does not count.
type roundTrip struct{ duration, expiresAt time.Duration }

// ScaleCost returns the bytes of a window that a result of estimatedBytes from peer uses, which are at least a sixteenth.
func (r *Reader) ScaleCost(peer link.Session, estimatedBytes int) int {
	divisor := min(r.roundTrips[peer.GetInfo().ID].duration/distanceUnit, maxDivisor)
	return estimatedBytes / int(max(divisor, 1))
}

// RecordRoundTrip notes the answer to a request that was sent to peer at sentAt.
func (r *Reader) RecordRoundTrip(peer link.Session, sentAt time.Duration) {
	now, shortest := r.clock.Now, r.roundTrips[peer.GetInfo().ID]
	if now-sentAt <= shortest.duration || now >= shortest.expiresAt {
		r.roundTrips[peer.GetInfo().ID] = roundTrip{duration: now - sentAt, expiresAt: now + roundTripMemory}
	}
}
