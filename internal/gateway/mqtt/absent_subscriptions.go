package mqtt

import (
	"slices"
	"time"
)

// An unconfirmed session keeps its subscriptions behind Session Present = 0 (session_confirmation.go). Its client does not
// know of them, and expects the retained message first after its SUBSCRIBE. So their deliveries wait for that SUBSCRIBE.

// resubscribeTimeout ends that wait, since a program that subscribes only at its start sends none.
const resubscribeTimeout = time.Second

// startResumedSubscriptions follows the CONNACK.
func (c *connection) startResumedSubscriptions(isSessionPresent bool) {
	for _, resumed := range c.subscriptions.byID {
		if resumed.awaitsSubscribe = !isSessionPresent && !isShared(resumed.filter); resumed.awaitsSubscribe {
			resumed.holdCount++
		} else {
			c.resumeRetainedScan(resumed)
		}
		c.startSubscription(resumed)
	}
	if !isSessionPresent && len(c.subscriptions.byID) > 0 {
		c.startResubscribeTimeout()
	}
}

func (c *connection) resumeRetainedScan(resumed *subscription) {
	if resumed.lacksRetained {
		resumed.lacksRetained = false
		c.addRetainedScan(resumed)
	}
}

// startResubscribeTimeout counts from the CONNACK's arrival, which can take longer on a slow network.
func (c *connection) startResubscribeTimeout() {
	switch {
	case c.IsClosed():
	case c.hasConnackArrived() || c.session.confirmation.hasReadConnack:
		c.server.schedule(resubscribeTimeout, c.releaseAbsentSubscriptions)
	default:
		c.server.schedule(confirmationPollInterval, c.startResubscribeTimeout)
	}
}

// releaseAbsentSubscriptions ends the wait of the subscriptions that no pending request names.
func (c *connection) releaseAbsentSubscriptions() {
	if c.IsClosed() {
		return
	}
	requestedFilters, isWaiting := c.listRequestedFilters(), false
	for _, resumed := range c.subscriptions.byID {
		switch {
		case resumed == nil || !resumed.awaitsSubscribe:
		case requestedFilters[resumed.filter]:
			isWaiting = true // The request can still be refused.
		default:
			resumed.endSubscribeWait()
			c.resumeRetainedScan(resumed)
		}
	}
	if isWaiting {
		c.server.schedule(resubscribeTimeout, c.releaseAbsentSubscriptions)
	}
	c.resumeDeliveries()
}

func (s *subscription) endSubscribeWait() {
	if s.awaitsSubscribe {
		s.awaitsSubscribe = false
		s.holdCount--
	}
}

// listRequestedFilters returns the filters of the entries that have been read and not applied.
func (c *connection) listRequestedFilters() map[string]bool {
	var pending []*request
	if q := c.requests; q != nil {
		pending = slices.Concat(q.batch, q.waiting)
	}
	if deferred := c.subscriptions.deferred; deferred != nil {
		pending = append(pending, deferred.waiting...)
	}
	filters := make(map[string]bool)
	for _, next := range pending {
		for _, requested := range next.entries {
			if requested.state != entryDone {
				filters[requested.Text] = true
			}
		}
	}
	return filters
}
