# docs/runbook.md says what to do about each alert. The rules hold for scrape intervals of up to 1 minute: beside each
# range that can be too short for two samples, irate or the latest sample takes over.
groups:
  - name: hivelane
    rules:
      # A broker that lacks the catalog while others have it sees only its side of a partition.
      - record: node:catalog_cut_off
        expr: hivelane_catalog_available == 0 and on (job) hivelane_catalog_available == 1
      # Every other rule needs metrics, so these three report their absence, also of targets that discovery has dropped.
      - alert: HivelaneClusterUnreachable
        expr: absent(up{job="hivelane"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No host of the cluster answers a scrape"
      - alert: HivelaneHealthUnknown
        expr: max by (job) (up{job="hivelane"}) == 1 unless on (job) hivelane_cluster_healthy
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Hosts answer, but no broker reports the cluster's health"
      - alert: HivelaneConsumerLagUnknown
        expr: count by (job) (hivelane_cluster_healthy) unless on (job) hivelane_consumer_backlogs_complete == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The lag of groups and checkpoints is missing or incomplete, so its alerts may not fire"
      # These two cover every reason for which `hivelane status` is not healthy, except those with an alert of their own.
      - alert: HivelaneClusterCritical
        expr: max by (job, reason) (hivelane_cluster_problems{effect="critical", reason!="shards_unavailable"} unless on (job, instance, node) node:catalog_cut_off) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The cluster is critical: {{ $labels.reason }}; see `hivelane status`"
      - alert: HivelaneClusterDegraded
        expr: max by (job, reason) (hivelane_cluster_problems{effect="degraded", reason!~"shards_under_replicated|catalog_unavailable|publishes_refused"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The cluster is degraded: {{ $labels.reason }}; see `hivelane status`"
      - alert: HivelaneMessagesLost
        expr: max by (job) (hivelane_cluster_problems{reason="messages_lost"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "Shards were re-created and may have lost messages; see `hivelane events`"
      - alert: HivelaneGapNotices
        expr: sum by (job) (increase(hivelane_gap_notices_total[5m])) > 0 or max by (job) (hivelane_cluster_problems{reason="gap_notices"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "Subscribers have missed messages"
      - alert: HivelaneRedundancyLost
        # Only a copy between the last two scrapes of a running broker counts as a repair.
        expr: >-
          max by (job) (hivelane_cluster_under_replicated_shards unless on (job, instance, node) node:catalog_cut_off) > 0
          and max by (job) (hivelane_cluster_problems{reason="broker_down"}) > 0
          unless sum by (job) (irate(hivelane_broker_backfilled_bytes_total[5m]) and hivelane_broker_backfilled_bytes_total) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A broker is down, and {{ $value }} shards are not being repaired"
      - alert: HivelaneShardsUnavailable
        expr: max by (job) (hivelane_cluster_unavailable_shards unless on (job, instance, node) node:catalog_cut_off) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards refuse publishes"
      - alert: HivelaneShardsUnderReplicated
        expr: max by (job) (hivelane_cluster_under_replicated_shards unless on (job, instance, node) node:catalog_cut_off) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a replica"
      - alert: HivelaneCatalogUnavailable
        expr: max by (job) (hivelane_catalog_available) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The catalog has no leader, so nothing is repaired"
      - alert: HivelaneCatalogDiskFailed
        expr: hivelane_catalog_disk_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.node $labels.instance }} cannot use {{ $labels.data_directory }}, so it has no catalog vote"
      - alert: HivelaneSaveFailed
        expr: hivelane_broker_saved_age_seconds and hivelane_broker_save_failed == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.node $labels.instance }} last saved its state to {{ $labels.directory }} {{ $value | humanizeDuration }} ago"
      - alert: HivelaneNodeDown
        expr: up{job="hivelane"} == 0 or hivelane_node_serving == 0 or hivelane_host_node_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.node $labels.instance }} is not serving"
      - alert: HivelaneClockSkew
        expr: abs(hivelane_clock_skew_seconds) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ or $labels.node $labels.instance }} differs from the others' by {{ $value | humanizeDuration }}"
      - alert: HivelaneGatewayCutOff
        expr: hivelane_leaderless_shards > 0 unless on (job) max by (job) (hivelane_cluster_unavailable_shards unless on (job, instance, node) node:catalog_cut_off) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ or $labels.node $labels.instance }} does not reach {{ $value }} available shards"
      - alert: HivelaneMemoryHigh
        # A broker has no projection while it reaches no catalog leader.
        expr: (hivelane_broker_projected_memory_bytes > hivelane_broker_memory_bytes or hivelane_broker_memory_bytes) / hivelane_broker_memory_limit_bytes > 0.68
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.node $labels.instance }} needs {{ $value | humanizePercentage }} of its memory limit, now or after the loss of a machine"
      - alert: HivelanePublishesRefused
        expr: >-
          sum by (job, reason) (
            (rate(hivelane_refusals_total[1m]) or irate(hivelane_refusals_total[5m]))
            and hivelane_refusals_total{reason=~"memory_limit|topic_quota|subject_quota"}
          ) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Publishes are refused: {{ $labels.reason }}"
      - alert: HivelaneGatewayMemoryHigh
        expr: hivelane_gateway_memory_bytes / hivelane_gateway_memory_limit_bytes > 0.65
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clients of {{ or $labels.node $labels.instance }} hold {{ $value | humanizePercentage }} of their memory"
      - alert: HivelaneOverloaded
        expr: >-
          sum by (job) (
            (rate(hivelane_throttled_publishers_total[1m]) or irate(hivelane_throttled_publishers_total[5m]))
            and hivelane_throttled_publishers_total
          ) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster is overloaded and slows its heaviest publishers"
      - alert: HivelaneLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(hivelane_latency_seconds_bucket{stage="acknowledgment"}[5m]))) > 0.005
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 acknowledgment latency is above 5 ms"
      - alert: HivelaneNodeSaturated
        expr: rate(hivelane_loop_busy_seconds_total[5m]) > 0.95
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The event loop of {{ or $labels.node $labels.instance }} has no idle time"
      - alert: HivelaneSubscribersLagging
        expr: hivelane_lagging_subscriptions > 100 and hivelane_lagging_subscriptions / hivelane_subscriptions > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} subscriptions on {{ or $labels.node $labels.instance }} are behind"
      - alert: HivelaneSubscriberNearWindowEnd
        expr: (max_over_time(hivelane_subscriber_lag_window_ratio[30s]) or hivelane_subscriber_lag_window_ratio) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A subscriber on {{ or $labels.node $labels.instance }} is behind by {{ $value | humanizePercentage }} of the retention window; see `hivelane clients --sort lag`"
      - alert: HivelaneConsumerLagging
        expr: max by (job, type, id) (hivelane_consumer_lag_window_ratio) > 0.25
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.type }} is behind by {{ $value | humanizePercentage }} of its retention window; see `hivelane groups {{ $labels.id }}`"
      - alert: HivelaneConsumerLosingMessages
        expr: max by (job, type, id) (hivelane_consumer_lag_window_ratio) > 0.75
        labels: {severity: critical}
        annotations:
          summary: "A {{ $labels.type }}'s messages are about to expire unhandled; see `hivelane groups {{ $labels.id }}`"
      - alert: HivelaneDeadLetters
        expr: max by (job, id) (hivelane_consumer_dead_letters) > 0
        labels: {severity: warning}
        annotations:
          summary: "A group has {{ $value }} dead letters; see `hivelane group dead-letters {{ $labels.id }}`"
      - alert: HivelaneGroupMessagesExpired
        expr: increase(hivelane_group_expired_messages_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Messages expired before a group's member on {{ or $labels.node $labels.instance }} got them; its log names the group"
      - alert: HivelaneConnectionsNearLimit
        expr: hivelane_connections / hivelane_connection_limit > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.node $labels.instance }} is at {{ $value | humanizePercentage }} of its connection limit"
      - alert: HivelaneMQTTSessionsLost
        expr: increase(hivelane_mqtt_lost_sessions_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.node $labels.instance }} has ended MQTT sessions that missed messages"
      - alert: HivelaneTokensRefused
        expr: sum by (job) (rate(hivelane_token_refusals_total[5m])) > 0.1 * sum by (job) (rate(hivelane_connections_accepted_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of the new connections fail to authenticate; see `hivelane clients --closed`"
      - alert: HivelaneTokenKeysStale
        expr: hivelane_jwks_age_seconds > 300
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.node $labels.instance }} has not fetched the token keys for {{ $value | humanizeDuration }}"
      - alert: HivelaneCertificateExpiring
        expr: hivelane_certificate_expiry_timestamp_seconds - time() and hivelane_certificate_renewal_timestamp_seconds < time()
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ or $labels.node $labels.instance }} expires in {{ $value | humanizeDuration }}"
