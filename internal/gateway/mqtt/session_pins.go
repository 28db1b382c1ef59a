package mqtt

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A session that can outlast the retention window pins its topics and filters (wire.PinCommand). Otherwise
// the shards would forget whether it had missed a message, and an idle topic would look like a gap.

// pinRenewalsPerExpiry weighs the writes of a connected client against how long a pin outlives its session.
const pinRenewalsPerExpiry = 4

// getPinLifetime returns the time to live of the session's pins, or 0 if it needs none or cannot have any.
func (c *connection) getPinLifetime() time.Duration {
	s, expiry := c.server, c.session.expiry
	if expiry <= s.gateway.Cluster.Retention {
		return 0
	}
	return expiry + expiry/pinRenewalsPerExpiry + s.getSaveInterval() + s.getSessionLease()
}

// resetPins makes the next renewPins write every pin.
func (c *connection) resetPins() {
	c.session.pinnedAt = c.server.clock.Now
	for _, next := range c.subscriptions.byID {
		if next != nil {
			next.isPinned = false
		}
	}
}

// renewPins writes the pins that this connection has not written yet, or all of them when they are due.
func (c *connection) renewPins() {
	if c.getPinLifetime() == 0 {
		return
	}
	if c.server.clock.Now-c.session.pinnedAt >= c.session.expiry/pinRenewalsPerExpiry {
		c.resetPins()
	}
	for _, next := range c.subscriptions.byID {
		if next != nil {
			c.pinSubscription(next)
		}
	}
}

// renewPinsAfterAbsence follows a resume. If this gateway died before the first save, old pins would end before the session.
// A session that has just had a delivery, or whose gateway has just died, waits for that save, which spreads a reconnect storm.
func (h *handshake) renewPinsAfterAbsence() {
	s := h.server
	activeUnixMicro := min(h.outbox.sentUntilUnixMicro, cmp.Or(h.savedAtUnixMicro, s.clock.UnixMicro))
	if absence := time.Duration(s.clock.UnixMicro-activeUnixMicro) * time.Microsecond; absence > s.getSessionLease() {
		h.renewPins()
	}
}

// retryPins repeats the failed pins of a closed connection, which has no renewal, and reports whether it will.
func (c *connection) retryPins() bool {
	s, queue := c.server, c.session.pins
	isUnpinned := func(next *subscription) bool { return next != nil && !next.isPinned }
	if queue.hasRetryTimer {
		return true
	}
	recordAge := s.clock.Now - c.session.writtenAt
	if !c.session.isReleased || c.isTakenOver || recordAge >= c.session.expiry || s.pinTurns.retryingCount == maxPinWaiterCount ||
		!slices.ContainsFunc(c.subscriptions.byID, isUnpinned) {
		return false
	}
	delay := minPinRetryDelay
	if recordAge > outageTimeout {
		delay = maxPinRetryDelay
	}
	queue.hasRetryTimer = true
	s.pinTurns.retryingCount++
	s.schedulePeriodic(delay, func() {
		queue.hasRetryTimer = false
		s.pinTurns.retryingCount--
		c.renewPins()
	})
	return true
}

// pinQueue limits a connection's pin writes to maxLookupCount at a time.
type pinQueue struct {
	// The first of waiting continues at its cursor nextCursorIndex.
	waiting         []*subscription
	nextCursorIndex int
	pendingCount    int
	hasRetryTimer   bool
	// handleCompletion is set while a SUBACK waits for the queue.
	handleCompletion func()
	// hasTurn is set while the connection pins a filter, and isWaitingForTurn while it is in pinTurns.waiting.
	hasTurn, isWaitingForTurn bool
}

const (
	// A filter's pin is a command on every shard, so only maxPinTurnCount of a gateway's connections write one at a time.
	// The commands of a thousand would fill the window in which everybody's publishes wait.
	maxPinTurnCount = 8
	// Beyond maxPinWaiterCount, a connection tries again when it renews its pins.
	maxPinWaiterCount = 4096
	// A closed connection repeats its failed pins until its session expires.
	minPinRetryDelay = 5 * time.Second
	maxPinRetryDelay = 30 * time.Second
)

type pinTurns struct {
	count   int
	waiting fifo.Queue[*connection]
	// retryingCount closed connections wait to repeat their pins. Nobody is charged for them, so maxPinWaiterCount limits it.
	retryingCount int
}

// requestPinTurn returns false if the connection must wait, or cannot have a turn.
func (c *connection) requestPinTurn() bool {
	turns, queue := &c.server.pinTurns, c.session.pins
	switch {
	case queue.hasTurn || queue.isWaitingForTurn:
	case turns.count < maxPinTurnCount:
		turns.count++
		queue.hasTurn = true
	case turns.waiting.Len() < maxPinWaiterCount:
		turns.waiting.Push(c)
		queue.isWaitingForTurn = true
	}
	return queue.hasTurn
}

// endPinTurn passes the connection's turn, if it has one, to the one that has waited longest.
func (c *connection) endPinTurn() {
	turns, queue := &c.server.pinTurns, c.session.pins
	if !queue.hasTurn {
		return
	}
	queue.hasTurn = false
	if turns.waiting.Len() == 0 {
		turns.count--
		return
	}
	next := turns.waiting.Pop()
	next.session.pins.hasTurn, next.session.pins.isWaitingForTurn = true, false
	c.server.schedule(0, next.continuePins)
}

func (c *connection) pinSubscription(target *subscription) {
	if target.isPinned || target.isPinQueued || c.getPinLifetime() == 0 {
		return
	}
	if c.session.pins == nil {
		c.session.pins = new(pinQueue)
	}
	target.isPinned, target.isPinQueued = true, true
	c.session.pins.waiting = append(c.session.pins.waiting, target)
	c.continuePins()
}

// pinTimeout bounds the wait of a SUBACK for its pins, which take turns with those of other connections.
const pinTimeout = 500 * time.Millisecond

// awaitFilterPins makes the batch wait for the pins of its new filters, which a gateway's death would otherwise omit.
// A topic's lookup has written its pin.
func (q *requestQueue) awaitFilterPins() {
	hasNewFilter := false
	for _, granted := range q.applied {
		if granted.isNew && granted.target != nil && readsAllShards(granted.Text) {
			hasNewFilter = true
			q.pinSubscription(granted.target)
		}
	}
	if !hasNewFilter || q.session.pins == nil {
		return
	}
	// Pipelined requests share one timeout, which would otherwise add up over their batches.
	now := q.server.clock.Now
	for _, next := range slices.Concat(q.batch, q.waiting) {
		next.pinDeadline = cmp.Or(next.pinDeadline, now+pinTimeout)
	}
	q.pendingCount++
	q.session.pins.handleCompletion = sync.OnceFunc(q.countConfirmation)
	q.server.schedule(max(q.batch[0].pinDeadline-now, 0), q.session.pins.handleCompletion)
}

// getPinTarget returns the topic or filter that a subscription pins, and on how many shards.
func (c *connection) getPinTarget(target *subscription) (pattern string, shardCount int) {
	// The cursors of a shared subscription are those of its group.
	if isShared(target.filter) && filter.HasWildcard(target.filter) && !target.isRemoved {
		_, pattern = splitShared(target.filter)
		return pattern, c.server.gateway.Cluster.ShardCount
	}
	return target.filter, len(target.cursors)
}

// continuePins goes on after the connection has closed.
func (c *connection) continuePins() {
	s, queue := c.server, c.session.pins
	if queue == nil || queue.isWaitingForTurn {
		return
	}
	for len(queue.waiting) > 0 && queue.pendingCount < maxLookupCount {
		target := queue.waiting[0]
		pattern, shardCount := c.getPinTarget(target)
		if queue.nextCursorIndex < shardCount && filter.HasWildcard(pattern) && !c.requestPinTurn() {
			if queue.isWaitingForTurn {
				return
			}
			target.isPinned, queue.nextCursorIndex = false, shardCount
		}
		if queue.nextCursorIndex >= shardCount {
			if queue.hasTurn && queue.pendingCount > 0 {
				return
			}
			c.endPinTurn()
			target.isPinQueued, queue.waiting, queue.nextCursorIndex = false, queue.waiting[1:], 0
			continue
		}
		command := wire.PinCommand{Filter: []byte(pattern), Owner: c.getTopicOwner(), Lifetime: c.getPinLifetime()}
		shard := wire.ShardID(queue.nextCursorIndex)
		if !filter.HasWildcard(pattern) {
			shard = s.gateway.Ingress.FindShard(command.Filter)
		}
		queue.nextCursorIndex++
		// Waiting for a shard without a leader would delay the pins of the others.
		if s.gateway.Routes.GetLeader(shard) == nil {
			target.isPinned = false
			continue
		}
		queue.pendingCount++
		s.propose(shard, command.Append(nil), func(answer result) {
			// A shard at its limit of pins is asked again at the next renewal.
			if answer.isOutage() || answer.isMemoryRefusal() {
				target.isPinned = false
			}
			queue.pendingCount--
			c.continuePins()
		})
	}
	if queue.pendingCount == 0 && queue.handleCompletion != nil {
		s.schedule(0, queue.handleCompletion)
		queue.handleCompletion = nil
	}
	if queue.pendingCount == 0 && !c.retryPins() {
		c.session.pins = nil
	}
}
