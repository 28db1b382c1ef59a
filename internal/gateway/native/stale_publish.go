package native

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// After a stall of the gateway or its network, a socket can hold publishes that their client has since repeated elsewhere.
// Their subject's rate must not pay for them again, so only a client that is still there gets them through, by a retry.

var stalePublish = gateway.Refusal{Status: wire.StatusTooOld}

// stallDetector finds a sudden rise of the transit age, so a constant delay costs no retry.
type stallDetector struct {
	previousAgeMillis int32
	// endedAtMillis is the gateway's clock at the end of the stall, while isStalled is set.
	endedAtMillis             uint32
	hasPreviousAge, isStalled bool
}

// checkStaleness reports whether frame was sent during a stall that was long enough for the client to move.
func (c *connection) checkStaleness(frame *wire.Publish, transitAge time.Duration) bool {
	d := &c.stall
	hasRisen := d.hasPreviousAge && transitAge-time.Duration(d.previousAgeMillis)*time.Millisecond >= failover.ProbePingTimeout
	if hasRisen && !d.isStalled && !c.HasWaitedForTurn(transitAge) {
		d.endedAtMillis, d.isStalled = c.getClockMillis(), true
	}
	d.isStalled = d.isStalled && int32(frame.SentAtMillis-d.endedAtMillis) < 0
	d.previousAgeMillis, d.hasPreviousAge = int32(transitAge.Milliseconds()), true
	return d.isStalled
}
