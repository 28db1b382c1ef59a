package simnet

import "time"

// congestionWindow stops a sender while its acknowledgments pass the receiver's delayed output.
type congestionWindow struct {
	// sentAt has the times at which the latest Bottleneck.WindowPacketCount packets leave.
	sentAt       []time.Duration
	resetOnClose bool
}

// passWindow returns the time at which a segment that is written at writtenAt leaves the socket.
func (c *conn) passWindow(writtenAt time.Duration) time.Duration {
	w, output := &c.window, &c.peer.process.Output
	if output.WindowPacketCount == 0 {
		w.sentAt = nil
		return writtenAt
	}
	if count := len(w.sentAt); count > 0 && w.sentAt[count-1] >= writtenAt {
		return w.sentAt[count-1] // The segment joins a packet that has not left.
	}
	if len(w.sentAt) >= output.WindowPacketCount {
		writtenAt, w.sentAt = max(writtenAt, w.sentAt[0]+output.Delay), w.sentAt[1:]
	}
	w.sentAt = append(w.sentAt, writtenAt)
	return writtenAt
}

// ResetOnClose implements stream.Resetter.
func (c *conn) ResetOnClose() { c.window.resetOnClose = true }

// discardUnsentSegments lets a reset overtake the segments that wait for the window.
func (c *conn) discardUnsentSegments() {
	sentAt, receiver := c.window.sentAt, c.peer
	if !c.window.resetOnClose || c.hasSentEnd || len(sentAt) == 0 || sentAt[len(sentAt)-1] <= c.process.world.now {
		return
	}
	for last := len(receiver.segments) - 1; last >= 0 && receiver.segments[last].arrivesAt >= sentAt[len(sentAt)-1]; last-- {
		receiver.input = receiver.input[:len(receiver.input)-receiver.segments[last].byteCount]
		receiver.segments = receiver.segments[:last]
	}
	// The pending timer may be that of a discarded segment.
	receiver.isReceiving = false
}
