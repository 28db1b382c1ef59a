// Package sim runs the production engine, client core and catalog controller in a deterministic
// simulation, injects faults, and checks the promises with package history.
//
// A run depends only on its Config. It checks safety throughout. Once the faults have ended it checks
// liveness: every shard is repaired and accepts publishes, and every subscriber catches up. The
// catalog's Raft group is not simulated, only its effects: outages, new leaders and late tables.
//
// A Simulation starts no goroutine and is not safe for concurrent use; separate ones may run in parallel.
package sim

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// livenessTimeout bounds each step of the recovery after the faults, in virtual time.
const livenessTimeout = 3 * time.Minute

// Simulation is one cluster with its clients.
type Simulation struct {
	config  Config
	random  *rand.Rand
	world   *simnet.World
	checker *history.Checker
	// logOutput is nil unless the run is logged.
	logOutput io.Writer
	logger    *slog.Logger

	catalog *catalog
	nodes   []*node
	clients []*client
	// idleTopics get no random actions.
	topics, idleTopics []string
	// registers are the topics of the conditional writers.
	registers []string

	// runaway is nil until a fault needs it.
	runaway *runaway
	// mqtt is nil without MQTT clients.
	mqtt     *mqttWorkload
	workload workload
	faults   faultInjector
	// err is the first failure that the checker cannot see.
	err error
}

// Result describes a run.
type Result struct {
	Report history.Report
	// TraceHash covers every byte sent, with its time.
	TraceHash uint64
	Duration  time.Duration
}

// Run simulates config and returns its first failure, a panic included. logOutput, if not nil,
// receives the faults, the clients' events and the nodes' logs; it does not change the run.
func Run(config Config, logOutput io.Writer) (Result, error) {
	return runScenario(config, logOutput, (*Simulation).runWorkloads)
}

func (s *Simulation) runWorkloads() {
	config := &s.config
	if !config.FaultsDuringStart {
		s.waitUntilRepaired()
	}
	if config.IsUpgrading {
		s.scheduleFinalization(s.world.DrawDuration(config.FaultPhase))
	}
	if config.MQTT.ClientCount > 0 {
		s.startMQTTClients()
	}
	s.startWorkload()
	for range config.ShutdownCount {
		s.restartCluster()
	}
	if config.DiskFaultInterval > 0 {
		s.scheduleDiskFaults()
	}
	s.runFaults()
	s.checkLiveness()
	if s.mqtt != nil {
		s.checkMQTTClients()
	}
	s.waitUntilUpgraded()
}

// stopSignal unwinds a scenario after a failure.
type stopSignal struct{}

// runScenario starts the nodes and clients of config and calls scenario.
func runScenario(config Config, logOutput io.Writer, scenario func(s *Simulation)) (result Result, err error) {
	s := &Simulation{config: config, random: rand.New(rand.NewPCG(config.Seed, 1)), logOutput: logOutput}
	s.world = simnet.NewWorld(s.random)
	s.world.Conditions = config.Network
	s.checker = history.NewChecker(history.Limits{Retention: config.Retention, MaxPause: config.MaxPause, MaxOutage: config.FaultPhase + config.MaxFaultDuration})
	s.logger = s.newLogger("simulator")
	defer func() {
		if value := recover(); value != nil && value != (stopSignal{}) {
			s.failf("panic: %v\n%s", value, debug.Stack())
		}
		result = Result{Report: s.checker.Finish(), TraceHash: s.world.GetTraceHash(), Duration: s.world.Now()}
		err = errors.Join(result.Report.Err(), s.err)
	}()
	s.startCluster()
	scenario(s)
	return result, nil
}

func (s *Simulation) startCluster() {
	s.catalog = newCatalog(s)
	if s.config.IsUpgrading {
		s.catalog.state.FinalizedVersion = wire.MinPeerProtocolVersion
	}
	for index := range s.config.BrokerCount {
		roles := wire.RoleBroker
		if index < s.config.CombinedCount {
			roles |= wire.RoleIngress | wire.RoleEgress
		}
		s.addNode("broker", roles)
	}
	for range s.config.GatewayCount {
		s.addNode("gateway", wire.RoleIngress|wire.RoleEgress)
	}
	for range s.config.EgressCount {
		s.addNode("egress", wire.RoleEgress)
	}
	for _, n := range s.nodes {
		n.start()
	}
	for index := range s.config.TopicCount {
		s.topics = append(s.topics, fmt.Sprintf("trip/%d", index))
	}
	for index := range s.config.IdleTopicCount {
		s.idleTopics = append(s.idleTopics, fmt.Sprintf("%0*d", wire.MaxTopicBytes, index))
	}
	for range s.config.ClientCount {
		s.addClient(s.selectNodes(wire.RoleIngress | wire.RoleEgress)...)
	}
}

// failf records a failure, which ends the run after the current event.
func (s *Simulation) failf(format string, arguments ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("%s (at %s)", fmt.Sprintf(format, arguments...), s.world.Now())
	}
}

func (s *Simulation) record(event history.Event) {
	event.Time = s.world.Now()
	if s.logOutput != nil {
		s.logEvent(&event)
	}
	s.checker.Add(&event)
}

// runUntil reports whether isDone held within timeout. After a failure it unwinds the scenario.
func (s *Simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	hasFailed := func() bool { return s.err != nil || s.checker.HasViolation() }
	isDoneInTime := s.world.RunUntil(timeout, func() bool { return hasFailed() || isDone() })
	if hasFailed() {
		panic(stopSignal{})
	}
	return isDoneInTime
}

func (s *Simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// pollUntil is runUntil for a condition that is too slow to evaluate after each event.
func (s *Simulation) pollUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := s.world.Now() + timeout; !isDone(); s.runFor(50 * time.Millisecond) {
		if s.world.Now() >= deadline {
			return false
		}
	}
	return true
}

// abortf ends the scenario with a failure.
func (s *Simulation) abortf(format string, arguments ...any) {
	s.failf(format, arguments...)
	panic(stopSignal{})
}

func (s *Simulation) waitUntilRepaired() {
	if !s.pollUntil(livenessTimeout, s.catalog.isSettled) {
		s.abortf("liveness: the cluster is not repaired after %s: %s", livenessTimeout, s.catalog.describe())
	}
}

// waitUntilComplete fails unless every publish gets an outcome and every subscription catches up.
func (s *Simulation) waitUntilComplete() {
	// A workload can leave more to deliver than a slow network carries within livenessTimeout, so a
	// second in which the deliveries fill half a link does not count.
	network := &s.config.Network
	linkBytesPerSecond := int(float64(network.WindowBytes) / (network.Latency + network.Jitter).Seconds())
	for remaining := livenessTimeout; remaining > 0; {
		initialBytes := s.workload.deliveredBytes
		if s.pollUntil(time.Second, s.checker.IsComplete) {
			break
		}
		if s.workload.deliveredBytes-initialBytes < linkBytesPerSecond/2 {
			remaining -= time.Second
		}
	}
	s.record(history.Event{Kind: history.Settled})
	s.runFor(0)
}

// checkLiveness requires that the faults have ended.
func (s *Simulation) checkLiveness() {
	s.workload.isRunning = false
	// Completeness comes before the next publish, which would reveal a lost last message to egress.
	s.waitUntilRepaired()
	s.waitUntilComplete()
	for _, topic := range slices.Concat(s.topics, s.idleTopics[:min(len(s.idleTopics), 10)]) {
		s.publishUntilAcknowledged(chooseOne(s.random, s.clients...), topic)
		chooseOne(s.random, s.clients...).subscribe(subscribeRequest{topic: topic, start: wire.StartEarliest})
	}
	s.waitUntilComplete()
	// A replica that has diverged may not have served any client yet.
	if !s.pollUntil(livenessTimeout, s.catalog.oracle.haveReplicasConverged) {
		s.abortf("invariant: the replicas of a shard retain different messages: %s", s.catalog.describe())
	}
	s.compareReplicas()
}

// publishUntilAcknowledged tolerates failures for a while: a gateway may still be dialing a restarted
// broker, and a full broker refuses until messages expire.
func (s *Simulation) publishUntilAcknowledged(c *client, topic string) wire.Position {
	for deadline := s.world.Now() + livenessTimeout; ; s.runFor(200 * time.Millisecond) {
		position, err := c.publishAndWait(topic, history.MinPayloadBytes)
		if err == nil {
			return position
		}
		if s.world.Now() > deadline {
			s.abortf("liveness: no publish was acknowledged within %s: %v", livenessTimeout, err)
		}
	}
}
