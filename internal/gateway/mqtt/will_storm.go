package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

// When many connections break at once, their clients queue for handshakes, and their wills would report that backlog as
// absent clients. So the wills that have a delay wait for willPostponement longer: those of a gateway whose holds end,
// and those of a gateway in a storm.
//
// A storm begins when a gateway loses 1/stormDivisor of its connections, and at least minStormCount, within
// stormWindow. It includes those losses, and lasts for willPostponement, since the backlog breaks further handshakes.
//
// The storm of another gateway shows here only as a backlog of handshakes, in which this gateway's absent clients may
// wait too. So a will that is about to be due during a backlog is postponed in the same way, and again for as long as
// the backlog lasts. maxWillPostponement limits that, since a flood of handshakes needs no token.

const (
	willPostponement    = 30 * time.Second
	maxWillPostponement = 5 * time.Minute
	stormWindow         = time.Second
	stormDivisor        = 10
	// minStormCount handshakes cause no backlog.
	minStormCount = 100
	// backlogCheckLead is the time before a will is due at which it is postponed for a backlog. A will whose own delay
	// exceeds willPostponement is not, since it would keep its timer for long.
	backlogCheckLead = time.Second
)

// stormDetector has the events of the last stormWindow.
type stormDetector struct {
	// lossTimes are the ends of accepted connections without a normal DISCONNECT. Those that were younger than
	// stormWindow do not count, or a few clients that reconnect in a loop would postpone everybody's wills.
	lossTimes fifo.Queue[time.Duration]
	wills     fifo.Queue[scheduledWill]
	// endsAt is the end of the latest storm.
	endsAt time.Duration
}

// scheduledWill waits for its delay, which began at scheduledAt, and can be extended up to maxDelay.
type scheduledWill struct {
	willReference
	version                      wire.RecordVersion
	scheduledAt, delay, maxDelay time.Duration
}

func (s *Server) isInStorm() bool { return s.clock.Now < s.storm.endsAt }

// countConnectionLoss follows the update of Statistics.ConnectionCount.
func (s *Server) countConnectionLoss() {
	d, windowStart := &s.storm, s.clock.Now-stormWindow
	for d.lossTimes.Len() > 0 && d.lossTimes.Get(0) < windowStart {
		d.lossTimes.Pop()
	}
	d.lossTimes.Push(s.clock.Now)
	lossCount := d.lossTimes.Len()
	if lossCount >= minStormCount && lossCount*stormDivisor >= s.statistics.ConnectionCount+lossCount {
		d.endsAt = s.clock.Now + willPostponement
		s.postponeRecentWills()
	}
}

// watchScheduledWill takes a will whose delay has begun. Unless a storm has postponed it, the next losses may still
// reveal one.
func (s *Server) watchScheduledWill(scheduled scheduledWill, isPostponed bool) {
	if !isPostponed {
		s.storm.wills.Push(scheduled)
		s.postponeRecentWills()
	}
	if isPostponed || scheduled.delay <= willPostponement {
		s.scheduleBacklogCheck(scheduled)
	}
}

func (s *Server) scheduleBacklogCheck(scheduled scheduledWill) {
	if scheduled.delay < scheduled.maxDelay {
		s.timers.Add(scheduled.scheduledAt+scheduled.delay-backlogCheckLead, func() {
			if s.hasHandshakeBacklog() {
				s.postponeWill(scheduled)
			}
		})
	}
}

// postponeRecentWills only forgets the old wills unless there is a storm.
func (s *Server) postponeRecentWills() {
	wills, now := &s.storm.wills, s.clock.Now
	for wills.Len() > 0 && (s.isInStorm() || now-wills.Get(0).scheduledAt > stormWindow) {
		next := wills.Pop()
		// A storm that is detected late has begun up to stormWindow before.
		if s.isInStorm() && next.scheduledAt >= s.storm.endsAt-willPostponement-stormWindow {
			s.postponeWill(next)
		}
	}
}

func (s *Server) hasHandshakeBacklog() bool {
	return s.clock.HandshakeBacklogAt != 0 && s.clock.Now-s.clock.HandshakeBacklogAt < stormWindow
}

// postponeWill has no effect on a will that has been cancelled, published or postponed, since its version has changed.
func (s *Server) postponeWill(will scheduledWill) {
	will.delay = min(will.delay+willPostponement, will.maxDelay)
	if remaining := will.scheduledAt + will.delay - s.clock.Now; remaining > 0 {
		s.proposeRecord(will.shard, wire.RecordCommand{
			Operation: wire.RecordRenew, Key: formatWillKey(will.token), Expected: will.version,
			TimeToLiveMillis: uint64(remaining.Milliseconds() + 1),
		}, func(answer result) {
			if will.version = answer.getVersion(); answer.isAcknowledged() {
				s.scheduleBacklogCheck(will)
			}
		})
	}
}
