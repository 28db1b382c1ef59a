package node

import (
	"context"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
)

// catalogTimeout limits how long a scrape or the live page waits for the catalog.
const catalogTimeout = 2 * time.Second

// sampleActivity measures this node over one window.
func (n *node) sampleActivity(ctx context.Context) (*admin.Activity, error) {
	activity := &admin.Activity{Name: n.self.Name, Problems: n.listOwnProblems()}
	var first, last *statistics
	var samplers map[*[]telemetry.Load]*telemetry.LoadSampler
	err := n.callEngine(ctx, func(e *engine.Engine) {
		first, samplers = n.readStatistics(e), findLoadSamplers(e, &activity.TopLoads)
		for _, sampler := range samplers {
			sampler.StartWindow()
		}
	})
	if err != nil {
		return nil, err
	}
	start, startCPUTime := time.Now(), readCPUTime()
	time.Sleep(admin.SampleWindow)
	windows := map[*[]telemetry.Load]map[string]telemetry.Load{}
	err = n.callEngine(ctx, func(e *engine.Engine) {
		last = n.readStatistics(e)
		for result, sampler := range samplers {
			windows[result] = sampler.FinishWindow()
		}
	})
	if err != nil {
		return nil, err
	}

	seconds := time.Since(start).Seconds()
	activity.Traffic = admin.Traffic{
		PublishesPerSecond:  float64(last.ingress.PublishCount-first.ingress.PublishCount) / seconds,
		RefusalsPerSecond:   float64(last.countRefusals()-first.countRefusals()) / seconds,
		DeliveriesPerSecond: float64(last.countDeliveries()-first.countDeliveries()) / seconds,
		ConnectionCount:     int64(last.loop.ClientConnectionCount),
		SubscriptionCount:   int64(last.egress.SubscriptionCount + last.filters.SubscriptionCount),
		LeaderCount:         int64(last.broker.LeaderCount),
		MemoryBytes:         last.broker.MemoryBytes,
		MemoryLimitBytes:    last.broker.MemoryLimitBytes,
		CPUCores:            (readCPUTime() - startCPUTime).Seconds() / seconds,
	}
	activity.AcknowledgmentLatency, activity.DeliveryLatency = last.ingress.AcknowledgmentLatency, last.egress.DeliveryLatency
	activity.AcknowledgmentLatency.Subtract(&first.ingress.AcknowledgmentLatency)
	activity.DeliveryLatency.Subtract(&first.egress.DeliveryLatency)
	for result, window := range windows {
		*result = telemetry.RankLoads(window, admin.TopCount)
		for index := range *result {
			load := &(*result)[index]
			load.MessageCount, load.ByteCount = int64(float64(load.MessageCount)/seconds+0.5), int64(float64(load.ByteCount)/seconds+0.5)
		}
	}
	return activity, nil
}

// findLoadSamplers returns the samplers of the node's tiers, keyed by the list that each one fills.
func findLoadSamplers(e *engine.Engine, top *admin.TopLoads) map[*[]telemetry.Load]*telemetry.LoadSampler {
	samplers := map[*[]telemetry.Load]*telemetry.LoadSampler{}
	if e.Ingress != nil {
		samplers[&top.PublishedTopics], samplers[&top.Publishers] = &e.Ingress.TopicLoad, &e.Gateway.ClientLoad
	}
	if e.Egress != nil {
		samplers[&top.DeliveredTopics] = &e.Egress.TopicLoad
	}
	return samplers
}

func (s *statistics) countDeliveries() uint64 {
	return s.egress.DeliveredCount + s.filters.DeliveryCount
}

func (s *statistics) countRefusals() (total uint64) {
	for status := range statusLabels {
		if status.IsRefusal() {
			total += s.countAnswers(status)
		}
	}
	return total
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	// The call fails only for invalid arguments.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// listNodes implements admin.Topology.ListNodes.
func (n *node) listNodes(ctx context.Context) (admin.Health, []admin.NodeOverview, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	status, err := n.agent.GetCachedStatus(ctx)
	if err != nil {
		return admin.Health{}, nil, err
	}
	nodes := make([]admin.NodeOverview, len(status.Nodes))
	for index, node := range status.Nodes {
		nodes[index] = admin.NodeOverview{
			Name: node.Name, Roles: node.Roles, Machine: node.Machine, Zone: node.Zone, Address: node.Address, State: node.State,
		}
	}
	return admin.Health{
		Healthy: status.Healthy, Problems: status.Problems, ShardCount: status.ShardCount,
		UnderReplicatedShardCount: status.UnderReplicatedShardCount, UnavailableShardCount: status.UnavailableShardCount,
	}, nodes, nil
}
