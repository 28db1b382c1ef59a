package mqtt

import (
	"bytes"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// A connection that the gateway closes may have a DISCONNECT behind a packet that waits. The close would drop both, so
// its socket stays open briefly, and is read only to find that DISCONNECT.

const (
	// skipIdleTimeout ends that search. It is within unlinkedReleaseTimeout.
	skipIdleTimeout = 5 * time.Millisecond
	maxSkipDuration = releaseTimeout / 4
	// maxSearchedBytes limits the input that a moving connection buffers behind a publish.
	maxSearchedBytes = 16 << 10
)

// awaitDisconnect lets a moving connection read a DISCONNECT that is in its socket.
func (c *connection) awaitDisconnect() {
	c.awaitsDisconnect = true
	c.server.schedule(disconnectReadDelay, func() {
		c.awaitsDisconnect = false
		c.sendDueAcks()
	})
}

// isSearchingDisconnect reports whether a moving connection keeps reading behind a publish at the start of data.
// Its client repeats that publish on another gateway, unless a DISCONNECT follows. This gateway then accepts it.
func (c *connection) isSearchingDisconnect(data []byte) bool {
	if c.phase != phaseConnected || c.hasBufferedDisconnect || packet.Type(data[0]>>4) != packet.TypePublish {
		return false
	}
	for rest := data; !c.hasBufferedDisconnect; {
		request, packetBytes, _ := packet.Split(rest, c.server.maxPacketBytes)
		if packetBytes == 0 {
			return len(data) < maxSearchedBytes
		}
		rest, c.hasBufferedDisconnect = rest[packetBytes:], request.Type == packet.TypeDisconnect
	}
	return false
}

// DelayClose implements gateway.CloseDelayer.
func (c *connection) DelayClose() bool {
	mayHaveDisconnect := c.hasUnreadPacket && (c.will.isPending || c.isPersistent()) || (c.isTakenOver || c.isMoving) && c.will.isPending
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
	consumedBytes = c.inbox.discardOversizedBytes(data)
	for consumedBytes < len(data) {
		request, packetBytes, err := packet.Split(data[consumedBytes:], c.server.maxPacketBytes)
		if packetBytes == 0 && err == nil {
			break
		}
		consumedBytes += packetBytes
		if err == nil {
			err = request.CheckFlags(c.version)
		}
		if err == nil && request.Type == packet.TypePublish {
			c.recordDroppedPublish(request)
		}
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

// recordDroppedPublish keeps the will if the publish may have been meant to replace it, as "offline" before a DISCONNECT is.
// After a takeover, the client's next connection publishes its state.
func (c *connection) recordDroppedPublish(raw packet.Packet) {
	var dropped packet.Publish
	if !c.isTakenOver && dropped.Decode(raw, c.version) == nil && c.aliases.resolveInbound(&dropped) == nil && bytes.Equal(dropped.Topic, c.will.topic) {
		c.will.replacesPublish = true
	}
}
