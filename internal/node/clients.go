package node

import (
	"context"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/mqtt"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/wire"
)

func (n *node) listLinkedGateways(ctx context.Context) ([]wire.NodeInfo, error) {
	var gateways []wire.NodeInfo
	err := n.callEngine(ctx, func(e *engine.Engine) {
		if e.Broker == nil {
			return
		}
		for _, id := range e.Broker.ListLinkedGateways() {
			if peer := e.Links.GetPeer(id); peer != nil {
				gateways = append(gateways, *peer.GetInfo())
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return gateways, nil
}

func (n *node) newClients(topology *admin.Topology) *admin.Clients {
	return &admin.Clients{
		Topology: topology, List: n.listClients, ListSessions: n.listSessions, ListLinkedGateways: n.listLinkedGateways,
		ListClosed: func(ctx context.Context, request admin.ClientsRequest) (*admin.ClientList, error) {
			list, err := n.callGateway(ctx, func(g *gateway.Gateway, list *admin.ClientList) {
				list.Disconnections = g.ListDisconnections(request.Subject)
			})
			if err == nil {
				list.KeepFirst(request.ClientQuery)
			}
			return list, err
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

func (n *node) listClients(ctx context.Context, request admin.ClientsRequest) (*admin.ClientList, error) {
	scan, err := n.scanClients(ctx, request.ClientQuery)
	if err != nil {
		return nil, err
	}
	return &admin.ClientList{Clients: scan.ListClients(), ConnectionCount: scan.ConnectionCount}, nil
}

// listSessions returns the subject's persistent MQTT sessions on the shards that this node leads.
func (n *node) listSessions(ctx context.Context, request admin.ClientsRequest) (*admin.ClientList, error) {
	list := new(admin.ClientList)
	_, err := n.readLedShards(ctx, func(_ wire.ShardID, state *topic.Shard, _ wire.Generation, _ bool) bool {
		for record := range state.ListRecords(mqtt.SessionKeyPrefix) {
			if len(list.Sessions) == request.Limit {
				break
			}
			if session, found := mqtt.DescribeSession(record.Key, record.Value, request.Subject); found {
				list.Sessions = append(list.Sessions, session)
			}
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	return list, nil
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
