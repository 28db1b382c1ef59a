package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// storageCallTimeout is how long a paused broker delays a usage report or one round of a purge.
	storageCallTimeout = 10 * time.Second
	maxRequestBytes    = 1 << 20
)

// Storage reports and purges what the brokers store. Any node answers for the cluster by asking each
// broker about the shards that it leads.
type Storage struct {
	Topology Topology
	// ReadUsage and Purge act on the shards that this node leads.
	ReadUsage func(ctx context.Context, request UsageRequest) (*Usage, error)
	Purge     func(ctx context.Context, request PurgeRequest) (*PurgeProgress, error)
	// CheckPurge fails unless every node can apply a purge.
	CheckPurge func() error
	// DescribeKey names a principal whose subject no broker knows.
	DescribeKey func(key uint32) string
}

// AddPeerRoutes serves the other nodes.
func (s *Storage) AddPeerRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+UsagePath, newRequestHandler(s.ReadUsage))
	mux.Handle("POST "+PurgePath, newRequestHandler(s.Purge))
}

func (s *Storage) addAdminRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+UsagePath, newRequestHandler(s.readClusterUsage))
	mux.Handle("POST "+PurgePath, newRequestHandler(s.purgeCluster))
}

func newRequestHandler[Request interface{ Validate() error }, Response any](answer func(context.Context, Request) (Response, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		decoder := json.NewDecoder(http.MaxBytesReader(response, httpRequest.Body, maxRequestBytes))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&request)
		if err == nil {
			err = request.Validate()
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		newJSONHandler(func(ctx context.Context) (Response, error) { return answer(ctx, request) })(response, httpRequest)
	}
}

// callBrokers returns the responses of the brokers that answered.
func callBrokers[Response any](ctx context.Context, topology *Topology, path string, request any) (responses []Response, shardCount int, err error) {
	health, nodes, err := topology.ListNodes(ctx)
	if err != nil {
		return nil, 0, err
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, 0, fmt.Errorf("encode the request for %s: %w", path, err)
	}
	client := topology.newClient(storageCallTimeout)
	defer client.CloseIdleConnections()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		if !slices.Contains(node.Roles, "broker") {
			continue
		}
		calls.Go(func() {
			var response Response
			if callNode(ctx, client, "http://"+node.Address+path, body, &response) {
				mutex.Lock()
				defer mutex.Unlock()
				responses = append(responses, response)
			}
		})
	}
	calls.Wait()
	return responses, health.ShardCount, nil
}

func callNode(ctx context.Context, client *http.Client, url string, body []byte, response any) (isAnswered bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return false
	}
	answer, err := client.Do(request)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	return answer.StatusCode == http.StatusOK && json.NewDecoder(answer.Body).Decode(response) == nil
}
