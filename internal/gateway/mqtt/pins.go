package mqtt

import (
	"slices"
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
// The gateway renews the pins of one shard at the same instants, so that they share log entries.

const (
	// A connection renews its pins after a fraction of its expiry, which bounds how long they outlive the session, but
	// at most once in several retention windows: 30 minutes by default.
	pinRenewalsPerExpiry = 4
	windowsPerPinRenewal = 3
	// pinCheckInterval paces the check for pins that will be due or have failed. A resumed session writes its pins at the
	// first check, which spreads a reconnect storm.
	pinCheckInterval = 30 * time.Second
	// Wide filters have a pin on every shard, and are renewed at widePinPhaseCount instants of the interval.
	widePinPhaseCount = 16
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

// pinState is that of a subscription's pin on this connection.
type pinState uint8

const (
	// pinMissing is not written yet, is due for its renewal, or has failed.
	pinMissing pinState = iota
	pinQueued
	// pinWritten begins with the write.
	pinWritten
)

// pinner writes the pins of a connection's subscriptions.
//
// Invariant: each renewal that is due by plannedUntil has a timer, unless its subscription is younger than the last
// check. So a pin is at most an interval and a pinCheckInterval old.
type pinner struct {
	set          *subscriptionSet
	plannedUntil time.Duration
	// queue is nil unless pins are being written.
	queue *pinQueue
}

// pinQueue limits a connection's pin writes to maxLookupCount at a time.
type pinQueue struct {
	waiting       []*subscription
	pendingCount  int
	hasRetryTimer bool
	// handleCompletion is set while a SUBACK waits for the queue.
	handleCompletion func()
}

func (p *pinner) getPinRenewalInterval() time.Duration {
	return max(p.set.session.expiry/pinRenewalsPerExpiry,
		windowsPerPinRenewal*p.set.client.server.gateway.Cluster.Retention)
}

func (p *pinner) canOutlastWindow() bool {
	return p.set.session.expiry > p.set.client.server.gateway.Cluster.Retention
}

// getPinLifetime returns the time to live of the pins of the session's topics, or 0 if they need none.
func (p *pinner) getPinLifetime() time.Duration {
	if !p.canOutlastWindow() {
		return 0
	}
	return p.getFilterPinLifetime()
}

func (p *pinner) getFilterPinLifetime() time.Duration {
	return p.set.session.expiry + p.getPinRenewalInterval() + pinMargin
}

// needsPin is false for a shared subscription, whose cursors are those of its group.
func (p *pinner) needsPin(target *subscription) bool {
	if target == nil || target.isRemoved || isShared(target.filter) {
		return false
	}
	return p.canOutlastWindow() || (p.set.session.isPersistent() && filter.HasWildcard(target.filter))
}

// resetPins makes the next writeMissingPins write every pin.
func (p *pinner) resetPins() {
	p.plannedUntil = p.set.client.server.clock.Now
	for _, next := range p.set.byID {
		if next != nil && next.pin == pinWritten {
			next.pin = pinMissing
		}
	}
}

// writeMissingPins writes the pins that this connection has not written yet, or that have failed.
func (p *pinner) writeMissingPins() {
	for _, next := range p.set.byID {
		p.pinSubscription(next)
	}
}

// planRenewals starts a timer for each pin that is due before the next check.
func (p *pinner) planRenewals() {
	s, interval, start := p.set.client.server, p.getPinRenewalInterval(), p.plannedUntil
	p.plannedUntil = s.clock.Now + pinCheckInterval
	for id, next := range p.set.byID {
		if !p.needsPin(next) {
			continue
		}
		if dueAt := s.findPeriodEnd(p.findPhaseShard(next), interval, start); dueAt <= p.plannedUntil {
			s.timers.Add(dueAt, p.set.client.bindWeakly(func(owner *connection) { owner.pins.renewPin(id) }))
		}
	}
}

// findPhaseShard returns the shard at the ends of whose periods the pin of target is renewed.
func (p *pinner) findPhaseShard(target *subscription) wire.ShardID {
	cluster := &p.set.client.server.gateway.Cluster
	if !filter.HasWildcard(target.filter) {
		return cluster.FindShard([]byte(target.filter))
	}
	if shard, isConfined := cluster.FindFilterShard([]byte(target.filter)); isConfined {
		return shard
	}
	return wire.ShardID(int(p.set.session.shard) % widePinPhaseCount * cluster.ShardCount / widePinPhaseCount)
}

// renewPin takes the ID of a subscription that may have been removed or replaced.
func (p *pinner) renewPin(id int) {
	if p.set.client.IsClosed() || id >= len(p.set.byID) || p.set.byID[id] == nil {
		return
	}
	target := p.set.byID[id]
	if target.pin == pinWritten {
		target.pin = pinMissing
	}
	p.pinSubscription(target)
}

// start follows the CONNACK of a session that was last active at activeUnixMicro. After a long absence it renews at
// once: if this gateway died before the first check, the old pins would end before the session.
func (p *pinner) start(activeUnixMicro int64) {
	if !p.set.session.isPersistent() {
		return
	}
	if p.set.client.server.clock.UnixMicro-activeUnixMicro > pinMargin.Microseconds()/2 {
		p.writeMissingPins()
	}
	p.schedulePinCheck()
}

func (p *pinner) schedulePinCheck() {
	p.set.client.server.schedulePeriodic(pinCheckInterval,
		p.set.client.bindWeakly(func(owner *connection) { owner.pins.checkPins() }))
}

func (p *pinner) checkPins() {
	if !p.set.client.IsClosed() {
		p.writeMissingPins()
		p.planRenewals()
		p.schedulePinCheck()
	}
}

// retryPins repeats the failed pins of a closed connection, which has no checks, and reports whether it will.
func (p *pinner) retryPins() bool {
	s, queue := p.set.client.server, p.queue
	if queue.hasRetryTimer {
		return true
	}
	recordAge := p.set.session.getRecordAge()
	isStored := p.set.client.closing == closingSession && !p.set.client.isTakenOver && recordAge < p.set.session.expiry
	lacksPin := func(next *subscription) bool { return p.needsPin(next) && next.pin == pinMissing }
	if !isStored || s.pinRetryingCount == maxPinRetryingCount || !slices.ContainsFunc(p.set.byID, lacksPin) {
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
		p.writeMissingPins()
	})
	return true
}

// pinSubscription accepts nil.
func (p *pinner) pinSubscription(target *subscription) {
	if p.queuePin(target) {
		p.continuePins()
	}
}

// queuePin reports whether target lacks a pin, which it has then queued.
func (p *pinner) queuePin(target *subscription) bool {
	if !p.needsPin(target) || target.pin != pinMissing {
		return false
	}
	if p.queue == nil {
		p.queue = new(pinQueue)
	}
	target.pin = pinQueued
	p.queue.waiting = append(p.queue.waiting, target)
	return true
}

// continuePins goes on after the connection has closed.
func (p *pinner) continuePins() {
	queue := p.queue
	for ; len(queue.waiting) > 0 && queue.pendingCount < maxLookupCount; queue.waiting = queue.waiting[1:] {
		target := queue.waiting[0]
		target.pin = pinWritten
		if !p.needsPin(target) {
			continue
		}
		queue.pendingCount++
		p.writePin(target, func(isComplete bool) {
			if !isComplete && target.pin == pinWritten {
				target.pin = pinMissing
			}
			queue.pendingCount--
			p.continuePins()
		})
	}
	if queue.pendingCount == 0 && queue.handleCompletion != nil {
		p.set.client.server.schedule(0, queue.handleCompletion)
		queue.handleCompletion = nil
	}
	if queue.pendingCount == 0 && !p.retryPins() {
		p.queue = nil
	}
}

// writePin calls done later, with false if the write should be repeated before the next renewal.
func (p *pinner) writePin(target *subscription, done func(isComplete bool)) {
	s := p.set.client.server
	if filter.HasWildcard(target.filter) {
		if pattern := []byte(target.filter); !filter.HasExactPinKey(pattern) {
			finish := done
			done = func(isPinned bool) { p.writeDeepPin(pattern, func(isComplete bool) { finish(isPinned && isComplete) }) }
		}
		s.gateway.Filters.Pin(&filterfeed.PinRequest{
			Filter: target.filter, Principal: p.set.client.AppendPrincipal(nil), Lifetime: p.getFilterPinLifetime(),
			IsAwaited:        p.queue.handleCompletion != nil,
			HandleCompletion: func(isComplete bool) { s.schedule(0, func() { done(isComplete) }) },
		})
		return
	}
	command := wire.PinCommand{
		Filter: []byte(target.filter), Owner: p.set.client.getTopicOwner(), Lifetime: p.getPinLifetime(),
	}
	shard := s.gateway.Ingress.FindShard(command.Filter)
	// Waiting for a shard without a leader would delay the pins of the others.
	if s.gateway.Routes.GetLeader(shard) == nil {
		s.schedule(0, func() { done(false) })
		return
	}
	s.addToBatch(shard, command, func(answer result) { done(!answer.isOutage() && !answer.isMemoryRefusal()) })
}
