package link

import (
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

// A host has one queue for the frames that a commit waits for, and for those that only keep a replica
// current. While it is quarantined, or either end's event loop is full, the second kind may use only the capacity that
// the first leaves. So it stops while the session has a backlog, and then resumes within a window that grows as in
// TCP's slow start (journal/held-back-followers.md).
//
// A silence is no backlog. A host that is often paused can still keep up, and its replicas may be needed at any time.

const (
	// Every other broker has a window for the host, so their sum must not be a long queue.
	minSpareWindowBytes = 1 << 10
	// The window grows by 1/spareGrowthDivisor per round trip.
	spareGrowthDivisor = 2
	// It is at least what the session has recently delivered in failover.SlowRoundTrip.
	spareFloorDivisor = int64(windowDuration / failover.SlowRoundTrip)
	// The window of CountPacedBytes is minPacedWindowBytes plus pacedFloorFactor times that floor.
	minPacedWindowBytes = 32 << 10
	pacedFloorFactor    = 2
	// maxSpareQueue applies if the other hosts queue too, so that no round trip is slow beside theirs.
	maxSpareQueue = 2 * failover.SlowRoundTrip
	// A round trip that has stayed slow for pathPeriod without such frames is not caused by them.
	pathPeriod = failover.MaxPause
)

// spareWindow is the zero value while the session has no such limit.
type spareWindow struct {
	limitBytes   int64
	backlogUntil time.Duration
	// pathRoundTrip is the part of the round trip that fewer frames would not remove.
	pathRoundTrip time.Duration
	// During a backlog, periodRoundTrip is the shortest round trip since periodStartedAt.
	periodRoundTrip, periodStartedAt time.Duration
}

// updateSpareWindow runs once per tick, and takes the bytes of RecordCatchUp that have arrived since the last one.
func (p *Peer) updateSpareWindow(deliveredBytes int64) {
	w, now := &p.window.spare, p.clock.Now
	// Beside a quarantined host, some groups will need a suspected one, and must wait for all that it has queued.
	isSlowHost := p.liveness.host.isQuarantined || (p.IsSuspected() && p.manager.hostTable.lastSlowHost != nil)
	lacksCapacity := isSlowHost || p.liveness.report.IsLoopFull || p.manager.isLoopFull()
	// A congested network never has spare capacity, so a catch-up gets a fixed share there (HasCatchUpCredit).
	if !lacksCapacity || p.manager.congestion.evidence > 0 {
		*w = spareWindow{}
		return
	}
	roundTrip := p.estimateRoundTripBeforeSilence()
	w.pathRoundTrip, w.periodRoundTrip = min(w.pathRoundTrip, roundTrip), min(w.periodRoundTrip, roundTrip)
	isSlow := roundTrip > max(w.pathRoundTrip, p.GetDistance())+min(p.manager.hostTable.slowRoundTrip, maxSpareQueue)
	switch {
	case p.HasBacklog():
		if now-w.periodStartedAt >= pathPeriod {
			w.pathRoundTrip, w.periodRoundTrip, w.periodStartedAt = w.periodRoundTrip, roundTrip, now
		}
	case isSlow:
		w.limitBytes, w.periodRoundTrip, w.periodStartedAt = w.limitBytes/2, roundTrip, now
	case 2*(p.window.countCatchUpBytesInFlight()+deliveredBytes) >= w.limitBytes:
		w.limitBytes += deliveredBytes / spareGrowthDivisor
	}
	if isSlow {
		w.backlogUntil = max(w.backlogUntil, now+p.getBacklogMemory())
	}
	w.limitBytes = max(w.limitBytes, minSpareWindowBytes+p.window.computeSpareFloor())
}

func (w *sendWindow) computeSpareFloor() int64 {
	return (w.limitBytes - windowPolicy.BaseSize) / spareFloorDivisor
}

// getBacklogMemory returns the time by which a backlog outlasts a slow round trip. While another host is slow too,
// the groups that need this one recover in that time. Otherwise an idle host would only fall further behind.
func (p *Peer) getBacklogMemory() time.Duration {
	isOtherSuspected := func(h *host) bool { return h != p.liveness.host && p.clock.Now < h.suspectedUntil }
	if slices.ContainsFunc(p.manager.hostTable.hosts, isOtherSuspected) {
		return failover.SuspicionDuration
	}
	return p.manager.tick.interval * 3 / 2
}

// HasBacklog implements Session.
func (p *Peer) HasBacklog() bool { return p.clock.Now < p.window.spare.backlogUntil }

// CountSpareBytes implements Session.
func (p *Peer) CountSpareBytes() int {
	switch w := &p.window.spare; {
	case w.limitBytes == 0:
		return math.MaxInt
	case p.HasBacklog():
		return 0
	default:
		return int(max(w.limitBytes-p.window.countCatchUpBytesInFlight(), 0))
	}
}

// CountPacedBytes implements Session.
func (p *Peer) CountPacedBytes() int {
	limitBytes := minPacedWindowBytes + pacedFloorFactor*p.window.computeSpareFloor()
	return max(int(limitBytes-p.window.countCatchUpBytesInFlight()), p.CountSpareBytes())
}
