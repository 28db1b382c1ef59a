package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestProposalThatFollowsTheFinalizationIsAppliedByAnUpgradedShard(t *testing.T) {
	const shardCount = 6
	f := newFixture(t, shardCount, Config{}, func(f *fixture) { f.isUpgrading = true })
	command := wire.RecordCommand{Operation: wire.RecordFindPastEnd, Key: []byte("trip/+")}
	proposal := wire.Propose{Generation: 1, Cookie: 1, Command: command.Append(nil)}
	f.send(f.gateway, f.routes[0].Leader, &proposal)

	// Only the gateway knows, and the leader reads the announcement and the proposal in one iteration.
	proposal.Cookie = 2
	f.gateway.Call(f.gateway.links.Finalize)
	f.send(f.gateway, f.routes[0].Leader, &proposal)
	if f.results[1] != wire.StatusInvalid || f.results[2] != wire.StatusAcknowledged {
		t.Errorf("statuses of a new operation are %v before the finalization and %v after it, expected invalid and acknowledged", f.results[1], f.results[2])
	}

	f.run(2 * time.Second)
	for index, n := range f.brokers {
		if count := n.broker.BuildUpgradeReport().PendingReplicaCount; count != 0 {
			t.Errorf("broker %d has not upgraded %d of %d replicas", index+1, count, shardCount)
		}
	}
}
