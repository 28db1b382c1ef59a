package gateway

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

const (
	lagCheckInterval = 100 * time.Millisecond
	// A lagging gateway moves its services at once, since they cause most of its traffic, and its other clients
	// evenly over shedDuration, until the lag ends.
	shedDuration = 10 * time.Second
	// The interval between two moves of the clients doubles up to maxShedInterval, so that gateways that all lag
	// do not pass their clients back and forth. A lag that follows shedDuration without one is a new fault, and resets it.
	minShedInterval = time.Second
	maxShedInterval = time.Minute
)

// shedder moves clients away while the gateway's links to the brokers are too slow for them.
type shedder struct {
	// searchingSince is as mover.searchingSince. It is nil unless the gateway lags.
	searchingSince map[uint64]time.Duration
	// hasMoved is set if the clients were asked to move during the current lag. Those that return have
	// found no better gateway.
	hasMoved          bool
	movedAt, interval time.Duration
	// laggedAt is the time of the last check that found a lag.
	laggedAt    time.Duration
	nextCheckAt time.Duration
}

// checkLag needs no wake-up besides the link's ticks.
func (g *Gateway) checkLag() {
	m, s, now := &g.mover, &g.mover.shedder, g.Clock.Now
	if now < s.nextCheckAt {
		return
	}
	s.nextCheckAt = now + lagCheckInterval
	switch {
	case m.isDraining || m.searchingSince != nil:
		s.searchingSince, s.hasMoved = nil, false // All clients are moving, which must not stop when the lag ends.
	case !g.Routes.AreMostBrokersSlowerThan(failover.MaxGatewayRoundTrip):
		if s.hasMoved {
			m.remaining = nil
		}
		s.searchingSince, s.hasMoved = nil, false
	default:
		s.recordLag(now)
		if s.searchingSince == nil {
			s.searchingSince = make(map[uint64]time.Duration)
		}
		if !s.hasMoved && now >= s.movedAt+s.interval && len(g.clients) > 0 {
			g.shedClients()
		}
	}
}

func (s *shedder) recordLag(now time.Duration) {
	if now-s.laggedAt > shedDuration {
		s.interval = 0
	}
	s.laggedAt = now
}

func (g *Gateway) shedClients() {
	m, s, now := &g.mover, &g.mover.shedder, g.Clock.Now
	g.Logger.Warn("the links to most brokers are slow, moving clients to other gateways", "max_round_trip", failover.MaxGatewayRoundTrip, "client_count", len(g.clients))
	s.hasMoved, s.movedAt = true, now
	s.interval = min(max(2*s.interval, minShedInterval), maxShedInterval)
	serviceCount := g.startMoves(shedDuration)
	m.nextAt -= time.Duration(serviceCount) * m.interval
}
