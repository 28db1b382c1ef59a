package devcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// terminateTimeout is how long FaultRestart waits for a clean exit.
const terminateTimeout = 10 * time.Second

// FaultKind is a way to disturb nodes.
type FaultKind string

// The fault kinds. Those from FaultPartition on affect only the traffic between nodes, and need Options.PeerProxy.
const (
	FaultKill FaultKind = "kill"
	// FaultRestart sends SIGTERM instead of SIGKILL.
	FaultRestart   FaultKind = "restart"
	FaultPause     FaultKind = "pause"
	FaultPartition FaultKind = "partition"
	// FaultDropInbound and FaultDropOutbound are one-way partitions.
	FaultDropInbound  FaultKind = "drop-inbound"
	FaultDropOutbound FaultKind = "drop-outbound"
	// FaultDelay delays what the nodes send by Fault.Delay.
	FaultDelay FaultKind = "delay"
	// FaultCapInbound and FaultCapOutbound limit the sum of the nodes' traffic in one direction to Fault.BitsPerSecond.
	FaultCapInbound  FaultKind = "cap-inbound"
	FaultCapOutbound FaultKind = "cap-outbound"
)

// StopsProcess reports whether the fault ends the nodes' processes, and its end starts new ones.
func (k FaultKind) StopsProcess() bool { return k == FaultKill || k == FaultRestart }

// NeedsProxy reports whether the fault is one of the network.
func (k FaultKind) NeedsProxy() bool { return !k.StopsProcess() && k != FaultPause && !k.NeedsHost() }

// IsSlowdown reports whether the nodes stay reachable, only more slowly.
func (k FaultKind) IsSlowdown() bool {
	return k == FaultDelay || k == FaultCapInbound || k == FaultCapOutbound
}

// Fault is one disturbance.
type Fault struct {
	Kind FaultKind
	// Delay is reached by one second per second, so that the links are slow but never silent.
	Delay         time.Duration
	BitsPerSecond int
	// NodeIndex selects one node of a host.
	NodeIndex int
}

func (f Fault) String() string {
	switch {
	case f.Kind == FaultDelay:
		return fmt.Sprintf("%s (%s)", f.Kind, f.Delay)
	case f.Kind.NeedsHost() && f.Kind != FaultKillSupervisor:
		return fmt.Sprintf("%s (node %d)", f.Kind, f.NodeIndex)
	case f.Kind.IsSlowdown():
		return fmt.Sprintf("%s (%g Mbit/s)", f.Kind, float64(f.BitsPerSecond)/1e6)
	}
	return string(f.Kind)
}

// Start applies the fault to nodes, and returns the function that ends it. The nodes fail as one machine
// does: the traffic among them is not affected. Faults of different nodes may overlap.
func (f Fault) Start(ctx context.Context, nodes ...*Node) (end func() error, err error) {
	if f.Kind.NeedsHost() {
		if len(nodes) != 1 {
			return nil, fmt.Errorf("fault %s applies to one host, not to %d", f.Kind, len(nodes))
		}
		return f.startHostFault(ctx, nodes[0])
	}
	if f.Kind.NeedsProxy() {
		return f.startNetworkFault(nodes)
	}
	err = callConcurrently(nodes, func(node *Node) error { return f.signalNode(ctx, node) })
	if err != nil {
		return nil, err
	}
	undo := (*Node).Resume
	if f.Kind.StopsProcess() {
		undo = (*Node).Start
	}
	return func() error { return callConcurrently(nodes, undo) }, nil
}

func (f Fault) signalNode(ctx context.Context, node *Node) error {
	if !node.IsRunning() {
		return fmt.Errorf("node %s is not running", node.Name)
	}
	if f.Kind == FaultPause {
		return node.Pause()
	}
	if f.Kind == FaultRestart {
		ctx, cancel := context.WithTimeout(ctx, terminateTimeout)
		defer cancel()
		_ = node.Terminate(ctx) // The fault is the same whatever the exit code.
	}
	return node.Kill()
}

func (f Fault) startNetworkFault(nodes []*Node) (end func() error, err error) {
	proxy := nodes[0].proxy
	if proxy == nil {
		return nil, fmt.Errorf("fault %s needs Options.PeerProxy", f.Kind)
	}
	if f.Kind.IsSlowdown() {
		if f.Kind != FaultDelay && f.BitsPerSecond <= 0 {
			return nil, errors.New("a cap needs a positive BitsPerSecond")
		}
		slowdown := proxy.addSlowdown(f, nodes)
		return func() error { proxy.removeSlowdown(slowdown); return nil }, nil
	}
	proxy.blockNodes(nodes, f.Kind != FaultDropOutbound, f.Kind != FaultDropInbound)
	return func() error { proxy.unblock(nodes); return nil }, nil
}

func callConcurrently(nodes []*Node, call func(*Node) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return call(node) })
	}
	return group.Wait()
}
