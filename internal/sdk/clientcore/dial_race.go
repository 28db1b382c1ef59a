package clientcore

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// A client with a long keepalive waits long for a handshake, because a second one would add to a reconnect storm. But a
// failed host answers no SYN, and after the loss of a zone that is every third host. So until some server accepts the TCP
// connection, the client races further dials. The losers are canceled before they have cost a handshake.
const (
	raceInterval = 250 * time.Millisecond
	// maxRaceCount limits those dials until the next welcome, since a saturated network drops SYNs too.
	maxRaceCount = 7
	// While the old connection is silent too, the client's own link may be the cause. The probe before these
	// dials leaves three intervals of failover.MaxPause, so those after the first lateRaceCount share the last.
	maxSuspectedRaceCount = 4
	lateRaceCount         = 2
	lateRaceInterval      = raceInterval / (maxSuspectedRaceCount - lateRaceCount)
	// These apply if that connection was slow or congested before its silence.
	slowRaceInterval = 2 * raceInterval
	maxSlowRaceCount = 2
)

// HandleConnect reports that the server has accepted the TCP connection. A Driver need not call it before HandleOpen
// unless a TLS handshake lies between the two.
func (c *Connection) HandleConnect() {
	if c.state != stateDialing {
		return
	}
	c.state = stateConnected
	if c.core.selector.raceCount == 0 {
		return
	}
	for _, other := range slices.Clone(c.core.connections) {
		if other.state == stateDialing {
			other.release()
		}
	}
}

// getRaceTime returns the time of the next racing dial, or stream.Never.
func (c *Core) getRaceTime() time.Duration {
	if c.config.Keepalive <= DefaultKeepalive || c.selector.hedgeCount > 0 {
		return stream.Never
	}
	raceAt, interval, maxCount := stream.Never, raceInterval, maxRaceCount
	for _, connection := range c.connections {
		switch connection.state {
		case stateEstablished:
			maxCount = maxSuspectedRaceCount
			if p := &connection.probe; p.isServerCongested || p.answerDelay > raceInterval {
				interval, maxCount = slowRaceInterval, maxSlowRaceCount
			} else if c.selector.raceCount >= lateRaceCount {
				interval = lateRaceInterval
			}
		case stateDialing:
			raceAt = connection.startedAt + interval
		default:
			return stream.Never
		}
	}
	if c.selector.raceCount >= maxCount {
		return stream.Never
	}
	return raceAt
}
