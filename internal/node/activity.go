package node

import (
	"context"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
)

// catalogTimeout limits how long a scrape waits for the catalog.
const catalogTimeout = 2 * time.Second

// sampleActivity measures this node over one window.
func (n *node) sampleActivity(ctx context.Context) (*admin.Activity, error) {
	activity := &admin.Activity{Name: n.self.Name}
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

	elapsed, lag := time.Since(start), n.getSubscriberLag()
	seconds := elapsed.Seconds()
	activity.LaggingClients = lag.clients
	if saves := &last.saves; saves.IsEnabled {
		activity.Save = &admin.SaveStatus{AgeMillis: saves.Age.Milliseconds(), IsFailing: saves.IsFailing || saves.HasDamage}
	}
	activity.Traffic = admin.Traffic{
		PublishesPerSecond:  float64(last.gateway.PublishCount-first.gateway.PublishCount) / seconds,
		RefusalsPerSecond:   float64(last.gateway.RefusedPublishCount-first.gateway.RefusedPublishCount) / seconds,
		DeliveriesPerSecond: float64(last.gateway.DeliveryCount-first.gateway.DeliveryCount) / seconds,
		ConnectionCount:     int64(last.loop.ClientConnectionCount),
		SubscriptionCount:   int64(last.gateway.SubscriptionCount),
		LaggingCount:        int64(lag.connectionCount),
		LeaderCount:         int64(last.broker.LeaderCount),
		MemoryBytes:         last.broker.MemoryBytes,
		MemoryLimitBytes:    last.broker.MemoryLimitBytes,
		CPUCores:            (readCPUTime() - startCPUTime).Seconds() / seconds,
	}
	activity.AcknowledgmentLatency, activity.DeliveryLatency = last.ingress.AcknowledgmentLatency, *last.getDeliveryLatency()
	activity.AcknowledgmentLatency.Subtract(&first.ingress.AcknowledgmentLatency)
	activity.DeliveryLatency.Subtract(first.getDeliveryLatency())
	for result, window := range windows {
		*result = rankRates(window, elapsed)
	}
	return activity, nil
}

// rankRates returns the largest loads of a window that lasted for elapsed, with counts per second.
func rankRates(window map[string]telemetry.Load, elapsed time.Duration) []telemetry.Load {
	loads := telemetry.RankLoads(window, admin.TopCount)
	for index, load := range loads {
		loads[index] = convertToRate(load, elapsed)
	}
	return loads
}

func convertToRate(load telemetry.Load, elapsed time.Duration) telemetry.Load {
	load.MessageCount = int64(float64(load.MessageCount)/elapsed.Seconds() + 0.5)
	load.ByteCount = int64(float64(load.ByteCount)/elapsed.Seconds() + 0.5)
	return load
}

// findLoadSamplers returns the node's samplers, keyed by the list that each one fills.
func findLoadSamplers(e *engine.Engine, top *admin.TopLoads) map[*[]telemetry.Load]*telemetry.LoadSampler {
	if e.Gateway == nil {
		return nil
	}
	samplers := &e.Gateway.Samplers
	return map[*[]telemetry.Load]*telemetry.LoadSampler{
		&top.PublishedTopics: &samplers.PublishedTopics, &top.DeliveredTopics: &samplers.DeliveredTopics,
		&top.Publishers: &samplers.Publishers,
	}
}

// getDeliveryLatency covers topics, filters and consumer groups.
func (s *statistics) getDeliveryLatency() *telemetry.Histogram {
	histogram := s.egress.DeliveryLatency
	histogram.Add(&s.filters.DeliveryLatency)
	return &histogram
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	// The call fails only for invalid arguments.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// getClusterStatus returns a recent status, which the caller must not modify. Its second attempt covers a
// pause of this process, and outlasts the session with a catalog leader that hangs.
func (n *node) getClusterStatus(ctx context.Context) (status *control.Status, err error) {
	const attemptTimeout = 4 * time.Second
	for range 2 {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		status, err = n.agent.GetCachedStatus(attemptContext)
		hasTimedOut := attemptContext.Err() != nil
		cancel()
		if err == nil || !hasTimedOut {
			break
		}
	}
	return status, err
}
