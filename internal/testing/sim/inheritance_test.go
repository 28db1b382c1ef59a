package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestCheckpointOutlivesTheLossOfAMajority(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		const topic = "city/1"
		f := &filterService{
			sim: s, filter: "city/#", checkpoint: "dispatch", cursor: cursors.NewFilterCursor(wire.AllShards),
			delivered: make(map[topicPosition]history.MessageID), gapCounts: make(map[wire.ShardID]int),
		}
		waitForDelivery := func(position wire.Position) {
			if !s.runUntil(livenessTimeout, func() bool { _, found := f.delivered[topicPosition{topic, position}]; return found }) {
				s.abortf("position %v was not delivered", position)
			}
		}
		f.deployInstances(1, wire.StartEarliest)
		waitForDelivery(s.mustPublish(s.clients[0], topic))
		instance := f.instances[0]
		instance.saveCheckpoint(instance.state, instance.cursor)
		s.runFor(time.Second)
		f.deployInstances(0, wire.StartEarliest)
		unread := s.mustPublish(s.clients[0], topic)
		s.runFor(time.Second)

		// The second loss makes the checkpoint pass through two generations.
		for round := range 1 + s.config.Seed%2 {
			members := s.listMembers()
			crashed := []*node{members[(s.config.Seed+round)%3], members[(s.config.Seed+round+1)%3]}
			if round > 0 {
				crashed = slices.DeleteFunc(members, func(n *node) bool { return n.engine.Broker.GetStatistics().MessageCount > 0 })
			}
			for _, n := range crashed {
				n.crash(false)
				n.start()
			}
			s.waitUntilRepaired()
			s.runFor(time.Second)
		}
		next := s.publishUntilAcknowledged(s.clients[0], topic)
		clear(f.delivered)
		f.deployInstances(1, wire.StartEarliest)
		waitForDelivery(next)
		if _, hasUnread := f.delivered[topicPosition{topic, unread}]; !hasUnread || len(f.delivered) != 2 || f.gapCounts[0] == 0 {
			s.abortf("the resume delivered %v with %d gap notices, expected the unread message, a notice and the new message", f.delivered, f.gapCounts[0])
		}
	})
}
