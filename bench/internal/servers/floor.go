package servers

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strings"

	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

// startFloor starts a chain of relays whose last one feeds every writer.
func (c *Cluster) startFloor(ctx context.Context, plan *workload.Plan, options Options) error {
	// The hops into the first relay and out of a writer need no node of their own.
	relayCount := options.FloorHopCount - 2
	writerCount := max(min(len(options.Cores)-relayCount, plan.Groups[0].MaxSubscribersPerTopic), countSocketNodes(plan))
	relays, err := c.newPeerNodes("relay", relayCount)
	if err != nil {
		return err
	}
	writers, err := c.newPeerNodes("writer", cmp.Or(options.FloorWriterCount, writerCount))
	if err != nil {
		return err
	}
	var next []string
	for _, n := range writers {
		n.Roles, n.Command = []string{devcluster.RoleEgress}, slices.Concat(options.FloorCommand, []string{"--listen", n.ClientAddress})
		next = append(next, n.ClientAddress)
	}
	for _, n := range slices.Backward(relays) {
		n.Roles, n.Command = []string{devcluster.RoleBroker}, slices.Concat(options.FloorCommand, []string{"--listen", n.ClientAddress, "--next", strings.Join(next, ",")})
		next = []string{n.ClientAddress}
	}
	relays[0].Roles = []string{devcluster.RoleIngress}
	nodes := slices.Concat(relays, writers)
	assignCores(nodes, options.Cores[:min(len(nodes), len(options.Cores))])
	// A relay dials its next node as soon as it is probed, so the chain starts from its end.
	for _, n := range slices.Backward(nodes) {
		n.Command, n.Environment = append(n.Command, options.Arguments...), []string{"GOMAXPROCS=1"}
		if err := c.startListener(ctx, n); err != nil {
			return err
		}
	}
	return nil
}

// startListener starts a node and waits until it accepts connections.
func (c *Cluster) startListener(ctx context.Context, n *devcluster.Node) error {
	if err := c.startNodes([]*devcluster.Node{n}); err != nil {
		return err
	}
	return c.retryUntilSuccess(ctx, func(ctx context.Context) error {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", n.ClientAddress)
		if err != nil {
			return err
		}
		return socket.Close()
	})
}
