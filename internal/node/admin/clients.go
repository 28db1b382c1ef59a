package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// ClientsPath answers a POST of ClientsRequest with a ClientList.
	ClientsPath = "/v1/clients"
	// DisconnectPath answers a POST of DisconnectRequest with a ClientList that counts the closed connections.
	DisconnectPath = "/v1/disconnect"
	// GroupsPath answers a POST of GroupsRequest with a ClientList that has the members of all consumer groups.
	GroupsPath = "/v1/groups"
	// MaxListedClientCount limits ClientsRequest.Limit.
	MaxListedClientCount = 10_000

	// clientsTimeout is how long a paused gateway delays an answer.
	clientsTimeout = 3 * time.Second
)

// ClientsRequest selects the Limit largest connections of Subject, or of all subjects if that is empty.
type ClientsRequest struct {
	Subject string `json:"subject,omitempty"`
	Limit   int    `json:"limit"`
}

// Validate checks the range of Limit.
func (r ClientsRequest) Validate() error {
	if r.Limit < 1 || r.Limit > MaxListedClientCount {
		return fmt.Errorf("limit is %d, expected 1 to %d", r.Limit, MaxListedClientCount)
	}
	return nil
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
	// UnansweredGateways are unreachable.
	UnansweredGateways []string `json:"unanswered_gateways,omitempty"`
}

// Clients lists and closes client connections. Any node answers for the cluster by asking each gateway.
type Clients struct {
	Topology Topology
	// List, Disconnect and ListMembers act on this node's connections.
	List        func(ctx context.Context, request ClientsRequest) (*ClientList, error)
	Disconnect  func(ctx context.Context, request DisconnectRequest) (*ClientList, error)
	ListMembers func(ctx context.Context, request GroupsRequest) (*ClientList, error)
}

// AddPeerRoutes serves the other nodes.
func (c *Clients) AddPeerRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+ClientsPath, newRequestHandler(c.List))
	mux.Handle("POST "+DisconnectPath, newRequestHandler(c.Disconnect))
	mux.Handle("POST "+GroupsPath, newRequestHandler(c.ListMembers))
}

func (c *Clients) addAdminRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+ClientsPath, newRequestHandler(func(ctx context.Context, request ClientsRequest) (*ClientList, error) {
		return c.callGateways(ctx, ClientsPath, request, request.Limit)
	}))
	mux.Handle("POST "+DisconnectPath, newRequestHandler(func(ctx context.Context, request DisconnectRequest) (*ClientList, error) {
		return c.callGateways(ctx, DisconnectPath, request, 0)
	}))
	mux.Handle("POST "+GroupsPath, newRequestHandler(func(ctx context.Context, request GroupsRequest) (*ClientList, error) {
		return c.callGateways(ctx, GroupsPath, request, 0)
	}))
}

// callGateways merges the gateways' answers, and keeps the first maxCount clients.
func (c *Clients) callGateways(ctx context.Context, path string, request any, maxCount int) (*ClientList, error) {
	_, nodes, err := c.Topology.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("encode the request for %s: %w", path, err)
	}
	client := c.Topology.newClient(clientsTimeout)
	defer client.CloseIdleConnections()
	merged := new(ClientList)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		if slices.Equal(node.Roles, wire.RoleBroker.ListNames()) {
			continue
		}
		calls.Go(func() {
			var answer ClientList
			isAnswered := callNode(ctx, client, "http://"+node.Address+path, body, &answer)
			mutex.Lock()
			defer mutex.Unlock()
			if !isAnswered {
				merged.UnansweredGateways = append(merged.UnansweredGateways, node.Name)
				return
			}
			merged.ConnectionCount += answer.ConnectionCount
			merged.Members = append(merged.Members, answer.Members...)
			merged.Clients = append(merged.Clients, answer.Clients...)
			slices.SortStableFunc(merged.Clients, gateway.CompareClients)
			merged.Clients = merged.Clients[:min(len(merged.Clients), maxCount)]
		})
	}
	calls.Wait()
	slices.Sort(merged.UnansweredGateways)
	return merged, nil
}
