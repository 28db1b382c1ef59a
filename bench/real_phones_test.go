package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/bench/internal/report"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// In realPhoneWorkload, the riders return at once, and the phones of "absent" stay offline until the end.
const realPhoneWorkload = `warmup_s = 0.5
duration_s = 6
shard_keys = ["phone/+"]
[real_phones]
session_expiry_s = 600
will_delay_s = 3
[[topic_class]]
name = "trip"
topic_count = 4
lifetime_s = 4
publish_rate_per_s = 10
[[topic_class]]
name = "inbox"
name_pattern = "phone/{index}/inbox"
scale_dimension = "phones"
connection_count = 1
publish_rate_per_s = 2
arrival = "periodic"
[[topic_class]]
name = "cell"
name_pattern = "cell/{run}/{partition}/{index}"
topic_count = 8
partition_count = 2
connection_count = 1
publish_rate_per_s = 10
arrival = "periodic"
[[subscriber_group]]
name = "riders"
topic_class = "trip"
subscribers_per_topic = 2
churn_rate_per_s = 5
reconnect_rate_per_s = 3
offline_s = 0.2
[[subscriber_group]]
name = "absent"
topic_class = "trip"
reconnect_rate_per_s = 100
offline_s = 60
[[subscriber_group]]
name = "inboxes"
topic_class = "inbox"
phones_of = ["riders", "absent"]
filter_pattern = "phone/{index}/#"
[[subscriber_group]]
name = "dispatch"
topic_class = "cell"
connection_count = 2
members_per_partition = 2
filter_pattern = "cell/{run}/{partition}/+"
`

func checkRealPhoneReport(t *testing.T, result *report.Report) {
	t.Helper()
	inboxes, dispatch := result.SubscriberGroups["inboxes"], result.SubscriberGroups["dispatch"]
	if inboxes.DeliveredCount != 156 || inboxes.ResumeLatency.SampleCount == 0 || dispatch.DeliveredCount != 520 {
		t.Errorf("inboxes = %+v, dispatch = %+v; expected 156 messages with resumes, and 520", inboxes, dispatch)
	}
	if wills := result.RealPhones.Wills; wills.ReceivedCount < 4 || wills.RequiredCount < 4 {
		t.Errorf("wills = %+v, expected those of the 4 absent phones", wills)
	}
	if pauses := result.MaxPauses; pauses.Services != 0 || pauses.ConsumerGroups <= 0 || pauses.Phones <= 0 {
		t.Errorf("pauses = %+v, expected one of consumer groups and one of phones", pauses)
	}
	if result.LogEntryRate < result.PublishRate/2 {
		t.Errorf("%v log entries/s, expected about one for each of %v publishes/s", result.LogEntryRate, result.PublishRate)
	}
}

func TestRealPhones(t *testing.T) {
	t.Parallel()
	arguments := append([]string{"run", writeFile(t, realPhoneWorkload)}, listHivelaneFlags(t)...)
	checkRealPhoneReport(t, runForReport(t, 0, arguments...))
}

// A session's end also publishes its will, which is then early.
func TestServerThatEndsSessionsEarlyIsIncorrect(t *testing.T) {
	t.Parallel()
	arguments := []string{"run", writeFile(t, realPhoneWorkload), "--node-arg=--max-session-expiry=1s"}
	arguments = append(arguments, "--drain-s=0", "--response-timeout-s=5")
	result := runForReport(t, exitFailure, slices.Concat(arguments, listHivelaneFlags(t))...)
	if phones := result.RealPhones; result.Correct || phones.LostSessionCount < 4 || phones.Wills.FalseCount < 4 {
		t.Errorf("correct = %t, phones = %+v; expected 4 lost sessions and 4 false wills", result.Correct, phones)
	}
}

func TestWorkersDriveRealPhones(t *testing.T) {
	credentials := filepath.Join(t.TempDir(), "secrets")
	if err := auth.Generate(credentials, nil); err != nil {
		t.Fatal(err)
	}
	server := devclustertest.Start(t, devcluster.Options{
		Hosts: 1, Cores: 2, Replicas: 1, Shards: 8, Credentials: credentials, NodeArguments: []string{"--shard-key=phone/+"},
	}).Nodes[0]
	t.Setenv(workerTokenVariable, "secret")
	arguments := []string{
		"run", writeFile(t, realPhoneWorkload), "--workers", startWorker(t, "secret") + "," + startWorker(t, "secret"),
		"--generator-processes=2", "--server", server.ClientAddress, "--mqtt-server", server.MQTTAddress,
		"--admin", server.AdminAddress, "--tls-ca", filepath.Join(credentials, auth.ClientCAPath),
		"--token-file", filepath.Join(credentials, auth.ClientTokenPath),
	}
	if _, diagnostics := runProgram(t, exitUsage, arguments...); !strings.Contains(diagnostics, "--token-key-file") {
		t.Errorf("diagnostics = %q, expected a demand for --token-key-file", diagnostics)
	}
	arguments = append(arguments, "--token-key-file", filepath.Join(credentials, auth.SigningKeyPath))
	// The second run meets the messages, sessions and wills of the first.
	for range 2 {
		checkRealPhoneReport(t, runForReport(t, 0, arguments...))
	}
}
