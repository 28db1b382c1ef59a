package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// commandRunner runs a command line with the stdin input, and returns its stdout, which must contain expectedText.
type commandRunner func(line, input string, expectedExitCode int, expectedText string) string

// startCommandRunner starts a cluster for the commands.
func startCommandRunner(t *testing.T) commandRunner {
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1})
	server := cluster.GetClientAddresses(devcluster.RoleEgress)[0]
	return func(line, input string, expectedExitCode int, expectedText string) string {
		t.Helper()
		var stdout, stderr bytes.Buffer
		root := newRootCommand()
		root.SetArgs(append(strings.Fields(line), "--server", server, "--timeout", "1m"))
		root.SetIn(strings.NewReader(input))
		root.SetOut(&stdout)
		root.SetErr(&stderr)
		exitCode := executeCommand(t.Context(), root)
		if exitCode != expectedExitCode || !strings.Contains(stdout.String(), expectedText) {
			t.Fatalf("%s: exit code %d with stdout %q and stderr %q, expected %d with %q",
				line, exitCode, &stdout, &stderr, expectedExitCode, expectedText)
		}
		return strings.TrimSpace(stdout.String())
	}
}

func TestGetAndConditionalPub(t *testing.T) {
	runWithInput := startCommandRunner(t)
	run := func(line string, expectedExitCode int, expectedText string) string {
		t.Helper()
		return runWithInput(line, "", expectedExitCode, expectedText)
	}
	run("get trip", exitConflict, "")
	position := run("pub trip ann --retain --if-retained none --expiry 1h", exitSuccess, ":1\n")
	run("pub trip bob --retain --if-retained none --json", exitConflict, `"position":"`+position+`"`)
	run("get trip", exitSuccess, "ann\n")
	run("get trip --json", exitSuccess, `["$message_expiry","3600"]`)
	run("pub trip done --retain --json --if-retained "+position, exitSuccess, `"expected_retained":"`+position+`"`)
	run("get trip --json", exitSuccess, `"sequence":2`)
	for _, line := range []string{
		"get trip/+", "pub trip x --if-retained none", "pub trip --retain --if-retained none",
		"pub trip x --retain --if-retained=", "pub trip x --expiry 0s",
	} {
		run(line, exitUsage, "")
	}
}
