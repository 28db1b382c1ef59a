package main

import (
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/hivelane/hivelane/bench/internal/report"
	"github.com/hivelane/hivelane/bench/internal/worker"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// smallWorkload has phones and services, churn, reconnects and topics that end.
const smallWorkload = `warmup_s = 0.3
duration_s = 1.5
[[topic_class]]
name = "trip"
topic_count = 6
lifetime_s = 2
publish_rate_per_s = 10
[[topic_class]]
name = "cell"
name_pattern = "cell. *{index}"
topic_count = 4
publishers_per_topic = 2
connection_count = 2
publish_rate_per_s = 20
arrival = "periodic"
payload_bytes = { uniform = [32, 3000] }
[[subscriber_group]]
name = "riders"
topic_class = "trip"
subscribers_per_topic = 2
churn_rate_per_s = 10
reconnect_rate_per_s = 5
offline_s = 0.3
[[subscriber_group]]
name = "dispatch"
topic_class = "cell"
connection_count = 2
`

// TestMain lets the test binary stand in for hivelane-bench, which starts itself as generators and servers.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
	}
	devclustertest.Main(m)
}

func writeFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "small.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// runProgram runs hivelane-bench as a process, checks its exit code and returns its output.
func runProgram(t *testing.T, expectedCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var output, diagnostics strings.Builder
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Stdout, command.Stderr = &output, &diagnostics
	err := command.Run()
	if command.ProcessState.ExitCode() != expectedCode || strings.Contains(diagnostics.String(), "DATA RACE") {
		t.Fatalf("%q ended with %v, expected exit code %d\n%s", arguments, err, expectedCode, diagnostics.String())
	}
	return output.String(), diagnostics.String()
}

func runForReport(t *testing.T, expectedCode int, arguments ...string) *report.Report {
	t.Helper()
	output, _ := runProgram(t, expectedCode, append(arguments, "--json")...)
	result := &report.Report{}
	if err := json.Unmarshal([]byte(output), result); err != nil {
		t.Fatal(err)
	}
	return result
}

func listHivelaneFlags(t *testing.T) []string {
	t.Helper()
	return []string{"--hivelane-binary", devclustertest.BuildBinary(t), "--node-arg=--shards=16"}
}

// checkDeliveries checks the group of smallWorkload that is always online.
func checkDeliveries(t *testing.T, result *report.Report) {
	t.Helper()
	class, group := result.TopicClasses["cell"], result.SubscriberGroups["dispatch"]
	if class.ScheduledCount != 144 || class.AcknowledgedCount != 144 || group.DeliveredCount != 144 || group.Latency.SampleCount != 120 {
		t.Errorf("class = %+v, group = %+v; expected 144 messages, 120 of them in the measurement", class, group)
	}
	if riders := result.SubscriberGroups["riders"]; riders.DeliveredCount == 0 || riders.SubscribeFailureCount != 0 {
		t.Errorf("riders = %+v, expected deliveries and no failed subscribe", riders)
	}
}

func TestTargets(t *testing.T) {
	for name, flags := range map[string][]string{
		"hivelane with MQTT and TLS":  append(listHivelaneFlags(t), "--mqtt", "--tls"),
		"hivelane with MQTT QoS 0":    append(listHivelaneFlags(t), "--mqtt", "--mqtt-qos=0", "--combined=3"),
		"hivelane with TLS":           append(listHivelaneFlags(t), "--tls"),
		"hivelane with the whole SDK": append(listHivelaneFlags(t), "--phone-sdk", "--service-sdk", "--tls"),
		"nats-core":                   {"--target=nats-core", "--nats-servers=2"},
		"nats-jetstream":              {"--target=nats-jetstream", "--nats-servers=3"},
		"nats-mqtt":                   {"--target=nats-mqtt", "--tls"},
		"null":                        {"--target=null"},
		"mosquitto":                   {"--target=mosquitto", "--tls"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := exec.LookPath(name); name == "mosquitto" && err != nil && os.Getenv("CI") == "" {
				t.Skip(err)
			}
			checkDeliveries(t, runForReport(t, 0, append([]string{"run", writeFile(t, smallWorkload)}, flags...)...))
		})
	}
}

func TestReportHasEveryField(t *testing.T) {
	t.Parallel()
	output, _ := runProgram(t, 0, append([]string{"run", writeFile(t, smallWorkload), "--json", "--seed=5"}, listHivelaneFlags(t)...)...)
	var document any
	if err := json.Unmarshal([]byte(output), &document); err != nil {
		t.Fatal(err)
	}
	getField := func(path string) any {
		value := document
		for key := range strings.SplitSeq(path, ".") {
			if list, isList := value.([]any); isList {
				value = list[len(list)-1]
			}
			object, _ := value.(map[string]any)
			value = object[key]
		}
		return value
	}
	expected := map[string]any{
		"workload": "small.toml", "seed": 5.0, "scale": 1.0, "valid": true, "correct": true, "generator.clock_error_ms": 0.0,
		"timeline.t_s": 1.0, "timeline.refused_count": 0.0, "timeline.unknown_count": 0.0,
		"topic_classes.cell.scheduled_count": 144.0, "topic_classes.cell.acknowledged_count": 144.0, "topic_classes.cell.ack_latency_ms.sample_count": 120.0,
		"topic_classes.cell.refused_count": 0.0, "topic_classes.cell.unknown_count": 0.0, "subscriber_groups.dispatch.delivered_count": 144.0,
	}
	positive := strings.Fields(`setup_s publishes_per_s deliveries_per_s subscribes_per_s peak_connection_count generator.cpu_s
		generator.send_lag_ms.p50 generator.send_lag_ms.p99 generator.send_lag_ms.p999 generator.send_lag_ms.max servers.core_count servers.cpu_s
		servers.cpu_us_per_publish servers.packets_per_publish servers.host_count servers.peak_rss_bytes servers.nodes.peak_rss_bytes timeline.rss_bytes timeline.p99_ms.dispatch subscriber_groups.dispatch.receive_lag_ms.p50
		subscriber_groups.dispatch.arrival_latency_ms.p50`)
	for _, prefix := range []string{"topic_classes.trip.", "subscriber_groups.riders."} {
		for key := range strings.FieldsSeq("lost_count gap_count reordered_count mismatch_count duplicate_count expired_count early_expired_count subscribe_failure_count") {
			expected[prefix+key] = 0.0
		}
		for key := range strings.FieldsSeq("latency_ms.p50 steady_latency_ms.p99 subscribe_latency_ms.max resume_latency_ms.max max_pause_ms delivered_count") {
			positive = append(positive, prefix+key)
		}
	}
	for path, value := range expected {
		if actual := getField(path); actual != value {
			t.Errorf("%s = %v, expected %v", path, actual, value)
		}
	}
	for _, path := range positive {
		if actual, _ := getField(path).(float64); actual <= 0 {
			t.Errorf("%s = %v, expected a positive number", path, getField(path))
		}
	}
	for _, path := range []string{"servers.layout", "servers.nodes.host", "servers.nodes.name", "servers.nodes.roles", "servers.nodes.cpu_s", "servers.steal_percent", "generator.steal_percent"} {
		if getField(path) == nil {
			t.Errorf("%s is missing", path)
		}
	}
}

func TestFaults(t *testing.T) {
	for _, test := range []struct{ fault, expected string }{
		{"action = 'kill'\ntarget = 'broker'\nreplica_of = 'cell'", "kill broker-"},
		{"action = 'kill'\ntarget = 'machine'", "kill broker-"},
		{"action = 'restart'\ntarget = 'ingress'", "restart gateway-"},
		{"action = 'pause'\ntarget = 'egress'", "pause gateway-"},
		{"action = 'isolate'\ntarget = 'broker'\nreplica_of = 'cell'", "isolate broker-"},
	} {
		t.Run(test.expected, func(t *testing.T) {
			t.Parallel()
			path := writeFile(t, smallWorkload+"[[fault]]\nat_s = 0.5\nduration_s = 0.6\n"+test.fault)
			result := runForReport(t, 0, append([]string{"run", path}, listHivelaneFlags(t)...)...)
			if len(result.Faults) != 1 || !strings.HasPrefix(result.Faults[0], test.expected) {
				t.Errorf("faults = %q, expected one that starts with %q", result.Faults, test.expected)
			}
			if group := result.SubscriberGroups["dispatch"]; group.SteadyLatency.SampleCount != 40 {
				t.Errorf("steady latency = %+v, expected the 40 messages before the fault", group.SteadyLatency)
			}
		})
	}
}

func TestSlowAndDisconnectedSubscribersLoseNothing(t *testing.T) {
	t.Parallel()
	path := writeFile(t, smallWorkload+`[[subscriber_group]]
name = "slow"
topic_class = "cell"
read_limit_per_s = 1
[[subscriber_group]]
name = "silent"
topic_class = "cell"
[[fault]]
at_s = 0.2
action = "disconnect"
target = "silent"
duration_s = { uniform = [0.5, 0.8] }`)
	for _, protocolFlag := range []string{"--mqtt=false", "--mqtt"} {
		t.Run(protocolFlag, func(t *testing.T) {
			t.Parallel()
			groups := runForReport(t, 0, append([]string{"run", path, protocolFlag}, listHivelaneFlags(t)...)...).SubscriberGroups
			if slow := groups["slow"]; slow.DeliveredCount != 144 || slow.P99LimitMilliseconds != 0 || slow.Latency.Max < 1000 {
				t.Errorf("slow = %+v, expected 144 messages, no limit, and most of them held until the drain", slow)
			}
			if silent := groups["silent"]; silent.DeliveredCount != 144 || silent.ResumeLatency.SampleCount != 4 {
				t.Errorf("silent = %+v, expected 144 messages and 4 resumes", silent)
			}
		})
	}
}

func TestExpiryBeyondRetentionIsCorrect(t *testing.T) {
	t.Parallel()
	path := writeFile(t, "retention_s = 1\n"+smallWorkload+"[[fault]]\nat_s = 0\naction = 'disconnect'\ntarget = 'dispatch'")
	group := runForReport(t, 0, append([]string{"run", path, "--duration-s=4"}, listHivelaneFlags(t)...)...).SubscriberGroups["dispatch"]
	if group.ExpiredCount == 0 {
		t.Errorf("group = %+v, expected notices of expired messages", group)
	}
}

func TestFaultThatCannotBeAppliedInvalidatesTheRun(t *testing.T) {
	t.Parallel()
	path := writeFile(t, smallWorkload+"[[fault]]\nat_s = 0\naction = 'pause'\ntarget = 'broker'\ntarget_count = 2")
	result := runForReport(t, exitFailure, "run", path, "--target=nats-core", "--nats-servers=1")
	if result.Valid || result.Passed || !strings.Contains(result.Failures[0], "target_count=2") {
		t.Errorf("valid = %v, failures = %q; expected an invalid run that names target_count", result.Valid, result.Failures)
	}
}

func TestTooManyConnectionsAreRefused(t *testing.T) {
	t.Parallel()
	if _, diagnostics := runProgram(t, exitFailure, "run", "workloads/peak.toml", "--target=nats-core"); !strings.Contains(diagnostics, "lower --scale") {
		t.Errorf("diagnostics = %q, expected advice to lower --scale", diagnostics)
	}
}

func startWorker(t *testing.T, token string) (address string) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	var server sync.WaitGroup
	server.Go(func() {
		if err := worker.Serve(t.Context(), listener, token, []string{os.Args[0], generatorCommandName}, slog.New(slog.DiscardHandler)); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(server.Wait)
	return listener.Addr().String()
}

func TestWorkersDriveARunningCluster(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Ingress: 1, Egress: 1})
	arguments := []string{
		"run", writeFile(t, smallWorkload), "--workers", startWorker(t, "secret") + "," + startWorker(t, "secret"), "--generator-processes=2",
		"--server", cluster.GetClientAddresses(devcluster.RoleIngress)[0], "--subscribe-server", cluster.GetClientAddresses(devcluster.RoleEgress)[0],
	}
	t.Setenv(workerTokenVariable, "wrong")
	if _, diagnostics := runProgram(t, exitFailure, arguments...); !strings.Contains(diagnostics, "rejected the token") {
		t.Errorf("diagnostics = %q, expected a rejected token", diagnostics)
	}
	t.Setenv(workerTokenVariable, "secret")
	result := runForReport(t, 0, arguments...)
	checkDeliveries(t, result)
	if result.Generator.ClockErrorMilliseconds <= 0 || result.Generator.ProcessCount != 2 {
		t.Errorf("generator = %+v, expected 2 processes and a clock error", result.Generator)
	}
	if len(result.Workers) != 2 {
		t.Fatalf("workers = %+v, expected 2", result.Workers)
	}
	for _, entry := range result.Workers {
		times := []float64{
			result.Schedule.SetupStartSeconds, entry.ConnectEndSeconds, entry.SubscribeEndSeconds,
			result.Schedule.WarmupStartSeconds, entry.LastDeliverySeconds,
		}
		longest := entry.LatencyBeforeFaults.Max
		if !slices.IsSorted(times) || longest <= 0 || longest != slices.Max(entry.MaxLatencies) {
			t.Errorf("worker = %+v and schedule = %+v, expected ordered phases and a latency", entry, result.Schedule)
		}
	}
}

func TestFloor(t *testing.T) {
	t.Parallel()
	result := runForReport(t, 0, "floor", "--rate=200", "--links=2", "--subscribers=3", "--writers=2", "--arrival=periodic",
		"--payload-bytes=40000", "--warmup-s=0", "--duration-s=0.5", "--generator-wait=poll")
	if group := result.SubscriberGroups["subscribers"]; group.DeliveredCount != 300 || len(result.Servers.Nodes) != 5 {
		t.Errorf("group = %+v, nodes = %+v; expected 300 deliveries through 3 relays and 2 writers", group, result.Servers.Nodes)
	}
}

func TestCapacityWritesReportsForPlot(t *testing.T) {
	t.Parallel()
	// No latency is below this limit, so the search halves the scale until it gives up.
	path, reportsPath := writeFile(t, smallWorkload), filepath.Join(t.TempDir(), "reports.jsonl")
	_, diagnostics := runProgram(t, exitFailure, "capacity", path, "--target=nats-core", "--scale=1", "--p99-limit=dispatch=0.000001",
		"--probe-duration-s=0.15", "--warmup-s=0", "--drain-s=0.1", "--reports", reportsPath)
	if !strings.Contains(diagnostics, "probe at scale 0.25:") || !strings.Contains(diagnostics, "no scale from 1 down to") {
		t.Errorf("diagnostics = %q, expected probes at halved scales and no capacity", diagnostics)
	}
	if image, _ := runProgram(t, 0, "plot", reportsPath, "--group=dispatch"); !strings.Contains(image, ">nats-core</text>") {
		t.Errorf("image = %q, expected a series nats-core", image)
	}
}

func TestUsageErrors(t *testing.T) {
	t.Parallel()
	run := []string{"run", writeFile(t, smallWorkload)}
	for expected, arguments := range map[string][]string{
		"unknown key speed":           {"run", writeFile(t, "speed = 1")},
		"no such file":                {"run", filepath.Join(t.TempDir(), "absent.toml")},
		"scale=0":                     slices.Concat(run, []string{"--scale=0"}),
		"--target=kafka":              slices.Concat(run, []string{"--target=kafka"}),
		"--server-cores=5000":         slices.Concat(run, []string{"--server-cores=5000"}),
		"--hosts=5000":                slices.Concat(run, []string{"--hosts=5000"}),
		`no subscriber group "other"`: slices.Concat(run, []string{"--p99-limit=other=5"}),
		"set --hivelane-binary":       slices.Concat(run, []string{"--hivelane-binary", filepath.Join(t.TempDir(), "absent")}),
		"require --server":            slices.Concat(run, []string{"--external-faults"}),
		"--hops=2":                    {"floor", "--hops=2"},
	} {
		if _, diagnostics := runProgram(t, exitUsage, arguments...); !strings.Contains(diagnostics, expected) {
			t.Errorf("%q printed %q, expected %q", arguments, diagnostics, expected)
		}
	}
}
