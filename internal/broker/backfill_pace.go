package broker

import (
	"math/bits"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// Requests of backfillRequestBytes at these intervals copy 256 MB/s and 16 MB/s.
	minBackfillInterval = 500 * time.Microsecond
	maxBackfillInterval = 8 * time.Millisecond
	// The interval is queueingDelayFactor times the queueing delay, averaged over delaySampleCount replies.
	queueingDelayFactor = 4
	delaySampleCount    = 8
)

// backfillPace slows a backfill down when it would delay live messages. The excess of a request's round
// trip over the shortest one is time in a queue: of either broker's loop or of the link, which they share.
type backfillPace struct {
	shortestRoundTrips map[roundTripClass]time.Duration
	queueingDelay      time.Duration
}

// roundTripClass groups the replies whose transfer times are similar.
type roundTripClass struct {
	source   wire.NodeID
	sizeBits int
}

// newBackfillPace starts slowly, because the first round trips are taken for the shortest.
func newBackfillPace() backfillPace {
	return backfillPace{shortestRoundTrips: make(map[roundTripClass]time.Duration), queueingDelay: maxBackfillInterval / queueingDelayFactor}
}

func (p *backfillPace) recordRoundTrip(source wire.NodeID, replyBytes int, roundTrip time.Duration) {
	class := roundTripClass{source: source, sizeBits: bits.Len(uint(replyBytes))}
	shortest, found := p.shortestRoundTrips[class]
	if !found || roundTrip < shortest {
		p.shortestRoundTrips[class], shortest = roundTrip, roundTrip
	}
	p.queueingDelay += (min(roundTrip-shortest, maxBackfillInterval) - p.queueingDelay) / delaySampleCount
}

// getInterval returns the time from a request of requestBytes to the next.
func (p *backfillPace) getInterval(requestBytes uint32) time.Duration {
	return max(min(queueingDelayFactor*p.queueingDelay, maxBackfillInterval)*time.Duration(requestBytes)/backfillRequestBytes, minBackfillInterval)
}
