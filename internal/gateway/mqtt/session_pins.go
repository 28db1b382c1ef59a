package mqtt

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// Without a pin, the shards forget after the retention window whether a session has missed a message, and an idle
// subscription would look like a gap. A topic needs one only if the session can be offline for that long. A wildcard
// always does: the saved cursors of an idle session can be older than the window when its gateway dies.
//
// A pin lasts for the session's expiry beyond its next renewal, so neither a disconnect nor a crash needs to write one.

const (
	// A connection renews its pins after a fraction of its expiry, which bounds how long they outlive the session, but
	// at most once in several retention windows: 30 minutes by default.
	pinRenewalsPerExpiry = 4
	windowsPerPinRenewal = 3
	// pinCheckInterval paces the check for pins that are due or have failed. A resumed session writes its pins at the
	// first check, which spreads a reconnect storm.
	pinCheckInterval = 30 * time.Second
	// pinMargin covers a late renewal, and the time for which a session outlives its gateway.
	pinMargin = 3*time.Minute + 2*wire.HolderTimeout
	// pinTimeout bounds the wait of a SUBACK for its pins.
	pinTimeout = 500 * time.Millisecond
	// A closed connection repeats its failed pins until its session expires. Nobody is charged for such a connection,
	// so a gateway keeps at most maxPinRetryingCount.
	minPinRetryDelay    = 5 * time.Second
	maxPinRetryDelay    = 30 * time.Second
	maxPinRetryingCount = 4096
)

// pinQueue limits a connection's pin writes to maxLookupCount at a time.
type pinQueue struct {
	waiting       []*subscription
	pendingCount  int
	hasRetryTimer bool
	// handleCompletion is set while a SUBACK waits for the queue.
	handleCompletion func()
}

func (c *connection) getPinRenewalInterval() time.Duration {
	return max(c.session.expiry/pinRenewalsPerExpiry, windowsPerPinRenewal*c.server.gateway.Cluster.Retention)
}

func (c *connection) canOutlastWindow() bool {
	return c.session.expiry > c.server.gateway.Cluster.Retention
}

// getPinLifetime returns the time to live of the pins of the session's topics, or 0 if they need none.
func (c *connection) getPinLifetime() time.Duration {
	if !c.canOutlastWindow() {
		return 0
	}
	return c.getFilterPinLifetime()
}

func (c *connection) getFilterPinLifetime() time.Duration {
	return c.session.expiry + c.getPinRenewalInterval() + pinMargin
}

// needsPin is false for a shared subscription, whose cursors are those of its group.
func (c *connection) needsPin(target *subscription) bool {
	if target == nil || target.isRemoved || isShared(target.filter) {
		return false
	}
	// The pins of peer protocol 5 are too large for every session.
	hasSmallPins := c.server.gateway.Routes.GetFinalizedVersion() >= wire.Version6
	return c.canOutlastWindow() || (c.isPersistent() && hasSmallPins && filter.HasWildcard(target.filter))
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
	if c.server.clock.Now-c.session.pinnedAt >= c.getPinRenewalInterval() {
		c.resetPins()
	}
	for _, next := range c.subscriptions.byID {
		c.pinSubscription(next)
	}
}

// renewPinsAfterAbsence follows the CONNACK, and starts the checks. After a long absence it renews at once: if this
// gateway died before the first check, the old pins would end before the session.
func (h *handshake) renewPinsAfterAbsence() {
	if !h.isPersistent() {
		return
	}
	s := h.server
	activeUnixMicro := min(h.outbox.sentUntilUnixMicro, cmp.Or(h.savedAtUnixMicro, s.clock.UnixMicro))
	if absence := time.Duration(s.clock.UnixMicro-activeUnixMicro) * time.Microsecond; absence > pinMargin/2 {
		h.renewPins()
	}
	h.schedulePinCheck()
}

func (c *connection) schedulePinCheck() {
	c.server.schedulePeriodic(pinCheckInterval, c.bindWeakly((*connection).checkPins))
}

func (c *connection) checkPins() {
	if !c.IsClosed() {
		c.renewPins()
		c.schedulePinCheck()
	}
}

// retryPins repeats the failed pins of a closed connection, which has no checks, and reports whether it will.
func (c *connection) retryPins() bool {
	s, queue := c.server, c.session.pins
	if queue.hasRetryTimer {
		return true
	}
	recordAge := c.getRecordAge()
	isStored := c.session.isReleased && !c.isTakenOver && recordAge < c.session.expiry
	lacksPin := func(next *subscription) bool { return c.needsPin(next) && !next.isPinned }
	if !isStored || s.pinRetryingCount == maxPinRetryingCount || !slices.ContainsFunc(c.subscriptions.byID, lacksPin) {
		return false
	}
	delay := minPinRetryDelay
	if recordAge > outageTimeout {
		delay = maxPinRetryDelay
	}
	queue.hasRetryTimer = true
	s.pinRetryingCount++
	s.schedulePeriodic(delay, func() {
		queue.hasRetryTimer = false
		s.pinRetryingCount--
		c.renewPins()
	})
	return true
}

// pinSubscription accepts nil.
func (c *connection) pinSubscription(target *subscription) {
	if c.queuePin(target) {
		c.continuePins()
	}
}

// queuePin reports whether target lacks a pin, which it has then queued.
func (c *connection) queuePin(target *subscription) bool {
	if !c.needsPin(target) || target.isPinned || target.isPinQueued {
		return false
	}
	if c.session.pins == nil {
		c.session.pins = new(pinQueue)
	}
	target.isPinned, target.isPinQueued = true, true
	c.session.pins.waiting = append(c.session.pins.waiting, target)
	return true
}

// awaitFilterPins makes the batch wait for the pins of its new filters, which a gateway's death would otherwise omit.
// A topic's lookup has written its pin. A session that cannot outlast the window does not wait, since its new cursors
// are good until it is resumed.
func (q *requestQueue) awaitFilterPins() {
	hasNewPin := false
	for _, granted := range q.applied {
		if granted.isNew && q.canOutlastWindow() && filter.HasWildcard(granted.Text) && q.queuePin(granted.target) {
			hasNewPin = true
		}
	}
	if !hasNewPin {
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
	q.continuePins()
}

// continuePins goes on after the connection has closed.
func (c *connection) continuePins() {
	queue := c.session.pins
	for ; len(queue.waiting) > 0 && queue.pendingCount < maxLookupCount; queue.waiting = queue.waiting[1:] {
		target := queue.waiting[0]
		target.isPinQueued = false
		if !c.needsPin(target) {
			continue
		}
		queue.pendingCount++
		c.writePin(target, func(isComplete bool) {
			target.isPinned = target.isPinned && isComplete
			queue.pendingCount--
			c.continuePins()
		})
	}
	if queue.pendingCount == 0 && queue.handleCompletion != nil {
		c.server.schedule(0, queue.handleCompletion)
		queue.handleCompletion = nil
	}
	if queue.pendingCount == 0 && !c.retryPins() {
		c.session.pins = nil
	}
}

// writePin calls done later, with false if the write should be repeated before the next renewal.
func (c *connection) writePin(target *subscription, done func(isComplete bool)) {
	s := c.server
	if filter.HasWildcard(target.filter) {
		s.gateway.Filters.Pin(&filterfeed.PinRequest{
			Filter: target.filter, Principal: c.AppendPrincipal(nil), Lifetime: c.getFilterPinLifetime(),
			IsAwaited:        c.session.pins.handleCompletion != nil,
			HandleCompletion: func(isComplete bool) { s.schedule(0, func() { done(isComplete) }) },
		})
		return
	}
	command := wire.PinCommand{Filter: []byte(target.filter), Owner: c.getTopicOwner(), Lifetime: c.getPinLifetime()}
	shard := s.gateway.Ingress.FindShard(command.Filter)
	// Waiting for a shard without a leader would delay the pins of the others.
	if s.gateway.Routes.GetLeader(shard) == nil {
		s.schedule(0, func() { done(false) })
		return
	}
	s.propose(shard, command.Append(nil), func(answer result) { done(!answer.isOutage() && !answer.isMemoryRefusal()) })
}
