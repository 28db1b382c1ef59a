package gateway

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A waiting client may publish minTurnCost to maxTurnCost in one turn, so that its acknowledgments share a packet.
	// A turn that has begun may therefore exceed the window by up to minTurnCost.
	minTurnCost = 3
	maxTurnCost = 64
	// A principal is light while its recent cost is below 2^lightCostExponent, which is about 5 publishes per second.
	// A share of a small window can be less than that, so a light principal needs no turn.
	lightCostExponent = 3
	// Light principals get maxLightBurstCost, and one more for each lightShareDivisor that is published in turns.
	// So an overload that consists of light principals is limited too.
	maxLightBurstCost = 32
	lightShareDivisor = 4
	// costHalfLife is the time after which a publish counts half against its principal.
	costHalfLife = time.Second
	// maxOverloadWait is the longest wait for a turn. Publishes that have waited this long are rejected, because one
	// that is still unanswered at its timeout has an unknown outcome.
	maxOverloadWait = 4 * time.Second
	// Each waiting client costs heartbeats. So the longest wait shrinks in proportion above maxWaitingCount of them,
	// down to minOverloadWait.
	maxWaitingCount = 256
	minOverloadWait = time.Second
	// windowCheckInterval is for a window that grows without a result.
	windowCheckInterval = 5 * time.Millisecond
	// reportedOverloadDuration keeps a burst, which is only smoothed, out of the node's problems.
	reportedOverloadDuration = time.Second
)

// decayingCost is a sum of costs that halves in each costHalfLife, stored as the time at which it reaches 1. So the
// order of two sums does not change while they wait in a timer.Queue.
type decayingCost = time.Duration

func addCost(sum decayingCost, now time.Duration, cost int64) decayingCost {
	total := math.Exp2(float64(sum-now)/float64(costHalfLife)) + float64(cost)
	return now + time.Duration(math.Log2(total)*float64(costHalfLife))
}

// fairQueue divides each full ingress.Window among the principals, the lightest first. A waiting client is not
// read, so its publishes stay in its own buffer and cost the cluster nothing. Only publishes to a contended window
// are charged, so a client's traffic to other leaders does not count against it.
type fairQueue struct {
	// contended lists the values of byWindow in a deterministic order.
	contended []*windowQueue
	byWindow  map[*ingress.Window]*windowQueue
	// waitingCount is the sum over contended, as of the last Poll.
	waitingCount int64
	// lightDebt is the cost that turns must publish until the whole maxLightBurstCost is available again.
	lightDebt int64
	// Clients have waited from overloadStartedAt to lastWaitAt, with no break of reportedOverloadDuration.
	overloadStartedAt, lastWaitAt time.Duration
}

// windowQueue exists while clients wait for window or use their turns.
type windowQueue struct {
	window *ingress.Window
	// waiting has the values of byAccount, by their recentCost when they were added, so the lightest principal is next.
	waiting   timer.Queue[*principalQueue]
	byAccount map[*account]*principalQueue
	// waitingCount is the number of their requests.
	waitingCount int64
	// Principals below turnEndCost may publish.
	turnEndCost   decayingCost
	turnGrantedAt time.Duration
}

// principalQueue has the requests of one principal's clients, the oldest first.
type principalQueue struct {
	account  *account
	requests []turnRequest
}

// turnRequest is obsolete once requestedAt differs from the client's turnRequestedAt.
type turnRequest struct {
	client      *Client
	requestedAt time.Duration
}

// AdmitPublish reports whether the client may publish payloadBytes to topic now. Otherwise its reads are paused as by
// PauseProposals, until its turn.
func (c *Client) AdmitPublish(topic []byte, payloadBytes int) bool {
	return c.AdmitToShard(c.gateway.Routes.FindShard(topic), payloadBytes)
}

// AdmitToShard is AdmitPublish for a caller that has the topic's shard.
func (c *Client) AdmitToShard(shard wire.ShardID, payloadBytes int) bool {
	g, q := c.gateway, &c.gateway.overload
	if g.Ingress == nil {
		return true
	}
	window := g.Ingress.GetWindow(shard)
	if window == nil {
		return true
	}
	freeCost, queue := g.Ingress.GetFreeCost(window), q.byWindow[window]
	// The windows share a total limit, of which the waiting clients get the last turn.
	if queue == nil && freeCost > min(q.waitingCount, 1)*minTurnCost {
		return true
	}
	cost := int64(ingress.ComputeCost(payloadBytes))
	recentCost := addCost(c.account.recentCost, g.Clock.Now, cost)
	isLight := recentCost < g.Clock.Now+lightCostExponent*costHalfLife
	switch {
	case queue != nil && c.account.recentCost < queue.turnEndCost && freeCost > -minTurnCost:
		q.lightDebt = max(q.lightDebt-cost, 0)
	case isLight && q.lightDebt <= (maxLightBurstCost-cost)*lightShareDivisor:
		q.lightDebt += cost * lightShareDivisor
	default:
		c.waitForTurn(q.ensureQueue(window))
		return false
	}
	c.account.recentCost = recentCost
	return true
}

var (
	overloadRefusal = Refusal{Status: wire.StatusRateLimit, Detail: "the cluster is overloaded, and the client is above its share"}
	overloadBusy    = Refusal{Status: wire.StatusBusy}
)

// ShedPublish rejects a publish that was sent transitAge ago, if that is too long and AdmitPublish has made the
// client wait meanwhile. Otherwise at most the network has delayed it, and the result is nil.
func (c *Client) ShedPublish(transitAge time.Duration, shouldRetry bool) *Refusal {
	if transitAge < minOverloadWait || !c.hasWaitedTooLong(transitAge) {
		return nil
	}
	refusal := &overloadRefusal
	if shouldRetry {
		refusal = &overloadBusy
	}
	c.gateway.statistics.RefusalCounts[refusal.Status]++
	return refusal
}

// HasWaitedForTurn reports whether AdmitPublish may have delayed a publish that was sent transitAge ago.
func (c *Client) HasWaitedForTurn(transitAge time.Duration) bool {
	return c.turnRequestedAt != 0 && c.gateway.Clock.Now-c.turnRequestedAt <= transitAge+minOverloadWait
}

func (c *Client) hasWaitedTooLong(transitAge time.Duration) bool {
	sinceRequest := c.gateway.Clock.Now - c.turnRequestedAt
	if !c.HasWaitedForTurn(transitAge) {
		return false
	}
	return transitAge >= maxOverloadWait || min(sinceRequest, transitAge) >= c.gateway.overload.getMaxWait()
}

func (q *fairQueue) getMaxWait() time.Duration {
	return max(maxOverloadWait*maxWaitingCount/time.Duration(max(q.waitingCount, maxWaitingCount)), minOverloadWait)
}

func (q *fairQueue) ensureQueue(window *ingress.Window) *windowQueue {
	queue := q.byWindow[window]
	if queue == nil {
		if q.byWindow == nil {
			q.byWindow = make(map[*ingress.Window]*windowQueue)
		}
		queue = &windowQueue{window: window, byAccount: make(map[*account]*principalQueue)}
		q.byWindow[window] = queue
		q.contended = append(q.contended, queue)
	}
	return queue
}

func (c *Client) waitForTurn(queue *windowQueue) {
	g, q, now := c.gateway, &c.gateway.overload, c.gateway.Clock.Now
	c.turnRequestedAt = now
	principal := queue.byAccount[c.account]
	if principal == nil {
		principal = &principalQueue{account: c.account}
		queue.byAccount[c.account] = principal
		queue.waiting.Add(c.account.recentCost, principal)
	}
	principal.requests = append(principal.requests, turnRequest{client: c, requestedAt: now})
	queue.waitingCount++
	c.pauseReads(pausedForTurn)
	c.scheduleCheck()

	if now-q.lastWaitAt >= reportedOverloadDuration {
		q.overloadStartedAt = now
	}
	q.lastWaitAt = now
	g.statistics.ThrottledCount++
	// A sample of the waits names the principals that wait most often.
	const waitsPerReport = 64
	// A bulk publisher that is alone at a short queue delays nobody.
	isOverloaded := now-q.overloadStartedAt >= reportedOverloadDuration && (q.waitingCount > 0 || g.Ingress.HasQueue())
	if g.statistics.ThrottledCount%waitsPerReport == 0 && isOverloaded {
		c.ReportRefusal("overload", "is slowed, because the cluster is overloaded and it is among the heaviest publishers")
	}
}

// getTurnDeadline returns the time at which the client's wait ends without a turn.
func (c *Client) getTurnDeadline() time.Duration {
	if c.pauseReasons&pausedForTurn == 0 {
		return stream.Never
	}
	return c.turnRequestedAt + c.gateway.overload.getMaxWait()
}

func (c *Client) endTurnWait() {
	c.resumeReads(pausedForTurn)
	c.ResumeProposals()
}

// controlOverload grants turns and returns the next deadline.
func (g *Gateway) controlOverload() time.Duration {
	q, now := &g.overload, g.Clock.Now
	q.contended = slices.DeleteFunc(q.contended, func(queue *windowQueue) bool {
		// The clients of the latest turns are read in the next iteration, and still compete then.
		isUnused := queue.waitingCount == 0 && now > queue.turnGrantedAt
		if isUnused {
			delete(q.byWindow, queue.window)
		}
		return isUnused
	})
	q.waitingCount = 0
	if len(q.contended) == 0 {
		return stream.Never
	}
	// The windows share a total limit, so the lightest principal of all is first.
	slices.SortStableFunc(q.contended, func(a, b *windowQueue) int {
		return cmp.Compare(a.waiting.GetDeadline(), b.waiting.GetDeadline())
	})
	var grantedCost int64
	for _, queue := range q.contended {
		if freeCost := g.Ingress.GetFreeCost(queue.window) - grantedCost; freeCost > 0 && now > queue.turnGrantedAt {
			grantedCost += queue.grantTurns(now, freeCost)
		}
		q.waitingCount += queue.waitingCount
	}
	return now + windowCheckInterval
}

// grantTurns divides freeCost among the lightest waiting principals. What they leave goes to their further clients.
func (q *windowQueue) grantTurns(now time.Duration, freeCost int64) (grantedCost int64) {
	turnCost, budget := min(max(1+freeCost/q.waitingCount, minTurnCost), maxTurnCost), clientsPerPoll
	q.turnGrantedAt = now
	var served []*principalQueue
	for budget > 0 && grantedCost < freeCost && q.waiting.GetDeadline() != stream.Never {
		if len(served) == 0 {
			q.turnEndCost = addCost(q.waiting.GetDeadline(), now, turnCost)
		}
		queuedCost := q.waiting.GetDeadline()
		principal, isFound := q.waiting.TakeExpired(q.turnEndCost - 1)
		if !isFound {
			break
		}
		if principal.account.recentCost > queuedCost {
			// Its other clients have published meanwhile.
			q.waiting.Add(principal.account.recentCost, principal)
			continue
		}
		served = append(served, principal)
		grantedCost += q.grantTurn(principal, turnCost)
		budget--
	}
	for previousBudget := budget + 1; budget < previousBudget; {
		previousBudget = budget
		for _, principal := range served {
			hasRequest := len(principal.requests) > 0 && principal.requests[0].requestedAt < now
			if !hasRequest || budget == 0 || grantedCost >= freeCost {
				continue
			}
			if budget == previousBudget {
				q.turnEndCost = addCost(q.turnEndCost, now, turnCost)
			}
			grantedCost += q.grantTurn(principal, turnCost)
			budget--
		}
	}
	for _, principal := range served {
		if len(principal.requests) == 0 {
			delete(q.byAccount, principal.account)
		} else {
			q.waiting.Add(principal.account.recentCost, principal)
		}
	}
	return grantedCost
}

// grantTurn ends the principal's oldest request. It returns turnCost, or 0 if that request is obsolete.
func (q *windowQueue) grantTurn(principal *principalQueue, turnCost int64) int64 {
	request := principal.requests[0]
	principal.requests[0], principal.requests = turnRequest{}, principal.requests[1:]
	q.waitingCount--
	if c := request.client; c.turnRequestedAt != request.requestedAt || c.pauseReasons&pausedForTurn == 0 {
		return 0
	}
	request.client.endTurnWait()
	return turnCost
}
