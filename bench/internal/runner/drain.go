package runner

import (
	"context"
	"time"

	"github.com/hivelane/hivelane/bench/internal/generator"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/target"
)

const (
	drainPollInterval = 100 * time.Millisecond
	// drainQuietTime without a delivery ends the drain of a target whose messages have no numbers and that had no backlog.
	drainQuietTime = time.Second
)

// drainTimer decides how long a drain waits. Its times are relative to the start of the drain.
type drainTimer struct {
	deadline time.Duration // drain_s
	// stallTimeout without a delivery ends a drain that has outlasted drain_s. It allows for a client that waits
	// for response_timeout_s and then reconnects.
	stallTimeout   time.Duration
	deliveredCount int64
	lastDelivery   time.Duration
}

// recordProgress reports whether a message was delivered since the previous call.
func (d *drainTimer) recordProgress(now time.Duration, deliveredCount int64) bool {
	if deliveredCount == d.deliveredCount {
		return false
	}
	d.deliveredCount = deliveredCount
	d.lastDelivery = now
	return true
}

// hasStalled reports whether the messages that are still missing count as lost.
func (d *drainTimer) hasStalled(now time.Duration) bool {
	return now >= d.deadline && now-d.lastDelivery >= d.stallTimeout
}

// isQuiet stands in for watermarks where messages have no numbers. A backlog can resume after a pause, so it needs the longer wait.
func (d *drainTimer) isQuiet(now time.Duration) bool {
	if hadBacklog := d.lastDelivery > drainQuietTime; hadBacklog {
		return now-d.lastDelivery >= d.stallTimeout
	}
	return now-d.lastDelivery >= drainQuietTime
}

// waitForDrain returns once nothing more is expected, or once deliveries have stalled.
func (r *run) waitForDrain(ctx context.Context) error {
	start, timer := r.origin+r.plan.End, drainTimer{deadline: r.plan.Drain, stallTimeout: 2 * r.plan.ResponseTimeout}
	nextPrintTime := progressSeconds * time.Second
	for {
		progress, err := r.getProgress(ctx)
		if err != nil {
			return err
		}
		now := host.ReadClock() - start
		hasProgressed := timer.recordProgress(now, progress.DeliveredCount)
		arePublishesSettled := progress.PacingCount == 0 && (progress.PendingCount == 0 || now > r.plan.ResponseTimeout)
		if !hasProgressed && arePublishesSettled && progress.OfflineCount == 0 {
			if isComplete, err := r.isDrainComplete(ctx, &timer, now); isComplete || err != nil {
				return err
			}
		}
		if timer.hasStalled(now) {
			r.printProgress("the drain is incomplete after %.0f s, and nothing arrived in the last %.0f s",
				now.Seconds(), (now - timer.lastDelivery).Seconds())
			return nil
		}
		if now >= nextPrintTime {
			r.printProgress("draining for %.0f s: %d delivered, %d pending, %d subscribers offline",
				now.Seconds(), progress.DeliveredCount, progress.PendingCount, progress.OfflineCount)
			nextPrintTime = now + progressSeconds*time.Second
		}
		if err := host.SleepUntil(ctx, start+now+drainPollInterval); err != nil {
			return err
		}
	}
}

func (r *run) isDrainComplete(ctx context.Context, timer *drainTimer, now time.Duration) (bool, error) {
	if r.guarantees.Numbering == target.Unnumbered {
		return timer.isQuiet(now), nil
	}
	watermarks := generator.NewWatermarks()
	err := collectReplies(ctx, &r.fleet, (*generator.Remote).GetWatermarks, watermarks.Merge)
	return watermarks.IsCaughtUp(), err
}
