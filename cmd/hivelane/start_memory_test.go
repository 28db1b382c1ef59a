package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/node/supervisor"
)

func TestStartIsRefusedIfTheLastShutdownDoesNotFit(t *testing.T) {
	hostDirectory := t.TempDir()
	nodeDirectory := supervisor.GetNodeDirectory(hostDirectory, 0)
	if err := os.Mkdir(nodeDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	// The broker has saved 90 MiB, and needs a limit of 112.5 MiB.
	record := []byte(`{"needed_bytes":94371840,"min_limit_bytes":117964800}`)
	if err := os.WriteFile(filepath.Join(nodeDirectory, "saved.memory"), record, 0o600); err != nil {
		t.Fatal(err)
	}
	node, serve := "node --roles broker --data-dir "+nodeDirectory, "serve --data-dir "+hostDirectory
	for _, test := range []struct {
		arguments        string
		expectedExitCode int
	}{
		{serve + " --memory-limit 256MiB --cores 2 --check-config", exitSuccess},
		{serve + " --memory-limit 256MiB --cores 4 --check-config", exitUsage},
		{serve + " --memory-limit 256MiB --cores 4", exitUsage},
		{serve + " --memory-limit 256MiB --cores 4 --save off --check-config", exitSuccess},
		{node + " --memory-limit 120MiB --check-config", exitSuccess},
		{node + " --memory-limit 100MiB --check-config", exitUsage},
		{node + " --memory-limit 100MiB", exitUsage},
	} {
		arguments := strings.Fields(test.arguments + " --name a --machine m --listen 127.0.0.1:0 --join 127.0.0.1:1")
		exitCode, _, stderr := executeInProcess(t, arguments...)
		isExplained := exitCode == exitSuccess || strings.Contains(stderr, "has saved 90 MiB")
		if exitCode != test.expectedExitCode || !isExplained {
			t.Errorf("%s exited with %d, expected %d: %s", test.arguments, exitCode, test.expectedExitCode, stderr)
		}
	}
	if entries, err := os.ReadDir(hostDirectory); err != nil || len(entries) != 1 {
		t.Errorf("--data-dir has the entries %v (%v), expected only the broker's directory", entries, err)
	}
}
