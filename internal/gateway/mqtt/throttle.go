package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

const (
	// minThrottleDelay lets a connection at its rate limit be read in batches.
	minThrottleDelay = 10 * time.Millisecond
	// memoryRetryDelay is the wait of a publish for which the gateway has no memory.
	memoryRetryDelay = 50 * time.Millisecond
	// A connection whose publishes have not waited for backlogEndDelay has no backlog.
	backlogEndDelay = 500 * time.Millisecond
	// maxBacklogPingInterval is half of the time for which Paho Go awaits a PINGRESP.
	maxBacklogPingInterval = 5 * time.Second
)

// throttle is the state of a connection whose reads are slowed.
type throttle struct {
	// resumedAt is the end of the latest wait, and nextPingAt the time of the next answerUnreadPing.
	resumedAt, nextPingAt time.Duration
	// silentSince is the time of the latest PINGRESP, or the start of the backlog.
	silentSince time.Duration
	// writtenBytes and mayHideClose are outbox.writtenBytes and stream.MayHidePeerClose one interval before nextPingAt.
	writtenBytes uint64
	mayHideClose bool
	isWaiting    bool
}

// throttlePublishes reports whether the connection is at a rate limit or may not buffer packetBytes, and then
// resumes it later. A refusal would lose the publish, which the client does not repeat.
func (c *connection) throttlePublishes(packetBytes int) bool {
	delay := c.GetPublishDelay()
	if !c.CanBuffer(packetBytes) {
		delay = max(delay, memoryRetryDelay)
	}
	if isWaiting := c.inbox.throttle != nil && c.inbox.throttle.isWaiting; isWaiting || delay == 0 {
		return isWaiting
	}
	if c.inbox.throttle == nil {
		c.inbox.throttle = &throttle{resumedAt: -backlogEndDelay}
	}
	s, state := c.server, c.inbox.throttle
	state.isWaiting = true
	s.schedule(max(min(delay, c.answerUnreadPing()), minThrottleDelay), func() {
		state.isWaiting, state.resumedAt = false, s.clock.Now
		c.ResumeProposals()
	})
	return true
}

// answerUnreadPing answers a PINGREQ that may wait behind the backlog. Its client would otherwise reconnect, and the
// takeover would drop that backlog. It returns the time until its next call is due.
func (c *connection) answerUnreadPing() time.Duration {
	// MQTT.js awaits a PINGRESP for half of its keepalive, which is a third of the idle timeout.
	state, now, interval := c.inbox.throttle, c.server.clock.Now, min(c.GetIdleTimeout()/4, maxBacklogPingInterval)
	isNewBacklog := now-state.resumedAt >= backlogEndDelay
	switch {
	case interval == 0:
		return stream.Never
	case !isNewBacklog && now < state.nextPingAt:
		return state.nextPingAt - now
	}
	// A closed socket answers a write with a reset, and discards its unsent publishes. So if the close may be hidden, the
	// PINGRESP waits for three quarters of the keepalive. One sample could be from the round trip after a read.
	mayHideClose := stream.MayHidePeerClose(c.Conn)
	mayCauseReset := (mayHideClose || state.mayHideClose) && c.outbox.writtenBytes == state.writtenBytes
	if isNewBacklog {
		state.silentSince = now
	} else if !stream.HasPeerClosed(c.Conn) && (!mayCauseReset || now+interval/2-state.silentSince > c.GetIdleTimeout()/2) {
		state.silentSince = now
		c.sendAnswer(&packet.Answer{Type: packet.TypePingresp}, "", stream.Deferred)
	}
	state.nextPingAt, state.writtenBytes, state.mayHideClose = now+interval, c.outbox.writtenBytes, mayHideClose
	return interval
}
