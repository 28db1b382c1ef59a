package supervisor

import (
	"sort"

	"github.com/hivelane/hivelane/internal/wire"
)

// gatewayMemoryDivisor gives the gateways of a host with --broker-cores a quarter of its memory. That is between the
// half and the eighth that engine.ComputeGatewayLimit gives them beside an empty and a full broker.
const gatewayMemoryDivisor = 4

// divideMemoryLimit returns the part of the host's --memory-limit for the node of plan.
func (c *Config) divideMemoryLimit(plan *NodePlan) int64 {
	hostBytes, brokerCount := c.Node.Broker.MemoryLimitBytes, int64(c.BrokerCoreCount)
	nodeBytes := hostBytes / int64(len(c.Nodes))
	if brokerCount > 0 {
		gatewayCount := int64(len(c.Nodes)) - brokerCount
		defaultBytes := min(hostBytes/gatewayMemoryDivisor/gatewayCount, nodeBytes)
		nodeBytes = max(defaultBytes, c.computeConnectionMemory(nodeBytes))
		if plan.Roles.Has(wire.RoleBroker) {
			nodeBytes = (hostBytes - gatewayCount*nodeBytes) / brokerCount
		}
	}
	// A limit of 0 would select the default.
	return max(nodeBytes, 1)
}

// computeConnectionMemory returns the bytes, at most maxBytes, that one gateway needs for its part of --max-connections.
func (c *Config) computeConnectionMemory(maxBytes int64) int64 {
	gateway, connectionCount := c.Node.Gateway, c.divideAmongGateways(c.Node.Loop.MaxClientConnections)
	return int64(sort.Search(int(maxBytes), func(limitBytes int) bool {
		gateway.MemoryLimitBytes = int64(limitBytes)
		return limitBytes > 0 && gateway.ComputeConnectionLimit() >= connectionCount
	}))
}
