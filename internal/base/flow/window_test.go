package flow

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
)

const queueDelay = 20 * time.Millisecond

func newTestPolicy() *Policy {
	return &Policy{BaseSize: 2, MaxSize: 1 << 20, QueueDelay: queueDelay, RoundTripGain: 1, MaxRoundTrip: time.Second}
}

// bottleneck serves a sender that keeps its window full.
type bottleneck struct {
	window         Window
	now, busyUntil time.Duration
	inFlight       fifo.Queue[transmission]
}

type transmission struct{ sentAt, acknowledgedAt time.Duration }

// runSender returns the queueing delay of the last unit that is acknowledged within duration.
func (b *bottleneck) runSender(duration, serviceTime, roundTrip time.Duration) (delay time.Duration) {
	for end := b.now + duration; b.now < end; {
		for int64(b.inFlight.Len()) < b.window.ComputeSize(b.now) {
			b.busyUntil = max(b.busyUntil, b.now) + serviceTime
			b.inFlight.Push(transmission{b.now, b.busyUntil + roundTrip})
		}
		next := b.inFlight.Pop()
		b.now = next.acknowledgedAt
		b.window.RecordRoundTrip(b.now, b.now-next.sentAt)
		b.window.RecordDelivery(b.now, 1)
		delay = b.now - next.sentAt - roundTrip
	}
	return delay
}

func TestFullWindowQueuesForQueueDelayAtAnyCapacity(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		b := bottleneck{window: NewWindow(newTestPolicy())}
		for _, serviceTime := range []time.Duration{100 * time.Microsecond, time.Millisecond, 50 * time.Microsecond} {
			if delay := b.runSender(10*time.Second, serviceTime, roundTrip); (delay - queueDelay).Abs() > queueDelay/2 {
				t.Errorf("roundTrip=%s, serviceTime=%s: delay = %s, expected about %s", roundTrip, serviceTime, delay, queueDelay)
			}
		}
	}
}

func TestSizeAfterIdleTime(t *testing.T) {
	for _, test := range []struct {
		name                 string
		rateMemory, idleTime time.Duration
		minRate              float64
		expected             int64
	}{
		{"within the horizon", 0, queueDelay, 0, 102},
		{"after the horizon", 0, 2 * queueDelay, 0, 2},
		{"within RateMemory", time.Second, time.Second, 0, 102},
		{"after RateMemory", time.Second, 2 * time.Second, 0, 2},
		{"MinRate", 0, time.Second, 1000, 22},
		{"MaxSize", 0, time.Second, 1e9, 1 << 20},
	} {
		policy := newTestPolicy()
		policy.RateMemory, policy.MinRate = test.rateMemory, test.minRate
		window := NewWindow(policy)
		window.RecordDelivery(0, 100)
		window.RecordDelivery(queueDelay/2, 0)
		if size := window.ComputeSize(test.idleTime); size != test.expected {
			t.Errorf("%s: ComputeSize = %d, expected %d", test.name, size, test.expected)
		}
	}
}

func TestLongerRoundTripCountsAfterRoundTripMemory(t *testing.T) {
	for _, test := range []struct {
		name                          string
		memory, maxIncrease, expected time.Duration
	}{
		{"no increase", 0, 0, time.Millisecond},
		{"within RoundTripMemory", time.Minute, time.Hour, time.Millisecond},
		{"MaxRoundTripIncrease", time.Second, 9 * time.Millisecond, 10 * time.Millisecond},
		{"MaxRoundTrip", time.Second, time.Hour, time.Second},
	} {
		policy := newTestPolicy()
		policy.RoundTripMemory, policy.MaxRoundTripIncrease = test.memory, test.maxIncrease
		window := NewWindow(policy)
		window.RecordRoundTrip(0, time.Millisecond)
		window.RecordRoundTrip(2*time.Second, 2*policy.MaxRoundTrip)
		if roundTrip := window.GetRoundTrip(); roundTrip != test.expected {
			t.Errorf("%s: GetRoundTrip = %s, expected %s", test.name, roundTrip, test.expected)
		}
	}
}
