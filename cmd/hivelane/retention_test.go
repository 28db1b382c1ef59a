package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestRetentionRules(t *testing.T) {
	node := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}).Nodes[0]
	runCommand := func(expectedExitCode int, arguments ...string) string {
		t.Helper()
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(arguments)
		root.SetOut(&output)
		root.SetErr(&output)
		if exitCode := executeCommand(t.Context(), root); exitCode != expectedExitCode {
			t.Fatalf("%q: exit code %d with output %q, expected %d", arguments, exitCode, &output, expectedExitCode)
		}
		return output.String()
	}
	for _, step := range []struct {
		arguments        string
		expectedExitCode int
		expectedText     string
	}{
		{"list", 0, "10m0s    topics without a rule"},
		{"set trip/# 1m", 0, `1m0s     "trip/#"`},
		{"set trip/+/location 5s", 0, `5s       "trip/+/location"`},
		{"set # 30s", 1, `"trip/#" of 1m0s would have no effect`},
		{"set trip/+/status 2m", 1, `"trip/+/status" of 2m0s would have no effect`},
		{"set a 11m", 1, "expected 5s to 10m0s"},
		{"set a 1s", 1, "expected 5s to 10m0s"},
		{"set a 0", exitUsage, "positive duration"},
		{"set #/a 1m", exitUsage, "#/a"},
		{"set trip/# 1m --mqtt-delivery newest", exitUsage, "expected all or latest"},
		{"set trip/# 1m --mqtt-delivery latest", 0, `1m0s     "trip/#" --mqtt-delivery latest`},
		{"list --json", 0, `{"filter":"trip/#","mqtt_delivery":"latest","retention_s":60}`},
		{"unset trip/#", 0, "trip/+/location"},
		{"unset trip/#", 0, "No rule has"},
		{"list --json", 0, `{"filter":"trip/+/location","retention_s":5}`},
	} {
		output := runCommand(step.expectedExitCode, strings.Fields("retention "+step.arguments+" --admin "+node.AdminAddress)...)
		if !strings.Contains(output, step.expectedText) {
			t.Errorf("retention %s printed %q, expected %q", step.arguments, output, step.expectedText)
		}
	}

	server := "--server=" + node.ClientAddress
	runCommand(0, "pub", "trip/1/status", "kept", server)
	position := strings.TrimSpace(runCommand(0, "pub", "trip/1/location", "expired", server))
	resume := []string{"sub", "trip/1/location", "--after", strings.TrimSuffix(position, "1") + "0", "--count=1", "--json", server}
	// Each round leaves a young message, so that the subscription ends.
	for output := ""; !strings.Contains(output, `"reason":"expired"`); output = runCommand(0, resume...) {
		runCommand(0, "pub", "trip/1/location", "young", server)
	}
	runCommand(0, "pub", "trip/1/location", "newest", server)
	output := runCommand(0, append(resume, "--latest-only")...)
	if strings.Contains(output, `"gap"`) || !strings.Contains(output, "newest") {
		t.Errorf("a latest-only resume printed %q, expected the newest message and no gap", output)
	}
	runCommand(exitUsage, "sub", "trip/+/status", "--latest-only", "--group=audit", "--exec=true", server)
	if output := runCommand(0, "sub", "trip/+/status", "--earliest", "--count=1", server); strings.TrimSpace(strings.TrimPrefix(output, "trip/1/status")) != "kept" {
		t.Errorf("a topic without a rule has %q, expected its message and no gap", output)
	}
}
