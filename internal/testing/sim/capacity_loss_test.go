package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

func (s *Simulation) capAllHosts(bytesPerSecond int) {
	for _, n := range s.nodes {
		s.world.SetBudget(n.info.Machine, simnet.Budget{BytesPerSecond: bytesPerSecond})
	}
}

// measureGoodput returns the acknowledgments per second, and fails if a broker is marked down meanwhile.
func (s *Simulation) measureGoodput(secondCount int) int {
	countAcknowledgments := func() (count int) {
		for _, n := range s.selectNodes(wire.RoleIngress) {
			count += int(n.engine.Ingress.GetStatistics().ResultCounts[wire.StatusAcknowledged])
		}
		return count
	}
	initialCount := countAcknowledgments()
	for range secondCount {
		s.runFor(time.Second)
		if slices.ContainsFunc(s.catalog.state.Brokers, func(broker control.Broker) bool { return broker.Down }) {
			s.abortf("the brokers are %+v, expected none to be down", s.catalog.state.Brokers)
		}
	}
	return (countAcknowledgments() - initialCount) / secondCount
}

func TestRestartedHostCatchesUpWithASmallShareOfACappedNetwork(t *testing.T) {
	const hostCount, capacityDivisor, shareDivisor, maxSecondCount = 4, 2, 3, 120
	configure := func(config *Config) {
		config.HostCount, config.BrokerCount, config.CombinedCount, config.GatewayCount = hostCount, hostCount, hostCount-1, 0
		config.ShardCount, config.TopicCount, config.ClientCount = 64, 64, hostCount
	}
	testScenario(t, configure, func(s *Simulation) {
		s.workload.isRunning = true
		s.publishEvenly(s.clients, 300*time.Millisecond, 2000)
		s.capAllHosts(0)
		s.runFor(time.Second)
		bytesPerSecond, restarted := s.world.GetTraffic().ByteCount/hostCount/capacityDivisor, s.nodes[hostCount-1]
		s.capAllHosts(bytesPerSecond)
		initialGoodput := s.measureGoodput(5)
		restarted.crash(false)
		s.runFor(2 * time.Second)
		restarted.start()
		// TCP gives new connections less than the established ones.
		s.world.SetBudget(restarted.info.Machine, simnet.Budget{BytesPerSecond: bytesPerSecond / shareDivisor})
		acknowledgedCount, secondCount := 0, 0
		for ; s.getStatus().UnderReplicatedShardCount > 0; secondCount++ {
			if secondCount == maxSecondCount {
				s.abortf("%d shards are under-replicated after %d s, expected none", s.getStatus().UnderReplicatedShardCount, secondCount)
			}
			acknowledgedCount += s.measureGoodput(1)
		}
		// Live replication has two thirds of the restarted host's share.
		goodput, minGoodput := acknowledgedCount/secondCount, initialGoodput/shareDivisor*2/3
		t.Logf("seed %d: goodput=%d/s for %d s, initialGoodput=%d/s", s.config.Seed, goodput, secondCount, initialGoodput)
		if goodput < minGoodput {
			s.abortf("goodput=%d/s during the repair, expected at least %d/s", goodput, minGoodput)
		}
		s.capAllHosts(0)
	})
}

func TestHostRestartsWhileTheWholeNetworkHasLostCapacity(t *testing.T) {
	// The network carries 1/capacityDivisor of the load's traffic.
	const hostCount, nodeCount, capacityDivisor = 4, 8, 4
	for _, trunkCount := range []int{0, 1} {
		configure := func(config *Config) {
			config.HostCount, config.TrunkCount = hostCount, trunkCount
			config.BrokerCount, config.CombinedCount, config.GatewayCount = nodeCount, nodeCount, 0
			config.ShardCount, config.TopicCount, config.ClientCount = 64, 64, nodeCount
		}
		t.Run(fmt.Sprintf("trunks=%d", trunkCount), func(t *testing.T) {
			testScenario(t, configure, func(s *Simulation) {
				for index, topic := range s.topics {
					s.clients[(index+1)%nodeCount].subscribeAndWait(subscribeRequest{topic: topic})
				}
				s.workload.isRunning = true
				s.publishEvenly(s.clients, 250*time.Millisecond, 3000)
				// Traffic is counted from the first budget on.
				s.capAllHosts(0)
				capacity := s.measureGoodput(1) / capacityDivisor
				s.capAllHosts(s.world.GetTraffic().ByteCount / hostCount / capacityDivisor)
				s.measureGoodput(8)
				restart := s.crashHost(s.nodes[hostCount-1], false)
				s.runFor(2 * time.Second)
				restart()
				s.measureGoodput(10)
				// Heartbeats and the copy of the restarted host's replicas take a part of the capacity.
				goodput := s.measureGoodput(10)
				t.Logf("seed %d: goodput=%d/s, capacity=%d/s", s.config.Seed, goodput, capacity)
				if goodput < capacity/3 {
					s.abortf("goodput=%d/s, expected at least a third of capacity=%d/s", goodput, capacity)
				}
				s.capAllHosts(0)
			})
		})
	}
}
