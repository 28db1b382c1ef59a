package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestProposalThatFollowsTheFinalizationIsAppliedByAnUpgradedShard(t *testing.T) {
	const shardCount = 6
	f := newFixture(t, shardCount, Config{}, func(f *fixture) { f.finalizedVersion = wire.MinPeerProtocolVersion })
	leaderReplica := f.brokers[f.routes[0].Leader-1].broker.shards[0]
	proposal := wire.Propose{Generation: 1, Command: wire.AppendTouchCommand(nil, []byte("trip/1"))}
	for version := wire.MinPeerProtocolVersion; version <= wire.PeerProtocolVersion; version++ {
		// Only the gateway knows, and the leader reads the announcement and the proposal in one iteration.
		proposal.Cookie++
		f.gateway.Call(func() { f.gateway.links.Finalize(version) })
		f.send(f.gateway, f.routes[0].Leader, &proposal)
		if status, actual := f.results[proposal.Cookie], leaderReplica.state.GetVersion(); status != wire.StatusAcknowledged || actual != version {
			t.Errorf("the proposal has status %v at shard version %d, expected acknowledged at %d", status, actual, version)
		}
	}

	f.run(2 * time.Second)
	for index, n := range f.brokers {
		if count := n.broker.BuildUpgradeReport().PendingReplicaCount; count != 0 {
			t.Errorf("broker %d has not upgraded %d of %d replicas", index+1, count, shardCount)
		}
	}
}
