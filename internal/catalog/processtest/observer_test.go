package processtest

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

func TestLargeClusterExportsItsHealthWithoutAVoter(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 17, Shards: 6})
	var voters []*devcluster.Node
	for len(voters) != 5 {
		voters = nil
		for _, name := range c.waitUntilSettled().Catalog.Voters {
			voters = append(voters, c.FindNode(name))
		}
	}
	c.kill(voters...)
	exportsHealth := func(broker *devcluster.Node) bool {
		if !broker.IsRunning() {
			return false
		}
		metrics, err := broker.FetchAdminPath(c.ctx, "/metrics")
		return err == nil && bytes.Contains(metrics, []byte("\nhivelane_cluster_healthy 0"))
	}
	for !slices.ContainsFunc(c.brokers, exportsHealth) {
		if !wakeup.Wait(c.ctx, time.Second, nil) {
			t.Fatal("no broker exports that the cluster is not healthy")
		}
	}
}
