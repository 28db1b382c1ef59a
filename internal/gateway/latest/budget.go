package latest

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/flow"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

// framingBytes estimates what a protocol adds to a message's topic and content.
const framingBytes = 56

// flowPolicy lets messages queue for about 0.4 s at 64 kbit/s.
var flowPolicy = flow.Policy{
	BaseSize: 1536, MaxSize: maxWindowBytes, QueueDelay: 100 * time.Millisecond, RoundTripGain: 1,
	MaxRoundTrip: 2 * time.Second, RoundTripMemory: 10 * time.Second, MaxRoundTripIncrease: 50 * time.Millisecond,
}

// Budget limits the unacknowledged bytes of many topics, since one message for each would still fill a slow link.
type Budget struct {
	clock         *stream.Clock
	flow          flow.Window
	inFlightBytes int
}

// Charge is one message's part of a Budget.
type Charge struct {
	ByteCount int
	sentAt    time.Duration
}

// NewBudget returns a Budget with nothing in flight.
func NewBudget(clock *stream.Clock) Budget {
	return Budget{clock: clock, flow: flow.NewWindow(&flowPolicy)}
}

// CountFreeBytes is positive if a message of any size may be sent, as it is while nothing is in flight.
func (b *Budget) CountFreeBytes() int { return int(b.flow.ComputeSize(b.clock.Now)) - b.inFlightBytes }

// ChargeMessage precedes the send of message.
func (b *Budget) ChargeMessage(message *Message) Charge {
	charge := Charge{framingBytes + len(message.Topic) + len(message.Content), b.clock.Now}
	b.inFlightBytes += charge.ByteCount
	return charge
}

// ReleaseCharge follows the acknowledgment of a message.
func (b *Budget) ReleaseCharge(charge Charge) {
	roundTrip, deliveredBytes := b.clock.Now-charge.sentAt, int64(charge.ByteCount)
	// A Transit acknowledges some messages at once, which says nothing about the network.
	if roundTrip > 0 {
		b.flow.RecordRoundTrip(b.clock.Now, roundTrip)
	}
	// The messages of a TLS record are acknowledged together. If they all counted as recent, each record would permit a
	// larger one, however long it took.
	if horizon := b.flow.GetRoundTrip() + flowPolicy.QueueDelay; roundTrip > horizon {
		deliveredBytes = deliveredBytes * int64(horizon) / int64(roundTrip)
	}
	b.flow.RecordDelivery(b.clock.Now, deliveredBytes)
	b.CancelBytes(charge.ByteCount)
}

// CancelBytes replaces ReleaseCharge for messages whose acknowledgments are no longer awaited.
func (b *Budget) CancelBytes(byteCount int) { b.inFlightBytes -= byteCount }
