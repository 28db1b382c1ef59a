package mqtt

import (
	"cmp"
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
	// maxPingSearchInterval is half of the time for which Paho Go awaits a PINGRESP.
	maxPingSearchInterval = 5 * time.Second
	// maxReadAheadBytes limits the backlog in which a PINGREQ is found.
	maxReadAheadBytes = maxBufferedBytes
	// A read of minWindowBytes may have emptied a full TCP window.
	minWindowBytes = 16 << 10
)

// throttle is the state of a connection whose reads are slowed.
type throttle struct {
	// resumedAt is the end of the latest wait, and nextSearchAt the time of the next answerWaitingPings.
	resumedAt, nextSearchAt time.Duration
	// answeredPingCount is the number of unconsumed PINGREQs that have their answer.
	answeredPingCount int
	// searchedBytes is what remains of the backlog of the latest search, and searchDelay the time from there to the next.
	searchedBytes int
	searchDelay   time.Duration
	isWaiting     bool
}

// throttlePublishes reports whether the connection is at a rate limit or may not buffer packetBytes, and then
// resumes it later. A refusal would lose the publish, which the client does not repeat.
func (c *connection) throttlePublishes(packetBytes int) bool {
	delay := c.GetPublishDelay()
	// The queued deliveries do not count, since the acknowledgments that free them are behind this publish.
	if !c.CanExtendBuffer(c.inbox.own.countBufferedBytes()+c.inbox.named.countBufferedBytes(), packetBytes) {
		delay = max(delay, memoryRetryDelay)
	}
	switch state := c.inbox.throttle; {
	case state != nil && state.isWaiting:
		return true
	case delay == 0:
		if state != nil {
			state.searchedBytes = max(state.searchedBytes-packetBytes, 0)
		}
		return false
	}
	if c.inbox.throttle == nil {
		c.inbox.throttle = &throttle{resumedAt: -backlogEndDelay}
	}
	s, state := c.server, c.inbox.throttle
	// MQTT.js awaits a PINGRESP for half of its keepalive, which is a third of the idle timeout.
	interval := min(cmp.Or(c.GetIdleTimeout()/4, maxPingSearchInterval), maxPingSearchInterval)
	if s.clock.Now-state.resumedAt >= backlogEndDelay {
		state.nextSearchAt, state.searchDelay, state.searchedBytes = s.clock.Now+interval, interval, 0
	}
	state.isWaiting = true
	s.schedule(max(min(delay, state.nextSearchAt-s.clock.Now), minThrottleDelay), func() {
		if s.clock.Now < state.nextSearchAt {
			c.endThrottleWait()
			return
		}
		s.scheduleSearch(func() { c.searchBacklog(interval) })
	})
	return true
}

func (c *connection) endThrottleWait() {
	c.inbox.throttle.isWaiting, c.inbox.throttle.resumedAt = false, c.server.clock.Now
	c.ResumeProposals()
}

func (s *Server) scheduleSearch(search func()) {
	s.searches.Push(search)
	s.gateway.Network.Schedule(&s.searchJob)
}

// runNextSearch is the step of a job, since a search can take milliseconds, and those of many connections fall due together.
func (s *Server) runNextSearch() (hasMoreWork bool) {
	s.searches.Pop()()
	return s.searches.Len() > 0
}

// searchBacklog ends a wait. The next search is due within interval.
func (c *connection) searchBacklog(interval time.Duration) {
	if state := c.inbox.throttle; !c.IsClosed() {
		backlogBytes := c.answerWaitingPings()
		if backlogBytes >= state.searchedBytes+minWindowBytes {
			state.searchDelay = 0 // The next TCP window is one round trip away.
		}
		state.searchedBytes, state.searchDelay = backlogBytes, min(2*max(state.searchDelay, minThrottleDelay), interval)
		state.nextSearchAt = c.server.clock.Now + state.searchDelay
	}
	c.endThrottleWait()
}

// answerWaitingPings answers the PINGREQs behind the backlog. Their client would otherwise reconnect, and the takeover
// would drop that backlog. An unsolicited PINGRESP would reset a client that has closed its socket or never reads.
func (c *connection) answerWaitingPings() (backlogBytes int) {
	state, pingCount := c.inbox.throttle, 0
	backlog := c.readBacklog(c.GetIdleTimeout() > 0)
	for data := backlog; len(data) > 0; {
		request, packetBytes, _ := packet.Split(data, c.server.maxPacketBytes) // HandleData reports the error.
		if packetBytes == 0 {
			break
		}
		if data = data[packetBytes:]; request.Type == packet.TypePingreq {
			pingCount++
		}
	}
	// A client has one PINGREQ at a time, so one answer per search suffices, and bounds the output.
	if pingCount > state.answeredPingCount {
		state.answeredPingCount++
		c.sendAnswer(&packet.Answer{Type: packet.TypePingresp}, "", stream.Deferred)
	}
	return len(backlog)
}

// readBacklog returns the unhandled input of a paused connection. With readsSocket, it first reads what memory allows.
func (c *connection) readBacklog(readsSocket bool) []byte {
	maxBytes := 0
	if readsSocket && c.server.gateway.HasSpareBuffers(maxReadAheadBytes) {
		maxBytes = maxReadAheadBytes
	}
	return stream.ReadAhead(c.Conn, maxBytes)
}

// handlePing answers a PINGREQ unless answerWaitingPings has.
func (c *connection) handlePing() {
	if state := c.inbox.throttle; state != nil && state.answeredPingCount > 0 {
		state.answeredPingCount--
		return
	}
	c.sendAnswer(&packet.Answer{Type: packet.TypePingresp}, "", stream.Deferred)
}
