package filterfeed

import (
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A subscription that is behind must get its oldest messages first, whatever their shard. Otherwise a consumer that
// is faster than its publishers spends its time on new messages while old ones expire. So it catches up in passes.
// A pass delivers the messages that were appended up to its cutoff, and a broker defers a shard's later ones.
// When every shard that is behind is deferred, the next cutoff is one step after the oldest deferred message.
//
// The order follows from the cursors alone, so it also holds for a client that pauses by unsubscribing.

const (
	// initialCutoff precedes every message, so the first pass only finds their ages.
	initialCutoff = time.Duration(math.MinInt64 / 2)
	// noCutoff is that of a subscription that has caught up, until its sink is full.
	noCutoff = stream.Never
	// notDeferred precedes every cutoff.
	notDeferred = time.Duration(math.MinInt64)

	// A step is a fraction of the oldest message's age, which bounds both that message's delay and the number of passes.
	stepsPerAge   = 16
	minCutoffStep = 100 * time.Millisecond
	// Each pass takes a round trip, for which the shards with younger messages pause.
	minRoundTripsPerStep = 8

	// The first pass waits up to maxHeadDelay for the shards that have yet to report a head, a checkpoint or their retained messages.
	maxHeadDelay     = 500 * time.Millisecond
	headPollInterval = 2 * time.Millisecond
	// ageScanCostBytes is the cost of a scan of the first pass, whose result has messages only after a gap.
	ageScanCostBytes = 16 << 10
)

// scanOrder holds a subscription's passes. Its times are local.
type scanOrder struct {
	cutoff time.Duration
	// deferredTimes is nil, or has the append time of each shard's deferred message.
	deferredTimes []time.Duration
	// firstRoundScanCount scans keep the pass from ending. The scan of an unavailable shard is in a later round.
	firstRoundScanCount int
	isAwaitingHeads     bool
	lead                leadingShards
}

func (o *scanOrder) getCutoff(index int) time.Duration {
	if index >= o.lead.startIndex && index < o.lead.endIndex {
		return o.lead.cutoff
	}
	return o.cutoff
}

func (o *scanOrder) getDeferredTime(index int) time.Duration {
	if o.deferredTimes == nil {
		return notDeferred
	}
	return o.deferredTimes[index]
}

func (o *scanOrder) isDeferred(index int) bool { return o.getDeferredTime(index) > o.getCutoff(index) }

// startOrdering leaves out a selection, whose shards must not delay each other, a single shard, and a latest-only
// subscription, which needs no old message.
func (s *Subscription) startOrdering() {
	isLatestOnly := s.latest != nil && s.latest.coversFilter
	if s.order.cutoff == noCutoff && s.feed.selectionID == 0 && len(s.cursors) > 1 && !isLatestOnly {
		s.order.cutoff = initialCutoff
	}
}

// buildAgeLimit returns the limit of a shard's next scan, or nil.
func (s *Subscription) buildAgeLimit(index int) *wire.ScanAgeLimit {
	now, cutoff := s.feed.tier.clock.Now, s.order.getCutoff(index)
	if s.order.cutoff == noCutoff || (cutoff != s.order.cutoff && cutoff > now) {
		return nil
	}
	return &wire.ScanAgeLimit{MinAge: now - cutoff, IsFirstMatchDue: s.order.getDeferredTime(index) != notDeferred}
}

// recordDeferral follows the delivery of a whole result.
func (s *Subscription) recordDeferral(index int, result *wire.ScanResult) {
	switch o := &s.order; {
	case result.IsDeferred && o.cutoff != noCutoff:
		if o.deferredTimes == nil {
			o.deferredTimes = slices.Repeat([]time.Duration{notDeferred}, len(s.cursors))
		}
		o.deferredTimes[index] = max(s.feed.tier.clock.Now-result.DeferredAge, o.getCutoff(index)+1)
	case o.deferredTimes != nil:
		o.deferredTimes[index] = notDeferred
	}
}

// endFirstRound may be called more than once.
func (sc *scan) endFirstRound() {
	if sc.isInFirstRound {
		sc.isInFirstRound = false
		sc.subscription.order.firstRoundScanCount--
	}
}

// finishPass starts the next pass if the current one has ended.
func (s *Subscription) finishPass() {
	o := &s.order
	if !s.isConfirmed || o.cutoff == noCutoff || s.uncheckedCount+o.firstRoundScanCount > 0 || o.isAwaitingHeads {
		return
	}
	t := s.feed.tier
	if s.isHeadMissing() {
		o.isAwaitingHeads = true
		t.schedule(headPollInterval, func() {
			o.isAwaitingHeads = false
			s.finishPass()
		})
		return
	}
	oldestTime, isAnyShardBehind := stream.Never, s.startup != nil || s.isBlocked
	for index := range s.cursors {
		if s.cursors[index].state != cursorUnset && s.isBehind(index) {
			isAnyShardBehind = true
			if o.isDeferred(index) {
				oldestTime = min(oldestTime, o.deferredTimes[index])
			}
		}
	}
	switch {
	case oldestTime != stream.Never:
		age := t.clock.Now - oldestTime
		step := max(age/stepsPerAge, minRoundTripsPerStep*max(t.links.GetBaselineRoundTrip(), s.window.roundTrip))
		if s.selectLeadingShards(age) {
			step = minCutoffStep
		}
		o.cutoff = oldestTime + max(min(step, (t.routes.GetCluster().Retention-age)/2), minCutoffStep)
		s.checkAllShards()
	case !isAnyShardBehind:
		o.cutoff, o.deferredTimes, o.lead = noCutoff, nil, leadingShards{}
	default:
		// A live span may have passed a deferred message.
		o.deferredTimes = nil
	}
}

// isHeadMissing reports whether an available shard may soon turn out to be behind.
func (s *Subscription) isHeadMissing() bool {
	t := s.feed.tier
	for index := 0; index < len(s.cursors) && t.clock.Now-s.openedAt < maxHeadDelay; index++ {
		isUnknown := s.cursors[index].state == cursorUnset || s.cursors[index].isHeld || s.feed.shards[index].generation == 0
		if isUnknown && t.routes.GetLeader(s.feed.partition.GetShard(index)) != nil {
			return true
		}
	}
	return false
}
