package catalog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

func TestOldVotersOfARebuiltCatalogRecreateNothingUntilTheyFindIt(t *testing.T) {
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
	c.startAll(lost)
	isWaiting := func(text string) bool { return strings.Contains(text, "re-created once broker-3, broker-4 return") }
	lost[0].waitForStatus(func(status *control.Status) bool {
		return status.Catalog.Available && slices.ContainsFunc(status.Problems, isWaiting)
	})
	// Without the wait, the re-creation follows within a second and one plan.
	time.Sleep(time.Second + 2*control.PlanInterval)
	if count := lost[0].countRecreatedShards(); count > 0 {
		t.Fatalf("the old catalog has re-created %d shards", count)
	}
	network.repairLinks()
	for _, broker := range c.brokers {
		broker.waitUntilReady()
		if epoch := broker.getIdentity().Epoch; epoch != 1 {
			t.Errorf("%s is in epoch %d, expected 1", broker.config.Self.Name, epoch)
		}
	}
}

func (n *testNetwork) repairLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.isBroken)
}
