package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// newHealthyStatus has three brokers with replicas.
func newHealthyStatus() *control.Status {
	status := &control.Status{Summary: problem.NewSummary()}
	for index := range 3 {
		node := control.NewNodeStatus(wire.NodeInfo{Name: fmt.Sprint("broker-", index), Roles: wire.RoleBroker})
		node.ReplicaCount = 8
		status.Nodes = append(status.Nodes, node)
	}
	return status
}

func TestOverviewIsNotHealthyWhileBrokersDoNotAnswer(t *testing.T) {
	for _, silentNames := range [][]string{nil, {"broker-1"}, {"broker-0", "broker-2"}} {
		overview := buildOverview(newHealthyStatus(), func(node *control.NodeStatus, _ *Activity) error {
			if slices.Contains(silentNames, node.Name) {
				return errNoAnswer
			}
			return nil
		})
		problems := strings.Join(overview.Problems, "; ")
		if overview.Healthy != (silentNames == nil) || !strings.Contains(problems, problem.FormatNames(silentNames)) {
			t.Errorf("silentNames=%q: the health is %s with the problems %q", silentNames, overview.Health, problems)
		}
	}
}

// After a gateway's pause, the brokers report its links as lost until it has dialed them again.
func TestOverviewCallsNoGatewayDownThatHasAnswered(t *testing.T) {
	gateway := wire.NodeInfo{ID: 9, Name: "gateway-0", Roles: wire.RoleIngress | wire.RoleEgress}
	status, reports := newHealthyStatus(), map[string]control.NodeReport{}
	for _, broker := range status.Nodes {
		reports[broker.Name] = control.NodeReport{LostGateways: []wire.NodeID{gateway.ID}}
	}
	var history control.History
	history.SetGateway(control.GatewayRecord{Info: gateway})
	history.CompleteStatus(time.Now(), status, reports)
	overview := buildOverview(status, func(*control.NodeStatus, *Activity) error { return nil })
	problems := strings.Join(overview.Problems, "; ")
	if strings.Contains(problems, "gateway-0 is down") || !strings.Contains(problems, "gateway-0 is running, but") ||
		overview.Nodes[3].State != control.NodePartitioned {
		t.Errorf("the gateway is %s with the problems %q, expected a partition", overview.Nodes[3].State, problems)
	}
	overview = buildOverview(status, func(*control.NodeStatus, *Activity) error { return errNoAnswer })
	if problems := strings.Join(overview.Problems, "; "); !strings.Contains(problems, "gateway-0 is down") {
		t.Errorf("without an answer, the problems are %q, expected a gateway that is down", problems)
	}
}
