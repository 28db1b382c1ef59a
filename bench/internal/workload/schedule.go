package workload

import (
	"math"
	"time"
)

// Schedule iterates over the send times of one publisher.
type Schedule struct {
	// Time is the send time of the current publish, or Never after the last one.
	Time time.Duration
	// Counter numbers the publisher's publishes from 0.
	Counter uint32

	burstSize uint32 // 0 for a periodic schedule
	origin    float64
	interval  float64 // mean seconds between publishes, or between bursts
	end       time.Duration
	random    Random
}

// NewSchedule returns the schedule of a publisher, positioned at its first publish.
func (c *Class) NewSchedule(publisher int) Schedule {
	rate := c.GetTopicRate(publisher/c.PublishersPerTopic) / float64(c.PublishersPerTopic)
	if rate == 0 {
		return Schedule{Time: Never}
	}
	s := Schedule{
		origin:   max(c.GetStartTime(publisher), c.plan.Begin).Seconds(),
		interval: 1 / rate,
		end:      c.plan.End,
		random:   c.plan.NewRandom(PurposeArrival, c.Index, publisher),
	}
	switch c.table.Arrival {
	case ArrivalPeriodic:
		s.origin += s.random.DrawFraction() * s.interval
	case ArrivalSynchronized:
		s.origin = math.Ceil(s.origin*rate) * s.interval
	case ArrivalPoisson:
		s.burstSize = 1
	case ArrivalBurst:
		s.burstSize = uint32(c.table.BurstSize)
		s.interval *= float64(s.burstSize)
	}
	s.updateTime()
	return s
}

// Advance moves to the next publish.
func (s *Schedule) Advance() {
	s.Counter++
	s.updateTime()
}

func (s *Schedule) updateTime() {
	switch {
	case s.burstSize == 0:
		s.Time = ConvertSeconds(s.origin + float64(s.Counter)*s.interval)
	case s.Counter%s.burstSize == 0:
		s.origin += s.random.DrawExponential(s.interval)
		s.Time = ConvertSeconds(s.origin)
	}
	if s.Time >= s.end {
		s.Time = Never
	}
}
