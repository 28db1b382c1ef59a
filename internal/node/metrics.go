package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/peer/trunk"
	"github.com/hivelane/hivelane/internal/wire"
)

// statistics is a copy of the tiers' plain counters, so that the message path needs no atomic operation.
// Those of an absent tier are zero.
type statistics struct {
	loop      eventloop.Statistics
	health    health.State
	links     link.Statistics
	trunks    trunk.Statistics
	routes    route.Statistics
	broker    broker.Statistics
	saves     broker.SaveStatistics
	ingress   ingress.Statistics
	egress    egress.Statistics
	gateway   gateway.Statistics
	filters   filterfeed.Statistics
	mqtt      mqtt.Statistics
	clockSkew time.Duration
	// isSubstituteObserver is the result of that function on a broker.
	isSubstituteObserver bool
}

// readStatistics must run on the loop.
func (n *node) readStatistics(e *engine.Engine) *statistics {
	s := &statistics{loop: n.loop.GetStatistics(), links: e.Links.GetStatistics(), trunks: e.Trunks.GetStatistics()}
	s.health, s.clockSkew = e.Health.GetStatus().State, e.Links.MeasureClockSkew()
	if e.Broker != nil {
		s.broker, s.isSubstituteObserver = e.Broker.GetStatistics(), isSubstituteObserver(e.Links)
		s.saves = e.Broker.GetSaveStatistics()
	}
	if e.Gateway != nil {
		s.routes, s.gateway = e.Routes.GetStatistics(), e.Gateway.GetStatistics()
	}
	if e.Ingress != nil {
		s.ingress = e.Ingress.GetStatistics()
	}
	if e.Egress != nil {
		s.egress = e.Egress.GetStatistics()
	}
	if e.Filters != nil {
		s.filters = e.Filters.GetStatistics()
	}
	if e.MQTT != nil {
		s.mqtt = e.MQTT.GetStatistics()
	}
	return s
}

// countAnswers returns the number of requests that the gateway or a broker answered with status.
func (s *statistics) countAnswers(status wire.Status) uint64 {
	return s.gateway.RefusalCounts[status] + s.gateway.ResultCounts[status]
}

// metricCollector reads a node's metrics at each scrape. No label has a value that a client chooses.
type metricCollector struct{ *node }

// Describe sends nothing, because the set of metrics grows when the node joins.
func (metricCollector) Describe(chan<- *prometheus.Desc) {}

func (c metricCollector) Collect(metrics chan<- prometheus.Metric) {
	w := metricWriter(metrics)
	w.writeGauge("node_info", "The node's identity, with the value 1.", 1,
		"name", c.self.Name, "machine", c.self.Machine, "zone", c.self.Zone, "version", c.config.Version)

	ctx, cancel := context.WithTimeout(context.Background(), catalogTimeout)
	defer cancel()
	var s *statistics
	err := c.callEngine(ctx, func(e *engine.Engine) { s = c.readStatistics(e) })
	w.writeFlag("node_serving", "Whether the node has joined its cluster and its event loop answers.", err == nil)
	if err != nil {
		return
	}
	w.writeProcessMetrics(s)
	if c.config.servesClients() {
		w.writeGatewayMetrics(s)
	}
	if c.self.Roles.Has(wire.RoleIngress) {
		w.writeIngressMetrics(&s.ingress, &s.gateway)
	}
	if c.self.Roles.Has(wire.RoleEgress) {
		w.writeSubscriberMetrics(s, c.getSubscriberLag())
		w.writeEgressMetrics(&s.egress)
		w.writeFilterMetrics(&s.filters)
	}
	if c.config.MQTTListen != "" || c.config.WebSocketListen != "" {
		w.writeMQTTMetrics(&s.mqtt)
	}
	if c.config.isBroker() {
		w.writeBrokerMetrics(&s.broker)
		w.writeSaveMetrics(&s.saves, c.saveDirectory.String())
		w.writeGauge("broker_projected_memory_bytes", "Memory that this broker would need after the loss of another machine.",
			float64(max(c.agent.GetProjectedMemoryBytes(), s.broker.MemoryBytes)))
		c.writeClusterMetrics(ctx, w, s.isSubstituteObserver)
	}
}

// isSubstituteObserver reports whether this broker is among the first of those that it reaches. Without a catalog leader they
// export the cluster's metrics too, since every voter may have failed. They are few, because each then asks all brokers.
func isSubstituteObserver(links *link.Manager) bool {
	const substituteCount = 2
	precedingCount := 0
	for _, info := range links.GetDirectory().Brokers {
		if info.ID < links.GetSelf().ID && links.GetPeer(info.ID) != nil {
			precedingCount++
		}
		if precedingCount == substituteCount {
			return false
		}
	}
	return true
}

// writeClusterMetrics asks the catalog only on an observer, so that scraping hundreds of nodes does not load its leader.
func (c metricCollector) writeClusterMetrics(ctx context.Context, w metricWriter, isSubstitute bool) {
	w.writeFlag("catalog_disk_failed", "Whether this broker cannot use its data directory, and so has no catalog vote.", c.agent.GetDiskError() != nil,
		"data_directory", c.config.DataDirectory)
	w.writeFlag("catalog_available", "Whether this broker reaches a catalog leader.", c.agent.HasSession())
	if !c.agent.IsObserver() && (!isSubstitute || c.agent.HasSession()) {
		return
	}
	status, err := c.agent.GetCachedStatus(ctx)
	if err != nil {
		return
	}
	w.writeHealthMetrics(&status.Summary)
	w.writeGauge("cluster_shards", "Shards of the cluster.", float64(status.ShardCount))
	w.writeGauge("cluster_under_replicated_shards", "Shards with fewer complete replicas than configured.", float64(status.UnderReplicatedShardCount))
	w.writeGauge("cluster_unavailable_shards", "Shards that refuse publishes.", float64(status.UnavailableShardCount))
	w.writeGauge("cluster_moving_shards", "Shards whose members or leader differ from the placement.", float64(status.MovingShardCount))
	w.writeGauge("cluster_no_room_shards", "Shards whose repair or drain waits for memory.", float64(status.NoRoomShardCount))
}

func (w metricWriter) writeHealthMetrics(summary *problem.Summary) {
	w.writeFlag("cluster_healthy", "Whether `hivelane status` calls the cluster healthy.", summary.Healthy)
	counts := map[problem.Reason]float64{}
	for _, found := range summary.ProblemDetails {
		counts[found.Reason]++
	}
	for _, reason := range problem.ListReasons() {
		w.writeGauge("cluster_problems", "Problems that `hivelane status` lists, by reason and by effect on the health.", counts[reason],
			"reason", string(reason), "effect", string(reason.GetSeverity()))
	}
}

func (w metricWriter) writeProcessMetrics(s *statistics) {
	w.writeCounter("loop_busy_seconds_total", "Time that the event loop did not wait. Its rate is 1 at saturation.", s.loop.BusyTime.Seconds())
	w.writeCounter("loop_iterations_total", "Iterations of the event loop.", float64(s.loop.PollCount))
	for cause := range eventloop.StallCauseCount {
		w.writeCounter("loop_stalls_total", "Iterations that took over 5 ms, by cause.", float64(s.loop.Stalls.Counts[cause]), "cause", cause.String())
		w.writeCounter("loop_stall_seconds_total", "Duration of those iterations.", s.loop.Stalls.Durations[cause].Seconds(), "cause", cause.String())
	}
	const callHelp, byteHelp = "System calls on sockets.", "Bytes on sockets."
	w.writeCounter("socket_calls_total", callHelp, float64(s.loop.ReadCount), "direction", "read")
	w.writeCounter("socket_calls_total", callHelp, float64(s.loop.WriteCount), "direction", "write")
	w.writeCounter("socket_bytes_total", byteHelp, float64(s.loop.ReadBytes), "direction", "read")
	w.writeCounter("socket_bytes_total", byteHelp, float64(s.loop.WrittenBytes), "direction", "write")
	const ringHelp = "Bytes that passed through shared memory."
	w.writeGauge("rings", "Links in shared memory with other nodes of the machine.", float64(s.loop.RingCount))
	w.writeCounter("ring_bytes_total", ringHelp, float64(s.loop.RingReadBytes), "direction", "read")
	w.writeCounter("ring_bytes_total", ringHelp, float64(s.loop.RingWrittenBytes), "direction", "write")
	w.writeCounter("ring_wakeups_total", "System calls that woke a sleeping node of the machine.", float64(s.loop.RingWakeUpCount))
	w.writeGauge("tunnels", "Links of this node that send through a trunk.", float64(s.trunks.TunnelCount))
	w.writeGauge("trunks", "Trunks that this node owns.", float64(s.trunks.OwnedCount))
	w.writeCounter("trunk_takeovers_total", "Trunks that this node dialed because their owner had died or stalled.", float64(s.trunks.TakeoverCount))
	w.writeCounter("trunk_forwarded_bytes_total", "Bytes that this node sent on its trunks, before compression.", float64(s.trunks.BatchedBytes))
	w.writeCounter("trunk_compression_saved_bytes_total", "Bytes that compression removed from those.", float64(s.trunks.SavedBytes))
	for state := range health.StateCount {
		w.writeFlag("health_state", "1 for the health state of this node, and 0 for the others.", state == s.health, "state", state.String())
	}
	w.writeGauge("clock_skew_seconds", "Lead of this wall clock over the median machine's.", s.clockSkew.Seconds())
	w.writeGauge("links", "Open links to other nodes.", float64(s.links.PeerCount))
	w.writeGauge("link_queueing_delay_seconds", "Upper quartile of the time that frames from other nodes wait in queues.", s.links.QueueingDelay.Seconds())
	w.writeGauge("link_flush_interval_seconds", "Shortest time between two writes of a link; 0 without congestion.", s.links.FlushInterval.Seconds())
	w.writeCounter("link_timeouts_total", "Links closed because the peer was silent.", float64(s.links.TimeoutCount))
	w.writeCounter("quarantines_total", "Times that this node found a host far slower than the others and routed around it.", float64(s.links.QuarantineCount))
	w.writeCounter("link_rejections_total", "Links refused for a wrong cluster or protocol version.", float64(s.links.RejectionCount))
}

func (w metricWriter) writeGatewayMetrics(s *statistics) {
	w.writeGauge("connections", "Open client connections.", float64(s.loop.ClientConnectionCount))
	w.writeGauge("connection_limit", "Limit of the client connections.", float64(s.loop.MaxClientConnections))
	w.writeCounter("connections_accepted_total", "Client connections accepted.", float64(s.loop.AcceptedCount))
	const help = "Client connections that the gateway refused or ended, by reason."
	w.writeCounter("connection_failures_total", help, float64(s.loop.RefusedCount), "reason", "limit")
	w.writeCounter("connection_failures_total", help, float64(s.loop.HandshakeFailureCount), "reason", "handshake")
	w.writeCounter("connection_failures_total", help, float64(s.gateway.RejectedCount), "reason", "protocol_or_token")
	w.writeCounter("connection_failures_total", help, float64(s.gateway.TimeoutCount), "reason", "timeout")
	w.writeCounter("connection_failures_total", help, float64(s.gateway.EvictedCount), "reason", "memory_limit")
	const tokenHelp = "Authentications that failed, by reason."
	w.writeCounter("token_refusals_total", tokenHelp, float64(s.gateway.ExpiredTokenCount), "reason", "expired")
	w.writeCounter("token_refusals_total", tokenHelp, float64(s.gateway.InvalidTokenCount), "reason", "invalid")
	w.writeGauge("gateway_memory_bytes", "Memory of the clients' connections, subscriptions and buffers.", float64(s.gateway.MemoryBytes))
	w.writeGauge("gateway_memory_limit_bytes", "The clients' part of --memory-limit.", float64(s.gateway.ClientLimitBytes))
	w.writeCounter("moved_clients_total", "Clients that were asked to move because this node was not healthy.", float64(s.gateway.MovedCount))
	w.writeCounter("throttled_publishers_total", "Times that a heavy publisher had to wait because the cluster is overloaded.", float64(s.gateway.ThrottledCount))
	w.writeGauge("client_write_interval_seconds", "Longest time for which messages from and to phones are held to share a packet; 0 without congestion.", s.gateway.WriteInterval.Seconds())
	w.writeGauge("leaderless_shards", "Shards whose leader this gateway does not reach.", float64(s.routes.LeaderlessShardCount))
	for status, reason := range statusLabels {
		count := float64(s.countAnswers(status))
		if status.IsRefusal() {
			w.writeCounter("refusals_total", "Publishes and subscribes that were refused, by reason.", count, "reason", reason)
		} else {
			w.writeCounter("unresolved_attempts_total", "Attempts that were neither acknowledged nor refused, by reason.", count, "reason", reason)
		}
	}
}

// statusLabels names the answers to a publish attempt, other than an acknowledgment.
var statusLabels = map[wire.Status]string{
	wire.StatusRetry: "interrupted", wire.StatusUnknown: "unknown", wire.StatusNotLeader: "not_leader",
	wire.StatusPredecessorMissing: "predecessor_missing", wire.StatusTooOld: "too_old", wire.StatusBusy: "busy",
	wire.StatusUnavailable: "unavailable", wire.StatusMemoryLimit: "memory_limit", wire.StatusTopicQuota: "topic_quota",
	wire.StatusInvalid: "invalid", wire.StatusForbidden: "forbidden", wire.StatusRateLimit: "rate_limit",
	wire.StatusWrongRole: "wrong_role", wire.StatusConflict: "conflict", wire.StatusSubjectQuota: "subject_quota",
	wire.StatusConditionFailed: "condition_failed",
}

func (w metricWriter) writeIngressMetrics(s *ingress.Statistics, clients *gateway.Statistics) {
	w.writeCounter("publishes_total", "Publishes, each counted once, whatever its outcome.", float64(clients.PublishCount))
	w.writeCounter("published_bytes_total", "Payload bytes of those publishes.", float64(clients.PublishedBytes))
	w.writeCounter("publish_attempts_total", "Attempts that the gateway has admitted, including retries.", float64(s.PublishCount))
	w.writeCounter("acknowledgments_total", "Publishes that were acknowledged.", float64(clients.ResultCounts[wire.StatusAcknowledged]))
	w.writeGauge("pending_publishes", "Attempts that await their result.", float64(s.PendingCount))
	w.writeCounter("backpressure_total", "Times that a publisher had to wait.", float64(s.BackpressureCount))
	w.writeLatency("acknowledgment", &s.AcknowledgmentLatency)
}

// writeSubscriberMetrics covers topics, filters and consumer groups.
func (w metricWriter) writeSubscriberMetrics(s *statistics, lag *subscriberLag) {
	w.writeCounter("deliveries_total", "Messages written to subscribers.", float64(s.gateway.DeliveryCount))
	w.writeCounter("delivered_bytes_total", "Bytes of those messages.", float64(s.gateway.DeliveredBytes))
	w.writeCounter("retained_reads_total", "Requests for the retained message of one topic.",
		float64(s.gateway.RetainedReadCount))
	w.writeCounter("history_reads_total", "Requests for the history of one topic.", float64(s.gateway.HistoryReadCount))
	w.writeCounter("event_streams_total", "Requests for Server-Sent Events.", float64(s.gateway.EventStreamCount))
	w.writeCounter("skipped_messages_total", "Messages that latest-only subscriptions replaced by a newer one.",
		float64(s.gateway.SkippedMessageCount))
	w.writeGauge("subscriptions", "Open subscriptions of clients.", float64(s.gateway.SubscriptionCount))
	w.writeGauge("lagging_subscriptions", "Subscriptions that are at least a second behind.", float64(lag.subscriptionCount))
	w.writeGauge("subscriber_lag_seconds", "Age of the oldest message that a connected subscriber has not handled.", lag.getMaximum().Seconds())
	w.writeGauge("subscriber_lag_window_ratio", "Highest such age divided by the retention window of the subscription's topics.", lag.maxWindowRatio)
	w.writeCounter("gap_notices_total", "Notices that a subscriber missed messages.", float64(s.egress.GapCount+s.filters.GapCount))
	w.writeLatency("delivery", s.getDeliveryLatency())
}

func (w metricWriter) writeEgressMetrics(s *egress.Statistics) {
	w.writeGauge("subscribed_topics", "Topics with a subscriber on this node.", float64(s.TopicCount))
	w.writeGauge("hot_topics", "Topics whose fan-out runs in time slices.", float64(s.HotTopicCount))
	w.writeGauge("relayed_topics", "Topics that this node relays or receives from a relay.", float64(s.RelayedTopicCount))
	w.writeLatency("fan_out", &s.FanOutDuration)
}

func (w metricWriter) writeFilterMetrics(s *filterfeed.Statistics) {
	w.writeGauge("filter_subscriptions", "Open subscriptions to filters.", float64(s.SubscriptionCount))
	w.writeCounter("filter_deliveries_total", "Messages passed to the subscribers of filters and to consumer groups.", float64(s.DeliveryCount))
	w.writeCounter("filter_scans_total", "Reads of a shard for filter subscribers that are behind.", float64(s.ScanCount))
	w.writeCounter("filter_gap_notices_total", "Notices that a filter's subscriber missed messages.", float64(s.GapCount))
}

func (w metricWriter) writeMQTTMetrics(s *mqtt.Statistics) {
	w.writeGauge("mqtt_connections", "Open MQTT connections.", float64(s.ConnectionCount))
	w.writeGauge("mqtt_persistent_sessions", "Open MQTT connections with a persistent session.", float64(s.PersistentSessionCount))
	w.writeCounter("mqtt_takeovers_total", "Connections replaced by one with the same client ID.", float64(s.TakeoverCount))
	w.writeCounter("mqtt_lost_sessions_total", "Sessions ended to tell their client of a gap.", float64(s.LostSessionCount))
	w.writeCounter("mqtt_dropped_publishes_total", "QoS 0 publishes that were not acknowledged.", float64(s.DroppedPublishCount))
	w.writeCounter("mqtt_expired_deliveries_total", "Deliveries dropped because their expiry interval had passed.",
		float64(s.ExpiredDeliveryCount))
	w.writeCounter("mqtt_dropped_forbidden_publishes_total",
		"Forbidden or invalid publishes that --mqtt-forbidden-publish=drop has discarded.", float64(s.DroppedForbiddenCount))
}

func (w metricWriter) writeBrokerMetrics(s *broker.Statistics) {
	w.writeGauge("broker_replicas", "Replicas on this broker.", float64(s.ReplicaCount))
	w.writeGauge("broker_leaders", "Shards that this broker leads.", float64(s.LeaderCount))
	w.writeGauge("broker_topics", "Topics in this broker's replicas.", float64(s.TopicCount))
	w.writeGauge("broker_feeds", "Live streams of one topic to one egress node.", float64(s.FeedCount))
	w.writeGauge("broker_memory_bytes", "Memory that counts against the limit.", float64(s.MemoryBytes))
	w.writeGauge("broker_memory_limit_bytes", "The value of --memory-limit.", float64(s.MemoryLimitBytes))
	w.writeGauge("broker_retained_bytes", "Messages in the retention window.", float64(s.RetainedBytes))
	w.writeGauge("broker_missing_bytes", "Retained messages that this broker has yet to copy.", float64(s.MissingBytes))
	w.writeCounter("broker_backfilled_bytes_total", "Retained messages copied from other brokers.", float64(s.BackfilledBytes))
	w.writeCounter("broker_committed_entries_total", "Log entries committed on this broker's replicas.", float64(s.CommittedEntryCount))
	w.writeCounter("broker_elections_total", "Elections that this broker won.", float64(s.ElectionCount))
	w.writeCounter("broker_bypasses_total", "Times that a leader routed around a slow follower.", float64(s.BypassCount))
	w.writeCounter("broker_fetches_total", "Reads for subscribers that are behind.", float64(s.FetchCount))
}

// metricWriter builds constant metrics. Labels are given as alternating names and values.
type metricWriter chan<- prometheus.Metric

func describeMetric(name, help string, labelPairs []string) *prometheus.Desc {
	labels := prometheus.Labels{}
	for index := 0; index < len(labelPairs); index += 2 {
		labels[labelPairs[index]] = labelPairs[index+1]
	}
	return prometheus.NewDesc("hivelane_"+name, help, nil, labels)
}

func (w metricWriter) writeCounter(name, help string, value float64, labelPairs ...string) {
	w <- prometheus.MustNewConstMetric(describeMetric(name, help, labelPairs), prometheus.CounterValue, value)
}

func (w metricWriter) writeGauge(name, help string, value float64, labelPairs ...string) {
	w <- prometheus.MustNewConstMetric(describeMetric(name, help, labelPairs), prometheus.GaugeValue, value)
}

func (w metricWriter) writeFlag(name, help string, isTrue bool, labels ...string) {
	value := 0.0
	if isTrue {
		value = 1
	}
	w.writeGauge(name, help, value, labels...)
}

func (w metricWriter) writeLatency(stage string, histogram *telemetry.Histogram) {
	buckets := map[float64]uint64{}
	var cumulativeCount uint64
	for index, bound := range telemetry.BucketBounds {
		cumulativeCount += histogram.Counts[index]
		buckets[bound.Seconds()] = cumulativeCount
	}
	description := describeMetric("latency_seconds", "Sampled latency of messages, by stage.", []string{"stage", stage})
	w <- prometheus.MustNewConstHistogram(description, histogram.CountObservations(), histogram.Sum.Seconds(), buckets)
}
