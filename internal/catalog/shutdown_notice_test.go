package catalog

import (
	"context"
	"fmt"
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

func TestRestartedSiblingDoesNotDenyAShutdown(t *testing.T) {
	c := startTestCluster(t, 3)
	for _, broker := range c.brokers[1:] {
		broker.AnnounceShutdown()
	}
	// The first broker stands for a restarted one. Each gateway gets the answers in another order.
	for index := range 12 {
		gateway := c.newNode(fmt.Sprint("gateway-", index), wire.RoleIngress)
		gateway.config.Self.Machine = c.brokers[0].config.Self.Machine
		_, _, err := gateway.start().WaitForCluster(t.Context())
		checkNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 2*shutdownProbeInterval)
		if gateway.WaitWhileShuttingDown(ctx) == nil {
			t.Errorf("%s may serve clients, expected it to wait", gateway.config.Self.Name)
		}
		cancel()
		gateway.kill()
	}
}
