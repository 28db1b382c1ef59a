package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/mqtt"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// ClientsPath answers a POST of ClientsRequest with a ClientList.
	ClientsPath = "/v1/clients"
	// ClosedClientsPath answers the same with a ClientList of the recent disconnections and the subject's sessions.
	ClosedClientsPath = "/v1/closed-clients"
	// sessionsPath is for peers, and answers with those sessions.
	sessionsPath = "/v1/sessions"
	// DisconnectPath answers a POST of DisconnectRequest with a ClientList that counts the closed connections.
	DisconnectPath = "/v1/disconnect"
	// GroupsPath answers a POST of GroupsRequest with a ClientList that has the members of all consumer groups.
	GroupsPath = "/v1/groups"
	// MaxListedClientCount limits ClientsRequest.Limit.
	MaxListedClientCount = 10_000

	// clientsTimeout is how long a paused gateway delays an answer.
	clientsTimeout = 3 * time.Second
)

// ClientsRequest selects connections.
type ClientsRequest struct{ gateway.ClientQuery }

// Validate checks the range of Limit, and Order.
func (r ClientsRequest) Validate() error {
	if r.Limit < 1 || r.Limit > MaxListedClientCount {
		return fmt.Errorf("limit is %d, expected 1 to %d", r.Limit, MaxListedClientCount)
	}
	return r.Order.Validate()
}

// DisconnectRequest names a subject or, in a cluster without tokens, a client.
type DisconnectRequest struct {
	Subject string `json:"subject"`
}

// Validate checks Subject.
func (r DisconnectRequest) Validate() error { return wire.ValidateSubject(r.Subject) }

// GroupsRequest has no parameters.
type GroupsRequest struct{}

// Validate accepts every request.
func (GroupsRequest) Validate() error { return nil }

// ClientList is the answer of one gateway, or of all.
type ClientList struct {
	// ConnectionCount counts the selected connections, listed or not.
	ConnectionCount int                  `json:"connection_count"`
	Clients         []gateway.ClientInfo `json:"clients,omitempty"`
	Members         []group.MemberInfo   `json:"members,omitempty"`
	// Disconnections has the latest first.
	Disconnections []gateway.Disconnection `json:"disconnections,omitempty"`
	Sessions       []mqtt.SessionInfo      `json:"sessions,omitempty"`
	// UnansweredGateways are unreachable.
	UnansweredGateways []string `json:"unanswered_gateways,omitempty"`
}

// KeepFirst orders Clients, Disconnections and Sessions, and cuts each to query.Limit.
func (l *ClientList) KeepFirst(query gateway.ClientQuery) {
	l.Clients = query.SelectFirst(l.Clients)
	slices.SortFunc(l.Disconnections, func(a, b gateway.Disconnection) int { return b.Time.Compare(a.Time) })
	l.Disconnections = l.Disconnections[:min(len(l.Disconnections), query.Limit)]
	slices.SortFunc(l.Sessions, func(a, b mqtt.SessionInfo) int { return strings.Compare(a.ClientID, b.ClientID) })
	l.Sessions = l.Sessions[:min(len(l.Sessions), query.Limit)]
}

// Clients lists and closes client connections. Any node answers for the cluster by asking each gateway.
type Clients struct {
	Topology *Topology
	// List, ListClosed, Disconnect and ListMembers act on this node's connections.
	List        func(ctx context.Context, request ClientsRequest) (*ClientList, error)
	ListClosed  func(ctx context.Context, request ClientsRequest) (*ClientList, error)
	Disconnect  func(ctx context.Context, request DisconnectRequest) (*ClientList, error)
	ListMembers func(ctx context.Context, request GroupsRequest) (*ClientList, error)
	// ListSessions reads the shards that this node leads.
	ListSessions func(ctx context.Context, request ClientsRequest) (*ClientList, error)
	// ListLinkedGateways returns the gateways that have a link to this node, if it is a broker.
	ListLinkedGateways func(ctx context.Context) ([]wire.NodeInfo, error)
}

// AddPeerRoutes serves the other nodes.
func (c *Clients) AddPeerRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+ClientsPath, newRequestHandler(c.List))
	mux.Handle("POST "+ClosedClientsPath, newRequestHandler(c.ListClosed))
	mux.Handle("POST "+sessionsPath, newRequestHandler(c.ListSessions))
	mux.Handle("POST "+DisconnectPath, newRequestHandler(c.Disconnect))
	mux.Handle("POST "+GroupsPath, newRequestHandler(c.ListMembers))
	mux.Handle("POST "+linkedGatewaysPath, newJSONHandler(c.ListLinkedGateways))
}

func (c *Clients) addAdminRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+ClientsPath, newRequestHandler(func(ctx context.Context, request ClientsRequest) (*ClientList, error) {
		return c.mergeLists(ctx, ClientsPath, request, request.ClientQuery)
	}))
	mux.Handle("POST "+ClosedClientsPath, newRequestHandler(c.listAllClosed))
	mux.Handle("POST "+DisconnectPath, newRequestHandler(func(ctx context.Context, request DisconnectRequest) (*ClientList, error) {
		return c.mergeLists(ctx, DisconnectPath, request, gateway.ClientQuery{})
	}))
	mux.Handle("POST "+GroupsPath, newRequestHandler(func(ctx context.Context, request GroupsRequest) (*ClientList, error) {
		return c.mergeLists(ctx, GroupsPath, request, gateway.ClientQuery{})
	}))
}

func (c *Clients) listAllClosed(ctx context.Context, request ClientsRequest) (*ClientList, error) {
	list, err := c.mergeLists(ctx, ClosedClientsPath, request, request.ClientQuery)
	if err != nil || request.Subject == "" {
		return list, err
	}
	answers, _, err := callBrokers[ClientList](ctx, c.Topology, sessionsPath, request)
	for _, answer := range answers {
		list.Sessions = append(list.Sessions, answer.Sessions...)
	}
	list.KeepFirst(request.ClientQuery)
	return list, err
}

// mergeLists merges the gateways' answers, and keeps the first entries for query.
func (c *Clients) mergeLists(ctx context.Context, path string, request any, query gateway.ClientQuery) (*ClientList, error) {
	answers, unansweredNames, err := callGateways[ClientList](ctx, c.Topology, path, request)
	if err != nil {
		return nil, err
	}
	merged := &ClientList{UnansweredGateways: unansweredNames}
	for _, answer := range answers {
		merged.ConnectionCount += answer.ConnectionCount
		merged.Members = append(merged.Members, answer.Members...)
		merged.Clients = append(merged.Clients, answer.Clients...)
		merged.Disconnections = append(merged.Disconnections, answer.Disconnections...)
	}
	merged.KeepFirst(query)
	return merged, nil
}
