package node

import (
	"net/http"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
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
	nodeURL := "http://" + host.AdminAddress + "/nodes/" + host.Name + "-0"
	waitUntil(t, "a node's failing /acceptz that names the isolation", func() bool {
		status, body := fetchURL(nodeURL + "/acceptz")
		return status == http.StatusNotFound && strings.Contains(body, "isolated")
	})
	cluster.Heal()
	waitUntil(t, "a node's successful /acceptz", func() bool {
		status, _ := fetchURL(nodeURL + "/acceptz")
		return status == http.StatusOK
	})
	waitUntil(t, "a successful /readyz", func() bool {
		status, _ := fetchURL(readinessURL)
		return status == http.StatusOK
	})
}
