package eventloop

import (
	"context"
	"log/slog"
	"slices"
	"time"
)

const (
	// stallThreshold is the latency target of promise P6, which a longer iteration misses by itself.
	stallThreshold = 5 * time.Millisecond
	// usageSampleInterval is the highest age of the usage sample at the start of an iteration. It is the
	// error of a stall's CPU time. A sample costs one system call.
	usageSampleInterval = time.Millisecond
	// pageFaultCost estimates the time per small page.
	pageFaultCost = 2 * time.Microsecond
	// stallLogPeriod is the time for which a logged stall lowers the level of those less than twice as long.
	stallLogPeriod = time.Minute
)

// StallCause is the reason why an iteration took longer than stallThreshold.
type StallCause uint8

// The first causes are the phases of an iteration, in their order. A stall has the cause of its longest
// phase, unless one of the later causes applies.
const (
	// StallWait is the time by which the wait for events exceeded its timeout.
	StallWait StallCause = iota
	// StallTasks is the time in functions passed to Post, such as a catalog table or report.
	StallTasks
	// StallReads is the time in reads, accepts and the handlers of received frames.
	StallReads
	// StallPoll is the time in Machine.Poll.
	StallPoll
	// StallWrites is the time in writes and jobs.
	StallWrites
	// StallGoroutines is the time that other goroutines had the processor: the catalog, handshakes, the admin port.
	StallGoroutines
	// StallHost means that the process had no CPU for most of the stall.
	StallHost
	// StallPageFaults means that page faults explain at least half of the stall.
	StallPageFaults
	// StallCollector means that the garbage collector was active.
	StallCollector
	// StallCauseCount is the number of causes.
	StallCauseCount

	phaseCount = StallHost
)

// String returns the value of the cause in logs and metrics.
func (c StallCause) String() string {
	return [StallCauseCount]string{
		"wait", "tasks", "reads", "poll", "writes", "goroutines", "host", "page_faults", "collector",
	}[c]
}

// StallStatistics holds the number and the total duration of the stalls, by cause.
type StallStatistics struct {
	Counts    [StallCauseCount]uint64
	Durations [StallCauseCount]time.Duration
}

// stall describes one long iteration.
type stall struct {
	duration       time.Duration
	phaseDurations [phaseCount]time.Duration
	// usage is the difference over the iteration.
	usage              processUsage
	wasCollectorActive bool
}

func (s *stall) findLongestPhase() StallCause {
	return StallCause(slices.Index(s.phaseDurations[:], slices.Max(s.phaseDurations[:])))
}

func (s *stall) isExplainedBy(cost time.Duration) bool { return 2*cost >= s.duration }

func (s *stall) findCause() StallCause {
	isCPUBound := s.isExplainedBy(s.usage.cpuTime)
	switch {
	case !isCPUBound && s.usage.majorFaultCount > 0:
		return StallPageFaults
	case !isCPUBound:
		return StallHost
	case s.isExplainedBy(pageFaultCost * time.Duration(s.usage.minorFaultCount)):
		return StallPageFaults
	case s.wasCollectorActive:
		return StallCollector
	}
	return s.findLongestPhase()
}

// stallRecorder times the phases of every iteration, and explains the iterations that are too long.
type stallRecorder struct {
	logger     *slog.Logger
	statistics *StallStatistics
	readUsage  func() processUsage
	collector  collectorProbe

	startedAt, phaseStartedAt time.Duration
	phaseDurations            [phaseCount]time.Duration
	usage                     processUsage
	usageSampledAt            time.Duration

	loggedDuration, loggedAt time.Duration
}

// beginIteration starts the phases at now. waitOverrun is the duration of the phase StallWait, which has ended.
func (r *stallRecorder) beginIteration(now, waitOverrun time.Duration) {
	r.startedAt, r.phaseStartedAt = now-waitOverrun, now
	r.phaseDurations[StallWait] = waitOverrun
	// After an overrun, the earlier sample stays, because it tells whether the process ran meanwhile.
	if waitOverrun < usageSampleInterval && now-r.usageSampledAt >= usageSampleInterval {
		r.sampleUsage(now)
	}
}

func (r *stallRecorder) sampleUsage(now time.Duration) {
	r.usage, r.usageSampledAt = r.readUsage(), now
	r.collector.refresh(now)
}

func (r *stallRecorder) endPhase(phase StallCause, now time.Duration) {
	r.phaseDurations[phase] = now - r.phaseStartedAt
	r.phaseStartedAt = now
}

// endIteration follows the end of the last phase.
func (r *stallRecorder) endIteration() {
	now := r.phaseStartedAt
	if now-r.startedAt <= stallThreshold {
		return
	}
	s := stall{duration: now - r.startedAt, phaseDurations: r.phaseDurations}
	s.wasCollectorActive = r.collector.wasActiveWithin(s.duration)
	previousUsage := r.usage
	r.sampleUsage(now)
	s.usage = r.usage.subtract(previousUsage)
	cause := s.findCause()
	r.statistics.Counts[cause]++
	r.statistics.Durations[cause] += s.duration
	r.logStall(&s, cause, now)
}

func (r *stallRecorder) logStall(s *stall, cause StallCause, now time.Duration) {
	level := slog.LevelDebug
	if s.duration >= 2*r.loggedDuration || now-r.loggedAt >= stallLogPeriod {
		level = slog.LevelInfo
		r.loggedDuration, r.loggedAt = s.duration, now
	}
	if !r.logger.Enabled(context.Background(), level) {
		return
	}
	phase := s.findLongestPhase()
	r.logger.Log(context.Background(), level, "event loop stalled", "cause", cause, "duration", s.duration.Round(time.Microsecond),
		"longest_phase", phase, "phase_duration", s.phaseDurations[phase].Round(time.Microsecond), "cpu_time", s.usage.cpuTime,
		"page_fault_count", s.usage.minorFaultCount+s.usage.majorFaultCount, "preemption_count", s.usage.preemptionCount)
}
