package gateway_test

import (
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
