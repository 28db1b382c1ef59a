// Package devcluster runs a cluster on one host, one process per node, and injects faults into it.
//
// The nodes die with the supervising process, and none is restarted unless the caller asks. A node
// keeps its ports and its data directory across restarts. All methods are safe for concurrent use.
package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/internal/node/host"
)

// maxFounderCount is the size of the catalog's Raft group when there are enough machines.
const maxFounderCount = 5

// maxPolledNodeCount keeps the readiness probes of hundreds of nodes from taking the CPU time that their start needs.
const maxPolledNodeCount = 16

// maxStartingGatewayCount is the number of nodes without the broker role that start at once.
const maxStartingGatewayCount = 48

// The offsets of a node's ports.
const (
	clientPortOffset = iota
	adminPortOffset
	mqttPortOffset
	webSocketPortOffset
	peerPortOffset
)

const loopbackHost = "127.0.0.1"

// Cluster is a set of running nodes.
type Cluster struct {
	// Nodes lists the hosts, or else the brokers, then the combined nodes, the gateways, the ingress nodes and the egress nodes.
	Nodes []*Node
	// Directory holds the nodes' data directories and logs.
	Directory string

	ownsDirectory bool
	reservations  []io.Closer
	proxy         *peerProxy
}

// Start starts every node and returns once all are ready, so that the cluster accepts publishes. ctx
// limits only the start; the caller must call Close.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := Plan(options)
	if err != nil {
		return nil, err
	}
	if err := cluster.startNodes(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) startNodes(ctx context.Context) error {
	// A node reports its own port conflicts, but another cluster on the same ports would answer the
	// readiness probes before it does.
	for _, node := range c.Nodes {
		listener, err := net.Listen("tcp", node.AdminAddress)
		if err != nil {
			return fmt.Errorf("admin port of node %s: %w", node.Name, err)
		}
		listener.Close()
	}
	// Each gateway dials every broker. If hundreds do so at once on a few CPUs, their handshakes time out, and the
	// redials then keep the brokers from answering any.
	batchSize := len(c.FindNodes(RoleBroker)) + maxStartingGatewayCount
	for remaining := c.Nodes; len(remaining) > 0; batchSize = maxStartingGatewayCount {
		batch := remaining[:min(batchSize, len(remaining))]
		for _, node := range batch {
			if err := node.Start(); err != nil {
				return err
			}
		}
		if err := waitUntilNodesAreReady(ctx, batch); err != nil {
			return err
		}
		remaining = remaining[len(batch):]
	}
	return nil
}

// Plan reserves the ports and builds the commands, and starts no node. The caller must call Close.
func Plan(options Options) (*Cluster, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	cluster := &Cluster{Nodes: options.planNodes(), Directory: options.Directory}
	if err := cluster.prepareNodes(&options); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) prepareNodes(options *Options) error {
	if err := c.createDirectory(); err != nil {
		return err
	}
	if options.PeerProxy {
		proxy, err := newPeerProxy(c.Directory)
		if err != nil {
			return err
		}
		c.proxy = proxy
	}
	if options.BrokerMemoryBytes == 0 {
		limit, err := host.GetDefaultMemoryLimit()
		if err != nil {
			return err
		}
		options.BrokerMemoryBytes = limit / int64(options.countBrokers())
	}
	// Brokers get the last ports, so that the first gateway's client port is the base port.
	for index, node := range slices.Concat(c.Nodes[options.Brokers:], c.Nodes[:options.Brokers]) {
		firstPort := 0
		if options.BasePort != 0 {
			firstPort = options.BasePort + index*options.countPortsPerNode()
		}
		if err := c.assignAddresses(node, firstPort); err != nil {
			return fmt.Errorf("assign ports to node %s: %w", node.Name, err)
		}
	}
	founders := c.selectFounders(options)
	for _, node := range c.Nodes {
		c.buildCommand(node, founders, options)
		if options.Credentials != "" {
			if err := node.useCredentials(options.Credentials); err != nil {
				return err
			}
		}
		if options.ConfigureNode != nil {
			options.ConfigureNode(node)
		}
	}
	return nil
}

func (c *Cluster) createDirectory() (err error) {
	if c.Directory == "" {
		c.Directory, err = os.MkdirTemp("", "hivelane-")
		c.ownsDirectory = err == nil
		return err
	}
	// A node's command must work from any working directory.
	if c.Directory, err = filepath.Abs(c.Directory); err != nil {
		return err
	}
	return os.MkdirAll(c.Directory, 0o700)
}

// selectPorts returns the first of count ports: fixedPort or, if that is 0, reserved ones.
func (c *Cluster) selectPorts(fixedPort, count int) (int, error) {
	if fixedPort != 0 {
		return fixedPort, nil
	}
	port, reservations, err := openPortRange(count, reservePort)
	c.reservations = append(c.reservations, reservations...)
	return port, err
}

// assignAddresses gives node the ports from firstPort on, or free ones if that is 0.
func (c *Cluster) assignAddresses(node *Node, firstPort int) (err error) {
	var ports [peerPortOffset + 1]int
	var addresses [len(ports)]string
	for offset := range ports {
		count := 1
		if offset == peerPortOffset {
			count = max(node.CoreCount, 1)
		}
		if firstPort != 0 {
			ports[offset] = firstPort + offset
		}
		if ports[offset], err = c.selectPorts(ports[offset], count); err != nil {
			return err
		}
		addresses[offset] = formatLoopbackAddress(ports[offset])
	}
	node.AdminAddress, node.PeerAddress = addresses[adminPortOffset], addresses[peerPortOffset]
	node.networkArguments = []string{"--listen", node.PeerAddress, "--admin-listen", node.AdminAddress}
	if node.HasRole(RoleIngress) || node.HasRole(RoleEgress) {
		node.ClientAddress = addresses[clientPortOffset]
		node.networkArguments = append(node.networkArguments, "--client-listen", node.ClientAddress)
	}
	if node.HasRole(RoleIngress) && node.HasRole(RoleEgress) {
		node.MQTTAddress, node.WebSocketURL = addresses[mqttPortOffset], "ws://"+addresses[webSocketPortOffset]+"/mqtt"
		node.networkArguments = append(node.networkArguments, "--mqtt-listen", node.MQTTAddress, "--websocket-listen", addresses[webSocketPortOffset])
	}
	if c.proxy != nil {
		proxyAddress, source, err := c.proxy.addNode(node, ports[peerPortOffset])
		if err != nil {
			return err
		}
		node.PeerAddress = proxyAddress
		node.networkArguments = append(node.networkArguments, "--advertise", proxyAddress, "--peer-source", source.String())
	}
	return nil
}

// selectFounders returns the peer addresses of an odd number of brokers on distinct machines.
func (c *Cluster) selectFounders(options *Options) []string {
	count := min(options.countBrokers(), maxFounderCount)
	if options.Machines != 0 {
		count = min(count, options.Machines)
	}
	var addresses []string
	for _, node := range c.Nodes[:count-(1-count%2)] {
		addresses = append(addresses, node.PeerAddress)
	}
	return addresses
}

func (c *Cluster) buildCommand(node *Node, founders []string, options *Options) {
	node.DataDirectory = filepath.Join(c.Directory, node.Name)
	node.LogPath = node.DataDirectory + ".log"
	if info, err := os.Stat(node.LogPath); err == nil {
		node.initialLogBytes = info.Size()
	}
	node.onUnexpectedExit = options.OnUnexpectedExit
	command := []string{options.Binary, "node", "--name", node.Name, "--roles", strings.Join(node.Roles, ","),
		"--machine", node.Machine, "--data-dir", node.DataDirectory}
	if node.IsHost() {
		command[1] = "serve"
		command = append(command, "--cores", strconv.Itoa(node.CoreCount))
	}
	if node.Zone != "" {
		command = append(command, "--zone", node.Zone)
	}
	if options.BrokerCores != 0 {
		command = append(command, "--broker-cores", strconv.Itoa(options.BrokerCores))
	}
	command = append(command, node.networkArguments...)
	if slices.Contains(founders, node.PeerAddress) {
		command = append(command, "--bootstrap", strings.Join(founders, ","))
		if options.Replicas != 0 {
			command = append(command, "--replicas", strconv.Itoa(options.Replicas))
		}
		if options.Shards != 0 {
			command = append(command, "--shards", strconv.Itoa(options.Shards))
		}
		for _, key := range options.ShardKeys.List() {
			command = append(command, "--shard-key="+key)
		}
		if options.Retention != 0 {
			command = append(command, "--retention", options.Retention.String())
		}
	} else {
		command = append(command, "--join", strings.Join(founders, ","))
	}
	if node.HasRole(RoleBroker) {
		command = append(command, "--memory-limit", strconv.FormatInt(options.BrokerMemoryBytes, 10))
	}
	if !options.WaitsForSafeStop {
		command = append(command, "--safe-stop-timeout=0s")
	}
	node.Command = append(command, options.NodeArguments...)
}

// WaitUntilReady waits until every node has answered /readyz with success.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return waitUntilNodesAreReady(ctx, c.Nodes)
}

func waitUntilNodesAreReady(ctx context.Context, nodes []*Node) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPolledNodeCount)
	for _, node := range nodes {
		group.Go(func() error { return node.WaitUntilReady(ctx) })
	}
	return group.Wait()
}

// FindNode returns the node with the given name, or nil.
func (c *Cluster) FindNode(name string) *Node {
	if index := slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.Name == name }); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// FindNodes returns the nodes that have role.
func (c *Cluster) FindNodes(role string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return !node.HasRole(role) })
}

// GetClientAddresses returns the client addresses of the nodes that have role: RoleIngress to publish,
// RoleEgress to subscribe.
func (c *Cluster) GetClientAddresses(role string) []string {
	var addresses []string
	for _, node := range c.FindNodes(role) {
		addresses = append(addresses, node.ClientAddress)
	}
	return addresses
}

// State is the content of a state file.
type State struct {
	Nodes []NodeState `json:"nodes"`
	Hosts []NodeState `json:"hosts,omitempty"`
}

// GetState returns the current process IDs. It leaves out the nodes of a host that does not answer.
func (c *Cluster) GetState(ctx context.Context) (state State) {
	for _, node := range c.Nodes {
		nodeState := node.NodeState
		nodeState.PID = node.GetPID()
		if node.IsHost() {
			state.Hosts, state.Nodes = append(state.Hosts, nodeState), append(state.Nodes, node.listNodeStates(ctx)...)
		} else {
			state.Nodes = append(state.Nodes, nodeState)
		}
	}
	return state
}

// WriteFile atomically replaces the file at path.
func (s State) WriteFile(path string) error {
	data, err := json.MarshalIndent(s, "", "  ")
	if err == nil {
		err = renameio.WriteFile(path, append(data, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write state file %s: %w", path, err)
	}
	return nil
}

// Close kills every node and waits for its exit. A graceful shutdown would gain nothing, because no
// node remains to take over.
func (c *Cluster) Close() error {
	var group errgroup.Group
	for _, node := range c.Nodes {
		group.Go(node.Kill)
	}
	errs := []error{group.Wait()}
	if c.proxy != nil {
		c.proxy.close()
	}
	for _, reservation := range c.reservations {
		reservation.Close()
	}
	if c.ownsDirectory {
		errs = append(errs, os.RemoveAll(c.Directory))
	}
	return errors.Join(errs...)
}
