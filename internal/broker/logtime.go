package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
)

// calibrationIntervalCount refresh intervals let two monotonic clocks drift apart by far less than one.
const calibrationIntervalCount = 8

// logTimeBound is an upper bound on a shard's log time, wherever its leader is.
//
// The replica's own log time is no such bound: it lags by any time that the replica was paused, had no
// leader or was behind. But log time never advances faster than real time, and this replica's touch
// is appended after it was proposed. So each touch gives a bound, which advances with the local clock.
type logTimeBound struct {
	// The log time was at most logTime at the local time measuredAt, which is 0 before the first touch.
	logTime, measuredAt time.Duration
}

// getSpareLifetime returns the time by which a topic's record is certain to outlive a retention window
// that starts now.
func (s *shard) getSpareLifetime(info topic.Info) time.Duration {
	if s.timeBound.measuredAt == 0 {
		return 0
	}
	return info.ExpiresAt - s.timeBound.logTime - (s.broker.clock.Now - s.timeBound.measuredAt) - s.broker.cluster.Retention
}

// isTouchDue has a margin for several lost touches, since none is repeated before the topic's next visit.
func (s *shard) isTouchDue(info topic.Info) bool {
	return s.getSpareLifetime(info) < 3*s.broker.sweep.refreshInterval/2
}

// calibrateLogTime gives a replica without feeds a bound too, so that the feeds that move to it in a
// failover need no touch each. A touch without a name changes nothing.
func (s *shard) calibrateLogTime() {
	b := s.broker
	if s.state.CountTopics() > 0 && (s.timeBound.measuredAt == 0 || b.clock.Now-s.timeBound.measuredAt > calibrationIntervalCount*b.sweep.refreshInterval) {
		s.proposeTouch(nil, nil)
	}
}
