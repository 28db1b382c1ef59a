package gateway

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// turnCost is what a waiting client may publish in one turn. Its acknowledgments then share a write.
	turnCost = 64
	// A principal is light while it is less than burstCost ahead of the waiting ones.
	burstCost = 32
	// maxTurnInterval is the longest time without any turn.
	maxTurnInterval = 50 * time.Millisecond
	// reportedOverloadDuration keeps a burst, which is only smoothed, out of the node's problems.
	reportedOverloadDuration = time.Second
)

// virtualTime counts the cost that one backlogged principal has been served. It is a Duration only so that a
// timer.Queue can order it.
type virtualTime = time.Duration

// fairQueue divides the publishWindow among the principals by start-time fair queueing. A waiting client is not
// read, so its publishes stay in its own buffer and cost the cluster nothing.
type fairQueue struct {
	publishWindow
	// waiting is ordered by the serviceTag at the start of the wait, so the lightest principal is next.
	waiting timer.Queue[*Client]
	// virtualNow is the serviceTag at which the latest turn began.
	virtualNow virtualTime
	// lightCost is what light principals may still publish in this round, even if the window is full.
	lightCost         int64
	wasLimited        bool
	turnGrantedAt     time.Duration
	overloadStartedAt time.Duration
}

// AdmitPublish reports whether the client may publish payloadBytes now. Otherwise its reads are paused as by
// PauseProposals, until its turn.
func (c *Client) AdmitPublish(payloadBytes int) bool {
	return !c.gateway.overload.isOverloaded || c.admitDuringOverload(int64(ingress.ComputeCost(payloadBytes)))
}

func (c *Client) admitDuringOverload(cost int64) bool {
	q, a := &c.gateway.overload, c.account
	a.serviceTag = max(a.serviceTag, q.virtualNow)
	switch {
	case c.remainingTurnCost > 0:
		c.remainingTurnCost -= int32(cost)
	case a.serviceTag-q.virtualNow < burstCost && q.lightCost > 0:
		q.lightCost -= cost
	case !q.hasWaitingClients() && c.gateway.Ingress.GetFlight().PendingCost < q.getLimit():
		q.virtualNow = a.serviceTag
	default:
		c.waitForTurn()
		return false
	}
	a.serviceTag += virtualTime(cost)
	return true
}

var (
	overloadRefusal = Refusal{Status: wire.StatusRateLimit, Detail: "the cluster is overloaded, and the client is above its share"}
	overloadBusy    = Refusal{Status: wire.StatusBusy}
)

// ShedPublish rejects a publish that has waited too long, if AdmitPublish has made the client wait. Otherwise
// the network has delayed it, and the result is nil.
func (c *Client) ShedPublish(shouldRetry bool) *Refusal {
	if !c.gateway.overload.isOverloaded || c.remainingTurnCost <= 0 {
		return nil
	}
	refusal := &overloadRefusal
	if shouldRetry {
		refusal = &overloadBusy
	}
	c.gateway.statistics.RefusalCounts[refusal.Status]++
	return refusal
}

func (q *fairQueue) hasWaitingClients() bool { return q.waiting.GetDeadline() != stream.Never }

func (c *Client) waitForTurn() {
	g, q := c.gateway, &c.gateway.overload
	q.wasLimited = true
	q.waiting.Add(c.account.serviceTag, c)
	g.statistics.ThrottledCount++
	c.pauseReads(pausedForTurn)
	c.scheduleCheck()
	// A sample of the waits names the principals that wait most often.
	const waitsPerReport = 64
	if g.statistics.ThrottledCount%waitsPerReport == 0 && g.Clock.Now-q.overloadStartedAt >= reportedOverloadDuration {
		c.reportRefusal("overload", "is slowed, because the cluster is overloaded and it is among the heaviest publishers")
	}
}

// controlOverload grants turns and returns the next deadline.
func (g *Gateway) controlOverload() time.Duration {
	if g.Ingress == nil {
		return stream.Never
	}
	q, flight, now := &g.overload, g.Ingress.GetFlight(), g.Clock.Now
	if now-q.roundStartedAt >= roundDuration {
		if !q.isOverloaded {
			q.overloadStartedAt = now
		}
		q.finishRound(g.Clock, flight, q.wasLimited)
		q.wasLimited, q.lightCost = q.hasWaitingClients(), q.getRoundCost()
	}
	if !q.hasWaitingClients() {
		return stream.Never
	}
	availableCost := q.getLimit() - flight.PendingCost
	// A window full of publishes to a failed shard gives no sample, without which it would never grow.
	if now-q.turnGrantedAt >= maxTurnInterval {
		availableCost = max(availableCost, 1)
	}
	for budget := clientsPerPoll; budget > 0 && availableCost > 0 && q.hasWaitingClients(); budget-- {
		serviceTag := q.waiting.GetDeadline()
		c, _ := q.waiting.TakeExpired(serviceTag)
		if c.isClosed {
			continue
		}
		q.virtualNow = max(q.virtualNow, serviceTag)
		q.turnGrantedAt = now
		availableCost -= turnCost
		c.remainingTurnCost = turnCost
		c.resumeReads(pausedForTurn)
		c.ResumeProposals()
	}
	return now + time.Millisecond
}
