package eventloop

import (
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// collectorIdleInterval exceeds the mark phase of a garbage collection.
const collectorIdleInterval = 5 * time.Second

// processUsage holds the kernel's counters for all threads of the process.
type processUsage struct {
	cpuTime                          time.Duration
	minorFaultCount, majorFaultCount int64
	// preemptionCount counts the times that the kernel gave the core to another thread. A hypervisor's are not counted.
	preemptionCount int64
}

func readProcessUsage() processUsage {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return processUsage{
		cpuTime:         time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
		minorFaultCount: usage.Minflt, majorFaultCount: usage.Majflt, preemptionCount: usage.Nivcsw,
	}
}

func (u processUsage) subtract(earlier processUsage) processUsage {
	return processUsage{
		cpuTime: u.cpuTime - earlier.cpuTime, preemptionCount: u.preemptionCount - earlier.preemptionCount,
		minorFaultCount: u.minorFaultCount - earlier.minorFaultCount, majorFaultCount: u.majorFaultCount - earlier.majorFaultCount,
	}
}

// collectorProbe tells whether the garbage collector is marking, which the runtime does not publish. A
// cycle stops the world at the start and at the end of its mark phase, so the number of pauses exceeds
// twice the number of complete cycles in between. The zero collectorProbe is ready for use.
type collectorProbe struct {
	// samples and history are reused, so that a stall makes no garbage.
	samples [2]metrics.Sample
	history debug.GCStats
	// pauseCount is the value at refreshedAt.
	pauseCount  uint64
	refreshedAt time.Duration
	// extraPauseCount is the excess of an idle collector. It grows when the end of a mark phase is retried.
	extraPauseCount uint64
}

func (p *collectorProbe) readCounts() (pauseCount, cycleCount uint64) {
	p.samples[0].Name, p.samples[1].Name = "/sched/pauses/total/gc:seconds", "/gc/cycles/total:gc-cycles"
	metrics.Read(p.samples[:])
	for _, count := range p.samples[0].Value.Float64Histogram().Counts {
		pauseCount += count
	}
	return pauseCount, p.samples[1].Value.Uint64()
}

// refresh updates extraPauseCount after collectorIdleInterval without a pause.
func (p *collectorProbe) refresh(now time.Duration) {
	if now-p.refreshedAt < collectorIdleInterval {
		return
	}
	pauseCount, cycleCount := p.readCounts()
	if pauseCount == p.pauseCount {
		p.extraPauseCount = pauseCount - 2*cycleCount
	}
	p.pauseCount, p.refreshedAt = pauseCount, now
}

// wasActiveWithin reports whether the collector is marking, or has ended a cycle in the last duration.
func (p *collectorProbe) wasActiveWithin(duration time.Duration) bool {
	if pauseCount, cycleCount := p.readCounts(); pauseCount > 2*cycleCount+p.extraPauseCount {
		return true
	}
	debug.ReadGCStats(&p.history)
	return time.Since(p.history.LastGC) <= duration
}
