package runner

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/bench/internal/histogram"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/report"
)

// addHostPauses enters the pauses that overlap the measurement, which starts at origin, into result and its timeline.
// Those outside serverCores count apart: a crowded generator core delays the probe, and explains no server's stall.
func addHostPauses(result *report.Report, pauses []host.Pause, serverCores []int, origin time.Duration) {
	for _, pause := range pauses {
		start, milliseconds := pause.Start-origin, histogram.ConvertToMilliseconds(pause.Duration)
		end := start + pause.Duration
		if end < 0 || start.Seconds() >= result.DurationSeconds {
			continue
		}
		if !slices.Contains(serverCores, pause.Core) {
			result.HostPauses.GeneratorMaxMilliseconds = max(result.HostPauses.GeneratorMaxMilliseconds, milliseconds)
			continue
		}
		result.HostPauses.Count++
		result.HostPauses.MaxMilliseconds = max(result.HostPauses.MaxMilliseconds, milliseconds)
		for second := max(int(start/time.Second), 0); second <= min(int(end/time.Second), len(result.Timeline)-1); second++ {
			entry := &result.Timeline[second]
			entry.HostPauseMilliseconds = max(entry.HostPauseMilliseconds, milliseconds)
		}
	}
}
