package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// cutCommitPoint drops the packets from shard 0's commit point to a publisher's gateway, and returns the longest
// time from a publish to its acknowledgment.
func (s *Simulation) cutCommitPoint() (longest time.Duration) {
	// TCP sends no new data after a retransmission timeout without acknowledgments, which simnet does not model.
	const period, retransmissionTimeout = 10 * time.Millisecond, 200 * time.Millisecond
	gateway := s.getGateway(0)
	publisher := s.addClient(gateway)
	s.addClient(s.getGateway(1)).subscribeAndWait(subscribeRequest{topic: s.topics[0]})
	publishFor := func(duration time.Duration) {
		for range duration / period {
			publishedAt := s.world.Now()
			publisher.publish(s.topics[0], 100, func(_ wire.Position, err error) {
				if err != nil {
					s.failf("the publish at %s failed: %v", publishedAt, err)
				}
				longest = max(longest, s.world.Now()-publishedAt)
			})
			s.runFor(period)
		}
	}
	publishFor(time.Second + s.world.DrawDuration(time.Second))
	commitPointID := gateway.engine.Routes.GetRoute(0).CommitPoints[0]
	followers := s.listMembers()[1:]
	index := slices.IndexFunc(followers, func(n *node) bool { return n.info.ID == commitPointID })
	if index < 0 {
		s.abortf("commit point %d is no follower of shard 0", commitPointID)
	}
	commitPoint := followers[index]
	healOutput := s.blockTraffic(listAddresses(commitPoint), listAddresses(gateway), true)
	publishFor(retransmissionTimeout)
	healInput := s.blockTraffic(listAddresses(gateway), listAddresses(commitPoint), true)
	publishFor(4 * time.Second)
	healOutput()
	healInput()
	publishFor(time.Second)
	return longest
}

// PAU-11 showed if the gateway's session times out before the commit point's, which is so for half of the seeds.
func TestAcknowledgmentsAfterACutFromTheCommitPoint(t *testing.T) {
	const seedCount = 6
	t.Parallel()
	for _, shape := range []struct{ replicaCount, brokerCount int }{{3, 4}, {5, 18}} {
		t.Run(fmt.Sprint("brokers=", shape.brokerCount), func(t *testing.T) {
			t.Parallel()
			configure := func(config *Config) {
				config.ReplicaCount, config.BrokerCount = shape.replicaCount, shape.brokerCount
				config.ClientCount, config.TopicCount, config.MaxPause = 0, 1, failover.MaxPause
			}
			var longest time.Duration
			for seed := range uint64(seedCount) {
				measurePause(t, seed+1, configure, func(s *Simulation) { longest = max(longest, s.cutCommitPoint()) })
			}
			if longest > failover.MaxPause {
				t.Errorf("an acknowledgment took %s, expected at most %s", longest, failover.MaxPause)
			}
		})
	}
}
