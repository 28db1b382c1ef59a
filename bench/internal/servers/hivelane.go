package servers

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

func (c *Cluster) startHivelane(ctx context.Context, plan *workload.Plan, options Options) error {
	topology := completeTopology(options.Topology, plan, len(options.Cores))
	clusterOptions := devcluster.Options{
		Binary: options.HivelaneBinary, Directory: c.directory, NodeArguments: options.Arguments, Retention: plan.Retention, Credentials: c.credentials,
		// Each build runs with its own default, and the oldest lack the flag. Close kills the servers, so it never waits.
		WaitsForSafeStop: true,
		ShardKeys:        plan.ShardKeys,
		PeerProxy:        slices.ContainsFunc(plan.Faults, func(fault *workload.PlannedFault) bool { return fault.Action == workload.ActionIsolate }),
	}
	usesServe := options.HostCount > 0 && !options.UsesPlainNodes
	if usesServe {
		if err := c.configureHosts(&clusterOptions, topology, &options); err != nil {
			return err
		}
	} else {
		clusterOptions.Brokers, clusterOptions.Gateways, clusterOptions.Combined = topology.Brokers, topology.Gateways, topology.Combined
		clusterOptions.Ingress, clusterOptions.Egress = topology.Ingress, topology.Egress
		// A machine fault then takes gateways with it, as on real hardware.
		clusterOptions.Machines = cmp.Or(options.HostCount, topology.Brokers+topology.Combined)
	}
	cluster, err := devcluster.Plan(clusterOptions)
	if err != nil {
		return err
	}
	c.addCloser(cluster)
	for _, n := range cluster.FindNodes(devcluster.RoleBroker) {
		c.AdminAddresses = append(c.AdminAddresses, n.AdminAddress)
	}
	c.hasPeerProxy = clusterOptions.PeerProxy
	c.findReplicas = func(ctx context.Context, topic string) ([]string, error) {
		return c.findHivelaneReplicas(ctx, options.HivelaneBinary, topic)
	}
	if usesServe {
		return c.startHosts(ctx, cluster)
	}
	if err := placeNodes(cluster.Nodes, &options); err != nil {
		return err
	}
	if err := c.startNodes(cluster.Nodes); err != nil {
		return err
	}
	if options.Topology == (Topology{}) && topology.Combined > 0 && topology.Gateways > 0 {
		for _, n := range cluster.Nodes {
			weight := gatewayWeight
			if n.HasRole(devcluster.RoleBroker) {
				weight = computeCombinedWeight(plan, topology.Gateways, topology.Combined)
			}
			c.Addresses.Weights = append(c.Addresses.Weights, weight)
		}
	}
	return cluster.WaitUntilReady(ctx)
}

// findHivelaneReplicas asks the binary under test, whose command line is stable across versions.
func (c *Cluster) findHivelaneReplicas(ctx context.Context, binary, topic string) ([]string, error) {
	index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.ClientAddress != "" && n.isFreeOfFaults() })
	if index < 0 {
		return nil, errors.New("no node without a fault can be asked")
	}
	var diagnostics bytes.Buffer
	arguments := []string{"topic", "--json", "--admin", c.nodes[index].AdminAddress}
	if c.credentials != "" {
		arguments = append(arguments, "--tls-ca", filepath.Join(c.credentials, auth.ClientCAPath), "--admin-token-file", filepath.Join(c.credentials, auth.AdminTokenPath))
	}
	command := exec.CommandContext(ctx, binary, append(arguments, "--", topic)...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, bytes.TrimSpace(diagnostics.Bytes()))
	}
	var route struct {
		Leader   string   `json:"leader"`
		Replicas []string `json:"replicas"`
	}
	if err := json.Unmarshal(output, &route); err != nil {
		return nil, err
	}
	followers := slices.DeleteFunc(route.Replicas, func(name string) bool { return name == route.Leader })
	return append([]string{route.Leader}, followers...), nil
}
