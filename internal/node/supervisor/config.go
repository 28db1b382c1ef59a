package supervisor

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/hivelane/hivelane/internal/node"
	"github.com/hivelane/hivelane/internal/node/host"
	"github.com/hivelane/hivelane/internal/node/hoststate"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// NodeIndexFlag is the hidden flag of `hivelane node` that makes it call AttachNode.
	NodeIndexFlag = "supervised-index"
	// AdminCommand is the hidden command that calls RunAdmin with its first argument.
	AdminCommand = "serve-admin"

	clientRoles = wire.RoleIngress | wire.RoleEgress
)

// Config holds a host's settings. Each field is the flag of `hivelane serve` that its errors name.
type Config struct {
	// Node has the flags of `hivelane node`, with limits that apply to the whole host.
	Node node.Config
	// CoreCount is 0 for the saved node count, or else the CPUs that the process may use.
	CoreCount int
	// BrokerCoreCount, unless 0, gives that many nodes only the broker role, and the others the other roles.
	// That shortens the median latency by 10 to 30%, because replication waits for no client socket. It is off because it does not
	// reliably shorten the p99, and a wrong ratio overloads one kind of node. Set it on a host that serves phones,
	// after measuring the ratio. journal/lanes.md has the figures.
	BrokerCoreCount int
	// AdoptedDirectories are data directories of `hivelane node` outside of Node.DataDirectory.
	AdoptedDirectories []string
	// WaitsAfterShutdown keeps the supervisor running without its nodes after a shutdown of the cluster.
	WaitsAfterShutdown bool
	// Settings has the values of the flags of `hivelane node` that the operator has set. The others
	// are not passed on, so that a node can tell a default from a conflict with the cluster's settings.
	Settings map[string]string
	// LogArguments configure the log of the admin process.
	LogArguments []string

	// Nodes is set by Resolve, with the brokers first.
	Nodes []NodePlan
	// layoutError is set by Resolve if it has ignored a damaged layout.
	layoutError error
}

// NodePlan is the identity of one node of a host.
type NodePlan struct {
	Name  string
	Roles wire.Roles
	// DataDirectory is set for a broker.
	DataDirectory string
}

func (p *NodePlan) servesClients() bool { return p.Roles.Has(clientRoles) }

// Resolve fills in the defaults and Nodes, and reports the settings that are invalid. It writes nothing.
func (c *Config) Resolve() error {
	settings := &c.Node
	settings.Roles = cmp.Or(settings.Roles, wire.RoleBroker|clientRoles)
	settings.Name = cmp.Or(settings.Name, settings.Machine)
	if settings.Name == "" {
		var err error
		if settings.Name, err = host.GetMachineName(); err != nil {
			return fmt.Errorf("--machine is required: %w", err)
		}
	}
	// The limit applies to each node, and is checked for them below.
	connectionLimit := settings.Loop.MaxClientConnections
	settings.Loop.MaxClientConnections = min(connectionLimit, 0)
	if err := errors.Join(settings.Resolve(), c.validateCoreCounts()); err != nil {
		return err
	}
	settings.Loop.MaxClientConnections = connectionLimit
	if err := c.planNodes(); err != nil {
		return err
	}
	return errors.Join(c.validatePeerPorts(), c.validateNodeLimits())
}

func (c *Config) validateCoreCounts() error {
	roles := c.Node.Roles
	switch {
	case c.CoreCount < 0 || c.CoreCount > hoststate.MaxNodeCount:
		return fmt.Errorf("--cores=%d, expected 1 to %d", c.CoreCount, hoststate.MaxNodeCount)
	case c.BrokerCoreCount < 0:
		return fmt.Errorf("--broker-cores=%d, expected a positive number", c.BrokerCoreCount)
	case c.BrokerCoreCount > 0 && (!roles.Has(wire.RoleBroker) || !roles.Has(clientRoles)):
		return errors.New("--broker-cores divides the roles among the nodes, so --roles needs broker, and ingress or egress")
	case len(c.AdoptedDirectories) > 0 && !roles.Has(wire.RoleBroker):
		return errors.New("--adopt needs the broker role: other nodes have no data directory")
	}
	return nil
}

// countUsableCPUs follows the affinity mask and the cgroup's CPU quota.
func countUsableCPUs() int {
	return min(runtime.NumCPU(), runtime.GOMAXPROCS(0), hoststate.MaxNodeCount)
}

// DivideCPUs returns count disjoint parts of cpus. If there are too few CPUs, the parts are empty.
func DivideCPUs(cpus []int, count int) [][]int {
	parts := make([][]int, count)
	if count <= len(cpus) {
		for index := range parts {
			parts[index] = cpus[index*len(cpus)/count : (index+1)*len(cpus)/count]
		}
	}
	return parts
}

func (c *Config) validatePeerPorts() error {
	for flag, address := range map[string]string{"--listen": c.Node.PeerListen, "--advertise": c.Node.Advertise} {
		if _, port := splitAddress(address); port+len(c.Nodes)-1 > math.MaxUint16 {
			return fmt.Errorf("%s %s leaves no room for the peer ports of %d nodes", flag, address, len(c.Nodes))
		}
	}
	_, firstPort := splitAddress(c.Node.PeerListen)
	for _, address := range []string{c.Node.ClientListen, c.Node.AdminListen, c.Node.MQTTListen, c.Node.WebSocketListen} {
		if _, port := splitAddress(address); firstPort != 0 && port >= firstPort && port < firstPort+len(c.Nodes) {
			return fmt.Errorf("%s is among the peer ports of the %d nodes, which are %d to %d", address, len(c.Nodes), firstPort, firstPort+len(c.Nodes)-1)
		}
	}
	return nil
}

// validateNodeLimits checks each node's share of the limits, so that no node fails for a setting after its start.
func (c *Config) validateNodeLimits() error {
	for _, plan := range c.Nodes {
		share := c.Node
		share.DataDirectory = plan.DataDirectory
		share.Broker.MemoryLimitBytes = c.divideMemoryLimit(&plan)
		share.Loop.MaxClientConnections = c.divideAmongGateways(c.Node.Loop.MaxClientConnections)
		if err := share.ResolveLimits(); err != nil {
			return fmt.Errorf("the share of one of the %d nodes: %w", len(c.Nodes), err)
		}
	}
	return nil
}

// divideAmongGateways rounds up, so that only 0 gives 0.
func (c *Config) divideAmongGateways(total int) int {
	count := max(len(slices.DeleteFunc(slices.Clone(c.Nodes), func(plan NodePlan) bool { return !plan.servesClients() })), 1)
	return (total + count - 1) / count
}

// splitAddress returns port 0 for "".
func splitAddress(address string) (host string, port int) {
	host, portText, _ := net.SplitHostPort(address)
	port, _ = strconv.Atoi(portText)
	return host, port
}

// offsetPort leaves port 0, with which each node picks a free port.
func offsetPort(address string, offset int) string {
	host, port := splitAddress(address)
	if port != 0 {
		port += offset
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

func (c *Config) buildNodeArguments(index int, ports *ports) []string {
	plan := c.Nodes[index]
	settings := map[string]string{}
	maps.Copy(settings, c.Settings)
	for name, value := range map[string]any{
		NodeIndexFlag: index, "roles": strings.Join(plan.Roles.ListNames(), ","), "data-dir": plan.DataDirectory,
		"machine": c.Node.Machine, "listen": offsetPort(c.Node.PeerListen, index), "advertise": offsetPort(c.Node.Advertise, index),
		"client-listen": cmp.Or(ports.client.address, node.DisabledAddress), "admin-listen": cmp.Or(ports.admin.address, node.DisabledAddress),
		"mqtt-listen": cmp.Or(ports.mqtt.address, node.DisabledAddress), "websocket-listen": cmp.Or(ports.webSocket.address, node.DisabledAddress),
		"memory-limit": c.divideMemoryLimit(&plan), "max-connections": c.divideAmongGateways(c.Node.Loop.MaxClientConnections),
		"drain-rate": c.divideAmongGateways(c.Node.DrainRate),
	} {
		settings[name] = fmt.Sprint(value)
	}
	// A host's address is that of its first node, so only that node can be a founder.
	if founders, isFounder := settings["bootstrap"]; isFounder && index > 0 {
		settings["join"] = founders
		delete(settings, "bootstrap")
	}
	// The name is first, where `ps` shows it.
	arguments := []string{"node", "--name=" + plan.Name}
	delete(settings, "name")
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		arguments = append(arguments, "--"+name+"="+settings[name])
	}
	return arguments
}

func (c *Config) buildAdminArguments(ports *ports) ([]string, error) {
	config := adminConfig{Name: c.Node.Name, Address: ports.admin.address, CredentialDirectory: c.Node.Auth.Directory}
	config.ProxyProtocol = c.Node.ProxyProtocol
	for index, plan := range c.Nodes {
		config.Nodes = append(config.Nodes, adminNode{NodePlan: plan, Address: ports.nodeAdmins[index].address, PeerAddress: offsetPort(c.Node.Advertise, index)})
	}
	encoded, err := json.Marshal(config)
	return append([]string{AdminCommand, string(encoded)}, c.LogArguments...), err
}
