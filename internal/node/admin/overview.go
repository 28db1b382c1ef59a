package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// SampleWindow is how long a node measures its Activity.
	SampleWindow = time.Second
	// TopCount limits each list of topics or clients, on a node and in an Overview.
	TopCount = 50
	// LaggingClientCount limits the list of lagging connections likewise.
	LaggingClientCount = 10

	// sampleTimeout is how long a paused node delays an Overview.
	sampleTimeout = SampleWindow + time.Second
	// A sample that has taken longer than maxSampleDuration spans a pause of this process.
	maxSampleDuration = sampleTimeout + 2*relayTimeout
	// After statusWait, an Overview uses the previous status if that is at most maxStatusAge old. This covers the
	// replacement of a hung catalog leader, whose own node the Overview shows without an answer meanwhile.
	statusWait   = 200 * time.Millisecond
	maxStatusAge = 2 * control.SilenceTimeout
)

// Traffic is what can be summed over nodes.
type Traffic struct {
	// PublishesPerSecond counts each publish once, whatever its attempts. It includes RefusalsPerSecond.
	PublishesPerSecond  float64 `json:"publishes_per_second"`
	RefusalsPerSecond   float64 `json:"refusals_per_second"`
	DeliveriesPerSecond float64 `json:"deliveries_per_second"`
	ConnectionCount     int64   `json:"connection_count"`
	SubscriptionCount   int64   `json:"subscription_count"`
	// LaggingCount counts the connections with a lag of at least gateway.MinLag.
	LaggingCount     int64 `json:"lagging_count"`
	LeaderCount      int64 `json:"leader_count"`
	MemoryBytes      int64 `json:"memory_bytes"`
	MemoryLimitBytes int64 `json:"memory_limit_bytes"`
	// CPUCores is the process's CPU time divided by the elapsed time. An event loop is saturated near 1.
	CPUCores float64 `json:"cpu_cores"`
}

func (t *Traffic) add(other *Traffic) {
	t.PublishesPerSecond += other.PublishesPerSecond
	t.RefusalsPerSecond += other.RefusalsPerSecond
	t.DeliveriesPerSecond += other.DeliveriesPerSecond
	t.ConnectionCount += other.ConnectionCount
	t.SubscriptionCount += other.SubscriptionCount
	t.LaggingCount += other.LaggingCount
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

// SaveStatus describes the saved state of one broker.
type SaveStatus struct {
	// AgeMillis is the time since the disk last had all that the broker saves.
	AgeMillis int64 `json:"age_ms"`
	// IsFailing is set while the disk fails, is too slow, or has damaged its files.
	IsFailing bool `json:"failing"`
}

// Activity is one node's measurement over one SampleWindow.
type Activity struct {
	Name string `json:"name"`
	Traffic
	TopLoads
	LaggingClients        []gateway.ClientInfo `json:"lagging_clients,omitempty"`
	AcknowledgmentLatency telemetry.Histogram  `json:"acknowledgment_latency"`
	DeliveryLatency       telemetry.Histogram  `json:"delivery_latency"`
	// Save is nil on a node that saves nothing.
	Save *SaveStatus `json:"save,omitempty"`
}

// NodeOverview is one node of an Overview.
type NodeOverview struct {
	Name    string   `json:"name"`
	Roles   []string `json:"roles"`
	Machine string   `json:"machine"`
	Zone    string   `json:"zone"`
	Version string   `json:"version,omitempty"`
	// Address is the peer address.
	Address      string `json:"address"`
	AdminAddress string `json:"admin_address"`
	// State is the catalog's view, which follows a failure with a delay.
	State string `json:"state"`
	// Error is set if the node did not answer, and then Traffic is zero.
	Error string `json:"error,omitempty"`
	Traffic
	Save *SaveStatus `json:"save,omitempty"`
}

// Latency summarizes a histogram.
type Latency struct {
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
}

func summarizeLatency(histogram *telemetry.Histogram) Latency {
	return Latency{histogram.EstimateQuantile(0.5).Seconds() * 1000, histogram.EstimateQuantile(0.99).Seconds() * 1000}
}

// Overview is the state of the whole cluster over one SampleWindow. Its health is that of control.Status,
// unless brokers have failed since.
type Overview struct {
	problem.Summary
	ShardCount                int     `json:"shard_count"`
	UnderReplicatedShardCount int     `json:"under_replicated_shard_count"`
	UnavailableShardCount     int     `json:"unavailable_shard_count"`
	Total                     Traffic `json:"total"`
	AcknowledgmentLatency     Latency `json:"acknowledgment_latency"`
	DeliveryLatency           Latency `json:"delivery_latency"`
	TopLoads
	// LaggingClients has the highest lag first.
	LaggingClients []gateway.ClientInfo `json:"lagging_clients"`
	Nodes          []NodeOverview       `json:"nodes"`
	Events         []control.Event      `json:"events,omitempty"`
}

// NewPeerHandler serves the other nodes: this node's Activity, and the calls for the other nodes of the host with the
// peer address ownAddress. Concurrent requests share one call of sample, which is never cancelled.
func NewPeerHandler(topology *Topology, ownAddress string, sample func(context.Context) (*Activity, error)) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/{$}", newJSONHandler(shareCalls(sample)))
	mux.Handle("POST "+relayPath, topology.newRelayHandler(ownAddress))
	return mux
}

// shareCalls returns a function whose concurrent callers get the result of one call of compute.
func shareCalls[T any](compute func(context.Context) (T, error)) func(context.Context) (T, error) {
	var group singleflight.Group
	return func(ctx context.Context) (T, error) {
		value, err, _ := group.Do("", func() (any, error) { return compute(context.WithoutCancel(ctx)) })
		return value.(T), err
	}
}

// withRecentFallback returns a getStatus that falls back to its previous result, or else to getFromBrokers. A slow call continues in the background.
func withRecentFallback(getStatus, getFromBrokers func(context.Context) (*control.Status, error)) func(context.Context) (*control.Status, error) {
	type result struct {
		status     *control.Status
		err        error
		receivedAt time.Time
	}
	var latest atomic.Pointer[result]
	var group singleflight.Group
	return func(ctx context.Context) (*control.Status, error) {
		refreshed := group.DoChan("", func() (any, error) {
			status, err := getStatus(ctx)
			latest.Store(&result{status: status, err: err, receivedAt: time.Now()})
			return nil, err
		})
		select {
		case <-refreshed:
		case <-time.After(statusWait):
			if previous := latest.Load(); previous == nil || previous.err != nil || time.Since(previous.receivedAt) > maxStatusAge {
				inspected := make(chan struct{})
				go func() {
					if status, err := getFromBrokers(ctx); err == nil {
						latest.CompareAndSwap(previous, &result{status: status, receivedAt: time.Now()})
						close(inspected)
					}
				}()
				select {
				case <-refreshed:
				case <-inspected:
				}
			}
		}
		current := latest.Load()
		return current.status, current.err
	}
}

// NewOverviewSource returns a Config.GetOverview. Any number of viewers cost one call per node and window.
// getStatusFromBrokers does not wait for a hung catalog leader, and costs a call of every broker.
func NewOverviewSource(topology *Topology, getStatusFromBrokers func(context.Context) (*control.Status, error)) func(context.Context) (*Overview, error) {
	getStatus := withRecentFallback(topology.getStatus, func(ctx context.Context) (*control.Status, error) {
		status, err := getStatusFromBrokers(ctx)
		if err != nil {
			return nil, err
		}
		for _, node := range status.Nodes {
			if !node.Reachable {
				topology.failedAddresses.Store(node.Address, true)
			}
		}
		return status, nil
	})
	sampleNodes := func(ctx context.Context, status *control.Status) map[string]nodeAnswer {
		// A node that is known to have failed must not delay every sample.
		sampled := slices.DeleteFunc(slices.Clone(status.Nodes), func(node control.NodeStatus) bool {
			return !node.Reachable && topology.hasFailed(node.Address)
		})
		answers := make(map[string]nodeAnswer, len(sampled))
		for index, answer := range topology.callNodes(ctx, sampled, newNodeCall("/", nil, sampleTimeout)) {
			answers[sampled[index].Name] = answer
		}
		return answers
	}
	return shareCalls(func(ctx context.Context) (*Overview, error) {
		status, err := getStatus(ctx)
		if err != nil {
			return nil, err
		}
		startedAt := time.Now()
		answers := sampleNodes(ctx, status)
		wasPaused := time.Since(startedAt) > maxSampleDuration
		if wasPaused {
			answers = sampleNodes(ctx, status)
		}
		// Brokers notice a gateway's hang sooner than its sample times out, and its return sooner than its sample ends.
		isChangedGateway := func(node control.NodeStatus) bool {
			answer, wasSampled := answers[node.Name]
			return wasSampled && !node.HasRole(wire.RoleBroker) && node.Reachable != (answer.Error == "")
		}
		if wasPaused || slices.ContainsFunc(status.Nodes, isChangedGateway) {
			if status, err = getStatus(ctx); err != nil {
				return nil, err
			}
		}
		return buildOverview(status, func(node *control.NodeStatus, activity *Activity) error {
			answer, wasSampled := answers[node.Name]
			if !wasSampled {
				return errNoAnswer
			}
			if err := answer.decode(activity); err != nil || activity.Name == node.Name {
				return err
			}
			// A kept connection would go on reaching that node after the host name is up to date.
			if node.Reachable {
				topology.client.CloseIdleConnections()
			}
			return fmt.Errorf("address %s now belongs to node %q", node.Address, activity.Name)
		}), nil
	})
}

// GetHealth is a Config.GetHealth.
func (t *Topology) GetHealth(ctx context.Context) (*problem.Summary, error) {
	status, err := t.getStatus(ctx)
	if err != nil {
		return nil, err
	}
	return new(problem.NewSummary(status.ListBySeverity()...)), nil
}

func buildOverview(status *control.Status, readActivity func(*control.NodeStatus, *Activity) error) *Overview {
	var runningNames []string
	for _, node := range status.Nodes {
		if !node.Reachable && !node.HasRole(wire.RoleBroker) && readActivity(&node, &Activity{}) == nil {
			runningNames = append(runningNames, node.Name)
		}
	}
	if len(runningNames) > 0 {
		status = status.WithRunningGateways(runningNames)
	}
	overview := &Overview{
		Summary: problem.NewSummary(status.ListBySeverity()...), ShardCount: status.ShardCount, Events: status.Events,
		UnderReplicatedShardCount: status.UnderReplicatedShardCount, UnavailableShardCount: status.UnavailableShardCount,
	}
	total := Activity{LaggingClients: []gateway.ClientInfo{}}
	var silentBrokerNames []string
	for _, node := range status.Nodes {
		listed := NodeOverview{
			Name: node.Name, Roles: node.Roles, Machine: node.Machine, Zone: node.Zone, Version: node.Version,
			Address: node.Address, AdminAddress: node.AdminAddress, State: node.State,
		}
		var activity Activity
		if err := readActivity(&node, &activity); err != nil {
			listed.Error = err.Error()
			if node.Reachable && node.ReplicaCount > 0 {
				silentBrokerNames = append(silentBrokerNames, node.Name)
			}
		} else {
			listed.Traffic, listed.Save = activity.Traffic, activity.Save
			total.add(&activity)
		}
		overview.Nodes = append(overview.Nodes, listed)
	}
	// The status is seconds old if the catalog's leader is among them.
	if overview.Healthy && len(silentBrokerNames) > 0 {
		overview.Add(problem.New(problem.ShardsUnderReplicated, "%s did not answer, so shards may lack replicas or be "+
			"unavailable; the counts of shards do not show that yet", problem.FormatNames(silentBrokerNames)))
		overview.Summary = problem.NewSummary(overview.ListBySeverity()...)
	}
	overview.Total = total.Traffic
	overview.AcknowledgmentLatency = summarizeLatency(&total.AcknowledgmentLatency)
	overview.DeliveryLatency = summarizeLatency(&total.DeliveryLatency)
	overview.TopLoads = TopLoads{
		PublishedTopics: telemetry.MergeLoads(total.PublishedTopics, TopCount),
		DeliveredTopics: telemetry.MergeLoads(total.DeliveredTopics, TopCount),
		Publishers:      telemetry.MergeLoads(total.Publishers, TopCount),
	}
	query := gateway.ClientQuery{Order: gateway.ByLag, Limit: LaggingClientCount}
	overview.LaggingClients = query.SelectFirst(total.LaggingClients)
	return overview
}

// add sums the figures and concatenates the lists.
func (a *Activity) add(other *Activity) {
	a.Traffic.add(&other.Traffic)
	a.AcknowledgmentLatency.Add(&other.AcknowledgmentLatency)
	a.DeliveryLatency.Add(&other.DeliveryLatency)
	a.PublishedTopics = append(a.PublishedTopics, other.PublishedTopics...)
	a.DeliveredTopics = append(a.DeliveredTopics, other.DeliveredTopics...)
	a.Publishers = append(a.Publishers, other.Publishers...)
	a.LaggingClients = append(a.LaggingClients, other.LaggingClients...)
}
