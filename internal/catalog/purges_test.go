package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
)

func TestRecordedPurgeNamesAnUnreachableBrokerAndReachesItLater(t *testing.T) {
	c := newTestCluster(t, 3)
	network, leader, isolated := newTestNetwork(c.brokers...), c.brokers[0], c.brokers[2]
	c.startAll(c.brokers)
	leader.waitForVoters("broker-0", "broker-1", "broker-2")
	isolated.waitUntilReady()
	entry := assignment.PurgeEntry{Shard: 1, Generation: leader.getState().Shards[1].Generation, Index: 7}
	recordPurge := func(entry assignment.PurgeEntry) (confirmation PurgeConfirmation) {
		waitUntil(t, func() (err error) {
			confirmation, err = leader.RecordPurge(t.Context(), "trip", []assignment.PurgeEntry{entry})
			return err
		})
		return confirmation
	}
	if outdated := recordPurge(assignment.PurgeEntry{Shard: 1, Generation: 1}).OutdatedShards; len(outdated) != 1 {
		t.Fatalf("the outdated shards are %v, expected shard 1", outdated)
	}
	network.breakLink(isolated, leader)
	network.breakLink(isolated, c.brokers[1])
	if names := recordPurge(entry).UnconfirmedBrokers; !slices.Contains(names, "broker-2") {
		t.Fatalf("the unconfirmed brokers are %q, expected broker-2", names)
	}
	waitForPurgeCount := func(broker *testNode, expected int) {
		waitUntil(t, func() error {
			if purges := c.world.GetTable(broker.config.Self.ID).Purges; len(purges) != expected {
				return fmt.Errorf("the table of %s has the purges %v, expected %d", broker.config.Self.Name, purges, expected)
			}
			return nil
		})
	}
	waitForPurgeCount(c.brokers[1], 1)
	network.repairLinks()
	waitForPurgeCount(c.brokers[1], 0)
}
