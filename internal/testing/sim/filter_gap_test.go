package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

// shortRead is a subscription whose application stops after one message.
type shortRead struct {
	cursor                 *cursors.FilterCursor
	messageCount, gapCount int
}

func handleShortReadEvent(event clientcore.Event) {
	read, _ := event.Context.(*shortRead)
	switch {
	case read == nil || read.messageCount > 0:
	case event.Kind == clientcore.EventMessage:
		read.messageCount++
		read.cursor.Advance(event.Span)
	case event.Kind == clientcore.EventGap:
		read.gapCount++
		fallthrough
	default:
		read.cursor.AdvanceAll(event.Content)
	}
}

func TestFilterThatResumesAmongPurgedMessagesGetsOneNotice(t *testing.T) {
	const survivorCount = 4
	testScenario(t, func(config *Config) { config.ShardCount = 1 }, func(s *Simulation) {
		reader := &client{sim: s, process: s.world.StartProcess("reader")}
		reader.sockets.process, reader.process.Machine = reader.process, reader
		reader.core = clientcore.New(clientcore.Config{
			Driver: &reader.sockets, HandleEvent: handleShortReadEvent, Random: s.random, Servers: listAddresses(s.selectNodes(wire.RoleEgress)...),
		})
		for range survivorCount {
			s.mustPublish(s.clients[0], "ride/location")
			s.mustPublish(s.clients[0], "ride/status")
		}
		leader := s.findLeader(0)
		leader.process.Call(func() {
			leader.engine.Broker.ProposePurge(0, &wire.PurgeCommand{Filter: []byte("ride/location")}, func(wire.Status, wire.PurgeResult) {})
		})
		s.runFor(2 * time.Second)
		for _, checkpoint := range []string{"", "dispatch"} {
			read := &shortRead{}
			for index := range survivorCount {
				if read.messageCount = 0; index == 0 || checkpoint != "" {
					read.cursor = cursors.NewFilterCursor(wire.AllShards)
				}
				var state *clientcore.Subscription
				reader.process.Call(func() {
					state, _ = reader.core.SubscribeFilter("ride/+", wire.StartEarliest, checkpoint, read.cursor.Clone(), read)
				})
				s.runFor(time.Second)
				if read.messageCount != 1 || read.gapCount != 1 {
					s.abortf("subscription %d with checkpoint %q: %d messages, and %d notices so far, expected 1 and 1", index, checkpoint, read.messageCount, read.gapCount)
				}
				if checkpoint != "" {
					reader.saveCheckpoint(state, read.cursor)
				}
				reader.process.Call(func() { reader.core.Unsubscribe(state) })
				s.runFor(time.Second)
			}
		}
	})
}

func TestCheckpointBehindTheWindowHasAGapOnlyWhereItsMessageExpired(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount, config.Retention = 8, 4*time.Second }, func(s *Simulation) {
		service := &filterService{
			sim: s, filter: "ride/+", checkpoint: "dispatch", cursor: cursors.NewFilterCursor(wire.AllShards), gapCounts: make(map[wire.ShardID]int),
		}
		service.deployInstances(1, wire.StartEarliest)
		s.runFor(time.Second)
		instance := service.instances[0]
		instance.saveCheckpoint(instance.state, instance.cursor)
		s.runFor(time.Second)
		instance.process.Kill()
		clear(service.gapCounts)
		for index := range 40 {
			s.mustPublish(s.clients[0], fmt.Sprint("other/", index))
		}
		s.mustPublish(s.clients[0], "ride/1")
		s.runFor(4 * s.config.Retention)
		service.deployInstances(1, wire.StartEarliest)
		s.runFor(time.Second)
		shard := wire.HashToShard([]byte("ride/1"), s.config.ShardCount)
		if len(service.gapCounts) != 1 || service.gapCounts[shard] != 1 {
			s.abortf("gapCounts = %v, expected one for shard %d", service.gapCounts, shard)
		}
	})
}

// Each round purges all topics. Most of their messages have been received by then, and in some rounds a paused reader
// or a failed node leaves a few unread.
func TestFilterGetsExactNoticesForPurgesWhileNodesFail(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 4 }, func(s *Simulation) {
		// The group's service supplies the workload and the purges.
		g := newGroupService(s)
		g.checkGapsExactly()
		f := &filterService{
			sim: s, filter: "job/+", cursor: cursors.NewFilterCursor(wire.AllShards),
			delivered: make(map[topicPosition]history.MessageID), gapCounts: make(map[wire.ShardID]int),
		}
		noticedShards := make(map[wire.ShardID]bool)
		f.checkGap = func(shard wire.ShardID, _ wire.GapReason) { noticedShards[shard] = true }
		f.deployInstances(1, wire.StartEarliest)
		for range 6 {
			s.waitUntilRepaired()
			g.startPublishing(func() time.Duration { return 10 * time.Millisecond })
			s.runFor(300 * time.Millisecond)
			g.isPublishing = false
			s.pollUntil(3*wire.MaxRetryAge, func() bool { return g.pendingCount == 0 })
			reader, isPaused := f.instances[0], s.random.IntN(3) == 0
			if isPaused {
				reader.sockets.addReadPause(1)
				reader.process.ResetConnections(1)
			}
			g.publish("job/0")
			s.pollUntil(3*wire.MaxRetryAge, func() bool { return g.pendingCount == 0 })
			for index := range groupTopicCount {
				g.purge(fmt.Sprint("job/", index))
			}
			s.runFor(s.world.DrawDuration(20 * time.Millisecond))
			failed := chooseOne(s.random, s.selectNodes(chooseOne(s.random, wire.RoleBroker, wire.RoleEgress))...)
			failed.crash(s.random.IntN(2) == 0)
			s.runFor(2 * time.Second)
			if failed.start(); isPaused {
				reader.sockets.addReadPause(-1)
			}
			s.runFor(5 * time.Second)
			missedShards := make(map[wire.ShardID]bool)
			for _, key := range g.acknowledged {
				if _, isDelivered := f.delivered[key]; !isDelivered {
					missedShards[s.findShard([]byte(key.topic))] = true
				}
			}
			if !maps.Equal(noticedShards, missedShards) {
				s.abortf("the shards with a notice are %v, expected %v", noticedShards, missedShards)
			}
			clear(noticedShards)
			g.acknowledged = nil
		}
	})
}
