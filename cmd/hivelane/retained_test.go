package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestRetained(t *testing.T) {
	server := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}).GetClientAddresses(devcluster.RoleEgress)[0]
	for _, step := range []struct {
		arguments        []string
		expectedExitCode int
		// expectedOutput is not checked for pub.
		expectedOutput string
	}{
		{arguments: []string{"retained", "#"}},
		{arguments: []string{"pub", "driver/2", "online", "--retain"}},
		{arguments: []string{"pub", "driver/1", "offline", "--retain"}},
		{arguments: []string{"pub", "driver/1", "not retained"}},
		{arguments: []string{"pub", "rider/1", "online", "--retain"}},
		{arguments: []string{"retained", "driver/+"}, expectedOutput: "driver/1 offline\ndriver/2 online\n"},
		{arguments: []string{"retained", "rider/1"}, expectedOutput: "rider/1 online\n"},
		{arguments: []string{"retained", "#/1"}, expectedExitCode: exitUsage},
	} {
		var stdout, stderr bytes.Buffer
		root := newRootCommand()
		root.SetArgs(append(step.arguments, "--server", server))
		root.SetIn(strings.NewReader(""))
		root.SetOut(&stdout)
		root.SetErr(&stderr)
		exitCode := executeCommand(t.Context(), root)
		if exitCode != step.expectedExitCode || step.arguments[0] != "pub" && stdout.String() != step.expectedOutput {
			t.Fatalf("%q: exit code %d with stdout %q and stderr %q, expected %d with %q",
				step.arguments, exitCode, &stdout, &stderr, step.expectedExitCode, step.expectedOutput)
		}
	}
}
