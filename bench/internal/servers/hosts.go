package servers

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

// divideHostCores returns the cores of each host. The first hosts get the remainder, as they do of nodes
// that are assigned round-robin.
func divideHostCores(cores []int, hostCount int) [][]int {
	hostCores := make([][]int, hostCount)
	for index := range hostCores {
		count := divideRoundingUp(len(cores), hostCount-index)
		hostCores[index], cores = cores[:count], cores[count:]
	}
	return hostCores
}

// placeNodes pins the nodes to options.Cores. With options.HostCount, it also assigns them to hosts
// round-robin, and a node runs only on the cores of its host.
func placeNodes(nodes []*devcluster.Node, options *Options) error {
	if options.HostCount == 0 {
		assignCores(nodes, options.Cores)
		return nil
	}
	if len(nodes) < options.HostCount {
		return fmt.Errorf("--hosts=%d is above the %d servers", options.HostCount, len(nodes))
	}
	for hostIndex, cores := range divideHostCores(options.Cores, options.HostCount) {
		var hostNodes []*devcluster.Node
		for index := hostIndex; index < len(nodes); index += options.HostCount {
			nodes[index].Machine = "machine-" + strconv.Itoa(hostIndex)
			hostNodes = append(hostNodes, nodes[index])
		}
		assignCores(hostNodes, cores)
	}
	return nil
}

// CountHosts returns the number of simulated machines.
func (c *Cluster) CountHosts() int {
	machines := map[string]bool{}
	for _, n := range c.nodes {
		machines[n.Machine] = true
	}
	return len(machines)
}

// DescribeLayout returns a text such as "18 cores as 3 hosts: 3 broker, 15 gateway".
func (c *Cluster) DescribeLayout(coreCount int) string {
	var kinds []string
	nodeCounts := map[string]int{}
	for _, n := range c.nodes {
		for _, kind := range n.listKinds() {
			if !slices.Contains(kinds, kind) {
				kinds = append(kinds, kind)
			}
			nodeCounts[kind]++
		}
	}
	for index, kind := range kinds {
		kinds[index] = strconv.Itoa(nodeCounts[kind]) + " " + kind
	}
	layout := fmt.Sprintf("%d cores as %d hosts: %s", coreCount, c.CountHosts(), strings.Join(kinds, ", "))
	if c.nodes[0].IsHost() {
		layout += " (hivelane serve)"
	}
	return layout
}
