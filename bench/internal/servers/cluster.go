// Package servers starts the servers of a target on this host, pins them to cores, measures their
// resource usage and applies a workload's faults to them. A Cluster is safe for concurrent use.
package servers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

const (
	startTimeout       = time.Minute
	peerPollInterval   = 100 * time.Millisecond
	peerRequestTimeout = time.Second
)

// Options describe the servers. A zero count is derived from the cores and the plan.
type Options struct {
	Target target.Config
	Cores  []int
	// HostCount is the number of simulated machines that divide Cores. If it is 0, each broker or peer server is one.
	HostCount int
	// UsesTLS makes the servers require TLS, with credentials that are generated for the run.
	UsesTLS bool
	// Directory keeps the logs and the data. If it is empty, a temporary directory is used and removed.
	Directory string
	// Arguments are appended to the command of every server.
	Arguments []string

	HivelaneBinary string
	Topology       Topology
	// UsesPlainNodes makes each host a set of `hivelane node` processes instead of one `hivelane serve`.
	UsesPlainNodes bool

	// NATSCommand starts a NATS server when its flags are appended.
	NATSCommand     []string
	NATSServerCount int
	NATSConfigLines []string

	// NullCommand starts the null server when its address is appended.
	NullCommand []string

	// FloorCommand starts a floor node when its flags are appended.
	FloorCommand     []string
	FloorHopCount    int
	FloorWriterCount int
}

// Cluster is a set of running servers.
type Cluster struct {
	Addresses target.Addresses
	// AdminAddresses are those of Hivelane's brokers.
	AdminAddresses []string
	// Target is that of the options, with the credentials that clients need.
	Target target.Config

	credentials string // the directory from auth.Generate, if TLS is on
	nodes       []*node
	directory   string
	closers     []func()
	// findReplicas returns the names of the nodes that hold a topic, leader first. It may be nil.
	findReplicas func(ctx context.Context, topic string) ([]string, error)
	// hasPeerProxy is set if the traffic between the nodes can be blocked.
	hasPeerProxy bool
}

// node is a server and its resource usage over all its starts.
type node struct {
	*devcluster.Node
	// faultMutex is held for the length of a fault.
	faultMutex sync.Mutex
	isStopped  atomic.Bool // by a fault
	// faultEnd belongs to the goroutine of ApplyFaults.
	faultEnd time.Duration

	usageMutex sync.Mutex // Guards the values of processes, whose elements are fixed once the cluster has started.
	// processes has one element, or those of a `hivelane serve`.
	processes []*process
}

// process is one process of a server, over all its starts.
type process struct {
	name  string
	roles []string
	cores []int

	id              int
	earlierCPUTime  time.Duration
	latestCPUTime   time.Duration
	highestRSSBytes uint64
	// expectedRestartCount counts the faults after which a host may restart the process.
	expectedRestartCount uint64
	hasCrashed           bool
}

// NodeUsage is the usage of one node over all its starts.
type NodeUsage struct {
	host.Usage
	Name    string
	Machine string
	Roles   []string
	Cores   []int
}

// Start returns once the servers accept publishes. The caller must call Close.
func Start(ctx context.Context, plan *workload.Plan, options Options) (*Cluster, error) {
	c := &Cluster{Target: options.Target, directory: options.Directory}
	var err error
	if c.directory == "" {
		c.directory, err = os.MkdirTemp("", "hivelane-bench-")
		c.closers = append(c.closers, func() { os.RemoveAll(c.directory) })
	} else if err = os.MkdirAll(c.directory, 0o700); err == nil {
		// Every run needs empty data directories.
		c.directory, err = os.MkdirTemp(c.directory, time.Now().Format("20060102-150405-"))
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.start(ctx, plan, options); err != nil {
		c.Close()
		return nil, fmt.Errorf("start the servers of %s: %w", options.Target.Name, err)
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, plan *workload.Plan, options Options) error {
	if options.UsesTLS {
		if err := c.generateCredentials(); err != nil {
			return err
		}
	}
	switch options.Target.Name {
	case target.Hivelane:
		return c.startHivelane(ctx, plan, options)
	case target.Mosquitto:
		return c.startMosquitto(ctx, plan, options)
	case target.Null:
		return c.startNullServer(ctx, plan, options)
	case target.Floor:
		return c.startFloor(ctx, plan, options)
	}
	return c.startNATS(ctx, plan, options)
}

func (c *Cluster) generateCredentials() (err error) {
	if c.credentials, err = filepath.Abs(filepath.Join(c.directory, "credentials")); err != nil {
		return err
	}
	if err := auth.Generate(c.credentials, nil); err != nil {
		return err
	}
	return c.Target.ReadCredentials(filepath.Join(c.credentials, auth.ClientCAPath),
		filepath.Join(c.credentials, auth.ClientTokenPath), filepath.Join(c.credentials, auth.SigningKeyPath))
}

func (c *Cluster) getServerKeyPair() (certificatePath, keyPath string) {
	directory := filepath.Join(c.credentials, auth.NodeDirectory)
	return filepath.Join(directory, "server-cert.pem"), filepath.Join(directory, "server-key.pem")
}

func (c *Cluster) startNodes(nodes []*devcluster.Node) error {
	for _, n := range nodes {
		server := &node{Node: n, faultEnd: workload.AtSetup}
		if !n.IsHost() {
			server.processes = []*process{{name: n.Name, roles: n.Roles, cores: n.CPUs}}
		}
		c.nodes = append(c.nodes, server)
		if n.HasRole(devcluster.RoleIngress) {
			c.Addresses.Publish = append(c.Addresses.Publish, n.ClientAddress)
		}
		if n.HasRole(devcluster.RoleEgress) {
			c.Addresses.Subscribe = append(c.Addresses.Subscribe, n.ClientAddress)
		}
		if n.MQTTAddress != "" && n.HasRole(devcluster.RoleIngress) && n.HasRole(devcluster.RoleEgress) {
			c.Addresses.MQTT = append(c.Addresses.MQTT, n.MQTTAddress)
		}
		if err := n.Start(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) reserveAddress() (string, error) {
	port, reservation, err := devcluster.ReservePort()
	if err != nil {
		return "", err
	}
	c.addCloser(reservation)
	return "127.0.0.1:" + strconv.Itoa(port), nil
}

// newPeerNodes returns nodes with all roles, each on its own machine, with addresses but without cores or a command.
func (c *Cluster) newPeerNodes(prefix string, count int) ([]*devcluster.Node, error) {
	nodes := make([]*devcluster.Node, count)
	for i := range nodes {
		name := prefix + "-" + strconv.Itoa(i)
		nodes[i] = &devcluster.Node{NodeState: devcluster.NodeState{
			Name: name, Machine: name, Roles: []string{devcluster.RoleBroker, devcluster.RoleIngress, devcluster.RoleEgress},
			DataDirectory: filepath.Join(c.directory, name), LogPath: filepath.Join(c.directory, name+".log"),
		}}
		for _, address := range []*string{&nodes[i].ClientAddress, &nodes[i].PeerAddress} {
			var err error
			if *address, err = c.reserveAddress(); err != nil {
				return nil, err
			}
		}
	}
	return nodes, nil
}

// newSingleNode returns the node, without a command, of a target that has no clustering.
func (c *Cluster) newSingleNode(prefix string, plan *workload.Plan, options Options) (*devcluster.Node, error) {
	if countSocketNodes(plan) > 1 {
		return nil, fmt.Errorf("the workload has more than the %d connections that one process may hold", maxClientsPerNode)
	}
	nodes, err := c.newPeerNodes(prefix, 1)
	if err != nil {
		return nil, err
	}
	nodes[0].CPUs = options.Cores
	return nodes[0], nil
}

// retryUntilSuccess calls attempt until it succeeds, a node ends or ctx ends.
func (c *Cluster) retryUntilSuccess(ctx context.Context, attempt func(ctx context.Context) error) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, peerRequestTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil {
			return nil
		}
		if nodeErr := c.CheckNodes(); nodeErr != nil {
			return nodeErr
		}
		if host.SleepUntil(ctx, host.ReadClock()+peerPollInterval) != nil {
			return err
		}
	}
}

func (c *Cluster) addCloser(closer io.Closer) {
	c.closers = append(c.closers, func() { closer.Close() })
}

// Close kills the servers. It may be called more than once, but not concurrently.
func (c *Cluster) Close() {
	var kills sync.WaitGroup
	for _, n := range c.nodes {
		kills.Go(func() { _ = n.Kill() }) // A node that cannot be signaled still dies with this process.
	}
	kills.Wait()
	for _, closer := range slices.Backward(c.closers) {
		closer()
	}
	c.closers = nil
}

// ReadUsage samples every node.
func (c *Cluster) ReadUsage() []NodeUsage {
	var usages []NodeUsage
	for _, n := range c.nodes {
		usages = append(usages, n.readUsage()...)
	}
	return usages
}

func (n *node) readUsage() (usages []NodeUsage) {
	n.usageMutex.Lock()
	defer n.usageMutex.Unlock()
	if !n.IsHost() {
		n.processes[0].setID(n.GetPID())
	}
	hasEndedProcess := false
	for _, p := range n.processes {
		var rssBytes uint64
		if usage, err := host.ReadUsage(p.id); err == nil && n.IsRunning() {
			p.latestCPUTime, p.highestRSSBytes, rssBytes = usage.CPUTime, max(p.highestRSSBytes, usage.PeakRSSBytes), usage.RSSBytes
		} else {
			hasEndedProcess = true
		}
		usage := host.Usage{CPUTime: p.earlierCPUTime + p.latestCPUTime, RSSBytes: rssBytes, PeakRSSBytes: p.highestRSSBytes}
		usages = append(usages, NodeUsage{usage, p.name, n.Machine, p.roles, p.cores})
	}
	// The call costs the host's cores some time, so it is made only after a change.
	if hasEndedProcess && n.IsHost() && n.IsRunning() {
		ctx, cancel := context.WithTimeout(context.Background(), peerPollInterval)
		defer cancel()
		_ = n.findProcesses(ctx) // The next sample tries again.
	}
	return usages
}

func (p *process) setID(id int) {
	if id != p.id {
		p.id, p.earlierCPUTime, p.latestCPUTime = id, p.earlierCPUTime+p.latestCPUTime, 0
	}
}

// CheckNodes returns an error for each node that has ended without a fault.
func (c *Cluster) CheckNodes() error {
	var errs []error
	for _, n := range c.nodes {
		if !n.isStopped.Load() && !n.IsRunning() && !n.isStopped.Load() {
			errs = append(errs, fmt.Errorf("node %s ended by itself; the end of its log:\n%s", n.Name, n.ReadLogTail()))
		}
		errs = append(errs, n.listCrashes()...)
	}
	return errors.Join(errs...)
}
