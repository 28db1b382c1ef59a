package eventloop

import (
	"context"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
)

// maxBackgroundDelay exceeds the bursts of an ordinary load, such as a fan-out and its acknowledgments.
const maxBackgroundDelay = 50 * time.Millisecond

// backgroundQueue holds the tasks of CallInBackground.
//
// An iteration runs at most one task, and only if the loop has no other work. A loop that has had work for
// maxBackgroundDelay is saturated, and runs one task per iteration until it is idle again.
type backgroundQueue struct {
	tasks fifo.Queue[func()]
	// hasLoopBacklog means that the previous iteration has left work.
	hasLoopBacklog bool
	// overdueAt is maxBackgroundDelay after the first iteration that deferred a task since the loop was idle, or 0.
	overdueAt time.Duration
}

// takeTurn reports whether the first task may run at now.
func (q *backgroundQueue) takeTurn(now time.Duration, isIdle bool) bool {
	switch {
	case isIdle:
		q.overdueAt = 0
	case q.overdueAt == 0:
		q.overdueAt = now + maxBackgroundDelay
	}
	return now >= q.overdueAt
}

// CallInBackground is Call for one short step of a long job that no message waits for. Consecutive calls would
// otherwise take a large share of the loop during a burst of messages, which prolongs the burst.
func (l *Loop) CallInBackground(ctx context.Context, task func()) error {
	return l.callThrough(ctx, task, l.background.tasks.Push)
}

// runBackgroundTask follows the wait for events, and precedes the reads.
func (l *Loop) runBackgroundTask() {
	if l.background.tasks.Len() == 0 {
		return
	}
	isIdle := !l.background.hasLoopBacklog && !l.reader.hasWork() && !l.pollRings()
	if l.background.takeTurn(l.clock.Now, isIdle) {
		l.background.tasks.Pop()()
	}
}
