package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hivelane/hivelane/internal/base/telemetry"
)

const (
	// SampleWindow is how long a node measures its Activity.
	SampleWindow = time.Second
	// TopCount limits each list of topics or clients, on a node and in an Overview.
	TopCount = 50

	// sampleTimeout is how long a paused node delays an Overview.
	sampleTimeout = SampleWindow + time.Second
	// idleTimeout closes the connections to the other nodes once no client requests the overview.
	idleTimeout = 10 * time.Second
)

// Traffic is what can be summed over nodes.
type Traffic struct {
	PublishesPerSecond  float64 `json:"publishes_per_second"`
	RefusalsPerSecond   float64 `json:"refusals_per_second"`
	DeliveriesPerSecond float64 `json:"deliveries_per_second"`
	ConnectionCount     int64   `json:"connection_count"`
	SubscriptionCount   int64   `json:"subscription_count"`
	LeaderCount         int64   `json:"leader_count"`
	MemoryBytes         int64   `json:"memory_bytes"`
	MemoryLimitBytes    int64   `json:"memory_limit_bytes"`
	// CPUCores is the process's CPU time divided by the elapsed time. An event loop is saturated near 1.
	CPUCores float64 `json:"cpu_cores"`
}

func (t *Traffic) add(other *Traffic) {
	t.PublishesPerSecond += other.PublishesPerSecond
	t.RefusalsPerSecond += other.RefusalsPerSecond
	t.DeliveriesPerSecond += other.DeliveriesPerSecond
	t.ConnectionCount += other.ConnectionCount
	t.SubscriptionCount += other.SubscriptionCount
	t.LeaderCount += other.LeaderCount
	t.MemoryBytes += other.MemoryBytes
	t.MemoryLimitBytes += other.MemoryLimitBytes
	t.CPUCores += other.CPUCores
}

// TopLoads lists the largest sources of load, with counts per second.
type TopLoads struct {
	PublishedTopics []telemetry.Load `json:"published_topics"`
	DeliveredTopics []telemetry.Load `json:"delivered_topics"`
	Publishers      []telemetry.Load `json:"publishers"`
}

// Activity is one node's measurement over one SampleWindow.
type Activity struct {
	Name string `json:"name"`
	// Problems are the node's own; see ProblemsPath.
	Problems []string `json:"problems,omitempty"`
	Traffic
	TopLoads
	AcknowledgmentLatency telemetry.Histogram `json:"acknowledgment_latency"`
	DeliveryLatency       telemetry.Histogram `json:"delivery_latency"`
}

// NodeOverview is one node of an Overview.
type NodeOverview struct {
	Name    string   `json:"name"`
	Roles   []string `json:"roles"`
	Machine string   `json:"machine"`
	Zone    string   `json:"zone"`
	// Address is the peer address.
	Address string `json:"address"`
	// State is the catalog's view, which follows a failure with a delay.
	State string `json:"state"`
	// Error is set if the node did not answer, and then Traffic is zero.
	Error string `json:"error,omitempty"`
	Traffic
}

// Latency summarizes a histogram.
type Latency struct {
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
}

func summarizeLatency(histogram *telemetry.Histogram) Latency {
	return Latency{histogram.EstimateQuantile(0.5).Seconds() * 1000, histogram.EstimateQuantile(0.99).Seconds() * 1000}
}

// Health is the catalog's part of an Overview.
type Health struct {
	Healthy                   bool     `json:"healthy"`
	Problems                  []string `json:"problems"`
	ShardCount                int      `json:"shard_count"`
	UnderReplicatedShardCount int      `json:"under_replicated_shard_count"`
	UnavailableShardCount     int      `json:"unavailable_shard_count"`
}

// Overview is the state of the whole cluster over one SampleWindow.
type Overview struct {
	Health
	Total                 Traffic `json:"total"`
	AcknowledgmentLatency Latency `json:"acknowledgment_latency"`
	DeliveryLatency       Latency `json:"delivery_latency"`
	TopLoads
	Nodes []NodeOverview `json:"nodes"`
}

// NewActivityHandler serves a node's Activity to the other nodes. Concurrent requests share one call
// of sample, which is never cancelled.
func NewActivityHandler(sample func(context.Context) (*Activity, error)) http.Handler {
	return newJSONHandler(shareCalls(sample))
}

// shareCalls returns a function whose concurrent callers get the result of one call of compute.
func shareCalls[T any](compute func(context.Context) (T, error)) func(context.Context) (T, error) {
	var group singleflight.Group
	return func(ctx context.Context) (T, error) {
		value, err, _ := group.Do("", func() (any, error) { return compute(context.WithoutCancel(ctx)) })
		return value.(T), err
	}
}

// Topology is where an Overview comes from.
type Topology struct {
	// ListNodes returns the cluster's health and its nodes without their Traffic.
	ListNodes func(ctx context.Context) (Health, []NodeOverview, error)
	// DialNode connects to the handler of NewPeerHandler on the node with a peer address.
	DialNode func(ctx context.Context, address string) (net.Conn, error)
}

func (t *Topology) newClient(timeout time.Duration) *http.Client {
	return &http.Client{Timeout: timeout, Transport: &http.Transport{
		IdleConnTimeout: idleTimeout,
		DialContext:     func(ctx context.Context, _, address string) (net.Conn, error) { return t.DialNode(ctx, address) },
	}}
}

// NewOverviewSource returns a Config.GetOverview. Any number of viewers cost one request per node and window.
func NewOverviewSource(topology Topology) func(context.Context) (*Overview, error) {
	client := topology.newClient(sampleTimeout)
	return shareCalls(func(ctx context.Context) (*Overview, error) {
		health, nodes, err := topology.ListNodes(ctx)
		if err != nil {
			return nil, err
		}
		activities := make([]Activity, len(nodes))
		var requests sync.WaitGroup
		for index := range nodes {
			requests.Go(func() {
				if err := fetchActivity(client, &nodes[index], &activities[index]); err != nil {
					nodes[index].Error, activities[index] = err.Error(), Activity{}
				}
			})
		}
		requests.Wait()
		return buildOverview(health, nodes, activities), nil
	})
}

func fetchActivity(client *http.Client, node *NodeOverview, activity *Activity) error {
	response, err := client.Get("http://" + node.Address)
	if err != nil {
		return fmt.Errorf("no answer: %w", errors.Unwrap(err))
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("not serving: %s", response.Status)
	}
	if err := json.NewDecoder(response.Body).Decode(activity); err != nil {
		return fmt.Errorf("no answer: %w", err)
	}
	if activity.Name != node.Name {
		// A kept connection would go on reaching that node after the host name is up to date.
		client.CloseIdleConnections()
		return fmt.Errorf("address %s now belongs to node %q", node.Address, activity.Name)
	}
	return nil
}

func buildOverview(health Health, nodes []NodeOverview, activities []Activity) *Overview {
	overview := &Overview{Health: health, Nodes: nodes}
	var acknowledgmentLatency, deliveryLatency telemetry.Histogram
	var publishedTopics, deliveredTopics, publishers []telemetry.Load
	problemsByNode := make(map[string][]string)
	for index := range activities {
		activity := &activities[index]
		problemsByNode[nodes[index].Name] = activity.Problems
		nodes[index].Traffic = activity.Traffic
		overview.Total.add(&activity.Traffic)
		acknowledgmentLatency.Add(&activity.AcknowledgmentLatency)
		deliveryLatency.Add(&activity.DeliveryLatency)
		publishedTopics = append(publishedTopics, activity.PublishedTopics...)
		deliveredTopics = append(deliveredTopics, activity.DeliveredTopics...)
		publishers = append(publishers, activity.Publishers...)
	}
	overview.Problems = append(slices.Clip(health.Problems), mergeProblems(problemsByNode)...)
	overview.AcknowledgmentLatency = summarizeLatency(&acknowledgmentLatency)
	overview.DeliveryLatency = summarizeLatency(&deliveryLatency)
	overview.TopLoads = TopLoads{
		PublishedTopics: telemetry.MergeLoads(publishedTopics, TopCount),
		DeliveredTopics: telemetry.MergeLoads(deliveredTopics, TopCount),
		Publishers:      telemetry.MergeLoads(publishers, TopCount),
	}
	return overview
}
