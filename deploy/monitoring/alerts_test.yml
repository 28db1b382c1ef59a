# promtool test rules alerts_test.yml
rule_files:
  - alerts.yml
evaluation_interval: 15s

tests:
  - name: a broker dies and is repaired within three minutes, and nothing fires
    interval: 1m
    input_series:
      - {series: 'up{job="hivelane", instance="a"}', values: 1 0 0 1x20}
      - {series: 'up{job="hivelane", instance="b"}', values: 1x20}
      - {series: 'hivelane_cluster_healthy{job="hivelane", instance="b"}', values: 1 0 0 0 1x20}
      - {series: 'hivelane_consumer_backlogs_complete{job="hivelane", instance="b"}', values: _ _ 1x20}
      - {series: 'hivelane_cluster_under_replicated_shards{job="hivelane", instance="b"}', values: 0 600 300 100 0x20}
      - {series: 'hivelane_catalog_available{job="hivelane", instance="a"}', values: 0x20}
      - {series: 'hivelane_catalog_available{job="hivelane", instance="b"}', values: 1x20}
      - {series: 'hivelane_certificate_expiry_timestamp_seconds{job="hivelane", instance="b", certificate="peer"}', values: 9000000x20}
      - {series: 'hivelane_certificate_renewal_timestamp_seconds{job="hivelane", instance="b", certificate="peer"}', values: 6000000x20}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[20m])
        eval_time: 20m
        exp_samples: []

  - name: every alert but HivelaneHealthUnknown fires on its condition, and stays, at a scrape interval of 1 minute
    input_series:
      - {series: 'hivelane_cluster_unavailable_shards{job="other", instance="a"}', values: 3x40}
      - {series: 'hivelane_cluster_under_replicated_shards{job="hivelane", instance="a"}', values: 3x40}
      - {series: 'hivelane_catalog_available{job="hivelane", instance="a"}', values: 0x40}
      - {series: 'hivelane_catalog_disk_failed{job="hivelane", instance="a", data_directory="/data"}', values: 1x40}
      - {series: 'hivelane_broker_save_failed{job="hivelane", instance="a", directory="/data/saved"}', values: 1x40}
      - {series: 'hivelane_broker_saved_age_seconds{job="hivelane", instance="a", directory="/data/saved"}', values: 0+60x40}
      - {series: 'up{job="hivelane", instance="b"}', values: 0x40}
      - {series: 'hivelane_cluster_healthy{job="hivelane", instance="a"}', values: 0x40}
      - {series: 'hivelane_clock_skew_seconds{job="hivelane", instance="g"}', values: -20x40}
      - {series: 'hivelane_leaderless_shards{job="hivelane", instance="g"}', values: 5x40}
      - {series: 'hivelane_broker_memory_bytes{job="hivelane", instance="a"}', values: 80x40}
      - {series: 'hivelane_broker_memory_limit_bytes{job="hivelane", instance="a"}', values: 100x40}
      - {series: 'hivelane_refusals_total{job="hivelane", instance="g", reason="topic_quota"}', values: 0+10x40}
      - {series: 'hivelane_latency_seconds_bucket{job="hivelane", stage="acknowledgment", le="0.005"}', values: 0+90x40}
      - {series: 'hivelane_latency_seconds_bucket{job="hivelane", stage="acknowledgment", le="0.01"}', values: 0+100x40}
      - {series: 'hivelane_latency_seconds_bucket{job="hivelane", stage="acknowledgment", le="+Inf"}', values: 0+100x40}
      - {series: 'hivelane_gateway_memory_bytes{job="hivelane", instance="g"}', values: 70x40}
      - {series: 'hivelane_gateway_memory_limit_bytes{job="hivelane", instance="g"}', values: 100x40}
      - {series: 'hivelane_throttled_publishers_total{job="hivelane", instance="g"}', values: 0+10x40}
      - {series: 'hivelane_loop_busy_seconds_total{job="hivelane", instance="g"}', values: 0+59x40}
      - {series: 'hivelane_lagging_subscriptions{job="hivelane", instance="g"}', values: 200x40}
      - {series: 'hivelane_subscriptions{job="hivelane", instance="g"}', values: 1000x40}
      - {series: 'hivelane_mqtt_lost_sessions_total{job="hivelane", instance="g"}', values: 0+1x40}
      - {series: 'hivelane_jwks_age_seconds{job="hivelane", instance="g"}', values: 0+30x40}
      - {series: 'hivelane_consumer_lag_window_ratio{job="hivelane", instance="a", type="checkpoint", id="7f"}', values: 0.9x40}
      - {series: 'hivelane_consumer_dead_letters{job="hivelane", instance="a", type="group", id="7f"}', values: 1x40}
      - {series: 'hivelane_cluster_problems{job="hivelane", instance="a", reason="no_gateway", effect="critical"}', values: 1x40}
      - {series: 'hivelane_cluster_problems{job="hivelane", instance="a", reason="node_isolated", effect="degraded"}', values: 1x40}
      - {series: 'hivelane_cluster_problems{job="hivelane", instance="a", reason="messages_lost", effect="warning"}', values: 1x40}
      - {series: 'hivelane_cluster_problems{job="hivelane", instance="a", reason="broker_down", effect="warning"}', values: 1x40}
      - {series: 'hivelane_gap_notices_total{job="hivelane", instance="g"}', values: 0+1x40}
      - {series: 'hivelane_subscriber_lag_window_ratio{job="hivelane", instance="g"}', values: 0.6x40}
      - {series: 'hivelane_token_refusals_total{job="hivelane", instance="g"}', values: 0+5x40}
      - {series: 'hivelane_connections_accepted_total{job="hivelane", instance="g"}', values: 0+10x40}
      - {series: 'hivelane_group_expired_messages_total{job="hivelane", instance="g"}', values: 0+1x40}
      - {series: 'hivelane_connections{job="hivelane", instance="g"}', values: 90x40}
      - {series: 'hivelane_connection_limit{job="hivelane", instance="g"}', values: 100x40}
      - {series: 'hivelane_certificate_expiry_timestamp_seconds{job="hivelane", instance="g", certificate="peer"}', values: 86400x40}
      - {series: 'hivelane_certificate_renewal_timestamp_seconds{job="hivelane", instance="g", certificate="peer"}', values: 60x40}
    interval: 1m
    promql_expr_test:
      - expr: count(count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[2m]) >= 8))
        eval_time: 20m
        exp_samples:
          - {labels: "{}", value: 32}

  - name: all hosts vanish from service discovery
    interval: 1m
    input_series:
      - {series: 'up{job="hivelane", instance="a"}', values: 1 1 stale}
    alert_rule_test:
      - {eval_time: 2m, alertname: HivelaneClusterUnreachable, exp_alerts: []}
      - eval_time: 4m
        alertname: HivelaneClusterUnreachable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No host of the cluster answers a scrape}

  - name: only the gateways' hosts answer
    interval: 1m
    input_series:
      - {series: 'up{job="hivelane", instance="g"}', values: 1x10}
      - {series: 'hivelane_cluster_healthy{job="hivelane", instance="a"}', values: 1 1 stale}
    alert_rule_test:
      - {eval_time: 3m, alertname: HivelaneHealthUnknown, exp_alerts: []}
      - eval_time: 5m
        alertname: HivelaneHealthUnknown
        exp_alerts:
          - exp_labels: {severity: critical, job: hivelane}
            exp_annotations: {summary: "Hosts answer, but no broker reports the cluster's health"}

  - name: one node of a host stays down
    interval: 1m
    input_series:
      - {series: 'up{job="hivelane", instance="a"}', values: 1x20}
      - {series: 'hivelane_host_node_up{job="hivelane", instance="a", node="a-0"}', values: 1x20}
      - {series: 'hivelane_host_node_up{job="hivelane", instance="a", node="a-1"}', values: 1 0x20}
    alert_rule_test:
      - eval_time: 10m
        alertname: HivelaneNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: hivelane, instance: a, node: a-1}
            exp_annotations: {summary: a-1 is not serving}

  - name: a broker has room now, but not after the loss of a machine
    interval: 1m
    input_series:
      - {series: 'hivelane_broker_memory_bytes{job="hivelane", instance="a"}', values: 60x20}
      - {series: 'hivelane_broker_projected_memory_bytes{job="hivelane", instance="a"}', values: 80x20}
      - {series: 'hivelane_broker_memory_limit_bytes{job="hivelane", instance="a"}', values: 100x20}
    alert_rule_test:
      - eval_time: 10m
        alertname: HivelaneMemoryHigh
        exp_alerts:
          - exp_labels: {severity: warning, job: hivelane, instance: a}
            exp_annotations: {summary: "a needs 80% of its memory limit, now or after the loss of a machine"}

  - name: a group stops under a window of ten minutes, while the reporting broker changes
    interval: 1m
    input_series:
      - {series: 'hivelane_consumer_lag_window_ratio{job="hivelane", instance="a", type="group", id="7f"}', values: 0+0.1x3 stale}
      - {series: 'hivelane_consumer_lag_window_ratio{job="hivelane", instance="b", type="group", id="7f"}', values: _x4 0.4+0.1x6}
    alert_rule_test:
      - {eval_time: 3m, alertname: HivelaneConsumerLagging, exp_alerts: []}
      - eval_time: 4m
        alertname: HivelaneConsumerLagging
        exp_alerts:
          - exp_labels: {severity: warning, job: hivelane, type: group, id: 7f}
            exp_annotations: {summary: "A group is behind by 40% of its retention window; see `hivelane groups 7f`"}
      - {eval_time: 7m, alertname: HivelaneConsumerLosingMessages, exp_alerts: []}
      - eval_time: 8m
        alertname: HivelaneConsumerLosingMessages
        exp_alerts:
          - exp_labels: {severity: critical, job: hivelane, type: group, id: 7f}
            exp_annotations: {summary: "A group's messages are about to expire unhandled; see `hivelane groups 7f`"}

  - name: dead letters alert at once, and until they are removed
    interval: 1m
    input_series:
      - {series: 'hivelane_consumer_dead_letters{job="hivelane", instance="a", type="group", id="7f"}', values: 0 2 2 0}
    alert_rule_test:
      - eval_time: 1m
        alertname: HivelaneDeadLetters
        exp_alerts:
          - exp_labels: {severity: warning, job: hivelane, id: 7f}
            exp_annotations: {summary: "A group has 2 dead letters; see `hivelane group dead-letters 7f`"}
      - {eval_time: 3m, alertname: HivelaneDeadLetters, exp_alerts: []}

  - name: a restart of the whole cluster alerts, although no counter was seen to rise
    interval: 15s
    input_series:
      - {series: 'hivelane_cluster_problems{job="hivelane", instance="a", reason="messages_lost", effect="warning"}', values: 0 _ 1x4}
      - {series: 'hivelane_cluster_problems{job="hivelane", instance="a", reason="gap_notices", effect="warning"}', values: 0 _ 1x4}
      - {series: 'hivelane_gap_notices_total{job="hivelane", instance="g"}', values: _ _ 4x4}
    alert_rule_test:
      - {eval_time: 15s, alertname: HivelaneMessagesLost, exp_alerts: []}
      - eval_time: 30s
        alertname: HivelaneMessagesLost
        exp_alerts:
          - exp_labels: {severity: critical, job: hivelane}
            exp_annotations: {summary: "Shards were re-created and may have lost messages; see `hivelane events`"}
      - eval_time: 30s
        alertname: HivelaneGapNotices
        exp_alerts:
          - exp_labels: {severity: warning, job: hivelane}
            exp_annotations: {summary: "Subscribers have missed messages"}

  - name: the last gateway dies, and two brokers report it
    interval: 15s
    input_series:
      - {series: 'hivelane_cluster_problems{job="hivelane", instance="a", reason="no_gateway", effect="critical"}', values: 0 1x4}
      - {series: 'hivelane_cluster_problems{job="hivelane", instance="b", reason="no_gateway", effect="critical"}', values: 0 1x4}
    alert_rule_test:
      - eval_time: 30s
        alertname: HivelaneClusterCritical
        exp_alerts:
          - exp_labels: {severity: critical, job: hivelane, reason: no_gateway}
            exp_annotations: {summary: "The cluster is critical: no_gateway; see `hivelane status`"}

  - name: one subscriber stays behind, while a phone on another gateway only catches up
    interval: 15s
    input_series:
      - {series: 'hivelane_subscriber_lag_window_ratio{job="hivelane", instance="g"}', values: 0.6x10}
      - {series: 'hivelane_subscriber_lag_window_ratio{job="hivelane", instance="h"}', values: 0 0 0 0.9 0x6}
    alert_rule_test:
      - eval_time: 1m
        alertname: HivelaneSubscriberNearWindowEnd
        exp_alerts:
          - exp_labels: {severity: warning, job: hivelane, instance: g}
            exp_annotations: {summary: "A subscriber on g is behind by 60% of the retention window; see `hivelane clients --sort lag`"}

  - name: a dead broker alerts only once its repair stands still
    interval: 15s
    input_series:
      - {series: 'hivelane_cluster_problems{job="hivelane", instance="a", reason="broker_down", effect="warning"}', values: 1x40}
      - {series: 'hivelane_cluster_under_replicated_shards{job="hivelane", instance="a"}', values: 600x40}
      - {series: 'hivelane_broker_backfilled_bytes_total{job="hivelane", instance="a"}', values: 0+1000x16 16000x24}
    alert_rule_test:
      - {eval_time: 4m, alertname: HivelaneRedundancyLost, exp_alerts: []}
      - eval_time: 8m
        alertname: HivelaneRedundancyLost
        exp_alerts:
          - exp_labels: {severity: critical, job: hivelane}
            exp_annotations: {summary: "A broker is down, and 600 shards are not being repaired"}

  - name: neither a finished copy nor that of the dead broker delays the alert
    interval: 15s
    input_series:
      - {series: 'hivelane_cluster_problems{job="hivelane", instance="a", reason="broker_down", effect="warning"}', values: 0x7 1x20}
      - {series: 'hivelane_cluster_under_replicated_shards{job="hivelane", instance="a"}', values: 600x28}
      - {series: 'hivelane_broker_backfilled_bytes_total{job="hivelane", instance="a"}', values: 0+1000x7 7000x20}
      - {series: 'hivelane_broker_backfilled_bytes_total{job="hivelane", instance="b"}', values: 0+1000x7 stale}
    alert_rule_test:
      - eval_time: 3m
        alertname: HivelaneRedundancyLost
        exp_alerts:
          - exp_labels: {severity: critical, job: hivelane}
            exp_annotations: {summary: "A broker is down, and 600 shards are not being repaired"}

  - name: the view of a broker without the catalog counts only once no broker has it
    interval: 15s
    input_series:
      - {series: 'hivelane_catalog_available{job="hivelane", instance="a", node="a-0"}', values: 1x11 stale}
      - {series: 'hivelane_cluster_unavailable_shards{job="hivelane", instance="a", node="a-0"}', values: 0x11 stale}
      - {series: 'hivelane_catalog_available{job="hivelane", instance="b", node="b-0"}', values: 0x20}
      - {series: 'hivelane_cluster_unavailable_shards{job="hivelane", instance="b", node="b-0"}', values: 16x20}
      - {series: 'hivelane_cluster_problems{job="hivelane", instance="b", node="b-0", reason="no_gateway", effect="critical"}', values: 1x20}
      - {series: 'hivelane_leaderless_shards{job="hivelane", instance="b", node="b-0"}', values: 16x20}
    alert_rule_test:
      - {eval_time: 2m, alertname: HivelaneShardsUnavailable, exp_alerts: []}
      - {eval_time: 2m, alertname: HivelaneClusterCritical, exp_alerts: []}
      - eval_time: 2m
        alertname: HivelaneGatewayCutOff
        exp_alerts:
          - exp_labels: {severity: critical, job: hivelane, instance: b, node: b-0}
            exp_annotations: {summary: "b-0 does not reach 16 available shards"}
      - eval_time: 5m
        alertname: HivelaneShardsUnavailable
        exp_alerts:
          - exp_labels: {severity: critical, job: hivelane}
            exp_annotations: {summary: "16 shards refuse publishes"}

  - name: a certificate alerts from its renewal date
    interval: 1m
    input_series:
      - {series: 'hivelane_certificate_expiry_timestamp_seconds{job="hivelane", instance="g", certificate="server"}', values: 87600x30}
      - {series: 'hivelane_certificate_renewal_timestamp_seconds{job="hivelane", instance="g", certificate="server"}', values: 600x30}
    alert_rule_test:
      - {eval_time: 10m, alertname: HivelaneCertificateExpiring, exp_alerts: []}
      - eval_time: 20m
        alertname: HivelaneCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, job: hivelane, instance: g, certificate: server}
            exp_annotations: {summary: "The server certificate of g expires in 1d 0h 0m 0s"}
