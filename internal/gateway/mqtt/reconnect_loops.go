package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// An MQTT 3.1.1 client repeats a withheld publish on each connection (delayed_close.go). The only failure that its
// library reports is a CONNACK's, so a gateway refuses one CONNECT after maxLoopCount such connections with one token.

const (
	maxLoopCount = 4
	// loopLifetime is the time without a withheld publish after which a gateway forgets a loop.
	loopLifetime = time.Minute
	// Beyond maxTrackedLoopCount, further clients are not refused.
	maxTrackedLoopCount = 4096
)

// reconnectLoop describes the latest connections of a session to this gateway.
type reconnectLoop struct {
	// tokenDigest is that of the last connectionCount connections. The token of a loop's first one is unknown.
	tokenDigest     uint64
	connectionCount int
	// withheldAt is the time of the last withheld publish, and hasWithheld says that the latest connection had one.
	withheldAt  time.Duration
	hasWithheld bool
}

// recordWithheldPublish takes the session of a client that will repeat that publish.
func (s *Server) recordWithheldPublish(sessionKey string) {
	loop := s.reconnectLoops[sessionKey]
	if loop == nil {
		if len(s.reconnectLoops) == maxTrackedLoopCount {
			return
		}
		loop = &reconnectLoop{connectionCount: 1}
		s.reconnectLoops[sessionKey] = loop
		s.scheduleLoopExpiry(sessionKey, loopLifetime)
	}
	loop.withheldAt, loop.hasWithheld = s.clock.Now, true
}

func (s *Server) scheduleLoopExpiry(sessionKey string, delay time.Duration) {
	s.schedule(delay, func() {
		if remaining := s.reconnectLoops[sessionKey].withheldAt + loopLifetime - s.clock.Now; remaining > 0 {
			s.scheduleLoopExpiry(sessionKey, remaining)
		} else {
			delete(s.reconnectLoops, sessionKey)
		}
	})
}

// checkReconnectLoop takes each authenticated CONNECT, and returns its refusal or nil.
func (h *handshake) checkReconnectLoop() *packet.Error {
	loop := h.client.server.reconnectLoops[string(h.session.key)]
	if loop == nil {
		return nil
	}
	hasNewToken := loop.tokenDigest != h.tokenDigest && loop.tokenDigest != 0
	if !loop.hasWithheld || hasNewToken || h.client.answersRefusals() {
		loop.connectionCount = 0
	}
	loop.tokenDigest, loop.hasWithheld = h.tokenDigest, false
	if loop.connectionCount++; loop.connectionCount <= maxLoopCount {
		return nil
	}
	return packet.NewError(packet.ReasonNotAuthorized,
		"the last %d connections sent a publish that is forbidden or invalid", maxLoopCount)
}
