package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

// FaultKind is a way to disturb a cluster.
type FaultKind string

// The fault kinds.
const (
	FaultKill          FaultKind = "kill"
	FaultPowerOff      FaultKind = "power-off"
	FaultPause         FaultKind = "pause"
	FaultIsolate       FaultKind = "isolate"
	FaultIsolateOneWay FaultKind = "isolate-one-way"
	// FaultSplit divides all processes into two sides, and FaultCutLink separates one pair.
	FaultSplit            FaultKind = "split"
	FaultCutLink          FaultKind = "cut-link"
	FaultResetConnections FaultKind = "reset-connections"
	FaultResetAndIsolate  FaultKind = "reset-and-isolate"
	FaultCongestion       FaultKind = "congestion"
	FaultClockStep        FaultKind = "clock-step"
	FaultCatalogOutage    FaultKind = "catalog-outage"
	FaultCatalogDelay     FaultKind = "catalog-delay"
	// FaultCutCatalogLink separates a broker from the catalog's leader, and FaultCutCatalogRoutes also from its relays.
	FaultCutCatalogLink   FaultKind = "cut-catalog-link"
	FaultCutCatalogRoutes FaultKind = "cut-catalog-routes"
	FaultScaleOut         FaultKind = "scale-out"
	FaultDrain            FaultKind = "drain"
	// FaultGracefulStop hands leadership over and then kills the broker, as SIGTERM does.
	FaultGracefulStop FaultKind = "graceful-stop"
	FaultSlowClient   FaultKind = "slow-client"
	FaultCutClient    FaultKind = "cut-client"
	// FaultDelay delays a node's output or input, in one step or gradually, and FaultCap limits its bandwidth.
	FaultDelay FaultKind = "delay"
	FaultCap   FaultKind = "cap"
	// FaultRunaway makes one client store as much as it can of Config.RunawayKind, and FaultPurge purges its topics.
	FaultRunaway FaultKind = "runaway"
	FaultPurge   FaultKind = "purge"
)

var allFaultKinds = []FaultKind{
	FaultKill, FaultPowerOff, FaultPause, FaultIsolate, FaultIsolateOneWay, FaultSplit, FaultCutLink, FaultResetConnections, FaultResetAndIsolate,
	FaultCongestion, FaultClockStep, FaultCatalogOutage, FaultCatalogDelay, FaultScaleOut, FaultDrain, FaultGracefulStop, FaultSlowClient, FaultCutClient,
	FaultCutCatalogLink, FaultCutCatalogRoutes,
	FaultDelay, FaultCap,
}

const (
	// maxAddedBrokerCount bounds scale-out.
	maxAddedBrokerCount = 2
	// maxTriggeredFaultCount keeps triggered faults, which cause more changes, from taking over a run.
	maxTriggeredFaultCount = 4
)

type faultInjector struct {
	phaseEndTime time.Duration
	// gatewayDelayEndTime is the time by which the bytes that a slow host has held for its gateways have arrived.
	gatewayDelayEndTime         time.Duration
	activeCount, triggeredCount int
}

// runFaults returns once the last fault has been undone.
func (s *Simulation) runFaults() {
	s.faults.phaseEndTime = s.world.Now() + s.config.FaultPhase
	if len(s.config.FaultKinds) == 0 {
		s.runFor(s.config.FaultPhase)
		return
	}
	isUndone := func() bool { return s.faults.activeCount == 0 }
	for s.runFor(s.drawInterval(s.config.FaultInterval)); s.world.Now() < s.faults.phaseEndTime; s.runFor(s.drawInterval(s.config.FaultInterval)) {
		s.injectFault(chooseOne(s.random, s.config.FaultKinds...), s.chooseNode(), nil)
		if s.config.MaxPause > 0 {
			s.runUntil(s.config.MaxFaultDuration+time.Second, isUndone)
			s.runFor(max(s.faults.gatewayDelayEndTime-s.world.Now(), 0))
			s.waitUntilRepaired()
			s.runFor(time.Second)
			s.waitUntilRouted()
		}
	}
	s.runUntil(s.config.MaxFaultDuration+time.Second, isUndone)
	for _, n := range s.selectNodes(wire.RoleBroker) {
		s.catalog.setDraining(n, false)
	}
	s.restartRequiredNodes()
	if s.catalog.oracle.hasPermittedLoss() {
		s.runOperator()
	}
	if s.config.RunawayKind != "" {
		s.addMemoryForRepair()
	}
}

// waitUntilRouted waits for the gateways' links, which come back after a dial timeout and a backoff.
func (s *Simulation) waitUntilRouted() {
	lacksRoute := func(n *node) bool { return n.engine.Routes.GetStatistics().LeaderlessShardCount > 0 }
	for _, n := range s.selectNodes(wire.RoleIngress | wire.RoleEgress) {
		// An idle gateway gets its routes with the next heartbeats, or at once for its first client.
		if n.engine.Links.IsIdle() && lacksRoute(n) {
			n.process.Call(func() { n.engine.Links.SetServing(true) })
		}
	}
	if !s.pollUntil(time.Second, func() bool { return !slices.ContainsFunc(s.selectNodes(wire.RoleIngress|wire.RoleEgress), lacksRoute) }) {
		s.abortf("liveness: a gateway has no route to a shard 2 s after the repair")
	}
	s.runFor(10 * time.Millisecond)
}

// restartRequiredNodes leaves brokers dead if the others can take over their replicas.
func (s *Simulation) restartRequiredNodes() {
	brokers := s.selectNodes(wire.RoleBroker)
	for _, n := range brokers {
		if n.isDead() && (countLiveHosts(brokers) < s.config.ReplicaCount || len(s.catalog.state.Shards) == 0) {
			n.start()
		}
	}
}

// runOperator declares crashed brokers lost every few seconds, since a shard may be waiting for that.
func (s *Simulation) runOperator() {
	s.world.Schedule(s.world.DrawDuration(6*time.Second), func() {
		s.catalog.declareLost()
		s.runOperator()
	})
}

// chooseNode prefers brokers, and leaders among them.
func (s *Simulation) chooseNode() *node {
	switch choice := s.random.IntN(4); {
	case choice == 0 || s.config.MaxPause > 0:
		return chooseOne(s.random, s.nodes...)
	case choice == 1:
		if leader := s.findLeader(wire.ShardID(s.random.IntN(s.config.ShardCount))); leader != nil {
			return leader
		}
	}
	return chooseOne(s.random, s.selectNodes(wire.RoleBroker)...)
}

// triggerFault is called from inside n's loop iteration, after each change of one of its groups.
func (s *Simulation) triggerFault(n *node) {
	if s.canTriggerFault() && s.random.Float64() < s.config.TriggerProbability {
		s.scheduleTriggeredFault(n)
	}
}

func (s *Simulation) canTriggerFault() bool {
	return s.world.Now() < s.faults.phaseEndTime && s.faults.triggeredCount < maxTriggeredFaultCount
}

// scheduleTriggeredFault starts a fault that concerns n within a few network delays.
func (s *Simulation) scheduleTriggeredFault(n *node) {
	s.faults.triggeredCount++
	s.faults.activeCount++
	s.world.Schedule(s.world.DrawDuration(3*(s.config.Network.Latency+s.config.Network.Jitter)), func() {
		s.faults.activeCount--
		s.injectFault(chooseOne(s.random, s.config.FaultKinds...), n, func() { s.faults.triggeredCount-- })
	})
}

// injectFault starts a fault that concerns n and schedules its end. onEnd may be nil.
func (s *Simulation) injectFault(kind FaultKind, n *node, onEnd func()) {
	// The product of two draws makes short faults, which race with their own detection, the most common.
	duration := s.world.DrawDuration(s.config.MaxFaultDuration) + time.Microsecond
	if s.random.IntN(2) == 0 && s.config.MaxPause == 0 {
		duration = s.world.DrawDuration(s.world.DrawDuration(duration)) + time.Microsecond
	}
	// The pause limit covers slow brokers, with the gateways of their hosts.
	if (kind == FaultDelay || kind == FaultCap) && s.config.MaxPause > 0 {
		n = chooseOne(s.random, s.selectNodes(wire.RoleBroker)...)
	}
	s.record(history.Event{Kind: history.Fault, Detail: fmt.Sprintf("%s %s for %s", kind, n.info.Name, duration)})
	s.recordMQTTFault(kind, n)
	undo := s.startFault(kind, n, duration)
	s.faults.activeCount++
	s.world.Schedule(duration, func() {
		if undo != nil {
			s.logger.Info("fault ended", "kind", kind, "node", n.info.Name)
			undo()
		}
		s.faults.activeCount--
		if onEnd != nil {
			onEnd()
		}
	})
}

// startFault returns the function that ends the fault, or nil.
func (s *Simulation) startFault(kind FaultKind, n *node, duration time.Duration) (undo func()) {
	switch kind {
	case FaultKill:
		if s.isCrashAllowed(n) {
			return s.crashNode(n, false)
		}
	case FaultKillHost, FaultPowerOff:
		return s.crashHost(n, kind == FaultPowerOff)
	case FaultKillInRingWrite:
		return s.startInRingWrite(FaultKill, n, duration)
	case FaultPauseInRingWrite:
		return s.startInRingWrite(FaultPause, n, duration)
	case FaultGracefulStop:
		if n.isBroker() && s.isCrashAllowed(n) {
			return s.stopGracefully(n, duration)
		}
	case FaultStopGateway:
		s.stopGateway(n)
	case FaultPause:
		n.process.Pause()
		return n.process.Resume
	case FaultResetConnections:
		n.process.ResetConnections(chooseOne(s.random, 0.2, 1))
	case FaultClockStep:
		n.process.StepWallClock(s.world.DrawDuration(48*time.Hour) - 24*time.Hour)
	case FaultCongestion:
		s.world.Conditions.StallProbability, s.world.Conditions.MaxStall = 0.1, chooseOne(s.random, 50*time.Millisecond, 700*time.Millisecond)
		return func() { s.world.Conditions = s.config.Network }
	case FaultDelay, FaultCap:
		return s.startRandomBottleneck(kind, n)
	case FaultCatalogOutage:
		s.catalog.startOutage()
		return s.catalog.endOutage
	case FaultCatalogDelay:
		s.catalog.maxDelay = min(duration, 3*time.Second)
		return func() { s.catalog.maxDelay = s.config.CatalogDelay }
	case FaultCutCatalogLink:
		if catalogLeader := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...); catalogLeader != n {
			return s.cutCatalogLink(n, catalogLeader, s.random.IntN(3) == 0)
		}
	case FaultCutCatalogRoutes:
		return s.cutCatalogRoutes(n)
	case FaultScaleOut:
		if len(s.selectNodes(wire.RoleBroker)) < s.config.BrokerCount+maxAddedBrokerCount {
			s.addNode("broker", wire.RoleBroker).start()
		}
	case FaultDrain:
		s.catalog.setDraining(n, true)
		return func() { s.catalog.setDraining(n, false) }
	case FaultRunaway:
		return s.startRunaway()
	case FaultPurge:
		s.purgeRunaway()
	case FaultSlowClient:
		driver := &chooseOne(s.random, s.clients...).sockets
		driver.addReadPause(1)
		return func() { driver.addReadPause(-1) }
	case FaultResetAndIsolate:
		n.process.ResetConnections(1)
		// The resets arrive first, so the others react at once instead of after a timeout.
		heal := func() {}
		s.world.Schedule(min(duration/2, s.config.Network.Latency+s.config.Network.Jitter), func() { heal = s.startPartition(FaultIsolate, n) })
		return func() { heal() }
	case FaultIsolate, FaultIsolateOneWay, FaultSplit, FaultCutLink, FaultCutClient:
		return s.startPartition(kind, n)
	}
	return nil
}

func (s *Simulation) isCrashAllowed(n *node) bool {
	isAllowed := !n.isDead() && (!n.isBroker() || s.catalog.oracle.isCrashTolerated(n.info.ID) || s.config.PermitLoss)
	if !isAllowed {
		s.logger.Info("fault skipped", "node", n.info.Name)
	}
	return isAllowed
}

// crashNode returns nil if the node is to stay dead. A restart sometimes has an empty data directory.
func (s *Simulation) crashNode(n *node, isSilent bool) (restart func()) {
	n.crash(isSilent)
	switch s.random.IntN(6) {
	case 0:
		if n.info.Roles == wire.RoleBroker && s.config.MaxPause == 0 {
			return nil
		}
	case 1:
		n.directoryID, n.startCount, n.disk = s.random.Uint64(), 0, s.newDisk()
	}
	return n.start
}

func (s *Simulation) stopGracefully(n *node, duration time.Duration) (undo func()) {
	process := n.process
	process.Call(func() { n.engine.Broker.TransferLeaderships() })
	var restart func()
	s.world.Schedule(s.world.DrawDuration(min(duration/2, 50*time.Millisecond)), func() {
		// A broker that has transferred its leaderships must stop, even if another crash came first and this one exceeds f.
		if !process.IsDead() {
			restart = s.crashNode(n, false)
		}
	})
	return func() {
		if restart != nil {
			restart()
		}
	}
}

func (s *Simulation) startPartition(kind FaultKind, n *node) (heal func()) {
	inside, outside := []string{}, []string{catalogAddress}
	for _, other := range s.nodes {
		if other.info.Machine == n.info.Machine {
			inside = append(inside, other.info.Address)
		} else {
			outside = append(outside, other.info.Address)
		}
	}
	isOneWay := kind == FaultIsolateOneWay || kind != FaultIsolate && s.random.IntN(3) == 0
	switch kind {
	case FaultSplit:
		s.random.Shuffle(len(outside), func(i, j int) { outside[i], outside[j] = outside[j], outside[i] })
		count := s.random.IntN(len(outside))
		inside, outside = append(inside, outside[:count]...), outside[count:]
	case FaultCutLink:
		outside = []string{chooseOne(s.random, outside...)}
	case FaultCutClient:
		inside = []string{chooseOne(s.random, s.selectNodes(wire.RoleIngress|wire.RoleEgress)...).info.Address}
		outside = []string{chooseOne(s.random, s.clients...).process.Address}
	default:
	}
	if s.random.IntN(2) == 0 {
		inside, outside = outside, inside
	}
	s.logger.Info("partition", "from", inside, "to", outside, "one_way", isOneWay)
	return s.blockTraffic(inside, outside, isOneWay)
}

func (s *Simulation) blockTraffic(senders, receivers []string, isOneWay bool) (heal func()) {
	visitDirections := func(visit func(from, to string)) {
		for _, from := range senders {
			for _, to := range receivers {
				visit(from, to)
				if !isOneWay {
					visit(to, from)
				}
			}
		}
	}
	visitDirections(s.world.Block)
	return func() { visitDirections(s.world.Unblock) }
}
