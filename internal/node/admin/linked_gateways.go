package admin

import (
	"context"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway serves clients once it has links to the brokers, but the status lists it only after it has opened a session
// with the catalog's leader. So a query of all gateways also asks a few brokers for theirs.

const (
	// linkedGatewaysPath is for peers, and answers with the gateways that have a link to this broker.
	linkedGatewaysPath    = "/v1/linked-gateways"
	linkedGatewaysTimeout = time.Second
	// linkedGatewaysMachineCount allows for one broken link or silent broker.
	linkedGatewaysMachineCount = 2
)

// listUnlistedGateways returns the gateways that have a link to one of a few brokers, and are not in status.
func (t *Topology) listUnlistedGateways(ctx context.Context, status *control.Status) (unlisted []control.NodeStatus) {
	machines := map[string]bool{}
	isAsked := func(node control.NodeStatus) bool {
		isUsable := node.HasRole(wire.RoleBroker) && !node.HasFailed() && !t.hasFailed(node.Address)
		if !isUsable || machines[node.Machine] || len(machines) == linkedGatewaysMachineCount {
			return false
		}
		machines[node.Machine] = true
		return true
	}
	call := newNodeCall(linkedGatewaysPath, nil, linkedGatewaysTimeout)
	var brokers []peer
	for _, node := range selectNodes(status, isAsked) {
		brokers = append(brokers, getPeer(&node))
	}
	isListed := map[string]bool{}
	for _, node := range status.Nodes {
		// A gateway that has restarted keeps its name, but may have another address.
		isListed[node.Name+" "+node.Address] = true
	}
	// callPeers does not mark a broker of the previous release, which lacks this path, as failed.
	for _, answer := range t.callPeers(ctx, brokers, call) {
		var gateways []wire.NodeInfo
		_ = answer.decode(&gateways) // The other broker's answer suffices.
		for _, gateway := range gateways {
			if key := gateway.Name + " " + gateway.Address; !isListed[key] {
				isListed[key], unlisted = true, append(unlisted, control.NewNodeStatus(gateway))
			}
		}
	}
	return unlisted
}
