package verify

import (
	"context"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
)

const pollInterval = 20 * time.Millisecond

// recorder puts the events of all clients in one order, checks them and optionally saves them.
type recorder struct {
	startTime time.Time
	// mutex guards the fields below. It is the last in the lock order.
	mutex sync.Mutex
	// checker is nil after finish: closing the clients then causes errors that are not the cluster's.
	checker *history.Checker
	writer  *history.Writer
	report  history.Report
}

func (r *recorder) add(event history.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checker == nil {
		return
	}
	event.Time = time.Since(r.startTime)
	r.checker.Add(&event)
	if r.writer != nil {
		r.writer.Add(&event)
	}
}

func (r *recorder) getReport() history.Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checker != nil {
		r.report = r.checker.GetReport()
	}
	return r.report
}

// waitUntilComplete returns once no operation is incomplete, or when ctx ends.
func (r *recorder) waitUntilComplete(ctx context.Context) {
	isComplete := func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.checker.IsComplete()
	}
	for !isComplete() && Sleep(ctx, pollInterval) == nil {
	}
}

func (r *recorder) finish() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checker == nil {
		return nil
	}
	r.report, r.checker = r.checker.Finish(), nil
	if r.writer == nil {
		return nil
	}
	return r.writer.Close()
}

// Sleep waits for duration and returns nil, or returns the cause of ctx's end.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
