package servers

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

func TestCompleteTopology(t *testing.T) {
	for _, test := range []struct {
		name            string
		scale           float64
		coreCount       int
		given, expected Topology
	}{
		{"backend", 0.1, 6, Topology{}, Topology{Combined: 6}},
		{"backend", 0.1, 1, Topology{}, Topology{Combined: 3}},
		{"peak", 0.001, 1, Topology{}, Topology{Brokers: 3, Gateways: 1}},
		{"backend", 0.1, 12, Topology{Brokers: 4}, Topology{Brokers: 4, Gateways: 8}},
		{"backend", 0.1, 12, Topology{Ingress: 2, Egress: 3}, Topology{Brokers: 7, Ingress: 2, Egress: 3}},
		{"backend", 0.1, 6, Topology{Combined: 6}, Topology{Combined: 6}},
		{"peak", 0.09, 20, Topology{}, Topology{Brokers: 3, Gateways: 17}},
		{"peak", 0.1, 20, Topology{}, Topology{Combined: 3, Gateways: 17}},
		{"peak", 0.12, 20, Topology{}, Topology{Brokers: 3, Gateways: 24}},
		{"failover", 0.005, 6, Topology{}, Topology{Brokers: 5, Gateways: 3}},
		{"failover", 0.1, 20, Topology{}, Topology{Brokers: 5, Gateways: 26}},
	} {
		text, err := os.ReadFile("../../workloads/" + test.name + ".toml")
		if err != nil {
			t.Fatal(err)
		}
		plan, err := workload.NewPlan(workload.Parameters{Text: string(text), Scale: test.scale})
		if err != nil {
			t.Fatal(err)
		}
		if actual := completeTopology(test.given, plan, test.coreCount); actual != test.expected {
			t.Errorf("%s at scale %v on %d cores: topology = %+v, expected %+v", test.name, test.scale, test.coreCount, actual, test.expected)
		}
	}
}

func TestAssignCores(t *testing.T) {
	for _, test := range []struct {
		brokerCount, gatewayCount int
		expected                  []string
	}{
		{1, 1, []string{"4-5", "6-7"}},
		{2, 2, []string{"4", "5", "6", "7"}},
		{2, 3, []string{"4", "5", "6-7", "6-7", "6-7"}},
		{3, 2, []string{"4-7", "4-7", "4-7", "4-7", "4-7"}},
	} {
		nodes := make([]*devcluster.Node, test.brokerCount+test.gatewayCount)
		for i := range nodes {
			if nodes[i] = (&devcluster.Node{}); i >= test.brokerCount {
				nodes[i].ClientAddress = "unused"
			}
		}
		assignCores(nodes, []int{4, 5, 6, 7})
		var actual []string
		for _, n := range nodes {
			actual = append(actual, host.FormatCores(n.CPUs))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%d brokers and %d gateways: cores = %q, expected %q", test.brokerCount, test.gatewayCount, actual, test.expected)
		}
	}
}

func TestPlaceNodesKeepsEachHostOnItsCores(t *testing.T) {
	for _, test := range []struct {
		nodeCount, coreCount int
		expected             string
	}{
		{3, 6, "machine-0:0-1 machine-1:2-3 machine-2:4-5"},
		{5, 5, "machine-0:0 machine-1:2 machine-2:4 machine-0:1 machine-1:3"},
		{4, 3, "machine-0:0 machine-1:1 machine-2:2 machine-0:0"},
	} {
		nodes := make([]*devcluster.Node, test.nodeCount)
		for i := range nodes {
			nodes[i] = &devcluster.Node{}
		}
		err := placeNodes(nodes, &Options{Cores: []int{0, 1, 2, 3, 4, 5}[:test.coreCount], HostCount: 3})
		var actual []string
		for _, n := range nodes {
			actual = append(actual, n.Machine+":"+host.FormatCores(n.CPUs))
		}
		if err != nil || strings.Join(actual, " ") != test.expected {
			t.Errorf("%d nodes on %d cores: placement = %q, %v; expected %q", test.nodeCount, test.coreCount, actual, err, test.expected)
		}
	}
}

func TestPlanHostLayout(t *testing.T) {
	for _, test := range []struct {
		topology  Topology
		coreCount int
		expected  hostLayout
	}{
		{Topology{Combined: 18}, 18, hostLayout{[]int{6, 6, 6}, 0}},
		{Topology{Brokers: 6, Gateways: 12}, 18, hostLayout{[]int{6, 6, 6}, 2}},
		{Topology{Brokers: 3, Gateways: 17}, 20, hostLayout{[]int{7, 7, 6}, 1}},
		{Topology{Brokers: 3, Gateways: 24}, 20, hostLayout{[]int{9, 9, 9}, 1}},
		{Topology{Brokers: 3, Gateways: 1}, 3, hostLayout{[]int{2, 1, 1}, 0}},
	} {
		actual, err := planHostLayout(test.topology, test.coreCount, 3)
		if err != nil || !slices.Equal(actual.nodeCounts, test.expected.nodeCounts) || actual.brokerCoreCount != test.expected.brokerCoreCount {
			t.Errorf("%+v on %d cores: layout = %+v, %v; expected %+v", test.topology, test.coreCount, actual, err, test.expected)
		}
	}
}
