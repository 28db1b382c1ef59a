package eventloop

import (
	"context"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestBackgroundTasksWaitOnceDuringSaturation(t *testing.T) {
	const start = time.Second
	var queue backgroundQueue
	for index, step := range []struct {
		now              time.Duration
		isIdle, expected bool
	}{
		{start, true, true},
		{start, false, false},
		{start + maxBackgroundDelay - 1, false, false},
		{start + maxBackgroundDelay, false, true},
		{start + maxBackgroundDelay + 1, false, true},
		{2 * start, true, true},
		{3 * start, false, false},
	} {
		if actual := queue.takeTurn(step.now, step.isIdle); actual != step.expected {
			t.Errorf("step %d: takeTurn(%s, %t) = %t", index, step.now, step.isIdle, actual)
		}
	}
}

func TestBackgroundTaskYieldsToABacklogForALimitedTime(t *testing.T) {
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		loop, deadline := createLoop(t, config), time.Duration(0)
		runLoop(t, loop, machineFunc(func() time.Duration { return deadline }))
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		var calledAt, ranAt time.Duration
		callOnLoop(t, loop, func() { calledAt = loop.clock.Now })
		requireNoError(t, loop.CallInBackground(ctx, func() { ranAt, deadline = loop.clock.Now, stream.Never }))
		if delay := ranAt - calledAt; delay < maxBackgroundDelay {
			t.Errorf("the task ran after %s of a backlog, expected %s", delay, maxBackgroundDelay)
		}

		// An idle loop neither defers a task nor sleeps before it.
		for range 100 {
			var overdueAt time.Duration
			requireNoError(t, loop.CallInBackground(ctx, func() { overdueAt = loop.background.overdueAt }))
			if overdueAt != 0 {
				t.Fatalf("overdueAt = %s in an idle loop, expected 0", overdueAt)
			}
		}
	})
}

func TestStoppingLoopRunsItsBackgroundTasks(t *testing.T) {
	loop, result := createLoop(t, Config{}), make(chan error, 1)
	go func() { result <- loop.CallInBackground(context.Background(), func() {}) }()
	for !loop.hasTasks.Load() {
		time.Sleep(time.Millisecond)
	}
	loop.Close()
	requireNoError(t, receiveValue(t, result))
}
