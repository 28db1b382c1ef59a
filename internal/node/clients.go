package node

import (
	"context"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
)

func (n *node) newClients(topology admin.Topology) *admin.Clients {
	return &admin.Clients{
		Topology: topology,
		List: func(ctx context.Context, request admin.ClientsRequest) (*admin.ClientList, error) {
			return n.callGateway(ctx, func(g *gateway.Gateway, list *admin.ClientList) {
				list.Clients, list.ConnectionCount = g.ListClients(request.Subject, request.Limit)
			})
		},
		ListMembers: func(ctx context.Context, _ admin.GroupsRequest) (*admin.ClientList, error) {
			return n.callGateway(ctx, func(g *gateway.Gateway, list *admin.ClientList) {
				if g.Groups != nil {
					list.Members = g.Groups.ListMembers(g.Self.Name)
				}
			})
		},
		Disconnect: func(ctx context.Context, request admin.DisconnectRequest) (*admin.ClientList, error) {
			return n.callGateway(ctx, func(g *gateway.Gateway, list *admin.ClientList) {
				list.ConnectionCount = g.DisconnectSubject(request.Subject)
				if list.ConnectionCount > 0 {
					n.logger.Info("connections closed by an operator", "subject", request.Subject, "connection_count", list.ConnectionCount)
				}
			})
		},
	}
}

// callGateway lets task fill a list on the event loop. The list stays empty on a node without clients.
func (n *node) callGateway(ctx context.Context, task func(*gateway.Gateway, *admin.ClientList)) (*admin.ClientList, error) {
	list := new(admin.ClientList)
	err := n.callEngine(ctx, func(e *engine.Engine) {
		if e.Gateway != nil {
			task(e.Gateway, list)
		}
	})
	if err != nil {
		return nil, err
	}
	return list, nil
}
