package scheduler

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// The fan-out needs 20 ms of the loop. No delivery waits for the acknowledgments of the publishers.
func TestAcknowledgmentsDelayNoFanOut(t *testing.T) {
	const subscriberCount, acknowledgmentsPerRound = 2000, 20
	const writeDuration = subscriberCount * writeCost
	f, remainingCount := newFixture(), subscriberCount
	f.Schedule(&stream.Job{Class: stream.FanOut, RunStep: func() bool {
		f.commit("fan-out", stream.Normal)
		remainingCount--
		return remainingCount > 0
	}})
	for f.HasWork(stream.FanOut) && f.now < time.Second {
		for range acknowledgmentsPerRound {
			f.acknowledgeRead("acknowledgment")
		}
		f.runRound(Load{IsBusy: true})
	}
	knownbug.Expect(t, "PRF-5", f.now > writeDuration*3/2, "a fan-out with %s of writes took %s", writeDuration, f.now)
}
