package main

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/driver/affinity"
	"github.com/hivelane/hivelane/internal/node/supervisor"
)

const (
	defaultHostCoreCount = 2
	stateUpdateInterval  = 500 * time.Millisecond
	// Each update sends every host a request.
	stateUpdateIntervalPerHost = 20 * time.Millisecond
)

// addHostFlags lets a local cluster consist of hosts. The command must call resolveHostFlags.
func addHostFlags(flags *pflag.FlagSet, options *devcluster.Options) {
	flags.IntVar(&options.Hosts, "hosts", 0, "simulated machines that each run 'hivelane serve' with all roles, instead of single nodes")
	flags.IntVar(&options.Cores, "cores", 0, "with --hosts, node processes of each host (default 2)")
	flags.IntVar(&options.BrokerCores, "broker-cores", 0, "with --hosts, nodes of each host that are only brokers; the others are then only gateways")
}

// resolveHostFlags replaces the default node counts if there are hosts, and divides the CPUs among those.
func resolveHostFlags(flags *pflag.FlagSet, options *devcluster.Options) error {
	if options.Hosts <= 0 {
		return nil
	}
	for _, name := range []string{"brokers", "gateways", "ingress", "egress", "machines"} {
		if flags.Changed(name) {
			return newUsageError("--hosts and --%s are both set: a host has one node per core; see --cores and --broker-cores", name)
		}
	}
	options.Brokers, options.Gateways, options.Machines = 0, 0, 0
	options.Cores = cmp.Or(options.Cores, defaultHostCoreCount)
	if options.Hosts*options.Cores > runtime.NumCPU() {
		// The hosts pin their nodes to the same CPUs.
		options.NodeArguments = append([]string{"--spin", "off"}, options.NodeArguments...)
		return nil
	}
	cpus, err := affinity.ListCPUs()
	cpuSets := supervisor.DivideCPUs(cpus, options.Hosts)
	options.ConfigureNode = func(host *devcluster.Node) { host.CPUs, cpuSets = cpuSets[0], cpuSets[1:] }
	return err
}

// updateStateFile keeps the process IDs of the hosts' nodes current until ctx ends. A node of a host that does
// not answer keeps its entry.
func updateStateFile(ctx context.Context, cluster *devcluster.Cluster, state devcluster.State, path string) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(max(stateUpdateInterval, time.Duration(len(state.Hosts))*stateUpdateIntervalPerHost)):
		}
		isChanged := false
		for _, current := range cluster.GetState(ctx).Nodes {
			switch index := slices.IndexFunc(state.Nodes, func(node devcluster.NodeState) bool { return node.Name == current.Name }); {
			case index < 0:
				state.Nodes, isChanged = append(state.Nodes, current), true
			// A script would pass a PID of 0 to kill, and so signal its own process group.
			case current.PID != 0 && current.PID != state.Nodes[index].PID:
				state.Nodes[index], isChanged = current, true
			}
		}
		if isChanged {
			if err := state.WriteFile(path); err != nil {
				return err
			}
		}
	}
}
