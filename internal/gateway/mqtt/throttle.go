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
	input         arrivalLog
}

func (d *decoder) ensureThrottle() *throttle {
	if d.throttle == nil {
		d.throttle = &throttle{resumedAt: -backlogEndDelay}
	}
	return d.throttle
}

// throttlePublishes reports whether the connection is at a rate limit or may not add packetBytes to bufferedBytes, and
// then resumes it later. A refusal would lose the publish, which the client does not repeat.
func (d *decoder) throttlePublishes(bufferedBytes, packetBytes int) bool {
	delay := d.client.GetPublishDelay()
	// The queued deliveries do not count, since the acknowledgments that free them are behind this publish.
	if !d.client.CanExtendBuffer(bufferedBytes, packetBytes) {
		delay = max(delay, memoryRetryDelay)
	}
	switch state := d.throttle; {
	case state != nil && state.isWaiting:
		return true
	case delay == 0:
		if state != nil {
			state.searchedBytes = max(state.searchedBytes-packetBytes, 0)
		}
		return false
	}
	s, state := d.client.server, d.ensureThrottle()
	// MQTT.js awaits a PINGRESP for half of its keepalive, which is a third of the idle timeout.
	interval := min(cmp.Or(d.client.GetIdleTimeout()/4, maxPingSearchInterval), maxPingSearchInterval)
	if s.clock.Now-state.resumedAt >= backlogEndDelay {
		state.nextSearchAt, state.searchDelay, state.searchedBytes = s.clock.Now+interval, interval, 0
	}
	state.isWaiting = true
	s.schedule(max(min(delay, state.nextSearchAt-s.clock.Now), minThrottleDelay), func() {
		switch {
		case s.clock.Now >= state.nextSearchAt:
			s.scheduleSearch(func() { d.searchBacklog(interval) })
		case s.clock.Now-state.input.checkedAt >= arrivalCheckInterval:
			s.scheduleSearch(d.checkArrivals)
		default:
			d.endThrottleWait()
		}
	})
	return true
}

func (d *decoder) endThrottleWait() {
	d.throttle.isWaiting, d.throttle.resumedAt = false, d.client.server.clock.Now
	d.client.ResumeProposals()
}

// searchBacklog ends a wait. The next search is due within interval.
func (d *decoder) searchBacklog(interval time.Duration) {
	if state := d.throttle; !d.client.IsClosed() {
		backlogBytes := d.answerWaitingPings()
		if backlogBytes >= state.searchedBytes+minWindowBytes {
			state.searchDelay = 0 // The next TCP window is one round trip away.
		}
		state.searchedBytes, state.searchDelay = backlogBytes, min(2*max(state.searchDelay, minThrottleDelay), interval)
		state.nextSearchAt = d.client.server.clock.Now + state.searchDelay
	}
	d.endThrottleWait()
}

// answerWaitingPings answers the PINGREQs behind the backlog. Their client would otherwise reconnect, and the takeover
// would drop that backlog. An unsolicited PINGRESP would reset a client that has closed its socket or never reads.
func (d *decoder) answerWaitingPings() (backlogBytes int) {
	state, pingCount := d.throttle, 0
	backlog := d.readBacklog(d.client.GetIdleTimeout() > 0)
	for request := range d.client.server.splitPackets(backlog) {
		if request.Type == packet.TypePingreq {
			pingCount++
		}
	}
	// A client has one PINGREQ at a time, so one answer per search suffices, and bounds the output.
	if pingCount > state.answeredPingCount {
		state.answeredPingCount++
		d.client.sendAnswer(&packet.Answer{Type: packet.TypePingresp}, "", stream.Deferred)
	}
	return len(backlog)
}

// readBacklog returns the unhandled input of a paused connection. With readsSocket, it first reads what memory allows.
func (d *decoder) readBacklog(readsSocket bool) []byte {
	maxBytes := 0
	if readsSocket && d.client.server.gateway.HasSpareBuffers(maxReadAheadBytes) {
		maxBytes = maxReadAheadBytes
	}
	backlog := stream.ReadAhead(d.client.Conn, maxBytes)
	if state, now := d.throttle, d.client.server.clock.Now; state != nil && state.isWaiting {
		state.input.checkedAt = now
		state.input.recordInput(now, len(backlog))
	}
	return backlog
}

// handlePing answers a PINGREQ unless answerWaitingPings has.
func (d *decoder) handlePing(body []byte) *packet.Error {
	if len(body) > 0 {
		return packet.NewError(packet.ReasonMalformed, "PINGREQ has a body of %d bytes, expected none", len(body))
	}
	if state := d.throttle; state != nil && state.answeredPingCount > 0 {
		state.answeredPingCount--
		return nil
	}
	d.client.sendAnswer(&packet.Answer{Type: packet.TypePingresp}, "", stream.Deferred)
	return nil
}
