package runner

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/report"
)

func TestHostPausesCoverTheirSecondsOfTheMeasurement(t *testing.T) {
	const origin = time.Minute
	result := report.Report{DurationSeconds: 3, Timeline: make([]report.Second, 3)}
	addHostPauses(&result, []host.Pause{
		{Start: origin - time.Second, Duration: 500 * time.Millisecond},
		{Start: origin + 990*time.Millisecond, Duration: 30 * time.Millisecond},
		{Start: origin + 1500*time.Millisecond, Duration: 40 * time.Millisecond},
		{Start: origin + 3*time.Second, Duration: time.Second},
		{Core: 1, Start: origin + 2*time.Second, Duration: 70 * time.Millisecond},
	}, []int{0}, origin)
	if expected := (report.HostPauses{Count: 2, MaxMilliseconds: 40, GeneratorMaxMilliseconds: 70}); result.HostPauses != expected {
		t.Errorf("HostPauses = %+v, expected %+v", result.HostPauses, expected)
	}
	for second, expected := range []float64{30, 40, 0} {
		if actual := result.Timeline[second].HostPauseMilliseconds; actual != expected {
			t.Errorf("second %d has a pause of %g ms, expected %g", second, actual, expected)
		}
	}
}
