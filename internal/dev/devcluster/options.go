package devcluster

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Role names, as `hivelane node --roles` takes them.
const (
	RoleBroker  = "broker"
	RoleIngress = "ingress"
	RoleEgress  = "egress"
)

// DefaultReplicas is the size of a group when Options.Replicas is 0.
const DefaultReplicas = 3

// Options describe a cluster. A zero setting selects the default of `hivelane node`.
type Options struct {
	// Binary is the path of the hivelane executable.
	Binary string
	// Directory receives each node's data directory and log. If it is empty, Start creates a
	// temporary directory and Close removes it.
	Directory string

	// Brokers, Gateways, Ingress and Egress are node counts. A gateway has the ingress and egress roles.
	Brokers, Gateways, Ingress, Egress int
	// Combined is the number of nodes with all three roles.
	Combined int
	// Hosts, unless 0, is the number of `hivelane serve` machines with all roles, which replace the nodes above.
	// Cores and BrokerCores are their flags; the default is one core.
	Hosts, Cores, BrokerCores int
	// Machines is the number of simulated machines, which get the nodes round-robin, brokers first.
	// 0 gives each node its own.
	Machines int
	// Zones, unless 0, is the number of zones, which get the machines or hosts round-robin.
	Zones int

	Replicas  int
	Shards    int
	ShardKeys wire.ShardKeys
	Retention time.Duration
	// BrokerMemoryBytes is each broker's or host's memory limit. 0 divides one node's default among the brokers.
	BrokerMemoryBytes int64

	// BasePort is the first of five consecutive ports per node, brokers last; a host has one more for each
	// further core. 0 picks free ports.
	BasePort int
	// PeerProxy routes the traffic between nodes through this process, which BlockTraffic and Isolate
	// require. It adds a hop, so it is for fault tests and not for latency measurements. Linux only.
	PeerProxy bool

	// Credentials, if set, is a directory from auth.Generate. The nodes then require TLS and tokens.
	Credentials string

	// WaitsForSafeStop keeps the default of --safe-stop-timeout. Otherwise SIGTERM stops any broker, and so a whole cluster.
	WaitsForSafeStop bool
	// NodeArguments are appended to every node's command.
	NodeArguments []string
	// ConfigureNode, if set, may change a node's Command, CPUs and Environment before its first start.
	ConfigureNode func(node *Node)
	// OnUnexpectedExit, if set, is called from another goroutine when a node ends other than by Kill,
	// Terminate or Close.
	OnUnexpectedExit func(node *Node, err error)
}

// Validate reports a topology that could never accept publishes.
func (o *Options) Validate() error {
	replicas := cmp.Or(o.Replicas, DefaultReplicas)
	switch {
	case min(o.Brokers, o.Combined, o.Gateways, o.Ingress, o.Egress, o.Machines) < 0:
		return fmt.Errorf("brokers=%d, gateways=%d, ingress=%d, egress=%d, machines=%d: a count is negative",
			o.Brokers, o.Gateways, o.Ingress, o.Egress, o.Machines)
	case o.Zones < 0:
		return fmt.Errorf("zones=%d, expected 0 or more", o.Zones)
	case min(o.Hosts, o.Cores, o.BrokerCores) < 0 || o.Hosts == 0 && o.Cores+o.BrokerCores > 0:
		return fmt.Errorf("hosts=%d, cores=%d, broker cores=%d: a count is negative, or there are cores without hosts", o.Hosts, o.Cores, o.BrokerCores)
	case o.Hosts > 0 && o.countNodes()+o.Machines > o.Hosts:
		return fmt.Errorf("hosts=%d excludes the counts of single nodes and of machines", o.Hosts)
	case o.Hosts > 0 && o.Hosts < replicas:
		return fmt.Errorf("hosts=%d is less than replicas=%d: each replica of a shard needs its own host",
			o.Hosts, replicas)
	case o.BrokerCores >= o.getCoreCount():
		return fmt.Errorf("broker cores=%d leaves none of the %d cores for gateways", o.BrokerCores, o.getCoreCount())
	case replicas < 0 || replicas%2 == 0:
		return fmt.Errorf("replicas=%d, expected a positive odd number (2f+1)", replicas)
	case o.countBrokers() < replicas:
		return fmt.Errorf("brokers=%d is less than replicas=%d: each replica of a shard needs its own broker",
			o.countBrokers(), replicas)
	case o.Machines != 0 && o.Machines < replicas:
		return fmt.Errorf("machines=%d is less than replicas=%d: each replica of a shard needs its own machine",
			o.Machines, replicas)
	case o.Gateways+o.Combined+o.Hosts == 0 && (o.Ingress == 0 || o.Egress == 0):
		return fmt.Errorf("gateways=0, ingress=%d, egress=%d: clients need both an ingress and an egress node", o.Ingress, o.Egress)
	case o.Retention < 0:
		return fmt.Errorf("retention=%s, expected a positive duration", o.Retention)
	case o.BasePort < 0 || o.BasePort+o.countPortsPerNode()*o.countNodes() > math.MaxUint16+1:
		return fmt.Errorf("base port %d leaves no room for %d ports in 1 to 65535", o.BasePort, o.countPortsPerNode()*o.countNodes())
	}
	return nil
}

func (o *Options) countBrokers() int {
	return o.Brokers + o.Combined + o.Hosts
}

func (o *Options) countPortsPerNode() int { return peerPortOffset + o.getCoreCount() }

func (o *Options) countNodes() int {
	return o.countBrokers() + o.Gateways + o.Ingress + o.Egress
}

// CountProcesses returns the number of node processes, without the hosts' supervisors.
func (o *Options) CountProcesses() int { return o.countNodes() * o.getCoreCount() }

func (o *Options) getZone(machineIndex int) string {
	if o.Zones == 0 {
		return ""
	}
	return "zone-" + strconv.Itoa(machineIndex%o.Zones)
}

// planNodes returns the nodes with their names, roles and machines.
func (o *Options) planNodes() []*Node {
	nodes := o.planHosts()
	machineCount := cmp.Or(o.Machines, o.countNodes())
	addNodes := func(prefix string, count int, roles ...string) {
		for index := range count {
			nodes = append(nodes, &Node{NodeState: NodeState{
				Name:    prefix + "-" + strconv.Itoa(index),
				Roles:   roles,
				Machine: "machine-" + strconv.Itoa(len(nodes)%machineCount),
				Zone:    o.getZone(len(nodes) % machineCount),
			}})
		}
	}
	addNodes("broker", o.Brokers, RoleBroker)
	addNodes("node", o.Combined, RoleBroker, RoleIngress, RoleEgress)
	addNodes("gateway", o.Gateways, RoleIngress, RoleEgress)
	addNodes("ingress", o.Ingress, RoleIngress)
	addNodes("egress", o.Egress, RoleEgress)
	return nodes
}
