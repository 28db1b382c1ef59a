package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
)

// maxConsumerSeriesCount limits the series of a metric, since clients choose how many consumers there are.
const maxConsumerSeriesCount = 100

// consumerCollector has the metrics of consumer groups and checkpoints. Each gateway reports its members. The
// leader of shard 0 reports the backlogs of the whole cluster, which include those of consumers without a connection.
type consumerCollector struct{ *node }

// Describe sends nothing, because the set of metrics changes with the leadership.
func (consumerCollector) Describe(chan<- *prometheus.Desc) {}

func (c consumerCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), catalogTimeout)
	defer cancel()
	var members *group.Statistics
	err := c.callEngine(ctx, func(e *engine.Engine) {
		if e.Groups != nil {
			members = new(e.Groups.GetStatistics())
		}
	})
	if err != nil {
		return
	}
	w := metricWriter(metrics)
	if members != nil {
		w.writeGauge("group_members", "Members of consumer groups on this node.", float64(members.MemberCount))
		w.writeGauge("group_member_lag_seconds", "Age of the oldest message that waits for one of them.", members.MaxLag.Seconds())
		w.writeCounter("group_dead_letters_total", "Messages that these members' groups gave up.", float64(members.DeadLetterCount))
		w.writeCounter("group_expired_messages_total", "Messages whose expiry interval passed before an MQTT member got them.", float64(members.ExpiredCount))
	}
	if list := c.consumerList.Load(); list != nil {
		w.writeBacklogMetrics(list)
	}
}

func (w metricWriter) writeBacklogMetrics(list *admin.ConsumerList) {
	w.writeFlag("consumer_backlogs_complete", "Whether the consumer metrics cover every shard.", list.CheckComplete() == nil)
	w.writeGauge("consumers", "Stored consumer groups and checkpoints.", float64(len(list.Consumers)))
	w.writeHighest("consumer_pending_messages", "Stored messages after a consumer's committed cursors.", list.Consumers,
		func(consumer admin.Consumer) float64 { return float64(consumer.PendingCount) })
	w.writeHighest("consumer_lag_seconds", "Age of a consumer's oldest pending message.", list.Consumers,
		func(consumer admin.Consumer) float64 { return consumer.GetLag().Seconds() })
	w.writeHighest("consumer_lag_window_ratio", "That age divided by its topic's retention window. At 1, messages expire.", list.Consumers,
		func(consumer admin.Consumer) float64 { return consumer.WindowRatio })
	w.writeHighest("consumer_dead_letters", "Dead letters of a group that are neither redelivered nor discarded.",
		list.Consumers, func(consumer admin.Consumer) float64 { return float64(consumer.DeadLetterCount) })
}

// writeHighest writes a gauge for the consumers with its highest values. The label is the ID, since /metrics
// needs no token and must not show a name that a client chose.
func (w metricWriter) writeHighest(name, help string, consumers []admin.Consumer, getValue func(admin.Consumer) float64) {
	sorted := slices.Clone(consumers)
	slices.SortStableFunc(sorted, func(a, b admin.Consumer) int { return cmp.Compare(getValue(b), getValue(a)) })
	for _, consumer := range sorted[:min(len(sorted), maxConsumerSeriesCount)] {
		w.writeGauge(name, help, getValue(consumer), "type", string(consumer.Type), "id", consumer.ID)
	}
}
