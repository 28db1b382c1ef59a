package catalog

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// delayDisk makes each further operation on the broker's disk wait for about delay.
func (n *testNode) delayDisk(delay time.Duration) {
	ctx, disk := n.ctx, n.dataDirectory.disk
	go func() {
		for ctx.Err() == nil {
			_ = disk.Run(func() error {
				wakeup.Wait(ctx, delay, nil)
				return nil
			})
		}
	}()
}

func TestVotersWithSlowDisksElectALeader(t *testing.T) {
	c := startTestCluster(t, 3)
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-2")
	for _, broker := range c.brokers {
		broker.waitUntilReady()
	}
	leader, others := c.splitByLeadership()
	for _, other := range others {
		other.delayDisk(800 * time.Millisecond)
	}
	killedAt := time.Now()
	leader.kill()
	others[0].waitForStatus(func(status *control.Status) bool {
		return status.Catalog.Available && status.Catalog.Leader != leader.config.Self.Name
	})
	elapsed := time.Since(killedAt)
	knownbug.ExpectAtTimes(t, "ADM-9b", elapsed > 2*control.DefaultRepairDelay, "the election took %s", elapsed)
}

func TestCatalogIsRebuiltOnASlowDisk(t *testing.T) {
	c := startTestCluster(t, 3)
	survivor := c.brokers[2]
	for _, broker := range c.brokers[:2] {
		broker.kill()
	}
	survivor.delayDisk(500 * time.Millisecond)
	waitUntil(t, func() error { return survivor.rebuildCatalog(t.Context(), "broker-0", "broker-1") })
	survivor.waitForStatus(func(status *control.Status) bool { return status.Catalog.Available })
}
