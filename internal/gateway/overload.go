package gateway

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxTurnCost is what a waiting client may publish in one turn. Its acknowledgments then share a write.
	maxTurnCost = 64
	// idleCreditCost is the most that a principal saves up while it publishes less than the others. It then precedes them.
	idleCreditCost = 32
	// maxOverloadWait is the longest wait for a turn. Publishes that have waited this long are rejected, because one
	// that is still unanswered at its timeout has an unknown outcome.
	maxOverloadWait = 4 * time.Second
	// windowCheckInterval is for a window that grows without a result.
	windowCheckInterval = 5 * time.Millisecond
	// reportedOverloadDuration keeps a burst, which is only smoothed, out of the node's problems.
	reportedOverloadDuration = time.Second
)

// virtualTime counts the cost that one backlogged principal has been served. It is a Duration only so that a
// timer.Queue can order it.
type virtualTime = time.Duration

// fairQueue divides each full ingress.Window among the principals by start-time fair queueing. A waiting client is not
// read, so its publishes stay in its own buffer and cost the cluster nothing. Only publishes to a contended window
// are charged, so a client's traffic to other leaders does not count against it.
type fairQueue struct {
	// contended lists the values of byWindow in a deterministic order.
	contended []*windowQueue
	byWindow  map[*ingress.Window]*windowQueue
	// virtualNow is the highest serviceTag at which a turn began.
	virtualNow virtualTime
	// Clients have waited from overloadStartedAt to lastWaitAt, with no break of reportedOverloadDuration.
	overloadStartedAt, lastWaitAt time.Duration
}

// windowQueue exists while clients wait for window or use their turns.
type windowQueue struct {
	window *ingress.Window
	// waiting is ordered by the serviceTag at the start of the wait, so the lightest principal is next.
	waiting      timer.Queue[turnRequest]
	waitingCount int64
	// turnCost is how far a principal may be ahead of virtualNow.
	turnCost      int64
	turnGrantedAt time.Duration
}

// turnRequest is obsolete once requestedAt differs from the client's turnRequestedAt.
type turnRequest struct {
	client      *Client
	requestedAt time.Duration
}

// AdmitPublish reports whether the client may publish payloadBytes to topic now. Otherwise its reads are paused as by
// PauseProposals, until its turn.
func (c *Client) AdmitPublish(topic []byte, payloadBytes int) bool {
	g, q := c.gateway, &c.gateway.overload
	if g.Ingress == nil {
		return true
	}
	window := g.Ingress.FindWindow(topic)
	if window == nil {
		return true
	}
	isFull, queue := g.Ingress.GetFreeCost(window) <= 0, q.byWindow[window]
	if !isFull && queue == nil {
		return true
	}
	c.account.serviceTag = max(c.account.serviceTag, q.virtualNow-idleCreditCost)
	if isFull || c.account.serviceTag >= q.virtualNow+virtualTime(queue.turnCost) {
		c.waitForTurn(q.ensureQueue(window))
		return false
	}
	c.account.serviceTag += virtualTime(ingress.ComputeCost(payloadBytes))
	return true
}

var (
	overloadRefusal = Refusal{Status: wire.StatusRateLimit, Detail: "the cluster is overloaded, and the client is above its share"}
	overloadBusy    = Refusal{Status: wire.StatusBusy}
)

// ShedPublish rejects a publish that was sent transitAge ago, if that is too long and AdmitPublish has made the
// client wait meanwhile. Otherwise at most the network has delayed it, and the result is nil.
func (c *Client) ShedPublish(transitAge time.Duration, shouldRetry bool) *Refusal {
	if transitAge < maxOverloadWait || c.turnRequestedAt == 0 {
		return nil
	}
	if sentAt := c.gateway.Clock.Now - transitAge; c.turnRequestedAt+maxOverloadWait < sentAt {
		return nil
	}
	refusal := &overloadRefusal
	if shouldRetry {
		refusal = &overloadBusy
	}
	c.gateway.statistics.RefusalCounts[refusal.Status]++
	return refusal
}

func (q *fairQueue) ensureQueue(window *ingress.Window) *windowQueue {
	queue := q.byWindow[window]
	if queue == nil {
		if q.byWindow == nil {
			q.byWindow = make(map[*ingress.Window]*windowQueue)
		}
		queue = &windowQueue{window: window}
		q.byWindow[window] = queue
		q.contended = append(q.contended, queue)
	}
	return queue
}

func (c *Client) waitForTurn(queue *windowQueue) {
	g, q, now := c.gateway, &c.gateway.overload, c.gateway.Clock.Now
	c.turnRequestedAt = now
	queue.waiting.Add(c.account.serviceTag, turnRequest{client: c, requestedAt: now})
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
	if g.statistics.ThrottledCount%waitsPerReport == 0 && now-q.overloadStartedAt >= reportedOverloadDuration {
		c.reportRefusal("overload", "is slowed, because the cluster is overloaded and it is among the heaviest publishers")
	}
}

// getTurnDeadline returns the time at which the client's wait ends without a turn.
func (c *Client) getTurnDeadline() time.Duration {
	if c.pauseReasons&pausedForTurn == 0 {
		return stream.Never
	}
	return c.turnRequestedAt + maxOverloadWait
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
	if len(q.contended) == 0 {
		return stream.Never
	}
	for _, queue := range q.contended {
		if freeCost := g.Ingress.GetFreeCost(queue.window); freeCost > 0 && now > queue.turnGrantedAt {
			queue.turnGrantedAt = now
			q.grantTurns(queue, freeCost)
		}
	}
	return now + windowCheckInterval
}

// grantTurns divides freeCost among the lightest of queue's waiting clients.
func (q *fairQueue) grantTurns(queue *windowQueue, freeCost int64) {
	queue.turnCost = min(1+freeCost/queue.waitingCount, maxTurnCost)
	q.virtualNow = max(q.virtualNow, queue.waiting.GetDeadline())
	for budget := clientsPerPoll; budget > 0 && freeCost > 0; budget-- {
		request, isFound := queue.waiting.TakeExpired(q.virtualNow + virtualTime(queue.turnCost) - 1)
		if !isFound {
			return
		}
		queue.waitingCount--
		if c := request.client; c.turnRequestedAt == request.requestedAt && c.pauseReasons&pausedForTurn != 0 {
			freeCost -= queue.turnCost
			c.endTurnWait()
		}
	}
}
