# promtool test rules alerts_test.yml
rule_files:
  - alerts.yml
evaluation_interval: 15s

tests:
  - name: a broker dies and is repaired within three minutes, and nothing fires
    interval: 1m
    input_series:
      - {series: 'up{job="hivelane", instance="a"}', values: 1 0 0 1x20}
      - {series: 'hivelane_cluster_under_replicated_shards{job="hivelane", instance="b"}', values: 0 600 300 100 0x20}
      - {series: 'hivelane_catalog_available{job="hivelane", instance="a"}', values: 0x20}
      - {series: 'hivelane_catalog_available{job="hivelane", instance="b"}', values: 1x20}
      - {series: 'hivelane_certificate_expiry_timestamp_seconds{job="hivelane", instance="b", certificate="peer"}', values: 9000000x20}
      - {series: 'hivelane_certificate_renewal_timestamp_seconds{job="hivelane", instance="b", certificate="peer"}', values: 6000000x20}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[20m])
        eval_time: 20m
        exp_samples: []

  - name: every alert fires on its condition
    input_series:
      - {series: 'hivelane_cluster_unavailable_shards{job="other", instance="a"}', values: 3x40}
      - {series: 'hivelane_cluster_under_replicated_shards{job="hivelane", instance="a"}', values: 3x40}
      - {series: 'hivelane_catalog_available{job="hivelane", instance="a"}', values: 0x40}
      - {series: 'hivelane_catalog_disk_failed{job="hivelane", instance="a", data_directory="/data"}', values: 1x40}
      - {series: 'up{job="hivelane", instance="b"}', values: 0x40}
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
      - {series: 'hivelane_loop_busy_seconds_total{job="hivelane", instance="g"}', values: 0+29.5x40}
      - {series: 'hivelane_lagging_subscriptions{job="hivelane", instance="g"}', values: 200x40}
      - {series: 'hivelane_subscriptions{job="hivelane", instance="g"}', values: 1000x40}
      - {series: 'hivelane_mqtt_lost_sessions_total{job="hivelane", instance="g"}', values: 0+1x40}
      - {series: 'hivelane_jwks_age_seconds{job="hivelane", instance="g"}', values: 0+30x40}
      - {series: 'hivelane_consumer_lag_window_ratio{job="hivelane", instance="a", type="checkpoint", id="7f"}', values: 0.9x40}
      - {series: 'hivelane_consumer_dead_letters{job="hivelane", instance="a", type="group", id="7f"}', values: 1x40}
      - {series: 'hivelane_connections{job="hivelane", instance="g"}', values: 90x40}
      - {series: 'hivelane_connection_limit{job="hivelane", instance="g"}', values: 100x40}
      - {series: 'hivelane_certificate_expiry_timestamp_seconds{job="hivelane", instance="g", certificate="peer"}', values: 86400x40}
      - {series: 'hivelane_certificate_renewal_timestamp_seconds{job="hivelane", instance="g", certificate="peer"}', values: 60x40}
    interval: 30s
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples:
          - {labels: "{}", value: 20}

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

  - name: dead letters alert at once, and until they are redelivered
    interval: 1m
    input_series:
      - {series: 'hivelane_consumer_dead_letters{job="hivelane", instance="a", type="group", id="7f"}', values: 0 2 2 0}
    alert_rule_test:
      - eval_time: 1m
        alertname: HivelaneDeadLetters
        exp_alerts:
          - exp_labels: {severity: warning, job: hivelane, id: 7f}
            exp_annotations: {summary: "A group has 2 dead letters, which expire with the retention window; see `hivelane groups 7f`"}
      - {eval_time: 3m, alertname: HivelaneDeadLetters, exp_alerts: []}
