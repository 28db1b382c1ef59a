package catalog

import (
	"context"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestStartingNodeIsNamedByAShutdownOrWaitsForItsEnd(t *testing.T) {
	c := startTestCluster(t, 3)
	startGateway := func(name string) *testNode {
		gateway := c.newNode(name, wire.RoleIngress).start()
		_, _, err := gateway.WaitForCluster(t.Context())
		checkNoError(t, err)
		return gateway
	}
	early := startGateway("early")
	checkNoError(t, early.WaitWhileShuttingDown(t.Context()))
	var started []wire.NodeInfo
	for _, broker := range c.brokers {
		started = append(started, broker.AnnounceShutdown()...)
	}
	if !slices.Contains(started, early.config.Self) {
		t.Errorf("the brokers named %v, expected them to include the gateway %q", started, early.config.Self.Name)
	}

	late := startGateway("late")
	ctx, cancel := context.WithTimeout(t.Context(), 3*shutdownProbeInterval)
	defer cancel()
	if late.WaitWhileShuttingDown(ctx) == nil {
		t.Error("a gateway that has started during the shutdown may serve clients, expected it to wait")
	}
	// The third broker has missed the end of the shutdown.
	for _, broker := range c.brokers[:2] {
		broker.kill()
		broker.start()
	}
	ctx, cancel = context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	checkNoError(t, late.WaitWhileShuttingDown(ctx))
}
