package processtest

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/admin"
)

func TestFirstOverviewDoesNotWaitForTheSessionWithAHungCatalogLeader(t *testing.T) {
	// The overview takes 2.2 s on an idle machine. After the session's timeout, its sample would wait for the leader too.
	const maxDuration = control.SilenceTimeout + 2*admin.SampleWindow
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	leader := c.FindNode(c.waitUntilSettled().Catalog.Leader)
	// The gateway's cached status must expire, which nothing shows.
	time.Sleep(time.Second)
	c.check(leader.Pause())
	startedAt := time.Now()
	for _, err := c.FindNode("gateway-0").FetchAdminPath(c.ctx, admin.OverviewPath); err != nil; {
		c.check(c.ctx.Err())
		_, err = c.FindNode("gateway-0").FetchAdminPath(c.ctx, admin.OverviewPath)
	}
	if duration := time.Since(startedAt); duration > maxDuration {
		t.Errorf("the first overview took %s, expected at most %s", duration, maxDuration)
	}
}
