package timer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestQueueYieldsExpiredValuesInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue[time.Duration]
	var expected []time.Duration
	for range 5000 {
		now := time.Duration(random.IntN(1000))
		if random.IntN(3) == 0 {
			queue.Add(now, now)
			expected = append(expected, now)
			slices.Sort(expected)
			continue
		}
		value, found := queue.TakeExpired(now)
		if isDue := len(expected) > 0 && expected[0] <= now; found != isDue || found && value != expected[0] {
			t.Fatalf("TakeExpired(%v) = %v, %v with deadlines %v", now, value, found, expected)
		}
		if found {
			expected = expected[1:]
		}
	}
}

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	for failureCount, upperBound := range map[int]time.Duration{0: time.Millisecond, 3: 8 * time.Millisecond, 1000: time.Second} {
		distinct := make(map[time.Duration]bool)
		for entropy := range uint64(100) {
			delay := ComputeBackoff(time.Millisecond, time.Second, failureCount, entropy)
			if distinct[delay] = true; delay < upperBound/2 || delay > upperBound {
				t.Fatalf("delay after %d failures = %v, expected %v to %v", failureCount, delay, upperBound/2, upperBound)
			}
		}
		if len(distinct) < 90 {
			t.Errorf("100 delays have %d distinct values, expected jitter", len(distinct))
		}
	}
}
