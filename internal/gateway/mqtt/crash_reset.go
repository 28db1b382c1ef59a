package mqtt

import "github.com/hivelane/hivelane/internal/driver/stream"

// updateCrashReset chooses how the kernel ends a TLS connection if this process dies. libmosquitto stops for good at an
// end without close_notify, and reconnects after a reset. Paho Python stops at a write that fails, as its first one
// would after a reset. So only a subscriber that has not published is reset, while it owes no answer.
func (c *connection) updateCrashReset() {
	stream.SetResetOnCrash(c.Conn, !c.hasPublished && len(c.outbox.inFlight) == len(c.outbox.reservedIDs))
}

func (c *connection) recordPublishing() {
	if !c.hasPublished {
		c.hasPublished = true
		c.updateCrashReset()
	}
}
