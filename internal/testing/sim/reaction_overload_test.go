package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// The clusters of this file have the capacity for their load, until they react to a fault.

func (s *Simulation) setCPUBudgets(kibibyteCost time.Duration, nodes ...*node) {
	for _, n := range nodes {
		s.world.SetBudget(n.info.Machine, simnet.Budget{KibibyteCost: kibibyteCost, MaxReadBytes: hostBudget.MaxReadBytes})
	}
}

// zoneLoss describes the kill of one of three zones, whose brokers use about three quarters of their CPU time.
type zoneLoss struct {
	hasRepair bool
	// slowDuration is the time after the kill for which one survivor's work takes twice as long.
	slowDuration time.Duration
}

func (z zoneLoss) measureLongestDelivery(t *testing.T, seed uint64) (longest time.Duration) {
	const brokerCount, gatewayCount, kibibyteCost = 9, 2, 3 * time.Millisecond
	configure := func(config *Config) {
		config.Seed = seed
		config.HostCount, config.ZoneCount, config.ShardCount = brokerCount+gatewayCount, 3, 8*brokerCount
		config.BrokerCount, config.GatewayCount = brokerCount, gatewayCount
		// The repair starts within the measurement.
		config.Controller.MassFailureDelay = config.Controller.RepairDelay
		if !z.hasRepair {
			config.Controller.RepairDelay, config.Controller.MassFailureDelay = time.Hour, time.Hour
		}
	}
	runLoad(t, configure, loadProfile{clientCount: 8, topicsPerClient: 100, payloadBytes: 200}, func(g *loadGenerator) {
		s, brokers := g.sim, g.sim.selectNodes(wire.RoleBroker)
		s.setCPUBudgets(kibibyteCost, brokers...)
		g.publishesPerSecond = 2000
		s.runFor(4 * time.Second)
		for _, n := range brokers {
			if n.info.Zone == brokers[0].info.Zone {
				n.crash(false)
			}
		}
		if z.slowDuration > 0 {
			s.setCPUBudgets(2*kibibyteCost, brokers[1])
			s.world.Schedule(z.slowDuration, func() { s.setCPUBudgets(kibibyteCost, brokers[1]) })
		}
		longest = slices.Max(g.measureFor(12 * time.Second).deliveryLatencies)
		s.setHostBudgets(simnet.Budget{})
	})
	return longest
}

func TestRepairOfAZoneOverloadsNoSurvivor(t *testing.T) {
	t.Parallel()
	longest := searchPause(t, maxLoadSeed, zoneLoss{hasRepair: true}.measureLongestDelivery)
	if longest > failover.MaxPause {
		t.Errorf("a delivery took %s, expected at most %s", longest, failover.MaxPause)
	}
}

// Each shard of the slow survivor needs it for a majority. Its backlog is less than a second of work.
func TestBrieflySlowSurvivorOfAZoneLossKeepsThePauseLimit(t *testing.T) {
	t.Parallel()
	loss := zoneLoss{slowDuration: 2 * time.Second}
	expectKnownPause(t, "DSN-4", searchPause(t, maxLoadSeed, loss.measureLongestDelivery))
}

// Each slow host has the capacity for the few shards that it shares with the other.
func TestTwoSlowHostsInDifferentZonesKeepThePauseLimit(t *testing.T) {
	t.Parallel()
	expectKnownPause(t, "DSN-2", searchPause(t, maxLoadSeed, func(t *testing.T, seed uint64) (longest time.Duration) {
		testTwoSlowHosts(t, seed, otherZoneHostIndex, func(g *loadGenerator, _ time.Duration) {
			longest = slices.Max(g.measureFor(16 * time.Second).deliveryLatencies)
			g.sim.setHostBudgets(simnet.Budget{})
		})
		return longest
	}))
}

// startGroupWorker joins the group of each of filters, and acknowledges every message at once.
func (s *Simulation) startGroupWorker(filters []string) {
	var worker *client
	var batch clientcore.GroupBatch
	members := make([]*clientcore.Subscription, len(filters))
	worker = s.newUncheckedClient(func(event clientcore.Event) {
		if event.Kind != clientcore.EventGroupMessage {
			return
		}
		worker.process.Call(func() {
			now, member := worker.process.Clock.Now, members[event.Context.(int)]
			for worker.core.TakeBatch(now, member, 1, &batch) {
				worker.core.FinishBatch(now, member, &batch, wire.GroupAcknowledged, 0)
			}
		})
	}, s.selectNodes(wire.RoleEgress)...)
	worker.process.Call(func() {
		for index, filter := range filters {
			request := wire.JoinGroup{
				Filter: filter, Name: fmt.Sprint(index), TimeoutMillis: 60_000, MaxAttemptCount: wire.DefaultMaxAttemptCount,
			}
			var err error
			if members[index], err = worker.core.JoinGroup(request, index); err != nil {
				s.failf("join group %d: %v", index, err)
			}
		}
	})
}

// measureHostReturn returns the longest delivery to a service after the return of one of three hosts. It returns 0
// unless the survivors have carried the load without that host, and one of them was degraded afterwards.
func measureHostReturn(t *testing.T, seed uint64) (longest time.Duration) {
	// The collapse needs survivors near their capacity, so the seeds vary the cost.
	kibibyteCost := time.Duration(2100+100*(seed%4)) * time.Microsecond
	const groupCount, workerCount = 200, 3
	configure := func(config *Config) {
		config.Seed, config.ShardCount = seed, 24
		config.HostCount, config.BrokerCount, config.CombinedCount, config.GatewayCount = 3, 3, 3, 0
	}
	profile := loadProfile{clientCount: 3, topicsPerClient: 30, payloadBytes: 200, canMove: true}
	runLoad(t, configure, profile, func(g *loadGenerator) {
		s := g.sim
		var filters []string
		for index := range groupCount {
			topics := g.clients[index%len(g.clients)].topics
			filters = append(filters, string(topics[index/len(g.clients)%len(topics)]))
		}
		for range workerCount {
			s.startGroupWorker(filters)
		}
		s.runFor(3 * time.Second)
		g.publishesPerSecond = 300
		s.nodes[0].crash(false)
		s.runFor(6 * time.Second)
		s.setCPUBudgets(kibibyteCost, s.nodes...)
		defer s.setHostBudgets(simnet.Budget{})
		if slices.Max(g.measureFor(6*time.Second).deliveryLatencies) > failover.MaxPause {
			return
		}
		s.nodes[0].start()
		isDegraded := func(n *node) bool { return n.engine.Health.GetStatus().State == health.Degraded }
		if s.pollUntil(15*time.Second, func() bool { return slices.ContainsFunc(s.nodes[1:], isDegraded) }) {
			s.runFor(10 * time.Second)
			longest = slices.Max(g.sample.deliveryLatencies)
		}
	})
	return longest
}

func TestReturnOfAHostKeepsThePauseLimitOfBusySurvivors(t *testing.T) {
	t.Parallel()
	expectKnownPause(t, "LIM-8", searchPause(t, 2*maxLoadSeed, measureHostReturn))
}
