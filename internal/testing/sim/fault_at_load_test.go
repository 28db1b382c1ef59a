package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

var loadSeedCount = flag.Uint64("load-seeds", 28, "number of seeds of TestGoodputReturnsAfterAFaultAtAHighLoad")

const (
	faultLoadRate       = 1000
	minRecoveredGoodput = faultLoadRate * 9 / 10
	recoveryTime        = 10 * time.Second
)

var faultLoadProfile = loadProfile{clientCount: 9, topicsPerClient: 40, payloadBytes: 200, canMove: true}

// loadLayout has three zones. Its hosts with brokers come first.
type loadLayout struct {
	name                                                string
	hostCount, brokerCount, combinedCount, gatewayCount int
	trunkCount                                          int
}

var threeHosts = loadLayout{name: "three hosts", hostCount: 3, brokerCount: 3, combinedCount: 3}

var loadLayouts = []loadLayout{
	{name: "separate tiers", hostCount: 12, brokerCount: 9, gatewayCount: 3},
	{name: "six hosts with trunks", hostCount: 6, brokerCount: 12, combinedCount: 12, trunkCount: 1},
	{name: "six hosts", hostCount: 6, brokerCount: 6, combinedCount: 6},
	threeHosts,
}

func (l loadLayout) configure(config *Config) {
	config.HostCount, config.ZoneCount, config.TrunkCount = l.hostCount, 3, l.trunkCount
	config.BrokerCount, config.CombinedCount, config.GatewayCount = l.brokerCount, l.combinedCount, l.gatewayCount
	config.ShardCount = 6 * l.brokerCount
	// A zone's repair starts within the longer faults.
	config.Controller.MassFailureDelay = 10 * time.Second
}

// loadFault strikes the nodes of one host or of one zone, and returns the function that ends it.
type loadFault struct {
	name        string
	isZoneWide  bool
	maxDuration time.Duration
	start       func(s *Simulation, nodes []*node, kibibyteCost time.Duration) (end func())
}

func crashNodes(isSilent bool) func(*Simulation, []*node, time.Duration) func() {
	return func(_ *Simulation, nodes []*node, _ time.Duration) func() {
		return applyToNodes(nodes, func(n *node) { n.crash(isSilent) }, (*node).start)
	}
}

func applyToNodes(nodes []*node, start, end func(*node)) func() {
	for _, n := range nodes {
		start(n)
	}
	return func() {
		for _, n := range nodes {
			end(n)
		}
	}
}

func pauseNodes(_ *Simulation, nodes []*node, _ time.Duration) func() {
	return applyToNodes(nodes, func(n *node) { n.process.Pause() }, func(n *node) { n.process.Resume() })
}

func starveNodes(s *Simulation, nodes []*node, kibibyteCost time.Duration) func() {
	s.setCPUBudgets(3*kibibyteCost, nodes...)
	return func() { s.setCPUBudgets(kibibyteCost, nodes...) }
}

var starvedHost = loadFault{"starved host", false, 10 * time.Second, starveNodes}

// The number of faults is coprime with that of the layouts, so consecutive seeds cover all pairs.
var loadFaults = []loadFault{
	{"crash of a zone", true, 20 * time.Second, crashNodes(false)},
	{"crash of a host", false, 10 * time.Second, crashNodes(false)},
	{"pause of a host", false, 6 * time.Second, pauseNodes},
	{"silent crash of a zone", true, 20 * time.Second, crashNodes(true)},
	starvedHost,
	{"silent crash of a host", false, 10 * time.Second, crashNodes(true)},
	{"pause of a zone", true, 6 * time.Second, pauseNodes},
}

// limitCPUs sets and returns the cost at which the busiest broker works for loadPercent of its time.
func (g *loadGenerator) limitCPUs(loadPercent int) (kibibyteCost time.Duration) {
	const trialCost, trialDuration = 500 * time.Microsecond, 2 * time.Second
	s := g.sim
	kibibyteCost = trialCost
	// Batches grow with the load, so the second trial corrects the first.
	for range 2 {
		s.setCPUBudgets(kibibyteCost, s.selectNodes(wire.RoleBroker)...)
		var busyTimes []time.Duration
		for _, n := range s.nodes {
			busyTimes = append(busyTimes, -n.process.Clock.BusyTime)
		}
		s.runFor(trialDuration)
		for index, n := range s.nodes {
			busyTimes[index] += n.process.Clock.BusyTime
		}
		kibibyteCost = kibibyteCost * (trialDuration / 100 * time.Duration(loadPercent)) / slices.Max(busyTimes)
	}
	s.setCPUBudgets(kibibyteCost, s.selectNodes(wire.RoleBroker)...)
	return kibibyteCost
}

// selectVictims returns the nodes of a random broker's host or zone.
func (s *Simulation) selectVictims(isZoneWide bool) []*node {
	victim := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...).info
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
		return n.info.Machine != victim.Machine && (!isZoneWide || n.info.Zone != victim.Zone)
	})
}

// loadCase is one fault in one layout, whose busiest broker works for loadPercent of its time before it.
type loadCase struct {
	seed        uint64
	layout      loadLayout
	fault       loadFault
	loadPercent int
}

// measureGoodput returns the acknowledgments per second from recoveryTime after the fault's end. The remaining hosts
// may lack the capacity during the fault. Nothing is lost even then, which runLoad checks.
func (c loadCase) measureGoodput(t *testing.T) (goodput int) {
	const measuredSeconds = 5
	configure := func(config *Config) {
		config.Seed = c.seed
		c.layout.configure(config)
	}
	runLoad(t, configure, faultLoadProfile, func(g *loadGenerator) {
		s := g.sim
		g.publishesPerSecond = faultLoadRate
		kibibyteCost := g.limitCPUs(c.loadPercent)
		s.runFor(2 * time.Second)
		endFault := c.fault.start(s, s.selectVictims(c.fault.isZoneWide), kibibyteCost)
		duration := time.Second + s.world.DrawDuration(c.fault.maxDuration-time.Second)
		during := g.measureFor(duration)
		endFault()
		recovery, after := g.measureFor(recoveryTime), g.measureFor(measuredSeconds*time.Second)
		t.Logf("during %s: %v\nrecovery: %v\nafter: %v", duration, during, recovery, after)
		goodput = len(after.latencies) / measuredSeconds
		s.setHostBudgets(simnet.Budget{})
	})
	return goodput
}

func TestGoodputReturnsAfterAFaultAtAHighLoad(t *testing.T) {
	t.Parallel()
	for seed := *firstScenarioSeed; seed < *firstScenarioSeed+*loadSeedCount; seed++ {
		c := loadCase{
			seed: seed, layout: loadLayouts[seed%uint64(len(loadLayouts))], fault: loadFaults[seed%uint64(len(loadFaults))],
			loadPercent: 70 + 10*int(seed%3),
		}
		t.Run(fmt.Sprintf("%d %s %s %d%%", seed, c.layout.name, c.fault.name, c.loadPercent), func(t *testing.T) {
			t.Parallel()
			if goodput := c.measureGoodput(t); goodput < minRecoveredGoodput {
				t.Errorf("seed %d: the goodput is %d/s from %s after the fault, expected at least %d/s",
					seed, goodput, recoveryTime, minRecoveredGoodput)
			}
		})
	}
}

func TestGoodputReturnsAfterOneOfThreeBusyHostsWasStarved(t *testing.T) {
	t.Parallel()
	const maxSeed = 40
	for seed := uint64(1); seed <= maxSeed; seed++ {
		c := loadCase{seed: seed, layout: threeHosts, fault: starvedHost, loadPercent: 90}
		if goodput := c.measureGoodput(t); goodput < minRecoveredGoodput {
			t.Errorf("seed %d: the goodput is %d/s, expected at least %d/s", seed, goodput, minRecoveredGoodput)
		}
	}
}

// At this seed, a host that has taken over the starved one's work has loop iterations that pass for pauses.
func TestFullHostDoesNotReplaceAStarvedOneInTheQuarantine(t *testing.T) {
	t.Parallel()
	c := loadCase{seed: 71, layout: threeHosts, fault: starvedHost, loadPercent: 90}
	if goodput := c.measureGoodput(t); goodput < minRecoveredGoodput {
		t.Errorf("the goodput is %d/s, expected at least %d/s", goodput, minRecoveredGoodput)
	}
}

// measureZoneOutage kills the brokers of a zone for downDuration. They have stored 20 s of messages by then, which the
// repair and the return copy. limitCapacity sets the load and the hosts' budgets.
func measureZoneOutage(
	t *testing.T, seed uint64, downDuration time.Duration, limitCapacity func(g *loadGenerator),
) (longestDelivery time.Duration, failedCount int) {
	configure := func(config *Config) {
		config.Seed = seed
		loadLayouts[0].configure(config)
	}
	runLoad(t, configure, faultLoadProfile, func(g *loadGenerator) {
		s, faultAt := g.sim, g.sim.world.Now()+20*time.Second
		limitCapacity(g)
		s.runFor(faultAt - s.world.Now())
		victims := slices.DeleteFunc(s.selectVictims(true), func(n *node) bool { return !n.isBroker() })
		s.world.Schedule(downDuration, crashNodes(false)(s, victims, 0))
		sample := g.measureFor(downDuration + 40*time.Second)
		longestDelivery, failedCount = slices.Max(sample.deliveryLatencies), sample.refusedCount+sample.unknownCount
		s.setHostBudgets(simnet.Budget{})
		g.stopAndDrain()
		s.waitUntilRepaired()
	})
	return longestDelivery, failedCount
}

// In the longest outage, a complete repair would exceed the capacity.
func TestZoneOfBrokersIsLostAndReturnsWithoutAPause(t *testing.T) {
	t.Parallel()
	for downDuration, loadPercent := range map[time.Duration]int{5 * time.Second: 70, 100 * time.Second: 80} {
		t.Run(downDuration.String(), func(t *testing.T) {
			t.Parallel()
			longest, failedCount := measureZoneOutage(t, *firstScenarioSeed, downDuration, func(g *loadGenerator) {
				g.publishesPerSecond = faultLoadRate
				g.limitCPUs(loadPercent)
			})
			if longest > failover.MaxPause || failedCount > 0 {
				t.Errorf("%d publishes failed and a delivery took %s, expected none and at most %s",
					failedCount, longest, failover.MaxPause)
			}
		})
	}
}

// capBrokerLinks sets a load that takes about three quarters of each link.
func capBrokerLinks(g *loadGenerator) { g.loadCappedBrokers(165_000) }

func (g *loadGenerator) loadCappedBrokers(bytesPerSecond int) {
	g.publishesPerSecond = faultLoadRate
	for _, n := range g.sim.selectNodes(wire.RoleBroker) {
		g.sim.world.SetBudget(n.info.Machine, simnet.Budget{BytesPerSecond: bytesPerSecond})
	}
}

// testZoneReturn runs measureZoneOutage for many seeds, none of which may pause or fail a publish.
func testZoneReturn(t *testing.T, downDuration time.Duration, limitCapacity func(g *loadGenerator)) {
	t.Parallel()
	const seedCount = 12
	for seed := *firstScenarioSeed; seed < *firstScenarioSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			longest, failedCount := measureZoneOutage(t, seed, downDuration, limitCapacity)
			if longest > failover.MaxPause || failedCount > 0 {
				t.Errorf("%d publishes failed and a delivery took %s, expected none and at most %s",
					failedCount, longest, failover.MaxPause)
			}
		})
	}
}

func TestZoneReturnsOnNearlyFullLinks(t *testing.T) {
	testZoneReturn(t, 12*time.Second, func(g *loadGenerator) { g.loadCappedBrokers(148_000) })
}

// The load alone takes about nine tenths of the mean link.
func TestZoneReturnsOnFullLinks(t *testing.T) {
	t.Parallel()
	const maxSeed = 12
	expectKnownPause(t, "DSN-1b", searchPause(t, maxSeed, func(t *testing.T, seed uint64) time.Duration {
		longest, _ := measureZoneOutage(t, seed, 12*time.Second, func(g *loadGenerator) { g.loadCappedBrokers(138_000) })
		return longest
	}))
}

func TestPartlyRepairedZoneReturnsOnCappedLinks(t *testing.T) {
	testZoneReturn(t, time.Minute, capBrokerLinks)
}

// Only a sixteenth of the live rate is copied whatever the delay, at which the refill would need over 6 minutes.
func TestRefillOfAZoneEndsUnderALoadOnCappedLinks(t *testing.T) {
	const timeout = 2 * time.Minute
	testLoad(t, loadLayouts[0].configure, faultLoadProfile, func(g *loadGenerator) {
		s := g.sim
		capBrokerLinks(g)
		s.runFor(20 * time.Second)
		victims := slices.DeleteFunc(s.selectVictims(true), func(n *node) bool { return !n.isBroker() })
		restart := crashNodes(false)(s, victims, 0)
		s.runFor(5 * time.Second)
		restart()
		startedAt := s.world.Now()
		isIncomplete := func(n *node) bool {
			statistics := n.engine.Broker.GetStatistics()
			return statistics.ReplicaCount < s.config.ShardCount/len(victims) || statistics.MissingBytes > 0
		}
		if !s.pollUntil(timeout, func() bool { return !slices.ContainsFunc(victims, isIncomplete) }) {
			s.abortf("the refill is incomplete after %s", timeout)
		}
		t.Logf("the refill took %s", s.world.Now()-startedAt)
		s.setHostBudgets(simnet.Budget{})
	})
}
