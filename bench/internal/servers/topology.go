package servers

import (
	"math"
	"slices"

	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

const (
	// maxClientsPerNode leaves room under a 20,000-file limit for peers and for closing sockets.
	maxClientsPerNode = 17_000
	// maxClientsPerFullNode is just under what a Hivelane node accepts, for runs in which no client changes its node.
	maxClientsPerFullNode = 18_700
	// gatewayWeight is the unit of computeCombinedWeight.
	gatewayWeight = 16
	// spareBrokerCount gives the groups of a failed broker somewhere to go.
	spareBrokerCount = 2

	// Relative CPU costs per message, from which the cores are divided between brokers and gateways.
	brokerPublishCost  = 3.0
	serviceMessageCost = 1.0
	phoneMessageCost   = 5.0
)

// Topology is the number of Hivelane nodes of each kind. The zero value is derived from the cores and the plan.
type Topology struct {
	Brokers, Gateways, Ingress, Egress int
	// Combined nodes have all three roles.
	Combined int
}

// countFaulted returns the highest number of nodes or machines that faults on the given targets affect at one time.
func countFaulted(plan *workload.Plan, isRelevant func(target string) bool) int {
	highestCount := 0
	for _, latest := range plan.Faults {
		count := 0
		for _, fault := range plan.Faults {
			for _, end := range fault.Ends {
				if isRelevant(fault.Target) && fault.Start <= latest.Start && latest.Start < end {
					count++
				}
			}
		}
		highestCount = max(highestCount, count)
	}
	return highestCount
}

func countFaultedBrokers(plan *workload.Plan) int {
	return countFaulted(plan, func(target string) bool { return target == workload.TargetBroker || target == workload.TargetMachine })
}

// countSocketNodes returns the number of nodes that the connections of the plan need.
func countSocketNodes(plan *workload.Plan) int {
	publisherCount, subscriberCount := plan.CountConnections()
	return max(divideRoundingUp(publisherCount+subscriberCount, maxClientsPerNode), 1)
}

func divideRoundingUp(dividend, divisor int) int {
	return (dividend + divisor - 1) / divisor
}

// completeTopology fills in whichever of the brokers and the gateways the user has not set.
func completeTopology(topology Topology, plan *workload.Plan, coreCount int) Topology {
	if topology == (Topology{}) && canCombineRoles(plan) {
		return Topology{Combined: max(coreCount, devcluster.DefaultReplicas, countSocketNodes(plan))}
	}
	minBrokers := devcluster.DefaultReplicas
	if gatewayCount := coreCount - minBrokers; topology == (Topology{}) && !hasServerFaults(plan) && gatewayCount > 0 && countSocketNodes(plan) > gatewayCount {
		// Nodes that share a core delay each other by milliseconds, so the brokers take the clients that do not fit.
		switch weight := computeCombinedWeight(plan, gatewayCount, minBrokers); {
		case weight == 0:
			return Topology{Brokers: minBrokers, Gateways: gatewayCount}
		case weight <= gatewayWeight:
			return Topology{Combined: minBrokers, Gateways: gatewayCount}
		}
	}
	if faultedCount := countFaultedBrokers(plan); faultedCount > 0 {
		minBrokers = max(minBrokers+spareBrokerCount, faultedCount)
	}
	faultedGateways := countFaulted(plan, func(target string) bool { return target != workload.TargetBroker })
	minGateways := countSocketNodes(plan) + faultedGateways
	if countFaulted(plan, func(target string) bool { return target == workload.TargetMachine }) > 0 {
		// Each machine has its share of the gateways, and the other machines must hold all connections.
		minGateways = max(minGateways, divideRoundingUp(countSocketNodes(plan)*minBrokers, max(minBrokers-faultedGateways, 1))+1)
	}
	clientNodeCount := topology.Gateways + topology.Ingress + topology.Egress
	if topology.Brokers+topology.Combined == 0 {
		topology.Brokers = coreCount - clientNodeCount
		if clientNodeCount == 0 {
			topology.Brokers = min(int(math.Round(float64(coreCount)*estimateBrokerShare(plan))), coreCount-minGateways)
		}
		topology.Brokers = max(topology.Brokers, minBrokers)
	}
	if clientNodeCount+topology.Combined == 0 {
		topology.Gateways = max(coreCount-topology.Brokers, minGateways)
	}
	return topology
}

func hasServerFaults(plan *workload.Plan) bool {
	return countFaulted(plan, func(string) bool { return true }) > 0
}

// computeCombinedWeight returns the lowest share of the clients for a combined node, relative to gatewayWeight,
// with which no gateway is full. A result above gatewayWeight means that there is none.
func computeCombinedWeight(plan *workload.Plan, gatewayCount, combinedCount int) int {
	publisherCount, subscriberCount := plan.CountConnections()
	totalWeight := divideRoundingUp((publisherCount+subscriberCount)*gatewayWeight, maxClientsPerFullNode)
	return divideRoundingUp(max(totalWeight-gatewayCount*gatewayWeight, 0), combinedCount)
}

// canCombineRoles reports whether every node should have all roles, which balances the cores by itself and
// saves some hops. Writing to phones would delay a node's replication, and a fault names one role.
func canCombineRoles(plan *workload.Plan) bool {
	return !hasServerFaults(plan) &&
		!slices.ContainsFunc(plan.Classes, func(class *workload.Class) bool { return class.ArePhones }) &&
		!slices.ContainsFunc(plan.Groups, func(group *workload.Group) bool { return group.ArePhones })
}

// estimateBrokerShare returns the brokers' fraction of the servers' CPU time.
func estimateBrokerShare(plan *workload.Plan) float64 {
	getCost := func(clients workload.Clients) float64 {
		if clients.ArePhones {
			return phoneMessageCost
		}
		return serviceMessageCost
	}
	var brokerLoad, gatewayLoad float64
	for _, class := range plan.Classes {
		brokerLoad += class.TotalRate * brokerPublishCost
		gatewayLoad += class.TotalRate * getCost(class.Clients)
	}
	for _, group := range plan.Groups {
		gatewayLoad += group.DeliveryRate * getCost(group.Clients)
	}
	return brokerLoad / max(brokerLoad+gatewayLoad, math.SmallestNonzeroFloat64)
}

// assignCores gives each node its own cores if there are enough. Otherwise the nodes without client
// connections keep a core each if that leaves half for the others, which share the rest.
func assignCores(nodes []*devcluster.Node, cores []int) {
	if len(nodes) <= len(cores) {
		for i, n := range nodes {
			n.CPUs = cores[i*len(cores)/len(nodes) : (i+1)*len(cores)/len(nodes)]
		}
		return
	}
	var brokers []*devcluster.Node
	for _, n := range nodes {
		if n.ClientAddress == "" {
			brokers = append(brokers, n)
		}
	}
	if len(brokers) > len(cores)/2 {
		brokers = nil
	}
	for _, n := range nodes {
		n.CPUs = cores[len(brokers):]
	}
	for i, n := range brokers {
		n.CPUs = cores[i : i+1]
	}
}
