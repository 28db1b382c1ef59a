package supervisor

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

func fetchStatus(ctx context.Context, h *devcluster.Node) (status control.Status, err error) {
	body, err := h.FetchAdminPath(ctx, catalog.StatusPath)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

func TestHostWithBrokerCoresStaysReadyWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	hosts, ctx := startHosts(t, devcluster.Options{Hosts: 3, Cores: 2, BrokerCores: 1}), newTestContext(t)
	status, err := fetchStatus(ctx, hosts[0])
	requireSuccess(t, err)
	var survivors []*devcluster.Node
	for _, h := range hosts {
		if listProcesses(t, h)[0].Name == status.Catalog.Leader {
			requireSuccess(t, h.Kill())
		} else {
			survivors = append(survivors, h)
		}
	}
	if len(survivors) != 2 {
		t.Fatalf("no host has the catalog's leader %q", status.Catalog.Leader)
	}
	// The cluster stays degraded, so a broker that is checked again under the next leader never becomes ready.
	waitUntil(t, "the catalog has another leader", func() bool {
		next, err := fetchStatus(ctx, survivors[0])
		return err == nil && next.Catalog.Available && next.Catalog.Leader != status.Catalog.Leader
	})
	for _, h := range survivors {
		waitUntil(t, h.Name+" is ready", func() bool { return h.CheckReadiness(ctx) == nil })
	}
}
