package catalog

import (
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

func TestNodeThatCouldNotStartAgainIsNotSafeToStop(t *testing.T) {
	c := startTestCluster(t, 3)
	affected := c.brokers[1]
	checkStop := func(name string) error {
		return requireSafeVerdict(t.Context(), c.brokers[0].queryLeader,
			query{Operation: operationSafeToStop, Names: []string{name}})
	}
	affected.SetNodeReport(&control.NodeReport{RestartError: "invalid key"})
	waitUntil(t, func() error {
		return matchError(checkStop("broker-1"), "broker-1 could not start again (invalid key)")
	})
	waitUntil(t, func() error { return checkStop("broker-2") })
	// A signal still ends the node.
	waitUntil(t, func() error { return affected.ReserveStop(t.Context()) })
}
