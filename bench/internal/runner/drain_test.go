package runner

import (
	"testing"
	"time"
)

func TestDrainOutlastsItsDeadlineWhileDeliveriesProgress(t *testing.T) {
	timer := drainTimer{deadline: 30 * time.Second, stallTimeout: 20 * time.Second}
	for _, step := range []struct {
		seconds                    time.Duration
		deliveredCount             int64
		expectsStall, expectsQuiet bool
	}{
		{0, 5, false, false},
		{1, 5, false, true},
		{29, 5, false, true},
		{31, 6, false, false},
		{50, 6, false, false},
		{100, 7, false, false},
		{120, 7, true, true},
	} {
		now := step.seconds * time.Second
		timer.recordProgress(now, step.deliveredCount)
		if hasStalled, isQuiet := timer.hasStalled(now), timer.isQuiet(now); hasStalled != step.expectsStall || isQuiet != step.expectsQuiet {
			t.Errorf("at %s: hasStalled() = %t, isQuiet() = %t, expected %t and %t", now, hasStalled, isQuiet, step.expectsStall, step.expectsQuiet)
		}
	}
}
