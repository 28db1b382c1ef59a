package catalog

import (
	"testing"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

func TestOldVotersOfARebuiltCatalogCommitNothing(t *testing.T) {
	c := newTestCluster(t, 5)
	network, lost, kept := newTestNetwork(c.brokers...), c.brokers[:3], c.brokers[3:]
	c.startAll(c.brokers)
	kept[0].waitForVoters("broker-0", "broker-1", "broker-2", "broker-3", "broker-4")
	for _, broker := range c.brokers {
		broker.waitUntilReady()
	}
	for _, broker := range lost {
		broker.kill()
	}
	waitUntil(t, func() error { return kept[0].rebuildCatalog(t.Context(), "broker-0", "broker-1", "broker-2") })
	for _, broker := range lost {
		for _, other := range kept {
			network.breakLink(broker, other)
		}
	}
	for _, broker := range lost {
		broker.start()
	}
	lost[0].runQuery(query{Operation: operationBan, Subject: "eve"})
	epoch := lost[0].getIdentity().Epoch
	knownbug.Expect(t, "ADM-2b", epoch == 0, "the catalog of epoch %d has committed a change", epoch)
}
