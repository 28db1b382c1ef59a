package admin

import (
	"context"
	"fmt"
	"net"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

func TestCallReachesOnlyTheListedNodeOfItsCluster(t *testing.T) {
	newTopology := func(clusterID uint64) *Topology {
		topology := NewTopology(nil, func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		})
		topology.GetClusterID = func() uint64 { return clusterID }
		t.Cleanup(topology.client.CloseIdleConnections)
		return topology
	}
	serve := func(name string, clusterID uint64) string {
		server, topology := httptest.NewUnstartedServer(nil), newTopology(clusterID)
		address := server.Listener.Addr().String()
		sample := func(context.Context) (*Activity, error) { return new(Activity), nil }
		server.Config.Handler = topology.CheckRecipient(name, NewPeerHandler(topology, address, sample))
		server.Start()
		t.Cleanup(server.Close)
		return address
	}
	address := serve("replacement", 1)
	nodes := []control.NodeStatus{
		{Name: "replacement", Address: address}, {Name: "dead", Address: address},
		{Name: "moved", Address: serve("moved", 2)},
	}
	// The larger cluster is called through a relay.
	for _, nodeCount := range []int{len(nodes), maxDirectCallCount + 1} {
		for len(nodes) < nodeCount {
			nodes = append(nodes, control.NodeStatus{Name: fmt.Sprint("dead-", len(nodes)), Address: address})
		}
		var answeredNames []string
		for index, answer := range newTopology(1).callNodes(t.Context(), nodes, newNodeCall("/", nil, clientsTimeout)) {
			if answer.Error == "" {
				answeredNames = append(answeredNames, nodes[index].Name)
			}
		}
		if !slices.Equal(answeredNames, []string{"replacement"}) {
			t.Errorf("%v of %d nodes have answered, expected only the replacement", answeredNames, nodeCount)
		}
	}
}
