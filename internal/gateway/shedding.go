package gateway

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/wire"
)

// Clients stay where a fault has sent them, so a gateway can be overloaded while a host that has returned is idle.
// Such a gateway sheds load: it asks one heavy service to move, and waits for the effect before it asks the next.
// journal/pacing-and-moves.md has the measurements. Four rules keep a service from moving back and forth:
//
//  1. It has at most half of the gateway's messages, so the move does not just pass the overload on.
//  2. A full gateway rejects a service once while others are underused, since the SDK takes the gateways in turn.
//  3. A service that has just connected stays, since its backlog fills the gateway only for a while.
//  4. The wait doubles with each move, which bounds the pauses of services that can reach no other gateway.
const (
	// A full loop is overloaded if its sockets wait, or most of its time is in iterations that last, for minShedWait.
	// One that is merely busy all the time still gains capacity from larger reads and writes.
	minShedWait = 10 * time.Millisecond
	// The members' lag counts from minShedLag. It is measured once per lagPeriod at most, since that visits them all.
	minShedLag = failover.MaxPause / 2
	lagPeriod  = time.Second
	// minOverloadAge outlasts a burst, and the verdict on a slow host, whose services must all move at once.
	minOverloadAge = 2 * time.Second
	// The wait starts at minShedInterval, which covers the joins of a worker and the backlog that they leave.
	minShedInterval      = 10 * time.Second
	maxShedInterval      = 10 * time.Minute
	minShedConnectionAge = 20 * time.Second
	// An overloaded gateway serves its clients in bursts, so their messages are counted for minShedSampleDuration or
	// more. The count starts again after maxShedSampleDuration.
	minShedSampleDuration = 1500 * time.Millisecond
	maxShedSampleDuration = 30 * time.Second
	// excuseDuration is the time that a move gets to precede the verdict that would move all services.
	excuseDuration = 4 * time.Second
	// A move is worth its pause only for a service with 1/maxShedDivisor of the gateway's messages or more.
	maxShedDivisor = 16
	// A rejected service is admitted for rejectionMemory, which outlasts its attempts at all other gateways.
	rejectionMemory = time.Minute
)

// shedder is the state of those moves.
type shedder struct {
	// overloadAge rises with the ticks that find an overload, up to twice minOverloadAge, and falls with the others.
	overloadAge time.Duration
	// longIterationTime sums the iterations of minShedWait or more since the last tick. The last began at polledAt.
	longIterationTime, polledAt time.Duration
	// throttledCount is that of the statistics at the last tick.
	throttledCount           uint64
	memberLag, lagMeasuredAt time.Duration
	// samples is nil unless a count is in progress. It has begun at sampledAt, with sampledCount for all clients.
	samples      []serviceSample
	sampledAt    time.Duration
	sampledCount uint64
	// The last move was at movedAt, and the next is not before nextAt.
	movedAt, nextAt, interval time.Duration
	// rejectedAt is indexed by producer, and has at most maxSearchingCount entries.
	rejectedAt map[uint64]time.Duration
}

type serviceSample struct {
	client       *Client
	messageCount uint64
}

func (c *Client) countMessages() uint64 { return c.publishCount + c.deliveryCount }

func (g *Gateway) countMessages() uint64 {
	return g.statistics.PublishCount + g.statistics.DeliveryCount
}

// couldOthersServeBetter reports whether this gateway is healthy but full, while others have the time for its services.
func (g *Gateway) couldOthersServeBetter() bool {
	return g.Links.IsFullOfWork() && g.Health.GetStatus().State == health.Healthy && g.Links.AreOtherGatewaysUnderused()
}

func (s *shedder) recordIteration(now time.Duration) {
	if now-s.polledAt >= minShedWait {
		s.longIterationTime += now - s.polledAt
	}
	s.polledAt = now
}

// areClientsDelayed reports whether messages wait for longer than the loop's iterations. A move pauses a worker with
// hundreds of members for seconds, which is worse than those iterations.
func (g *Gateway) areClientsDelayed() bool {
	isThrottling := g.statistics.ThrottledCount > g.shedder.throttledCount
	if isThrottling || g.pacer.hasQueue() {
		return true
	}
	return g.Groups != nil && (g.Filters.HasUnsentScans() || g.areMembersLagging())
}

func (g *Gateway) areMembersLagging() bool {
	s := &g.shedder
	if g.Clock.Now >= s.lagMeasuredAt+lagPeriod {
		s.lagMeasuredAt, s.memberLag = g.Clock.Now, g.Groups.GetStatistics().MaxLag
	}
	return s.memberLag >= minShedLag
}

// isLoopOverloaded takes the time since the last tick.
func (g *Gateway) isLoopOverloaded(elapsed time.Duration) bool {
	hasSocketQueue := max(g.Clock.ClientReads.Wait, g.Clock.DeliveryWrites.Wait) >= minShedWait
	return !g.Links.HasSpareTime() && (hasSocketQueue || g.shedder.longIterationTime > elapsed/2)
}

// shedLoad runs once per pacingTickInterval. elapsed is the time since its previous call.
func (g *Gateway) shedLoad(elapsed time.Duration) {
	s, now := &g.shedder, g.Clock.Now
	isOverloaded := g.isLoopOverloaded(elapsed) && g.areClientsDelayed()
	if isOverloaded {
		s.overloadAge = min(s.overloadAge+min(elapsed, maxTickDuration), 2*minOverloadAge)
	} else {
		s.overloadAge = max(s.overloadAge-elapsed, 0)
	}
	s.longIterationTime, s.throttledCount = 0, g.statistics.ThrottledCount
	if s.overloadAge >= minOverloadAge && g.Links.AreOtherGatewaysFull() {
		g.Health.ExcuseOverload(now + excuseDuration)
	}
	if !g.Links.IsFullOfWork() {
		s.rejectedAt = nil
	}
	switch sampleAge := now - s.sampledAt; {
	case s.overloadAge == 0:
		s.samples = nil
	case s.overloadAge < minOverloadAge-minShedSampleDuration:
	case s.samples == nil || sampleAge > maxShedSampleDuration:
		g.sampleServices()
	case s.overloadAge < minOverloadAge || sampleAge < minShedSampleDuration:
	case isOverloaded && now >= s.nextAt && g.couldOthersServeBetter():
		g.moveHeaviestService()
		s.samples = nil
	}
}

func (g *Gateway) sampleServices() {
	s := &g.shedder
	s.samples, s.sampledAt, s.sampledCount = []serviceSample{}, g.Clock.Now, g.countMessages()
	for _, c := range g.clients {
		if c.isService && c.isActive {
			s.samples = append(s.samples, serviceSample{c, c.countMessages()})
		}
	}
}

// findServiceToMove returns nil if each sampled service is too light to help, or too heavy for another gateway.
func (g *Gateway) findServiceToMove() (heaviest *Client) {
	totalCount := g.countMessages() - g.shedder.sampledCount
	highestCount, highestNewCount := totalCount/maxShedDivisor, uint64(0)
	for _, sample := range g.shedder.samples {
		c := sample.client
		count := c.countMessages() - sample.messageCount
		switch {
		case c.isClosed || c.isMoving || count > totalCount/2:
		case g.Clock.Now-c.connectedAt < minShedConnectionAge:
			highestNewCount = max(highestNewCount, count)
		case count > highestCount:
			heaviest, highestCount = c, count
		}
	}
	// The move of a light service would only delay that of a heavy one, which will soon have the age for it.
	if highestCount < highestNewCount/2 {
		return nil
	}
	return heaviest
}

func (g *Gateway) moveHeaviestService() {
	s, now, c := &g.shedder, g.Clock.Now, g.findServiceToMove()
	if c == nil {
		return
	}
	// An overload long after the last wait is a new one.
	if now-s.movedAt > 4*s.interval {
		s.interval = 0
	}
	s.interval = min(max(2*s.interval, minShedInterval), maxShedInterval)
	s.movedAt, s.nextAt = now, now+s.interval
	g.Health.ExcuseOverload(now + minShedInterval + excuseDuration)
	g.Logger.Info("moving a service to an underused gateway", "client", c.formatLabel())
	c.requestMove()
}

// admitService is the part of AdmitProducer for a service on a gateway that is not degraded.
func (c *Client) admitService(producer uint64) bool {
	s, now := &c.gateway.shedder, c.gateway.Clock.Now
	if !c.gateway.couldOthersServeBetter() || len(s.rejectedAt) >= maxSearchingCount {
		return true
	}
	if rejectedAt, wasRejected := s.rejectedAt[producer]; wasRejected && now-rejectedAt < rejectionMemory {
		return true
	}
	if s.rejectedAt == nil {
		s.rejectedAt = make(map[uint64]time.Duration)
	}
	s.rejectedAt[producer] = now
	c.Disconnect(wire.StatusBusy, "the gateway is full, and others are not")
	return false
}
