// Package timer has the retry timing of the sans-I/O client packages: a queue of deadlines and
// exponential backoff. It reads no clock and is not safe for concurrent use.
package timer

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// ComputeBackoff returns AddJitter of min(initial * 2^failureCount, limit).
func ComputeBackoff(initial, limit time.Duration, failureCount int, entropy uint64) time.Duration {
	return AddJitter(min(initial<<min(failureCount, 20), limit), entropy)
}

// AddJitter returns a delay in the upper half of maxDelay. entropy selects the point and need not be uniformly distributed.
func AddJitter(maxDelay time.Duration, entropy uint64) time.Duration {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	half := maxDelay / 2
	return half + time.Duration(entropy*fibonacciMultiplier>>16)%(half+1)
}

type entry[T any] struct {
	deadline time.Duration
	value    T
}

// Queue is a binary heap of values by deadline. It has no removal: the caller ignores a value that
// is obsolete when it expires. The zero Queue is empty.
type Queue[T any] struct {
	entries []entry[T]
}

// Add schedules value.
func (q *Queue[T]) Add(deadline time.Duration, value T) {
	q.entries = append(q.entries, entry[T]{deadline, value})
	for index := len(q.entries) - 1; index > 0 && q.swapIfEarlier(index, (index-1)/2); {
		index = (index - 1) / 2
	}
}

// GetDeadline returns the earliest deadline, or stream.Never.
func (q *Queue[T]) GetDeadline() time.Duration {
	if len(q.entries) == 0 {
		return stream.Never
	}
	return q.entries[0].deadline
}

// TakeExpired removes and returns the earliest value if its deadline is not after now.
func (q *Queue[T]) TakeExpired(now time.Duration) (value T, found bool) {
	if q.GetDeadline() > now {
		return value, false
	}
	last := len(q.entries) - 1
	value = q.entries[0].value
	q.entries[0], q.entries[last] = q.entries[last], entry[T]{}
	q.entries = q.entries[:last]
	for child := 1; child < last; child = 2*child + 1 {
		if child+1 < last && q.entries[child+1].deadline < q.entries[child].deadline {
			child++
		}
		if !q.swapIfEarlier(child, (child-1)/2) {
			break
		}
	}
	return value, true
}

func (q *Queue[T]) swapIfEarlier(child, parent int) bool {
	if q.entries[child].deadline >= q.entries[parent].deadline {
		return false
	}
	q.entries[child], q.entries[parent] = q.entries[parent], q.entries[child]
	return true
}
