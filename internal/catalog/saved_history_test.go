package catalog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestEventsSurviveARestartOfAllVoters(t *testing.T) {
	c := startTestCluster(t, 3)
	first := c.brokers[0].waitForStatus(func(status *control.Status) bool { return len(status.Events) > 0 }).Events[0]
	for _, broker := range c.brokers {
		waitUntil(t, func() error {
			if saved := broker.loadHistory(); !slices.Contains(saved.Events, first) {
				return fmt.Errorf("the saved events are %v, expected %v among them", saved.Events, first)
			}
			return nil
		})
	}
	for _, broker := range c.brokers {
		broker.kill()
	}
	c.startAll(c.brokers)
	c.brokers[0].waitForStatus(func(status *control.Status) bool { return len(status.Events) > 1 && status.Events[0] == first })
}

func TestBrokerStartsWithDamagedEvents(t *testing.T) {
	c := newTestCluster(t, 3)
	checkNoError(t, os.WriteFile(filepath.Join(c.brokers[0].config.DataDirectory, historyFileName), []byte(`{"events":[{`), 0o600))
	c.startAll(c.brokers)
	c.brokers[0].waitUntilReady()
}

func TestClusterThatStartsWithoutItsGatewaysIsNeverHealthy(t *testing.T) {
	c := startTestCluster(t, 3)
	gateway := c.newNode("gateway", wire.RoleIngress|wire.RoleEgress).start()
	for _, broker := range c.brokers {
		waitUntil(t, func() error {
			if broker.loadHistory().SeenRoles == 0 {
				return errors.New("the gateway's roles are not saved")
			}
			return nil
		})
	}
	for _, node := range append([]*testNode{gateway}, c.brokers...) {
		node.kill()
	}
	c.startAll(c.brokers)
	status := c.brokers[0].waitForStatus(func(status *control.Status) bool { return status.Settled })
	if status.Healthy {
		t.Errorf("the cluster is healthy with the problems %q, expected it to lack a gateway", status.Problems)
	}
}

func TestEventsEndWithTheRecoveryAfterARestartOfAllVoters(t *testing.T) {
	c := startTestCluster(t, 3)
	c.brokers[0].waitForStatus(func(status *control.Status) bool { return status.Settled })
	problems := []problem.Problem{problem.New(problem.ShuttingDown, "stop")}
	c.brokers[0].SetNodeReport(&control.NodeReport{Problems: problems})
	findHealthEvent := func(events []control.Event) string {
		for _, event := range slices.Backward(events) {
			if health, found := strings.CutPrefix(event.Text, "the cluster is "); found {
				return health
			}
		}
		return ""
	}
	isShutdown := func(event control.Event) bool { return event.Reason == problem.ShuttingDown }
	for _, broker := range c.brokers {
		waitUntil(t, func() error {
			// A slow start is critical too, before the shards are placed.
			events := broker.loadHistory().Events
			if !slices.ContainsFunc(events, isShutdown) || findHealthEvent(events) != "critical" {
				return fmt.Errorf("the saved events are %v, expected the shutdown and a critical health", events)
			}
			return nil
		})
	}
	for _, broker := range c.brokers {
		broker.kill()
	}
	c.startAll(c.brokers)
	c.brokers[0].waitForStatus(func(status *control.Status) bool {
		return slices.ContainsFunc(status.Events, isShutdown) && findHealthEvent(status.Events) == problem.Healthy
	})
}
