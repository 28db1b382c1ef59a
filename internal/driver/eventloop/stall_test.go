package eventloop

import (
	"bytes"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestStallCauses(t *testing.T) {
	const long, short = 8 * time.Millisecond, time.Millisecond
	for _, test := range []struct {
		name     string
		stall    stall
		expected StallCause
	}{
		{"without CPU", stall{usage: processUsage{cpuTime: short, minorFaultCount: 9000}, wasCollectorActive: true}, StallHost},
		{"swapped out", stall{usage: processUsage{cpuTime: short, majorFaultCount: 1}}, StallPageFaults},
		{"many faults", stall{usage: processUsage{cpuTime: long, minorFaultCount: 2000}}, StallPageFaults},
		{"collector", stall{usage: processUsage{cpuTime: long}, wasCollectorActive: true}, StallCollector},
		{"few faults", stall{usage: processUsage{cpuTime: long, minorFaultCount: 10}}, StallTasks},
	} {
		test.stall.duration = long
		test.stall.phaseDurations[StallTasks], test.stall.phaseDurations[StallReads] = long-short, short
		if cause := test.stall.findCause(); cause != test.expected {
			t.Errorf("%s: findCause() = %s, expected %s", test.name, cause, test.expected)
		}
	}
}

func TestStallsAreCountedAndOnlyLongerOnesLogged(t *testing.T) {
	var log bytes.Buffer
	var statistics StallStatistics
	recorder := stallRecorder{
		logger: slog.New(slog.NewTextHandler(&log, nil)), statistics: &statistics,
		readUsage: func() processUsage { return processUsage{} },
	}
	now := time.Second
	for _, waitOverrun := range []time.Duration{4, 6, 7, 12, 13} {
		now += time.Second
		recorder.beginIteration(now, waitOverrun*time.Millisecond)
		recorder.endPhase(StallGoroutines, now)
		recorder.endIteration()
	}
	if count, duration := statistics.Counts[StallHost], statistics.Durations[StallHost]; count != 4 || duration != 38*time.Millisecond {
		t.Errorf("recorded %d stalls of the host with a total of %s, expected 4 and 38ms", count, duration)
	}
	if text := log.String(); strings.Count(text, "\n") != 2 || !strings.Contains(text, "cause=host duration=12ms longest_phase=wait") {
		t.Errorf("the log is %q, expected the stalls of 6ms and 12ms", text)
	}
}

func TestCollectorProbeSeesAFinishedCycle(t *testing.T) {
	var probe collectorProbe
	start := time.Now()
	runtime.GC()
	probe.refresh(collectorIdleInterval)
	probe.refresh(2 * collectorIdleInterval)
	if !probe.wasActiveWithin(time.Since(start) + time.Minute) {
		t.Error("wasActiveWithin() = false for a period with a cycle")
	}
	if probe.wasActiveWithin(0) {
		t.Error("wasActiveWithin(0) = true for an idle collector")
	}
}

// BenchmarkUsageSample measures what the recorder spends once per usageSampleInterval.
func BenchmarkUsageSample(b *testing.B) {
	for b.Loop() {
		readProcessUsage()
	}
}
