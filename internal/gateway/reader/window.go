package reader

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/flow"
	"github.com/hivelane/hivelane/internal/peer/link"
)

// WindowBytes limits the cost of a tier's outstanding results, and so the time that live messages wait behind them.
// A result costs its estimated size, or less from a distant broker, so that a reader still catches up with a shard
// that keeps growing.
const WindowBytes = 512 << 10

const (
	// Up to a round trip of nearRoundTrip, a result costs its whole size.
	nearRoundTrip = 2 * time.Millisecond
	maxRoundTrip  = 16 * nearRoundTrip
)

// windowPolicy assumes a rate instead of measuring one, since most catch-ups last only a few round trips.
var windowPolicy = flow.Policy{
	MinRate: WindowBytes / nearRoundTrip.Seconds(), MaxSize: WindowBytes * int64(maxRoundTrip/nearRoundTrip),
	RoundTripGain: 1, MaxRoundTrip: maxRoundTrip, RoundTripMemory: 5 * time.Second, MaxRoundTripIncrease: maxRoundTrip,
}

// ScaleCost returns the part of WindowBytes that a result of estimatedBytes from peer uses.
func (r *Reader) ScaleCost(peer link.Session, estimatedBytes int) int {
	return int(int64(estimatedBytes) * WindowBytes / max(r.ensureWindow(peer).ComputeSize(r.clock.Now), WindowBytes))
}

// RecordRoundTrip notes the answer to a request that was sent to peer at sentAt.
func (r *Reader) RecordRoundTrip(peer link.Session, sentAt time.Duration) {
	r.ensureWindow(peer).RecordRoundTrip(r.clock.Now, r.clock.Now-sentAt)
}

func (r *Reader) ensureWindow(peer link.Session) *flow.Window {
	id := peer.GetInfo().ID
	if r.windows[id] == nil {
		r.windows[id] = new(flow.NewWindow(&windowPolicy))
	}
	return r.windows[id]
}
