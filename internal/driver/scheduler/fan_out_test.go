package scheduler

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// The fan-out needs 20 ms of the loop. No delivery waits for the acknowledgments of the publishers.
func TestAcknowledgmentsDelayNoFanOut(t *testing.T) {
	// The publishers' last write was at time 0, so their acknowledgments wait only from sparseInterval on.
	expectFanOutDuration(t, 0, 30*time.Millisecond)
	expectFanOutDuration(t, sparseInterval, 22*time.Millisecond)
}

func expectFanOutDuration(t *testing.T, startedAt, limit time.Duration) {
	const subscriberCount, acknowledgmentsPerRound = 2000, 20
	f, remainingCount := newFixture(), subscriberCount
	f.now = startedAt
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
	if duration := f.now - startedAt; duration > limit {
		t.Errorf("a fan-out that started at %s took %s, expected at most %s", startedAt, duration, limit)
	}
}

func TestAcknowledgmentDelayBesideAStandingFanOut(t *testing.T) {
	f := newFixture()
	f.now = time.Second
	f.startEndlessJob(stream.FanOut, func() { f.now += writeCost })
	client, peer := f.newSocket("client"), f.newSocket("peer")
	client.flow.RecordClientRead(false)
	for _, step := range []struct {
		name     string
		socket   *mockSocket
		expected time.Duration
	}{
		{"a sparse client", client, maxFanOutDeferralCount * maxDeferralDelay},
		{"the same client, which publishes again at once", client, maxDeferralDelay},
		{"a sparse peer", peer, maxDeferralDelay},
	} {
		// The driver also writes deliveries, so each wait has its full length.
		f.deliversUntil, f.written = stream.Never, nil
		startedAt := f.now
		f.ScheduleWrite(&step.socket.flow, stream.Deferred)
		for len(f.written) == 0 && f.now < startedAt+time.Second {
			f.runRound(Load{IsBusy: true})
		}
		if delay := f.now - startedAt; delay < step.expected*9/10 || delay > step.expected*11/10 {
			t.Errorf("%s waited for %s, expected about %s", step.name, delay, step.expected)
		}
	}
}

// Each iteration has 150 µs of other work, so the usual turns would give the fan-out a quarter of the loop.
func TestLargeFanOutEndsWithinItsLimitOnABusyLoop(t *testing.T) {
	const subscriberCount, otherWork, limit = 2000, 150 * time.Microsecond, 40 * time.Millisecond
	f := newFixture()
	for range 2 {
		startedAt, remainingCount := f.now, subscriberCount
		f.Schedule(&stream.Job{Class: stream.FanOut, RunStep: func() bool {
			f.commit("fan-out", stream.Normal)
			remainingCount--
			return remainingCount > 0
		}})
		for f.HasWork(stream.FanOut) {
			f.now += otherWork
			roundStartedAt := f.now
			f.runRound(Load{IsBusy: true})
			if age, turn := f.now-startedAt, f.now-roundStartedAt; age < minLateFanOutAge && turn > minQuantum {
				t.Fatalf("a fan-out of the age %s had a turn of %s, expected at most %s", age, turn, minQuantum)
			}
		}
		if duration := f.now - startedAt; duration > limit {
			t.Errorf("the fan-out took %s, expected at most %s", duration, limit)
		}
		f.now += time.Second
	}
}
