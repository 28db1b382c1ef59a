package runner

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/bench/internal/generator"
	"github.com/hivelane/hivelane/bench/internal/histogram"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/report"
)

// measureCoreSpeed times the calibration loop on all server cores at once. The cores of a running cluster are out of
// reach, so the generator processes then run the loop.
func (r *run) measureCoreSpeed(ctx context.Context) (report.LoopTimes, error) {
	var loops errgroup.Group
	var durations []time.Duration
	if r.cluster == nil {
		loops.Go(func() error {
			return collectReplies(ctx, &r.fleet, (*generator.Remote).TimeCalibrationLoop, func(elapsed *time.Duration) {
				durations = append(durations, *elapsed)
			})
		})
	} else {
		durations = make([]time.Duration, len(r.options.Servers.Cores))
		for index, core := range r.options.Servers.Cores {
			loops.Go(func() (err error) {
				durations[index], err = host.TimeCalibrationLoop(core)
				return err
			})
		}
	}
	if err := loops.Wait(); err != nil {
		return report.LoopTimes{}, err
	}
	slices.Sort(durations)
	return report.LoopTimes{
		MedianMilliseconds: histogram.ConvertToMilliseconds(durations[len(durations)/2]),
		MaxMilliseconds:    histogram.ConvertToMilliseconds(slices.Max(durations)),
	}, nil
}
