package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// A client that sends a DISCONNECT without awaiting its acknowledgments may never repeat those publishes. If they meet an
// outage, they become late publishes: their retries continue, and the will and the session no longer wait for them.

const (
	// Late publishes may take 1/lateCapacityDivisor of the gateway's buffers, since no eviction can free them.
	lateCapacityDivisor = 16
	// closedConnectionBytes and closedSubscriptionBytes estimate the state that they keep reachable.
	closedConnectionBytes   = 4 << 10
	closedSubscriptionBytes = 256
	// attemptLifetime bounds the time from an attempt until its shard appends it.
	attemptLifetime = wire.MaxTransitAge + leaseMargin
)

// latePublishes is the state of a closed connection that has them.
type latePublishes struct {
	// chargedBytes is the connection's part of Server.lateBytes.
	chargedBytes int64
	// done is set once the session is released.
	done func()
}

// canAwaitLeader reports whether the unresolved publishes are retried although a shard is unavailable.
func (c *connection) canAwaitLeader() bool {
	return c.inbox.acks.Len() > 0 && (!c.IsClosed() || c.inbox.late != nil || c.admitLatePublishes())
}

// admitLatePublishes refuses a connection whose will is due, since that must follow its publishes.
func (c *connection) admitLatePublishes() bool {
	s, isWillDue := c.server, c.will.isPending && !c.will.isDiscarded
	if !c.hasDisconnectedNormally || isWillDue || c.inbox.isAbandoning || !c.inbox.hasUnresolved() {
		return false
	}
	usage := c.MeasureUsage()
	byteCount := int64(closedConnectionBytes + usage.MessageBytes + usage.SubscriptionBytes +
		usage.SubscriptionCount*closedSubscriptionBytes + len(c.outbox.inFlight)*trackedDeliveryBytes)
	if pool := (fairshare.Pool{Capacity: s.gateway.GetBufferCapacity() / lateCapacityDivisor, Used: s.lateBytes}); !pool.Admits(0, byteCount) {
		return false
	}
	s.lateBytes += byteCount
	c.inbox.late = &latePublishes{chargedBytes: byteCount}
	timeout := c.extendPublishTimeouts()
	// The client's next connection must inherit the producer, or a late publish could follow its own.
	c.session.fencedUntil = max(c.session.fencedUntil, s.clock.Now+timeout+attemptLifetime)
	return true
}

// extendPublishTimeouts returns the timeout of the late publishes. It stays as it is if the session can repeat one at QoS 2:
// an old repetition is a lookup (reuseEarlierCounter), and the first copy must not be stored after that.
func (c *connection) extendPublishTimeouts() time.Duration {
	if c.session.wasPersistent && slices.ContainsFunc(c.inbox.receipts, func(next *receipt) bool { return next.isUnresolved }) {
		return producer.DefaultTimeout
	}
	for _, next := range [...]*publisher{c.inbox.own, c.inbox.named} {
		if next != nil {
			next.producer.ExtendTimeouts()
		}
	}
	return wire.MaxRetryAge
}

// handleLateOutcome leaves the session as it is, since a further save would prolong it. As after a gateway's death,
// the topic's shard answers a repetition at QoS 2.
func (c *connection) handleLateOutcome(outcome *producer.Outcome) {
	if outcome.Kind != producer.Acknowledged {
		c.stopPublishes()
	}
}

// awaitLatePublishes calls done once the connection has none.
func (c *connection) awaitLatePublishes(done func()) {
	if c.inbox.late == nil {
		done()
	} else {
		c.inbox.late.done = done
	}
}

// endResolvedLatePublishes follows every outcome.
func (c *connection) endResolvedLatePublishes() {
	late := c.inbox.late
	if late == nil || c.inbox.hasUnresolved() {
		return
	}
	c.inbox.late = nil
	c.server.lateBytes -= late.chargedBytes
	if late.done != nil {
		late.done()
	}
}
