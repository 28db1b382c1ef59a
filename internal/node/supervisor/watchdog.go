package supervisor

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/node"
	"github.com/hivelane/hivelane/internal/node/hoststate"
)

// The watchdog counts ticks and reads no clock. A ticker drops the ticks that its reader misses, so a pause
// of the supervisor or of the whole machine counts as one tick.
//
// A node that has a runnable thread is starved or overloaded far more often than in an endless loop. Its clients'
// handshakes would only add to the load of siblings that are as short of CPU time. So the short limits count only the
// ticks at which the node is stopped, blocked or starved alone (starvation.go), and maxStallTickCount counts all.
const (
	tickInterval = failover.MaxPause / 20
	// resetTickCount leaves time within failover.MaxPause for the second that stock MQTT clients wait before they
	// reconnect, and for up to 250 ms that their new gateway waits for the hung one to release the session.
	resetTickCount = 6
	// gatewayKillTickCount makes the kill follow the longest timeout of a gateway's link, and precede failover.MaxPause.
	gatewayKillTickCount = int(failover.MaxGatewayLinkTimeout/tickInterval) + 1
	// The first unexaminedTickCount ticks of a stall count as blocked, since an idle loop waits for that long.
	unexaminedTickCount = 3
	// maxStallTickCount is far longer. It applies to any broker too, because one that resumes still has its replicas.
	maxStallTickCount = int(30 * time.Second / tickInterval)
	// drainStallTickCount ends the wait for a node that hangs during its drain, which --shutdown-timeout would only
	// prolong. It outlasts the work that follows the end of a node's loop.
	drainStallTickCount = int(20 * time.Second / tickInterval)
	// killIntervalTickCount limits the harm when the machine is slow and no node is at fault.
	killIntervalTickCount = uint64(time.Minute / tickInterval)
	// killRequestTickCount is how long the answer to a kill request is valid. The request is then repeated.
	killRequestTickCount = uint64(5 * time.Second / tickInterval)
)

// progress follows one event loop.
type progress struct {
	iterationCount uint64
	// stalledTickCount is the number of ticks since iterationCount changed, and blockedTickCount the number of those
	// that count for the short limits.
	stalledTickCount, blockedTickCount int
	wasReset                           bool
}

// recordTick counts no stall for an iterationCount of 0, which is a loop that has not started. isOverloaded
// reports whether only maxStallTickCount applies to this tick.
func (p *progress) recordTick(iterationCount uint64, isOverloaded func() bool) {
	if iterationCount != p.iterationCount || iterationCount == 0 {
		*p = progress{iterationCount: iterationCount}
		return
	}
	p.stalledTickCount++
	if p.stalledTickCount <= unexaminedTickCount || !isOverloaded() {
		p.blockedTickCount++
	}
}

// isHung takes the limit for a node that is stopped or blocked.
func (p *progress) isHung(maxBlockedTickCount int) bool {
	return p.blockedTickCount >= maxBlockedTickCount || p.stalledTickCount >= maxStallTickCount
}

// checkResetDue returns true once per stall.
func (p *progress) checkResetDue() bool {
	isDue := !p.wasReset && p.isHung(resetTickCount)
	p.wasReset = p.wasReset || isDue
	return isDue
}

func (p *progress) getStall() time.Duration { return time.Duration(p.stalledTickCount) * tickInterval }

// watchdog limits the rate of kills.
type watchdog struct{ nextKillTick uint64 }

func (w *watchdog) mayKill(tick uint64) bool { return tick >= w.nextKillTick }

func (w *watchdog) recordKill(tick uint64) { w.nextKillTick = tick + killIntervalTickCount }

// checkHungNodes first frees the clients of a hung node, which would otherwise wait for their keepalive, and later replaces it.
func (s *supervisor) checkHungNodes() {
	tick := s.table.TickCount.Load()
	for _, n := range s.nodes {
		n.cpuUsage.recordTick(n.readCPUTime())
	}
	for _, n := range s.nodes {
		n.progress.recordTick(n.entry.Loop.GetIterationCount(), func() bool {
			return !s.isStarvedAlone(n) && n.hasRunnableThread()
		})
		if n.progress.stalledTickCount == 0 {
			n.entry.KillRequestTick.Store(0)
		}
		if n.plan.servesClients() && n.progress.checkResetDue() {
			s.startClientReset(n)
		}
		if !n.isKillDue() || !s.watchdog.mayKill(tick) {
			continue
		}
		if n.isBroker() && !s.checkKillAdmission(n, tick, s.startOwnKillRequest) {
			continue
		}
		s.watchdog.recordKill(tick)
		n.sendSignal(syscall.SIGKILL)
		n.entry.WatchdogKillCount.Add(1)
		s.logger.Error("killed a hung node", "process", n.name, "stall", n.progress.getStall())
	}
}

func (n *supervisedNode) isRunningBroker() bool {
	return n.isBroker() && n.progress.iterationCount != 0 && n.progress.stalledTickCount < resetTickCount
}

func (n *supervisedNode) isKillDue() bool {
	holdsClients := n.hasResetFailed.Load() && n.entry.Loop.GetConnectionCount() > 0
	if n.isBroker() && !holdsClients {
		return n.progress.stalledTickCount >= maxStallTickCount
	}
	return n.progress.isHung(gatewayKillTickCount)
}

// startClientReset works on another goroutine, because 100,000 connections take many ticks.
func (s *supervisor) startClientReset(n *supervisedNode) {
	n.entry.Loop.MarkHung()
	process, stalled, localPorts := n.process, n.progress, s.ports.listClientPorts()
	s.clientResets.Go(func() {
		isHung := func() bool { return n.entry.Loop.GetIterationCount() == stalled.iterationCount }
		resetCount, err := resetConnections(process, localPorts, isHung)
		n.entry.WatchdogResetCount.Add(uint64(resetCount))
		hasFailed := err != nil && isHung()
		n.hasResetFailed.Store(hasFailed)
		if hasFailed {
			s.logger.Error("the clients of a hung node stay connected until it can be killed", "process", n.name, "error", err)
		} else if resetCount > 0 {
			s.logger.Warn("reset the client connections of a hung node, so that they reconnect", "process", n.name,
				"stall", stalled.getStall(), "connection_count", resetCount)
		}
	})
}

// checkKillAdmission reports whether the catalog lets the hung broker stop, as it must for any stop of a broker.
// A running sibling asks the catalog, or else startOwnRequest.
func (s *supervisor) checkKillAdmission(
	hung *supervisedNode, tick uint64, startOwnRequest func(hung *supervisedNode, tick uint64),
) bool {
	if requestTick := hung.entry.KillRequestTick.Load(); requestTick != 0 && tick < requestTick+killRequestTickCount {
		return hung.entry.AdmittedKillTick.Load() == requestTick
	}
	hung.entry.KillRequestTick.Store(tick)
	if index := slices.IndexFunc(s.nodes, (*supervisedNode).isRunningBroker); index >= 0 {
		s.nodes[index].sendRequest(hoststate.RequestKillVerdict)
	} else {
		startOwnRequest(hung, tick)
	}
	return false
}

// startOwnKillRequest asks the catalog from this process, one request at a time. The goroutine uses only the immutable
// config and the table.
func (s *supervisor) startOwnKillRequest(hung *supervisedNode, tick uint64) {
	if s.hasOwnKillRequest.Swap(true) {
		return
	}
	s.clientResets.Go(func() {
		defer s.hasOwnKillRequest.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(killRequestTickCount)*tickInterval)
		defer cancel()
		// The broker's KillRequestTick is its claim.
		err := node.ReserveHungStop(ctx, s.config.Node, hung.plan.DataDirectory, func(bool) {}, []string{hung.plan.Name})
		if err != nil {
			s.logger.Warn("a hung broker of this host is not killed, because that is not safe",
				"hung_node", hung.plan.Name, "reason", err)
			return
		}
		hung.entry.AdmittedKillTick.Store(tick)
	})
}
