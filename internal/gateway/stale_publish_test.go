package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestPublishesFromAStallAreNotChargedToTheToken(t *testing.T) {
	const rate = 5
	f := newAuthenticatingFixture(t)
	f.limits = auth.Limits{PublishesPerSecond: rate}
	c := f.connect(newHello("ann #"))
	counter := uint64(0)
	for _, step := range []struct {
		count    int
		delay    time.Duration
		expected wire.Status
	}{
		{1, 0, wire.StatusAcknowledged},
		{2 * rate, 3 * time.Second, wire.StatusTooOld},
		{rate - 1, 0, wire.StatusAcknowledged},
		// A delay that lasts costs only one retry.
		{1, 3 * time.Second, wire.StatusTooOld},
		{1, 3 * time.Second, wire.StatusAcknowledged},
		{1, 3 * time.Second, wire.StatusAcknowledged},
	} {
		var frames rawFrame
		for range step.count {
			counter++
			frames = f.newPublish(counter, "a", 1).Append(frames)
		}
		f.RunFor(step.delay)
		c.send(frames)
		for range step.count {
			c.expectResult(step.expected, "")
		}
	}
}

func TestSlowUploadIsNoStall(t *testing.T) {
	f := newAuthenticatingFixture(t)
	f.limits = auth.Limits{PublishesPerSecond: 100}
	c := f.connect(newHello("ann #"))
	c.send(f.newPublish(1, "a", 1))
	for part := range slices.Chunk(f.newPublish(3, "a", 1).Append(f.newPublish(2, "a", 10_000).Append(nil)), 1000) {
		f.RunFor(200 * time.Millisecond)
		c.send(rawFrame(part))
	}
	for range 3 {
		c.expectResult(wire.StatusAcknowledged, "")
	}
}

func TestStepOfTheClientsClockEstimateIsNoStall(t *testing.T) {
	f := newAuthenticatingFixture(t)
	f.limits = auth.Limits{PublishesPerSecond: 100}
	c := f.connect(newHello("ann #"))
	for index := range uint32(10) {
		frame := f.newPublish(uint64(index+1), "a", 1)
		frame.SentAtMillis -= index / 8 * 2000
		c.send(frame)
		c.expectResult(wire.StatusAcknowledged, "")
		f.RunFor(500 * time.Millisecond)
	}
}
