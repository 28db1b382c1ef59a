package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

func TestRestoreWaitsForEveryBrokerThatItHasInspected(t *testing.T) {
	c := startTestCluster(t, 5)
	var names []string
	for _, broker := range c.brokers {
		waitUntil(t, func() error {
			if state, _, err := broker.dataDirectory.loadState(); state == nil || len(state.Shards) == 0 {
				return fmt.Errorf("the summary has no shards: %w", err)
			}
			return nil
		})
		names = append(names, broker.config.Self.Name)
	}
	for _, broker := range c.brokers {
		broker.kill()
	}
	for _, broker := range c.brokers {
		broker.config.Restore.IsRequested = true
		broker.start()
	}
	// This broker answers the inspection, but opens no connection, and so cannot register.
	operator, late := c.brokers[0], c.brokers[4]
	late.isKilled.Store(true)
	waitUntil(t, func() error {
		_, err := operator.recoverBrokers(t.Context(), RecoverRequest{Nodes: names, Catalog: true, Force: true})
		return err
	})
	status := operator.waitForStatus(func(status *control.Status) bool {
		return status.Catalog.Available && status.Nodes[4].State != control.NodeUnreachable && status.Nodes[3].Reachable
	})
	namesLateBroker := func(text string) bool { return strings.Contains(text, "once broker-4 have read") }
	if status.UnavailableShardCount != status.ShardCount || !slices.ContainsFunc(status.Problems, namesLateBroker) {
		t.Errorf("%d shards are unavailable with the problems %q, expected all to wait for broker-4",
			status.UnavailableShardCount, status.Problems)
	}
	late.isKilled.Store(false)
	operator.waitUntilSettled()
}

func TestFoundersWithRestoredCreateNoCluster(t *testing.T) {
	c := newTestCluster(t, 3)
	c.brokers[2].config.Restore.IsRequested = true
	c.startAll(c.brokers)
	checkNoError(t, matchError(c.brokers[0].waitForFailure(), `"broker-2" has --restored`))
}
