# Filters that reduce a report of hivelane-bench to a line. Latencies are in milliseconds.

def shorten: if . < 1 then (. * 1000 | round) / 1000 elif . < 10 then (. * 10 | round) / 10 else round end;
def get_worst(value): [.subscriber_groups[] | value] | max | shorten;
def get_small_groups: .subscriber_groups | del(.surge_phones, .surge_on_trips, .large_services);
def get_verdict: if .valid | not then "INVALID" elif .correct | not then "INCORRECT" elif .passed then "passed" else "correct" end;

# The p50 is that of the group with the most deliveries, and each p99 that of the worst group.
def summarize:
  [ get_verdict,
    "\(.publishes_per_s / 1000 | shorten)k/s",
    "p50 \([.subscriber_groups[]] | max_by(.delivered_count).latency_ms.p50 | shorten)",
    ([get_small_groups[].steady_latency_ms.p99] | max | values | "p99 \(shorten)"),
    ([.subscriber_groups | .surge_phones, .surge_on_trips | .steady_latency_ms.p99] | max | values | "surge \(shorten)"),
    (.subscriber_groups.large_services | values | "large \(.steady_latency_ms.p99 | shorten)"),
    "pause \(get_worst(.max_pause_ms))",
    "host \(.host_pauses.max_ms | shorten)",
    "steal \(.servers.steal_percent | round)%",
    "calibration \(.calibration.before.median_ms | round)/\(.calibration.after.median_ms | round)"
  ] | join(" ");

def get_scale: "scale \(.scale)";
def get_seed: "seed \(.seed)";
def get_p999: "p99.9 \(get_worst(.steady_latency_ms.p999))";
def get_arrival_p99: "arrival \(get_worst(.arrival_latency_ms.p99))";
def get_resume_time: "resumed \(get_worst(.resume_latency_ms.max))";
def get_worst_second($group): "\($group) worst second \([.timeline[].p99_ms[$group]] | max | shorten)";
def list_seconds: "by second " + ([.timeline[] | [.p99_ms[]] | max // 0 | shorten] | join(" "));
def list_group_seconds($group):
  "\($group) by second " + ([.timeline[] | "\(.t_s):\(.p99_ms[$group] | values | shorten)"] | join(" "));
def count_entries: "entries \(.log_entries_per_s * .duration_s | round)";
def list_maxima: "max/host by second " + ([.timeline[] | "\([.max_ms | del(.surge_phones)[]] | max // 0 | round)/\(.host_pause_ms | round)"] | join(" "));
def list_pauses: .max_pause_ms | "pauses: services \(.services | round), groups \(.consumer_groups | round), phones \(.phones | round)";
def count_wills: .real_phones | "broken \(.broken_connection_count), wills \(.wills.received_count), involuntary \(.wills.involuntary_count)";
def get_broker_cpu_time: "broker CPU \([.servers.nodes[] | select(.roles == ["broker"]).cpu_s] | add | shorten) s";
def get_gateway_memory: "gateway \(.servers.nodes[-1].peak_rss_bytes / 1048576 | shorten) MiB";

def count_failures:
  "failed \(([.topic_classes[] | .refused_count + .unknown_count] | add) + ([.subscriber_groups[].subscribe_failure_count] | add))";

def summarize_client($class; $group):
  (.topic_classes[$class] | "\($class): failed \(.refused_count + .unknown_count)"
    + (.ack_latency_ms | " ack p50 \(.p50 | shorten) p99 \(.p99 | shorten) max \(.max | shorten)"))
  + (.subscriber_groups[$group].latency_ms | " delivery p50 \(.p50 | shorten) max \(.max | shorten)");

# A second's p99 is that of its worst group. The five worst are listed as second:p99/longest pause of the host.
def list_worst_seconds($limit_ms):
  [.timeline[] | {t_s, host_pause_ms, p99_ms: ([.p99_ms[]] | max | values)}] | sort_by(-.p99_ms)
  | "seconds \(length), median \(.[length / 2 | floor].p99_ms | shorten), "
    + "\(map(select(.p99_ms >= $limit_ms)) | length) at \($limit_ms) ms or more, worst "
    + (.[:5] | map("\(.t_s):\(.p99_ms | shorten)/\(.host_pause_ms | round)") | join(" "));

def list_slow_small_seconds: del(.timeline[].p99_ms | .surge_phones, .surge_on_trips) | list_worst_seconds(5);

def get_bytes_per_copy($replica_count):
  (.timeline[-1].rss_bytes - .timeline[0].rss_bytes) as $growth_bytes
  | (.timeline[-1].t_s - .timeline[0].t_s) as $duration_s
  | "\($growth_bytes / $duration_s / .publishes_per_s / $replica_count | round) B per copy";
