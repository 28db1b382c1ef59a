// Package routetest connects gateway tiers to mock brokers on a simulated network, so that a test
// decides every route and answer. Like the tiers, it runs on one goroutine.
package routetest

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// Generation is the generation of the routes that AnnounceRoutes sends.
const Generation wire.Generation = 7

// Node is one simulated process with its links.
type Node struct {
	*simnet.Process
	Info  wire.NodeInfo
	Links *link.Manager
	// Routes and Health are nil on a broker.
	Routes *route.Table
	Health *health.Monitor
	// Tiers are polled after Links.
	Tiers []stream.Machine
}

// Poll implements stream.Machine.
func (n *Node) Poll() time.Duration {
	deadline := n.Links.Poll()
	if n.Health != nil {
		deadline = min(deadline, n.Health.Poll())
	}
	for _, tier := range n.Tiers {
		deadline = min(deadline, tier.Poll())
	}
	return deadline
}

// Cluster is a set of mock brokers and gateways. Broker n has the NodeID n+1.
type Cluster struct {
	*simnet.World
	Settings wire.Cluster
	Random   *rand.Rand
	Logger   *slog.Logger
	Brokers  []*Node
	Gateways []*Node

	test      testing.TB
	directory wire.Directory
	term      uint64
	// finalizedVersion is that of each node's start.
	finalizedVersion int
}

// NewCluster starts brokers that handle no frame yet.
func NewCluster(test testing.TB, brokerCount, shardCount int) *Cluster {
	return NewClusterAtVersion(test, brokerCount, shardCount, wire.PeerProtocolVersion)
}

// NewClusterAtVersion is NewCluster for a cluster that is finalized only at finalizedVersion.
func NewClusterAtVersion(test testing.TB, brokerCount, shardCount, finalizedVersion int) *Cluster {
	random := rand.New(rand.NewPCG(1, 2))
	c := &Cluster{
		World: simnet.NewWorld(random), Random: random, Logger: slog.New(slog.DiscardHandler), test: test,
		Settings: wire.Cluster{ID: 1, ShardCount: shardCount, ReplicaCount: brokerCount, Retention: 10 * time.Minute},
	}
	c.directory.Version, c.finalizedVersion = 1, finalizedVersion
	for index := range brokerCount {
		c.directory.Brokers = append(c.directory.Brokers, describeNode(wire.NodeID(index+1), wire.RoleBroker))
	}
	for _, info := range c.directory.Brokers {
		c.Brokers = append(c.Brokers, c.startNode(info))
	}
	return c
}

func describeNode(id wire.NodeID, roles wire.Roles) wire.NodeInfo {
	name := fmt.Sprintf("node-%d", id)
	return wire.NodeInfo{ID: id, Name: name, Machine: name, Address: name, Roles: roles}
}

func (c *Cluster) startNode(info wire.NodeInfo) *Node {
	node := &Node{Process: c.StartProcess(info.Address), Info: info}
	node.Links = link.New(link.Config{
		Self: info, ClusterID: c.Settings.ID, Directory: c.directory, Clock: &node.Clock, Network: node.Process, Random: c.Random, Logger: c.Logger,
		FinalizedVersion: c.finalizedVersion, ReplicaCount: c.Settings.ReplicaCount,
	})
	node.Machine, node.AcceptPeer = node, node.Links.Accept
	return node
}

// AddGateway starts a node with a route table. The caller adds its tiers.
func (c *Cluster) AddGateway() *Node {
	node := c.startNode(describeNode(wire.NodeID(100+len(c.Gateways)), wire.RoleIngress|wire.RoleEgress))
	node.Routes = route.New(node.Links, c.Settings)
	node.Health = health.New(health.Config{Clock: &node.Clock, Links: node.Links, Routes: node.Routes, Logger: c.Logger})
	c.Gateways = append(c.Gateways, node)
	return node
}

// WaitUntil runs the cluster until condition holds, and fails the test after timeout of simulated time.
func (c *Cluster) WaitUntil(timeout time.Duration, description string, condition func() bool) {
	c.test.Helper()
	if !condition() && !c.RunUntil(timeout, condition) {
		c.test.Fatalf("expected %s within %s", description, timeout)
	}
}

// RunFor runs the cluster for a duration of simulated time.
func (c *Cluster) RunFor(duration time.Duration) { c.RunUntil(duration, func() bool { return false }) }

// RunOn runs action in one of node's loop iterations.
func (c *Cluster) RunOn(node *simnet.Process, action func()) {
	c.test.Helper()
	isDone := false
	node.Call(func() {
		action()
		isDone = true
	})
	c.WaitUntil(time.Second, "the call on "+node.Address, func() bool { return isDone })
}

// SendFrames sends frames from sender to every gateway, once it has a link to each running one.
func (c *Cluster) SendFrames(sender *Node, frames ...link.Frame) {
	c.test.Helper()
	for _, gateway := range c.Gateways {
		c.WaitUntil(time.Second, "a link", func() bool { return !gateway.IsRunning() || sender.Links.GetPeer(gateway.Info.ID) != nil })
	}
	c.RunOn(sender.Process, func() {
		for _, gateway := range c.Gateways {
			if peer := sender.Links.GetPeer(gateway.Info.ID); peer != nil {
				for _, frame := range frames {
					peer.Send(frame)
				}
			}
		}
	})
	c.RunFor(10 * time.Millisecond)
}

// AnnounceRoutes starts a term of every shard under leader. Every broker is a replica.
func (c *Cluster) AnnounceRoutes(leader wire.NodeID, commitPoints ...wire.NodeID) {
	c.test.Helper()
	c.term++
	var replicas []wire.NodeID
	for _, broker := range c.Brokers {
		replicas = append(replicas, broker.Info.ID)
	}
	var frames []link.Frame
	for shard := range c.Settings.ShardCount {
		frames = append(frames, &wire.Route{
			Shard: wire.ShardID(shard), Generation: Generation, Term: c.term, Version: 1, Leader: leader, CommitPoints: commitPoints, Replicas: replicas,
		})
	}
	c.SendFrames(c.Brokers[leader-1], frames...)
}

// LocalNode is a node that leads its only shard itself, for measuring a tier without a network.
type LocalNode struct {
	Clock  stream.Clock
	Links  *link.Manager
	Routes *route.Table
	// Self is the node's session with itself. Its frames arrive in Links.DeliverLocalFrames.
	Self link.Session
}

// NewLocalNode returns a LocalNode whose route arrives with the first frames.
func NewLocalNode() *LocalNode {
	n := new(LocalNode)
	n.Links = link.New(link.Config{Self: describeNode(1, wire.RoleBroker), Clock: &n.Clock, Logger: slog.New(slog.DiscardHandler)})
	n.Routes = route.New(n.Links, wire.Cluster{ShardCount: 1, Retention: time.Minute})
	n.Links.Poll()
	n.Self = n.Links.GetPeer(1)
	n.Self.Send(&wire.Route{Generation: Generation, Version: 1, Leader: 1, CommitPoints: []wire.NodeID{1}})
	return n
}
