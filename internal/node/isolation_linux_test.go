package node

import (
	"net/http"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/testing/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devcluster/devclustertest"
)

func TestIsolatedHostFailsReadinessUntilItRejoins(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Hosts: 3, Cores: 2, Shards: 12, PeerProxy: true})
	host := cluster.Nodes[0]
	readinessURL := "http://" + host.AdminAddress + "/readyz"
	cluster.Isolate(host)
	waitUntil(t, "a failing /readyz that names the isolation", func() bool {
		status, body := fetchURL(readinessURL)
		return status == http.StatusServiceUnavailable && strings.Contains(body, "isolated")
	})
	cluster.Heal()
	waitUntil(t, "a successful /readyz", func() bool {
		status, _ := fetchURL(readinessURL)
		return status == http.StatusOK
	})
}
