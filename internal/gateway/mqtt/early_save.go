package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// If a gateway dies, a message that expires before its acknowledgment is saved counts as a gap. So the delivery of a
// message with a short lifetime brings the save forward, which leaves most of that lifetime to the reconnect.

// savesPerLifetime is the ratio of that lifetime to the wait for the save.
const savesPerLifetime = 10

// saveEarlyIfShortLived follows the write of next as message.
func (w *window) saveEarlyIfShortLived(next *delivery, message *packet.Publish) {
	if w.hasEarlySave || !w.session.isPersistent() || next.latestID != 0 || next.kind == kindShared {
		return
	}
	s := w.client.server
	lifetime := savesPerLifetime * maxSaveInterval
	if s.gateway.ListRetentionRules != nil {
		for _, rule := range s.gateway.ListRetentionRules() {
			if rule.Retention < lifetime && filter.Match([]byte(rule.Filter), next.topic) {
				lifetime = rule.Retention
			}
		}
	}
	// Only a client with positions is told of a message that has passed its own expiry.
	if w.client.sendsPositions {
		if expiry, found := message.Properties.Find(packet.MessageExpiry); found {
			lifetime = min(lifetime, time.Duration(expiry.Integer)*time.Second)
		}
	}
	if interval := max(lifetime/savesPerLifetime, minSaveInterval); interval < s.getSaveInterval() {
		w.scheduleEarlySave(interval, savesPerLifetime)
	}
}

// scheduleEarlySave repeats the save while a delivery is unacknowledged, for at most remainingCount intervals.
func (w *window) scheduleEarlySave(interval time.Duration, remainingCount int) {
	s := w.client.server
	w.hasEarlySave = true
	s.timers.Add(s.findPeriodEnd(w.session.shard, interval, s.clock.Now), w.client.bindWeakly(func(c *connection) {
		if c.outbox.window.hasEarlySave = false; c.client.IsClosed() {
			return
		}
		if !c.outbox.window.areDeliveriesComplete() && remainingCount > 1 {
			c.outbox.window.scheduleEarlySave(interval, remainingCount-1)
		}
		c.session.savePeriodically()
	}))
}
