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
	// A backfill of all of a broker's messages may run at fullShareInterval (384 MB/s), and one of a part at that
	// fraction of the rate, down to maxShareInterval (32 MB/s). With the 4 s before a repair starts, that restores
	// a broker with 1 GB in under 10 s.
	fullShareInterval = 333 * time.Microsecond
	maxShareInterval  = 4 * time.Millisecond
	// The interval is queueingDelayFactor times the queueing delay, averaged over delaySampleCount replies.
	queueingDelayFactor = 4
	delaySampleCount    = 8
)

// backfillPace slows a backfill down when it would delay live messages. The excess of a request's round
// trip over the shortest one is time in a queue: of either broker's loop or of the link, which they share.
type backfillPace struct {
	shortestRoundTrips map[roundTripClass]time.Duration
	queueingDelay      time.Duration
	// totalBytes is the sum of what the shards of this backfill were missing when they joined it.
	totalBytes int64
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

// getInterval returns the time from a request of requestBytes to the next. heldBytes is the size of the
// broker's messages.
func (p *backfillPace) getInterval(requestBytes uint32, heldBytes int64) time.Duration {
	interval := max(min(queueingDelayFactor*p.queueingDelay, maxBackfillInterval), p.getShareInterval(heldBytes))
	return max(interval*time.Duration(requestBytes)/backfillRequestBytes, minBackfillInterval)
}

// getShareInterval gives every backfill the same duration per byte of heldBytes. The survivors of a failure
// each copy a part, and need not spend the 40% of a core that the highest rate costs.
func (p *backfillPace) getShareInterval(heldBytes int64) time.Duration {
	return time.Duration(min(float64(fullShareInterval)*float64(heldBytes)/float64(max(p.totalBytes, 1)), float64(maxShareInterval)))
}
