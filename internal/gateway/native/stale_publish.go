package native

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// After a stall of the gateway or its network, a socket can hold publishes that their client has since repeated elsewhere.
// Their subject's rate must not pay for them again, so only a client that is still there gets them through, by a retry.

const (
	// minStallDuration is the shortest silence after which a client moves.
	minStallDuration = failover.ProbePingTimeout
	// A payload above maxStalePayloadBytes is stale only after a pause of this node, since a phone's link may stall in every upload.
	maxStalePayloadBytes = 16 << 10
)

var stalePublish = gateway.Refusal{Status: wire.StatusTooOld}

// stallDetector finds a silence of the connection that has raised the transit age. So neither a constant delay nor a slow upload costs a retry.
type stallDetector struct {
	// silenceEndedAt is the time of the last input after minStallDuration without any.
	lastInputAt, silenceEndedAt time.Duration
	previousAgeMillis           int32
	hasPreviousAge, isStalled   bool
}

func (d *stallDetector) recordInput(now time.Duration) {
	if now-d.lastInputAt >= minStallDuration {
		d.silenceEndedAt, d.isStalled = now, false
	}
	d.lastInputAt = now
}

// checkStaleness reports whether frame is a first attempt that was sent during a stall.
func (c *connection) checkStaleness(frame *wire.Publish, transitAge time.Duration) bool {
	d, clock := &c.stall, c.gateway.Clock
	ageAtSilenceEnd := transitAge - (clock.Now - d.silenceEndedAt)
	hasRisen := d.hasPreviousAge && ageAtSilenceEnd-time.Duration(d.previousAgeMillis)*time.Millisecond >= minStallDuration
	d.isStalled = (d.isStalled || hasRisen) && ageAtSilenceEnd > time.Millisecond && frame.Attempt <= 1
	d.previousAgeMillis, d.hasPreviousAge = int32(transitAge.Milliseconds()), true
	return d.isStalled && (len(frame.Payload) <= maxStalePayloadBytes || clock.Now-clock.ResumedAt < transitAge)
}
