package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestReportsDuringAPlacementKeepTheBrokersUp(t *testing.T) {
	c := newTestCluster(t, 6, 3)
	c.controller.options.RunUnlocked = func(compute func()) {
		compute()
		if !c.getView().hasPendingTargets {
			t.Error("a view during the placement takes the targets for final")
		}
		for range 2 * SilenceTimeout / PlanInterval {
			c.now += PlanInterval
			for _, broker := range c.brokers[1:] {
				c.controller.HandleReport(c.now, c.controller.observations[broker.Info.ID].report)
			}
		}
	}
	c.kill(c.brokers[0])
	c.run(time.Minute)
	for _, broker := range c.state.Brokers {
		checkEqual(t, broker.Info.Name+" is down", broker.Down, broker.Info.ID == c.brokers[0].Info.ID)
	}
	checkEqual(t, "shards on the dead broker", c.countShardsOn(1, c.brokers[0]), 0)
}

// BenchmarkLivenessAfterTheLossOfAZone times the part of each Plan that reads the lists of unlinked brokers.
func BenchmarkLivenessAfterTheLossOfAZone(b *testing.B) {
	const brokerCount, brokersPerHost, zoneCount = 4000, 4, 3
	state := NewState(wire.Cluster{ID: 1, ShardCount: MaxShardCount, ReplicaCount: 3}, 3)
	var live, dead []wire.NodeID
	for index := range brokerCount {
		id, hostIndex := wire.NodeID(index+1), index/brokersPerHost
		info := wire.NodeInfo{ID: id, Name: fmt.Sprintf("broker-%04d", index), Machine: fmt.Sprint("host-", hostIndex)}
		state.Brokers = append(state.Brokers, Broker{Info: info})
		if hostIndex%zoneCount == 0 {
			dead = append(dead, id)
		} else {
			live = append(live, id)
		}
	}
	controller, now := NewController(NewDefaultOptions(), 0, testStartUnix), time.Duration(0)
	for now < DefaultRepairDelay {
		now += PlanInterval
		for _, id := range live {
			controller.HandleReport(now, assignment.Report{Node: id, HeardBrokers: live, UnlinkedBrokers: dead})
		}
	}
	for b.Loop() {
		if change := controller.planLiveness(now, state); change == nil || len(change.Brokers) != len(dead) {
			b.Fatalf("expected a change that marks %d brokers as down", len(dead))
		}
	}
}
