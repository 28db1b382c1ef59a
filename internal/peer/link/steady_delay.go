package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

// A long queue grows, drains or overflows, and admission changes the traffic that fills it. So a long round trip that
// stays the same is that of a longer route, and less traffic would not shorten it.

const (
	// A round trip is steady once it has stayed within 1/steadyToleranceDivisor of its mean for minSteadyDuration.
	steadyToleranceDivisor = 10
	minSteadyDuration      = failover.MaxPause
	// Above maxSteadyRoundTrip, a queue changes too slowly to leave that tolerance in time.
	maxSteadyRoundTrip = minSteadyDuration
	// steadyMemory outlasts the round trips in which TCP probes or regains its window, and the next minSteadyDuration.
	steadyMemory = 10 * time.Second
)

type steadyDelayMeter struct {
	// mean is that of the sampleCount samples since startedAt.
	mean, startedAt time.Duration
	sampleCount     int
	// roundTrip is 0, or was steady at confirmedAt.
	roundTrip, confirmedAt time.Duration
}

// GetSteadyRoundTrip returns the round trip to most hosts if it is long enough for a congestion but no queue, or else 0.
func (m *Manager) GetSteadyRoundTrip() time.Duration { return m.congestion.steady.roundTrip }

// measureSteadyDelay includes the silences, so the retransmissions after a full queue make a round trip vary.
func (m *Manager) measureSteadyDelay() {
	c := &m.congestion
	c.samples = c.samples[:0]
	for _, h := range m.hostTable.hosts {
		if m.hasRoundTrip(h) {
			c.samples = append(c.samples, h.roundTrip)
		}
	}
	c.steady.addSample(m.clock.Now, findMajorityValue(c.samples))
}

func (s *steadyDelayMeter) addSample(now, roundTrip time.Duration) {
	if roundTrip < minCongestedRoundTrip {
		*s = steadyDelayMeter{}
		return
	}
	if (roundTrip - s.mean).Abs() > s.mean/steadyToleranceDivisor {
		s.startedAt, s.sampleCount = now, 0
	}
	s.sampleCount++
	s.mean += (roundTrip - s.mean) / time.Duration(s.sampleCount)
	switch {
	case now-s.startedAt >= minSteadyDuration && s.mean <= maxSteadyRoundTrip:
		s.roundTrip, s.confirmedAt = s.mean, now
	case now-s.confirmedAt > steadyMemory:
		s.roundTrip = 0
	default:
		s.roundTrip = min(s.roundTrip, roundTrip)
	}
}
