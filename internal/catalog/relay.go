package catalog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/hivelane/hivelane/internal/driver/admission"
)

// maxRelayCount bounds the relays of one connection.
const maxRelayCount = 4

// relayTarget is where a kindRelay connection leads.
type relayTarget struct {
	Address string `json:"address"`
	// IsRaft selects the destination's Raft service instead of its RPC service.
	IsRaft bool `json:"is_raft,omitempty"`
	// SearchDepth is the depth of the route search that the connection belongs to: see maxSearchDepth.
	SearchDepth int `json:"search_depth,omitempty"`
	// Trail has the addresses of the nodes that the connection has passed, starting with its origin.
	Trail []string `json:"trail,omitempty"`
}

// dialRoute returns a connection to target on which nothing has been sent yet. dial serves the direct route.
func (a *Agent) dialRoute(ctx context.Context, dial DialFunc, relay string, target relayTarget) (net.Conn, error) {
	admission.WaitForTimeSlice()
	if relay == directRoute {
		return dial(ctx, target.Address)
	}
	target.Trail = append(slices.Clip(target.Trail), a.config.Self.Address)
	conn, err := a.config.DialRPC(ctx, relay)
	if err == nil {
		_, err = a.exchangeRequest(ctx, conn, relay, request{Kind: kindRelay, Relay: target}, nil)
	}
	if err != nil {
		// The error is not wrapped: callers would take the relay's refusal for the destination's final answer.
		return nil, errors.Join(fmt.Errorf("reach %s through the broker at %s: %s", target.Address, relay, err.Error()), ctx.Err())
	}
	return conn, nil
}

// serveRelay copies bytes in both directions until either end closes. Both ends time out by themselves.
func (a *Agent) serveRelay(inbound net.Conn, target relayTarget) {
	outbound, err := a.dialRelayTarget(target)
	if err != nil {
		a.respond(inbound, nil, err)
		return
	}
	defer outbound.Close()
	if !a.respond(inbound, nil, nil) {
		return
	}
	copyBytes := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source) // Each end learns of an error from the closing of its connection.
		destination.Close()
		source.Close()
	}
	defer context.AfterFunc(a.ctx, func() { outbound.Close() })()
	a.goroutines.Go(func() { copyBytes(outbound, inbound) })
	copyBytes(inbound, outbound)
}

func (a *Agent) dialRelayTarget(target relayTarget) (net.Conn, error) {
	if !slices.Contains(a.listPeerAddresses(), target.Address) {
		return nil, fmt.Errorf("broker %q knows no broker that advertises %s", a.config.Self.Name, target.Address)
	}
	if len(target.Trail) > maxRelayCount || slices.Contains(target.Trail, a.config.Self.Address) {
		return nil, fmt.Errorf("the route %v to %s has a loop or more than %d relays", target.Trail, target.Address, maxRelayCount)
	}
	dial := a.config.DialRPC
	if target.IsRaft {
		dial = a.config.DialRaft
	}
	ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
	defer cancel()
	conn, err := a.dialRoute(ctx, dial, a.getRelay(target.Address), target)
	if err != nil && !errors.Is(err, admission.ErrBusy) {
		// The origin's next search then finds a route through two relays.
		a.handleRouteFailure(target.Address, target.SearchDepth+1)
	}
	return conn, err
}
