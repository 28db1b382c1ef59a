package clientcore

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// When a zone fails, the packets of its phones' reconnects decide their pause. So a client with few subscriptions
// sends an early resume: their Subscribe frames in the packet of its Hello (journal/fleet.md).

// maxEarlyResumeCount bounds the work that is wasted on a server that the client does not use after all.
const maxEarlyResumeCount = 16

// resumeEarly leaves out filters, groups and latest-only subscriptions, whose requests depend on the welcome.
func (c *Connection) resumeEarly() {
	if c.core.egress != nil || c.core.subscriptions.count > maxEarlyResumeCount {
		return
	}
	for _, s := range c.core.subscriptions.list() {
		if s.isConfirmed && !s.isPaused && s.filter == nil && s.group == nil && s.latest == nil {
			c.control = s.appendTopicSubscribe(c.control)
			c.earlyIDs = append(c.earlyIDs, s.id)
		}
	}
}

// finishEarlyResume runs once the welcome has decided the roles of c.
func (c *Connection) finishEarlyResume() {
	ids := c.earlyIDs
	c.earlyIDs = nil
	if c.core.egress != c {
		return
	}
	for _, id := range ids {
		if s := c.core.subscriptions.find(id); s != nil {
			c.core.markSent(s)
		} else {
			c.control = (&wire.Unsubscribe{ID: id}).Append(c.control)
		}
	}
	// Any other server that has them would deliver each message too.
	for _, other := range slices.Clone(c.core.connections) {
		if other.earlyIDs != nil {
			other.release()
		}
	}
}
