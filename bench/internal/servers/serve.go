package servers

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

// hostLayout is the flags of each `hivelane serve`.
type hostLayout struct {
	// nodeCounts has --cores for each host. It exceeds the host's cores only if the workload needs more nodes.
	nodeCounts []int
	// brokerCoreCount is 0 if each node has all roles.
	brokerCoreCount int
}

// planHostLayout divides the nodes of a complete topology among hosts.
func planHostLayout(topology Topology, coreCount, hostCount int) (hostLayout, error) {
	if topology.Ingress+topology.Egress > 0 {
		return hostLayout{}, errors.New("--ingress and --egress with --hosts need --plain-nodes: a gateway of `hivelane serve` has both roles")
	}
	var layout hostLayout
	for _, nodes := range divideHostCores(make([]int, max(topology.Brokers+topology.Gateways+topology.Combined, coreCount)), hostCount) {
		layout.nodeCounts = append(layout.nodeCounts, len(nodes))
	}
	if topology.Combined == 0 {
		brokerCount := int(math.Round(float64(topology.Brokers) / float64(hostCount)))
		layout.brokerCoreCount = min(max(brokerCount, 1), slices.Min(layout.nodeCounts)-1)
	}
	return layout, nil
}

// configureHosts makes clusterOptions describe options.HostCount hosts, each on its own cores.
func (c *Cluster) configureHosts(clusterOptions *devcluster.Options, topology Topology, options *Options) error {
	layout, err := planHostLayout(topology, len(options.Cores), options.HostCount)
	if err != nil {
		return err
	}
	clusterOptions.Hosts, clusterOptions.Cores, clusterOptions.BrokerCores = options.HostCount, layout.nodeCounts[0], layout.brokerCoreCount
	hostCores, index := divideHostCores(options.Cores, options.HostCount), 0
	clusterOptions.ConfigureNode = func(n *devcluster.Node) {
		n.CPUs, n.CoreCount = hostCores[index], layout.nodeCounts[index]
		n.Command = append(n.Command, "--cores", strconv.Itoa(n.CoreCount))
		index++
	}
	if layout.nodeCounts[0] != slices.Min(layout.nodeCounts) {
		for _, nodeCount := range layout.nodeCounts {
			c.Addresses.Weights = append(c.Addresses.Weights, nodeCount-layout.brokerCoreCount)
		}
	}
	return nil
}

func (c *Cluster) startHosts(ctx context.Context, cluster *devcluster.Cluster) error {
	if err := c.startNodes(cluster.Nodes); err != nil {
		return err
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return fmt.Errorf("%w\n(a build without `hivelane serve` needs --plain-nodes)", err)
	}
	for _, n := range c.nodes {
		if err := n.findProcesses(ctx); err != nil {
			return err
		}
	}
	return nil
}

// findProcesses lists a host's nodes, and then its supervisor and its admin process.
// Once the cluster has started, it requires usageMutex.
func (n *node) findProcesses(ctx context.Context) error {
	status, err := n.GetHostStatus(ctx)
	if err != nil {
		return err
	}
	if n.processes == nil {
		for _, listed := range status.Nodes {
			n.processes = append(n.processes, &process{name: listed.Name, roles: listed.Roles, cores: listProcessCores(listed.PID)})
		}
		n.processes = append(n.processes, &process{name: n.Name + "-supervisor", cores: n.CPUs}, &process{name: n.Name + "-admin", cores: n.CPUs})
	}
	for index, listed := range status.Nodes {
		n.processes[index].setID(listed.PID)
		if listed.RestartCount > n.processes[index].expectedRestartCount {
			n.processes[index].hasCrashed = true
		}
	}
	n.processes[len(status.Nodes)].setID(n.GetPID())
	n.processes[len(status.Nodes)+1].setID(status.AdminPID)
	return nil
}

// listProcessCores returns nothing for a process that has ended.
func listProcessCores(processID int) (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(processID, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// applyProcessFault holds a fault on one node of a host until the clock reaches end. The supervisor restarts a
// node that ends, and kills a paused gateway, so those faults end earlier.
func applyProcessFault(ctx context.Context, kind devcluster.FaultKind, n *node, processName string, end time.Duration) error {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	n.readUsage() // The counters of the process end with it.
	n.usageMutex.Lock()
	target := n.processes[slices.IndexFunc(n.processes, func(p *process) bool { return p.name == processName })]
	target.expectedRestartCount++
	processID := target.id
	n.usageMutex.Unlock()

	signal := map[devcluster.FaultKind]syscall.Signal{
		devcluster.FaultKill: syscall.SIGKILL, devcluster.FaultRestart: syscall.SIGTERM, devcluster.FaultPause: syscall.SIGSTOP,
	}[kind]
	if err := n.SignalProcess(processID, signal); err != nil {
		return err
	}
	err := host.SleepUntil(ctx, end)
	if kind == devcluster.FaultPause {
		_ = n.SignalProcess(processID, syscall.SIGCONT) // It fails if the watchdog has killed the node.
	}
	return err
}

// listCrashes returns an error for each node that a host has restarted without a fault.
func (n *node) listCrashes() (errs []error) {
	n.usageMutex.Lock()
	defer n.usageMutex.Unlock()
	for _, p := range n.processes {
		if p.hasCrashed {
			errs = append(errs, fmt.Errorf("node %s ended by itself and was restarted; the end of its host's log:\n%s", p.name, n.ReadLogTail()))
		}
	}
	return errs
}

// describeKind returns a word such as "broker" for a process of a host, or "" if it is no node.
func (p *process) describeKind() string {
	switch isBroker := slices.Contains(p.roles, devcluster.RoleBroker); {
	case len(p.roles) == 0:
		return ""
	case isBroker && len(p.roles) > 1:
		return "node"
	case isBroker:
		return "broker"
	}
	return "gateway"
}

// listKinds returns the kind of each of the server's nodes.
func (n *node) listKinds() (kinds []string) {
	if !n.IsHost() {
		return []string{strings.TrimRight(n.Name, "-0123456789")}
	}
	for _, p := range n.processes {
		if kind := p.describeKind(); kind != "" {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}
