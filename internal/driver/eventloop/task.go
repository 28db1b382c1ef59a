package eventloop

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

// maxRunningOffloads limits the goroutines of Offload. It exceeds a node's cores because work may block.
const maxRunningOffloads = 16

// Post runs task on the loop, after the tasks that were posted before it. It may be called from any
// goroutine and never blocks, so callers bound how many tasks they post. A stopped loop drops task.
func (l *Loop) Post(task func()) { l.tryPost(task) }

// tryPost is Post, and reports whether task will run.
func (l *Loop) tryPost(task func()) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stopped {
		return false
	}
	l.tasks = append(l.tasks, task)
	l.hasTasks.Store(true)
	if l.waiting.Swap(false) {
		l.poller.wake()
	}
	return true
}

// Call runs task on the loop and waits for it. It may be called from any goroutine but the loop's.
// If it returns an error (ErrLoopStopped or that of ctx), task has not run and never will.
func (l *Loop) Call(ctx context.Context, task func()) error {
	return l.callThrough(ctx, task, func(run func()) { run() })
}

// callThrough is Call with a function that the loop calls in place of task, and that must run its argument on the loop.
func (l *Loop) callThrough(ctx context.Context, task func(), schedule func(run func())) error {
	var claimed atomic.Bool
	done := make(chan struct{})
	run := func() {
		if claimed.CompareAndSwap(false, true) {
			task()
			close(done)
		}
	}
	if !l.tryPost(func() { schedule(run) }) {
		return ErrLoopStopped
	}
	select {
	case <-done:
	case <-ctx.Done():
		if claimed.CompareAndSwap(false, true) {
			return ctx.Err()
		}
		<-done
	}
	return nil
}

func (l *Loop) runTasks() {
	if !l.hasTasks.Load() {
		return
	}
	l.mutex.Lock()
	tasks := l.tasks
	l.tasks = l.spareTasks
	l.hasTasks.Store(false)
	l.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	clear(tasks)
	l.spareTasks = tasks[:0]
}

type offload struct{ work, done func() }

// offloadScheduler queues the work of Offload, whose callers bound how much they request.
type offloadScheduler struct {
	queue        fifo.Queue[offload]
	runningCount int
}

// Offload implements stream.Network.
func (l *Loop) Offload(work, done func()) { l.offloads.queue.Push(offload{work, done}) }

// startOffloads starts one piece of work per iteration, or one for each step of a handshake that the iteration has
// granted, since each handshake brings a token. On one core, all that were started run before the loop's next turn.
// It returns the time by which it must run again.
func (l *Loop) startOffloads() time.Duration {
	s := &l.offloads
	for range min(max(l.handshakes.grantedCount, 1), s.queue.Len(), maxRunningOffloads-s.runningCount) {
		next := s.queue.Pop()
		s.runningCount++
		l.goroutines.Go(func() {
			growStack()
			next.work()
			l.Post(func() {
				s.runningCount--
				next.done()
			})
		})
	}
	if s.queue.Len() == 0 || s.runningCount == maxRunningOffloads {
		return stream.Never
	}
	return 0
}

// growStack gives a new goroutine the stack of a TLS handshake or a token check at once. The runtime would otherwise
// double it several times, and adjust every frame each time.
//
//go:noinline
func growStack() {
	var frame [24 << 10]byte
	runtime.KeepAlive(&frame)
}
