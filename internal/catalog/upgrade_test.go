package catalog

import (
	"errors"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestBlockersOfAFinalization(t *testing.T) {
	const previous, current = wire.MinPeerProtocolVersion, wire.PeerProtocolVersion
	self, other := wire.NodeInfo{Name: "self", Roles: wire.RoleBroker}, wire.NodeInfo{Name: "other", Roles: wire.RoleBroker | wire.RoleEgress}
	gateway := wire.NodeInfo{Name: "gateway", Roles: wire.RoleIngress}
	answer := func(broker wire.NodeInfo, version int, gatewayVersions ...int) reply[description] {
		result := reply[description]{sender: header{Node: broker, MaxVersion: version}}
		for _, gatewayVersion := range gatewayVersions {
			result.body.Upgrade.Gateways = append(result.body.Upgrade.Gateways, assignment.LinkedGateway{Info: gateway, Version: gatewayVersion})
		}
		return result
	}
	lostBroker := control.NewNodeStatus(other)
	lostBroker.State = control.NodeLost
	for _, test := range []struct {
		name     string
		listed   []control.NodeStatus
		reply    reply[description]
		expected string
	}{
		{"upgraded broker", []control.NodeStatus{control.NewNodeStatus(other)}, answer(other, current), ""},
		{"outdated broker", []control.NodeStatus{control.NewNodeStatus(other)}, answer(other, previous), "still runs on other"},
		{"unreachable broker", []control.NodeStatus{control.NewNodeStatus(other)}, reply[description]{err: errors.New("timeout")}, "no answer from other"},
		{"another broker at the address", []control.NodeStatus{control.NewNodeStatus(other)}, answer(self, current), "no answer from other"},
		{"lost broker", []control.NodeStatus{lostBroker}, answer(self, current), ""},
		{"upgraded gateway", []control.NodeStatus{control.NewNodeStatus(gateway)}, answer(self, current, current), ""},
		{"gateway without a link", []control.NodeStatus{control.NewNodeStatus(gateway)}, answer(self, current), "has a link to gateway"},
		{"gateway linked only to an outdated broker", []control.NodeStatus{control.NewNodeStatus(gateway)}, answer(other, previous, previous), "has a link to gateway"},
		{"outdated gateway without a catalog session", nil, answer(self, current, previous), "still runs on gateway"},
		{"two processes of one gateway", nil, answer(self, current, previous, current), "still runs on gateway"},
	} {
		status := &control.Status{FinalizedVersion: previous, Catalog: control.CatalogStatus{Available: true}, Nodes: test.listed}
		blockers := strings.Join(buildUpgradeStatus(status, self, []reply[description]{test.reply}).Blockers, "; ")
		if !strings.Contains(blockers, test.expected) || (blockers == "") != (test.expected == "") {
			t.Errorf("%s: blockers are %q, expected %q", test.name, blockers, test.expected)
		}
	}
}
