package native

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway"
)

// A client reports its backlog in its pings, which a stopped process does not send while its kernel still receives.
// So once a client's input is overdue, the deliveries since its last input count as its lag.

// maxUnconfirmedCount bounds unconfirmedLog.later. On overflow, further subscriptions show no lag.
const maxUnconfirmedCount = 100

// unconfirmedDeliveries describes one subscription's deliveries since the last input.
type unconfirmedDeliveries struct {
	subscriptionID, count uint32
	firstWrittenAt        time.Duration
}

// unconfirmedLog has the first delivery since the last input, and those since the next input became overdue. So a
// running client's deliveries cost one comparison. Each input resets it.
type unconfirmedLog struct {
	// recordAt is the time from which a delivery is recorded.
	recordAt time.Duration
	first    unconfirmedDeliveries
	later    map[uint32]unconfirmedDeliveries
}

func (c *connection) noteDelivery(subscriptionID uint32) {
	if c.gateway.Clock.Now >= c.unconfirmed.recordAt {
		c.recordUnconfirmed(subscriptionID)
	}
}

func (c *connection) recordUnconfirmed(subscriptionID uint32) {
	log, now := &c.unconfirmed, c.gateway.Clock.Now
	entry, exists := log.later[subscriptionID]
	switch {
	case log.first.count == 0:
		log.first = unconfirmedDeliveries{subscriptionID, 1, now}
		log.recordAt = now + c.overdueSilence - c.MeasureSilence()
	case log.first.subscriptionID == subscriptionID:
		log.first.count++
	case exists:
		entry.count++
		log.later[subscriptionID] = entry
	case log.later == nil:
		log.later = map[uint32]unconfirmedDeliveries{subscriptionID: {subscriptionID, 1, now}}
	case len(log.later) < maxUnconfirmedCount:
		log.later[subscriptionID] = unconfirmedDeliveries{subscriptionID, 1, now}
	}
}

// appendUnconfirmed appends nothing unless the client's input is overdue.
func (c *connection) appendUnconfirmed(list []gateway.SubscriptionInfo) []gateway.SubscriptionInfo {
	log, silence := &c.unconfirmed, c.MeasureSilence()
	if log.first.count == 0 || silence < c.overdueSilence {
		return list
	}
	appendEntry := func(subscriptionID uint32, getName func() string) {
		entry := log.later[subscriptionID]
		if log.first.subscriptionID == subscriptionID {
			entry = log.first
		}
		if entry.count > 0 {
			lag := min(c.gateway.Clock.Now-entry.firstWrittenAt, silence)
			list = append(list, gateway.SubscriptionInfo{
				Filter: getName(), LagMillis: lag.Milliseconds(), PendingCount: uint64(entry.count),
			})
		}
	}
	for subscription := range c.subscriber.ListSubscriptions() {
		appendEntry(subscription.GetID(), func() string { return string(c.gateway.Egress.GetTopicName(subscription)) })
	}
	for _, id := range c.filters.listIDs() {
		appendEntry(id, func() string { return c.filters.byID[id].pattern })
	}
	return list
}
