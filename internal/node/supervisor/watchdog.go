package supervisor

import (
	"syscall"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

// The watchdog counts ticks and reads no clock. A ticker drops the ticks that its reader misses, so a pause
// of the supervisor or of the whole machine counts as one tick.
const (
	tickInterval = failover.MaxPause / 20
	// hangTickCount makes the kill follow the longest timeout of a gateway's link, and precede failover.MaxPause.
	hangTickCount = int(failover.MaxGatewayLinkTimeout/tickInterval) + 1
	// killIntervalTickCount limits the harm when the machine is slow and no node is at fault.
	killIntervalTickCount = uint64(time.Minute / tickInterval)
)

// progress follows one event loop.
type progress struct {
	iterationCount uint64
	// stalledTickCount is the number of ticks since iterationCount changed.
	stalledTickCount int
}

// recordTick reports whether the loop is hung. An iterationCount of 0 is a loop that has not started.
func (p *progress) recordTick(iterationCount uint64) (isHung bool) {
	if iterationCount != p.iterationCount || iterationCount == 0 {
		*p = progress{iterationCount: iterationCount}
		return false
	}
	p.stalledTickCount++
	return p.stalledTickCount >= hangTickCount
}

// watchdog limits the rate of kills.
type watchdog struct{ nextKillTick uint64 }

func (w *watchdog) admitKill(tick uint64) bool {
	if tick < w.nextKillTick {
		return false
	}
	w.nextKillTick = tick + killIntervalTickCount
	return true
}

// killHungNode closes the connections of a hung gateway, whose stock MQTT clients would otherwise wait for
// their keepalive. It spares brokers: their replicas exist only in memory, and their peers route around them.
func (s *supervisor) killHungNode() {
	for _, n := range s.nodes {
		isHung := n.progress.recordTick(n.entry.Loop.GetIterationCount())
		if !isHung || n.isBroker() || !s.watchdog.admitKill(s.table.TickCount.Load()) {
			continue
		}
		n.sendSignal(syscall.SIGKILL)
		n.entry.WatchdogKillCount.Add(1)
		s.logger.Error("killed a hung node, so that its clients reconnect", "process", n.name,
			"stall", time.Duration(n.progress.stalledTickCount)*tickInterval)
	}
}
