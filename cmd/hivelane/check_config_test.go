package main

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/auth"
)

func generateNodeCredentials(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	if err := auth.Generate(directory, nil); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(directory, auth.NodeDirectory)
}

func TestCheckConfigReportsWhatFailsAStart(t *testing.T) {
	writeFile := func(directory, name, content string) string {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return directory
	}
	damageCredentials := func(name string) string {
		return "--credentials " + writeFile(generateNodeCredentials(t), name, "\n")
	}
	withIdentity := func(content string) string {
		return "--data-dir " + writeFile(t.TempDir(), "identity.json", content)
	}
	tests := []struct {
		flags, expectedError string
		expectedExitCode     int
		// isNodeOnly is set for a directory that a host does not give to a node.
		isNodeOnly bool
	}{
		{"--credentials " + t.TempDir(), "--credentials: load peer certificate", exitFailure, false},
		{"--credentials " + filepath.Dir(generateNodeCredentials(t)), "a whole generated set", exitFailure, false},
		{damageCredentials("server-key.pem"), "load server certificate", exitFailure, false},
		{damageCredentials("admin-token"), "load admin token", exitFailure, false},
		{damageCredentials("token-keys.pem"), "load token keys", exitFailure, false},
		// RFC 5737 reserves this address for documentation.
		{"--insecure --mqtt-listen 192.0.2.1", "--mqtt-listen", exitFailure, false},
		{"--mqtt-listen 127.0.0.1:9 --websocket-listen 127.0.0.1:9", "have the same port", exitUsage, false},
		{"--insecure --admin-listen 127.0.0.1:9 --mqtt-listen 0.0.0.0:9", "have the same port", exitUsage, false},
		{"--data-dir " + writeTemporaryFile(t, ""), "not a directory", exitFailure, false},
		{withIdentity(`{"format_version":4,"name":"b"}`), `belongs to node "b"`, exitFailure, true},
		{withIdentity(`{"format_version":9,"name":"a"}`), "has format version 9", exitFailure, true},
		{withIdentity(`{"format_`), "identity.json", exitFailure, true},
	}
	common := " --name a --machine m --roles broker,ingress,egress --listen 127.0.0.1:0 --join 127.0.0.1:1 --data-dir "
	for _, test := range tests {
		commands := []string{"node --check-config"}
		if !test.isNodeOnly {
			commands = append(commands, "serve --cores 2 --check-config")
		}
		for _, command := range commands {
			exitCode, stdout, stderr := executeInProcess(t, strings.Fields(command+common+t.TempDir()+" "+test.flags)...)
			if exitCode != test.expectedExitCode || !strings.Contains(stderr, test.expectedError) || stdout != "" {
				t.Errorf("%s %s printed %q and %q and exited with %d, expected %q and %d",
					command, test.flags, stdout, stderr, exitCode, test.expectedError, test.expectedExitCode)
			}
		}
	}
}

func TestCheckConfigRunsBesideANodeAndWritesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	parent := t.TempDir()
	for _, command := range []string{"node --roles broker", "serve --cores 1"} {
		arguments := append(strings.Fields(command+" --check-config --name a --machine m --join 127.0.0.1:1"),
			"--listen", listener.Addr().String(), "--data-dir", filepath.Join(parent, "absent", "data"),
			"--credentials", generateNodeCredentials(t))
		if exitCode, _, stderr := executeInProcess(t, arguments...); exitCode != exitSuccess {
			t.Errorf("%s exited with %d, expected 0: %s", command, exitCode, stderr)
		}
	}
	if entries, err := os.ReadDir(parent); err != nil || len(entries) > 0 {
		t.Errorf("the parent of --data-dir has the entries %v (%v), expected none", entries, err)
	}
}
