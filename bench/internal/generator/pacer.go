package generator

import (
	"time"

	"github.com/hivelane/hivelane/bench/internal/workload"
)

const (
	// minSleep separates two batches of events. The client libraries write and read in that time, and at
	// high rates it trades 15 µs of mean send lag for fewer timer system calls.
	minSleep = 30 * time.Microsecond
	// maxBatchDuration keeps a pacer that is behind from starving those writers and readers.
	// It must not be much shorter than their turn, or a busy process could never catch up.
	maxBatchDuration = 2 * time.Millisecond
	// connectsPerBatch keeps a reconnect storm from starving the connected clients. Starting a connect is cheap,
	// but the goroutines that it starts then run for about 150 µs, ahead of the next batch.
	connectsPerBatch = 2
)

// eventSource is a publisher, a stream of churn or reconnect events, or a single action.
type eventSource interface {
	// fire runs on the pacer's goroutine without the generator's mutex. It returns the time of the
	// source's next event, or Never.
	fire(scheduled, now time.Duration) time.Duration
}

// action is a single event. It runs with the generator's mutex held.
type action struct {
	generator *Generator
	run       func()
}

func (a action) fire(_, _ time.Duration) time.Duration {
	a.generator.mutex.Lock()
	defer a.generator.mutex.Unlock()
	if !a.generator.isFinished {
		a.run()
	}
	return workload.Never
}

// scheduleAction must be called before the start or on the pacer's goroutine.
func (g *Generator) scheduleAction(t time.Duration, run func()) {
	g.events.push(t, action{g, run})
}

// scheduleConnect is scheduleAction for an action that opens a connection. It may run late.
func (g *Generator) scheduleConnect(t time.Duration, run func()) {
	g.scheduleAction(t, func() { g.dueConnects.Push(action{g, run}) })
}

// runPacer fires every event at its time. It returns after the last event, or once the timer is closed.
func (g *Generator) runPacer() {
	for g.events.count+g.dueConnects.Len() > 0 {
		now := g.readTime()
		for batchEnd := now + maxBatchDuration; g.events.getNextTime() <= now && now < batchEnd; now = g.readTime() {
			next := g.events.pop()
			g.events.push(next.source.fire(next.time, now), next.source)
		}
		for range min(g.dueConnects.Len(), connectsPerBatch) {
			g.dueConnects.Pop().fire(now, now)
		}
		deadline := now + minSleep
		if g.dueConnects.Len() == 0 && g.events.count > 0 {
			deadline = max(deadline, g.events.getNextTime())
		}
		if g.timer.WaitUntil(g.getOrigin()+deadline) != nil {
			return
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isPacerDone = true
}
