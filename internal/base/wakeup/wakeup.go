// Package wakeup lets a goroutine sleep until a timeout, a notification or the end of its context.
package wakeup

import (
	"context"
	"time"
)

// Signal wakes one goroutine. Notifications that it has not yet received collapse into one.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait waits for duration or for signal, which may be nil. It returns false if ctx has ended.
func Wait(ctx context.Context, duration time.Duration, signal Signal) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-signal:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
