package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// With five replicas, the leader and the head of a chain are no majority, so neither head knows of the commit.
func TestHeadsOfBothChainsKeepAMessageThatOnlyTheFailedReplicasHadApplied(t *testing.T) {
	// The secondary chain gets a message of this size at once.
	const payloadBytes = 40 << 10
	testScenario(t, func(config *Config) { config.BrokerCount, config.ReplicaCount = 5, 5 }, func(s *Simulation) {
		c, topic := s.clients[0], s.topics[0]
		first := s.mustPublish(c, topic)
		s.runFor(5 * time.Second)
		last, err := c.publishAndWait(topic, payloadBytes)
		if err != nil {
			s.abortf("publish: %v", err)
		}
		s.runFor(5 * time.Millisecond)
		route := s.getGateway(0).engine.Routes.GetRoute(0)
		crashed := slices.DeleteFunc(s.listMembers(), func(n *node) bool {
			return n.info.ID != route.Leader && !slices.Contains(route.CommitPoints, n.info.ID)
		})
		for _, n := range crashed {
			n.crash(false)
		}
		for _, n := range crashed {
			n.start()
		}
		s.runFor(time.Second)
		s.waitUntilRepaired()
		next := s.publishUntilAcknowledged(c, topic)
		before := s.checker.GetReport()
		s.waitForCursor(s.clients[1].subscribe(subscribeRequest{topic: topic, start: wire.StartAfter, after: first}), next, 10*time.Second)
		if count := s.checker.GetReport().DeliveredCount - before.DeliveredCount; count != 2 || next.Epoch == last.Epoch {
			s.abortf("a resume received %d messages, expected %s and the new generation's %s", count, last, next)
		}
	})
}
