package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func formatNumberLines(first, last int) string {
	var lines strings.Builder
	for number := first; number <= last; number++ {
		fmt.Fprintln(&lines, number)
	}
	return lines.String()
}

func TestCheckpointWithoutExecIsRefused(t *testing.T) {
	exitCode, _, stderr := executeInProcess(t, "sub", "#", "--checkpoint", "c", "--server", "no-port")
	if exitCode != exitUsage || !strings.Contains(stderr, "--exec") {
		t.Errorf("exit code %d with %q, expected a usage error that names --exec", exitCode, stderr)
	}
}

func TestCheckpointCoversOnlyAcknowledgedBatches(t *testing.T) {
	const messageCount = 1000
	servers := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}).GetClientAddresses(devcluster.RoleEgress)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	conn, err := client.Connect(ctx, servers)
	for number := 1; number <= messageCount && err == nil; number++ {
		err = conn.PublishAsync(ctx, "trip/1/done", fmt.Append(nil, number), nil)
	}
	if err != nil || conn.Flush(ctx) != nil {
		t.Fatalf("the publishes failed: %v", err)
	}
	defer conn.Close()
	runSub := func(ctx context.Context, t *testing.T, expectedExitCode int, arguments ...string) string {
		t.Helper()
		var stdout, stderr bytes.Buffer
		root := newRootCommand()
		root.SetArgs(append([]string{"sub", "trip/+/done", "--checkpoint", t.Name(), "--server", servers[0]}, arguments...))
		root.SetOut(&stdout)
		root.SetErr(&stderr)
		if exitCode := executeCommand(ctx, root); exitCode != expectedExitCode {
			t.Fatalf("%q: exit code %d with stderr %q, expected %d", arguments, exitCode, &stderr, expectedExitCode)
		}
		return stdout.String()
	}
	// expectRest checks that the next run continues exactly after the lines in acknowledged.
	expectRest := func(t *testing.T, acknowledged string) {
		t.Helper()
		lineCount := strings.Count(acknowledged, "\n")
		rest := runSub(ctx, t, exitSuccess, "--exec", "cat", "--count", fmt.Sprint(messageCount-lineCount))
		if lineCount == 0 || acknowledged+rest != formatNumberLines(1, messageCount) {
			t.Errorf("after %d acknowledged lines, the next run starts with %.20q", lineCount, rest)
		}
	}

	t.Run("the command fails", func(t *testing.T) {
		const sink = `lines=$(cat); if echo "$lines" | grep -qx 125; then exit 3; fi; echo "$lines"`
		expectRest(t, runSub(ctx, t, exitFailure, "--batch-size", "50", "--exec", sink))
	})
	t.Run("a signal arrives during a batch", func(t *testing.T) {
		// The command waits for the end of a FIFO, which the test closes after the interruption.
		fifo := filepath.Join(t.TempDir(), "fifo")
		if err := syscall.Mkfifo(fifo, 0o600); err != nil {
			t.Fatal(err)
		}
		interruptible, interrupt := context.WithCancel(ctx)
		go func() {
			if file, err := os.OpenFile(fifo, os.O_WRONLY, 0); err == nil {
				interrupt()
				file.Close()
			}
		}()
		expectRest(t, runSub(interruptible, t, exitSuccess, "--batch-size", "50", "--exec", "cat "+fifo+" -"))
	})
}
