package sim

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/dev/history"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// A group and a filter have read all but one message at the shutdown. With an even seed, that one then expires.
func TestRestartCostsAScanOnlyOfTheShardWithAnUnreadMessage(t *testing.T) {
	const shardCount, maxScanCount = 32, 12
	first, last := *firstScenarioSeed, *firstScenarioSeed+2*(*scenarioSeedCount)-1
	testScenarioSeeds(t, first, last, func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.ShardCount, config.Retention = shardCount, time.Minute
	}, func(s *Simulation) {
		g := newGroupService(s)
		f := &filterService{
			sim: s, filter: "job/+", cursor: cursors.NewFilterCursor(wire.AllShards),
			delivered: make(map[topicPosition]history.MessageID), gapCounts: make(map[wire.ShardID]int),
		}
		lostShards := make(map[wire.ShardID]int)
		f.checkGap = func(shard wire.ShardID, reason wire.GapReason) {
			if reason != wire.GapRestart {
				lostShards[shard]++
			}
		}
		f.deployInstances(1, wire.StartEarliest)
		w := g.startConfirmedWorker()
		for index := range groupTopicCount {
			g.publish(fmt.Sprint("job/", index))
		}
		g.finish()
		s.runFor(time.Second)
		w.stop()
		s.runFor(time.Second)
		f.deployInstances(0, wire.StartEarliest)
		g.publish("job/0")
		s.runFor(time.Second)
		s.shutDown()
		s.startAndWait()
		s.runFor(2 * time.Second)

		expected := make(map[wire.ShardID]int)
		if s.config.Seed%2 == 0 {
			s.runFor(2 * s.config.Retention)
			expected[s.findShard([]byte("job/0"))] = 1
		}
		f.deployInstances(1, wire.StartEarliest)
		g.startConfirmedWorker()
		s.runFor(2 * time.Second)
		g.finish()
		if missing, found := f.findMissing(g.acknowledged); found {
			s.abortf("the filter has missed %v without a gap notice", missing)
		}
		if !maps.Equal(g.gapCounts, expected) || !maps.Equal(lostShards, expected) {
			s.abortf("the notices by shard are %v for the group and %v for the filter, expected %v",
				g.gapCounts, lostShards, expected)
		}
		var scanCount uint64
		for _, gateway := range s.selectNodes(wire.RoleEgress) {
			scanCount += gateway.engine.Filters.GetStatistics().ScanCount
		}
		if scanCount > maxScanCount {
			s.abortf("the two readers have made %d scans of %d shards, expected at most %d",
				scanCount, shardCount, maxScanCount)
		}
	})
}

// The readers return as soon as they can, which is while the shards inherit their retained messages.
func TestReadersThatReturnDuringARestartScanNoShard(t *testing.T) {
	const shardCount = 32
	testScenarioSeeds(t, *firstScenarioSeed, *firstScenarioSeed+*scenarioSeedCount-1, func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.ShardCount, config.Retention = shardCount, 10*time.Minute
	}, func(s *Simulation) {
		g := newGroupService(s)
		f := &filterService{
			sim: s, filter: "job/+", cursor: cursors.NewFilterCursor(wire.AllShards),
			delivered: make(map[topicPosition]history.MessageID), gapCounts: make(map[wire.ShardID]int),
		}
		f.checkGap = func(shard wire.ShardID, reason wire.GapReason) {
			if reason != wire.GapRestart {
				s.failf("shard %d has the gap %s, expected none", shard, reason)
			}
		}
		f.deployInstances(1, wire.StartEarliest)
		g.startConfirmedWorker()
		publishJobs := func() {
			for index := range groupTopicCount {
				g.publish(fmt.Sprint("job/", index))
			}
			g.finish()
			s.runFor(time.Second)
			if missing, found := f.findMissing(g.acknowledged); found {
				s.abortf("the filter has missed %v", missing)
			}
		}
		publishJobs()
		for index := range 4 * shardCount {
			s.setRetained(fmt.Sprint("state/", index), strings.Repeat("x", 64<<10))
		}
		s.runFor(6 * time.Second)
		s.shutDown()
		s.setHostBudgets(simnet.Budget{BytesPerSecond: 100 * megabit})
		s.startAndWait()
		s.runFor(5 * time.Second)
		var scanCount uint64
		for _, gateway := range s.selectNodes(wire.RoleEgress) {
			scanCount += gateway.engine.Filters.GetStatistics().ScanCount
		}
		if scanCount > 0 {
			s.abortf("the two readers have made %d scans, expected 0", scanCount)
		}
		publishJobs()
	})
}
