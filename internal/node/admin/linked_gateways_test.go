package admin

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"syscall"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// serveClientsPeer returns a node with one connection and links to linkedGateways, or one that fails every request.
func serveClientsPeer(
	t *testing.T, name string, roles wire.Roles, isFailing bool, linkedGateways ...wire.NodeInfo,
) wire.NodeInfo {
	mux := http.NewServeMux()
	if !isFailing {
		(&Clients{
			List: func(context.Context, ClientsRequest) (*ClientList, error) {
				return &ClientList{ConnectionCount: 1}, nil
			},
			ListLinkedGateways: func(context.Context) ([]wire.NodeInfo, error) { return linkedGateways, nil },
		}).AddPeerRoutes(mux)
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return wire.NodeInfo{Name: name, Machine: name, Roles: roles, Address: server.Listener.Addr().String()}
}

func TestClientsIncludeTheGatewaysThatTheCatalogDoesNotList(t *testing.T) {
	listed := serveClientsPeer(t, "listed", wire.RoleEgress, false)
	joined := serveClientsPeer(t, "joined", wire.RoleEgress, false)
	failing := serveClientsPeer(t, "failing", wire.RoleEgress, true)
	status := &control.Status{Nodes: []control.NodeStatus{
		control.NewNodeStatus(serveClientsPeer(t, "broker-0", wire.RoleBroker, false, listed, joined)),
		control.NewNodeStatus(serveClientsPeer(t, "broker-1", wire.RoleBroker, false, joined, failing)),
		control.NewNodeStatus(listed),
	}}
	clients := &Clients{Topology: NewTopology(
		func(context.Context) (*control.Status, error) { return status, nil },
		func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		})}
	t.Cleanup(clients.Topology.client.CloseIdleConnections)
	query := gateway.ClientQuery{Limit: 10}
	list, err := clients.mergeLists(t.Context(), ClientsPath, ClientsRequest{query}, query)
	if err != nil || list.ConnectionCount != 2 || !slices.Equal(list.UnansweredGateways, []string{"failing"}) {
		t.Errorf("the list is %+v with the error %v, expected 2 connections and one unanswered gateway", list, err)
	}
}

func TestClientsNameAnUnreachableGatewayUnlessItIsDead(t *testing.T) {
	status := &control.Status{}
	for _, name := range []string{"paused", "exited", "lost"} {
		info := wire.NodeInfo{Name: name, Machine: name, Roles: wire.RoleEgress, Address: name + ":1"}
		status.Nodes = append(status.Nodes, control.NewNodeStatus(info))
		status.Nodes[len(status.Nodes)-1].Reachable = false
	}
	status.Nodes[2].State = control.NodeLost
	clients := &Clients{Topology: NewTopology(
		func(context.Context) (*control.Status, error) { return status, nil },
		func(_ context.Context, address string) (net.Conn, error) {
			if address == "exited:1" {
				return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
			}
			return nil, context.DeadlineExceeded
		})}
	query := gateway.ClientQuery{Limit: 10}
	list, err := clients.mergeLists(t.Context(), ClientsPath, ClientsRequest{query}, query)
	if err != nil || !slices.Equal(list.UnansweredGateways, []string{"paused"}) {
		t.Errorf("the list is %+v with the error %v, expected only the paused gateway as unanswered", list, err)
	}
}
