package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// A replaced connection may have a DISCONNECT behind a publish that waits. Its close would drop all of those packets,
// so it first reads them only to find out whether the will is discarded.

// skipIdleTimeout ends that search. It is within unlinkedReleaseTimeout.
const skipIdleTimeout = 5 * time.Millisecond

// skipUnreadPackets closes the connection once no more packets arrive, or at deadline.
func (c *connection) skipUnreadPackets(deadline time.Duration) {
	c.isSkippingPackets, c.hasSkippedPacket = true, false
	c.ResumeProposals()
	c.server.schedule(skipIdleTimeout, func() {
		if c.hasSkippedPacket && c.server.clock.Now < deadline {
			c.skipUnreadPackets(deadline)
		} else {
			c.closeAfterTakeover()
		}
	})
}

func (c *connection) skipPacket(request packet.Packet) {
	c.hasSkippedPacket = true
	if request.Type != packet.TypeDisconnect {
		return
	}
	if reason, _, err := packet.DecodeDisconnect(request.Body, c.version); err == nil && reason == packet.ReasonSuccess {
		c.discardWill()
	}
}
