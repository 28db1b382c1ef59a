package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// A connection that the gateway closes may have a DISCONNECT behind a packet that waits. The close would drop both, so
// its socket stays open briefly, and is read only to find that DISCONNECT.

const (
	// skipIdleTimeout ends that search. It is within unlinkedReleaseTimeout.
	skipIdleTimeout = 5 * time.Millisecond
	maxSkipDuration = releaseTimeout / 4
)

// DelayClose implements gateway.CloseDelayer.
func (c *connection) DelayClose() bool {
	mayHaveDisconnect := c.hasUnreadPacket && (c.will.isPending || c.isPersistent()) || c.isTakenOver && c.will.isPending
	if c.phase != phaseConnected || !mayHaveDisconnect {
		return false
	}
	c.isSkippingPackets = true
	c.Conn.SetReadPaused(false)
	// A drain waits for the search.
	c.server.statistics.ClosingCount++
	c.scheduleSkipCheck(c.server.clock.Now + maxSkipDuration)
	return true
}

// scheduleSkipCheck closes the socket once no more input arrives, or at deadline.
func (c *connection) scheduleSkipCheck(deadline time.Duration) {
	c.hasSkippedData = false
	c.server.schedule(skipIdleTimeout, func() {
		if c.hasSkippedData && c.server.clock.Now < deadline {
			c.scheduleSkipCheck(deadline)
			return
		}
		c.server.statistics.ClosingCount--
		c.Conn.Close()
	})
}

// skipPackets is HandleData after DelayClose.
func (c *connection) skipPackets(data []byte) (consumedBytes int) {
	c.hasSkippedData = true
	for consumedBytes < len(data) {
		request, packetBytes, err := packet.Split(data[consumedBytes:], c.server.maxPacketBytes)
		if packetBytes == 0 && err == nil {
			break
		}
		consumedBytes += packetBytes
		if err == nil && request.Type == packet.TypeDisconnect {
			_, _ = c.handleDisconnect(request.Body) // An invalid one has no effect, and the connection is closed already.
		}
		if err != nil || request.Type == packet.TypeDisconnect {
			c.isSkippingPackets = false
			return len(data)
		}
	}
	return consumedBytes
}
