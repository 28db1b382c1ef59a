package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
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
		if status := s.getStatus(); z.hasRepair && status.UnderReplicatedShardCount == status.ShardCount {
			t.Errorf("seed %d: none of %d shards was repaired, expected some", seed, status.ShardCount)
		}
		g.expectNoFailedPublish()
		s.setHostBudgets(simnet.Budget{})
	})
	return longest
}

func TestRepairOfAZoneOverloadsNoSurvivor(t *testing.T) {
	t.Parallel()
	expectNoPause(t, searchPause(t, maxLoadSeed, zoneLoss{hasRepair: true}.measureLongestDelivery))
}

func expectNoPause(t *testing.T, longest time.Duration) {
	t.Helper()
	if longest > failover.MaxPause {
		t.Errorf("a delivery took %s, expected at most %s", longest, failover.MaxPause)
	}
}

// Each shard of the slow survivor needs it for a majority. Its backlog is less than a second of work.
func TestBrieflySlowSurvivorOfAZoneLossKeepsThePauseLimit(t *testing.T) {
	t.Parallel()
	loss := zoneLoss{slowDuration: 2 * time.Second}
	expectNoPause(t, searchPause(t, maxLoadSeed, loss.measureLongestDelivery))
}

// manyGroupsWorker describes a member of one group for each of filters.
type manyGroupsWorker struct {
	namePrefix string
	filters    []string
	gateways   []*node
	// batchSize is 0 for a worker that grants no credit.
	batchSize int
	// handleMessage may be nil.
	handleMessage func(groupIndex int, message *wire.GroupMessage)
}

// startGroupWorker acknowledges every message at once.
func (s *Simulation) startGroupWorker(w manyGroupsWorker) (worker *client) {
	var batch clientcore.GroupBatch
	members := make([]*clientcore.Subscription, len(w.filters))
	worker = s.newUncheckedClient(func(event clientcore.Event) {
		if event.Kind != clientcore.EventGroupMessage {
			return
		}
		worker.process.Call(func() {
			now, member := worker.process.Clock.Now, members[event.Context.(int)]
			for worker.core.TakeBatch(now, member, max(w.batchSize, 1), &batch) {
				for index := 0; w.handleMessage != nil && index < len(batch.Messages); index++ {
					w.handleMessage(event.Context.(int), &batch.Messages[index])
				}
				worker.core.FinishBatch(now, member, &batch, wire.GroupAcknowledged, 0)
			}
			worker.core.FlushResults(member)
		})
	}, w.gateways...)
	worker.process.Call(func() {
		for index, filter := range w.filters {
			request := wire.JoinGroup{
				Filter: filter, Name: fmt.Sprint(w.namePrefix, index), TimeoutMillis: 60_000,
				MaxAttemptCount: wire.DefaultMaxAttemptCount,
			}
			var err error
			if members[index], err = worker.core.JoinGroup(request, index); err != nil {
				s.failf("join group %d: %v", index, err)
			} else if w.batchSize > 0 {
				worker.core.GrantCredit(members[index], w.batchSize, 1)
			}
		}
	})
	return worker
}

// measureHostReturn returns the longest delivery to a service after the return of one of three hosts. It returns 0
// unless the survivors have carried the load without that host.
func measureHostReturn(t *testing.T, seed uint64, minKibibyteCost time.Duration) (longest time.Duration) {
	// The collapse needs survivors near their capacity, so the seeds vary the cost.
	kibibyteCost := minKibibyteCost + time.Duration(seed%4)*100*time.Microsecond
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
			s.startGroupWorker(manyGroupsWorker{filters: filters, gateways: s.selectNodes(wire.RoleEgress)})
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
		longest = slices.Max(g.measureFor(20 * time.Second).deliveryLatencies)
	})
	return longest
}

func searchHostReturnPause(t *testing.T, minKibibyteCost time.Duration) time.Duration {
	return searchPause(t, maxLoadSeed, func(t *testing.T, seed uint64) time.Duration {
		return measureHostReturn(t, seed, minKibibyteCost)
	})
}

func TestReturnOfAHostKeepsThePauseLimitOfBusySurvivors(t *testing.T) {
	t.Parallel()
	longest := searchHostReturnPause(t, 1300*time.Microsecond)
	if expectNoPause(t, longest); longest == 0 {
		t.Error("the survivors carried the load in no run, expected at least one")
	}
}

// The survivors use 97 to 100% of their CPU time before the return.
func TestReturnOfAHostKeepsThePauseLimitOfSaturatedSurvivors(t *testing.T) {
	t.Parallel()
	expectKnownPause(t, "LIM-8", searchHostReturnPause(t, 2100*time.Microsecond))
}
