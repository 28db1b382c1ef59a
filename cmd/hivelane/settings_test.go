package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/wire"
)

// executeInProcess runs a command line that starts no server.
func executeInProcess(t *testing.T, arguments ...string) (exitCode int, stdout, stderr string) {
	t.Helper()
	var output, diagnostics bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(&diagnostics)
	return executeCommand(t.Context(), root), output.String(), diagnostics.String()
}

func writeTemporaryFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

const gatewayConfig = `name = "from-file"
machine = "from-file"
zone = "from-file"
roles = ["ingress", "egress"]
join = ["127.0.0.1", "localhost:7414"]
`

func TestSettingPrecedence(t *testing.T) {
	t.Setenv("HIVELANE_CONFIG", writeTemporaryFile(t, gatewayConfig))
	t.Setenv("HIVELANE_NAME", "from-variable")
	t.Setenv("HIVELANE_MACHINE", "from-variable")
	_, stdout, stderr := executeInProcess(t, "node", "--check-config", "--name", "from-flag")
	for _, expected := range []string{"name = 'from-flag'", "machine = 'from-variable'", "zone = 'from-file'", "join = ['127.0.0.1:7404', 'localhost:7414']"} {
		if !strings.Contains(stdout, expected) {
			t.Errorf("the output lacks %s:\n%s%s", expected, stdout, stderr)
		}
	}
}

func TestMisspelledVariableIsNamed(t *testing.T) {
	t.Setenv("HIVELANE_CONFIG", writeTemporaryFile(t, gatewayConfig))
	t.Setenv("HIVELANE_MEMORY_LIMT", "1GiB")
	t.Setenv("HIVELANE_TOKEN", "a setting of other commands")
	exitCode, _, stderr := executeInProcess(t, "node", "--check-config")
	if exitCode != exitSuccess || strings.Count(stderr, "warning") != 1 || !strings.Contains(stderr, "MEMORY_LIMT") {
		t.Errorf("exit code %d with %q, expected 0 and one warning about HIVELANE_MEMORY_LIMT", exitCode, stderr)
	}
}

func TestConfigFileVariantsAreEquivalent(t *testing.T) {
	_, expected, stderr := executeInProcess(t, "node", "--check-config", "--config", writeTemporaryFile(t, gatewayConfig+"drain-rate = 5\n"))
	if expected == "" {
		t.Fatal(stderr)
	}
	utf16 := "\xff\xfe" + strings.Join(strings.Split(gatewayConfig+"drain-rate = 5", ""), "\x00") + "\x00"
	for name, content := range map[string]string{
		"byte order mark and CRLF": "\ufeff" + strings.ReplaceAll(gatewayConfig+"\ndrain-rate = 5\n", "\n", "\r\n"),
		"UTF-16":                   utf16,
		"underscore":               gatewayConfig + "drain_rate = 5",
		"list in a string":         strings.Replace(gatewayConfig, `["127.0.0.1", "localhost:7414"]`, `"127.0.0.1, localhost:7414"`, 1) + `drain-rate = "5"`,
		"own output":               expected,
	} {
		if _, actual, stderr := executeInProcess(t, "node", "--check-config", "--config", writeTemporaryFile(t, content)); actual != expected {
			t.Errorf("%s: the settings are\n%s%s\nexpected\n%s", name, actual, stderr, expected)
		}
	}
}

func TestUsageErrorsNameTheValue(t *testing.T) {
	const broker = "node --check-config --name a --machine m --roles broker --data-dir d --join 127.0.0.1 "
	withConfig := func(line string) string {
		return "node --check-config --config " + writeTemporaryFile(t, gatewayConfig+line)
	}
	tests := []struct{ commandLine, expected string }{
		{"nod", `unknown command "nod"`},
		{"version extra", `"extra"`},
		{"node --bogus", "--bogus"},
		{"node --machine m", "--name is required"},
		{"node --websocket-origin https://*.example.com --check-config", "--websocket-origin: origin is"},
		{broker + "--roles gateway", `unknown role "gateway"`},
		{broker + "--name a\x1bb", `--name "a\x1bb"`},
		{broker + "--bootstrap 127.0.0.1", "both set"},
		{broker + "--data-dir=", "--data-dir is required"},
		{broker + "--listen 7404", `"7404" has no host`},
		{broker + "--listen 127.0.0.1:70000", `"127.0.0.1:70000" is invalid`},
		{broker + "--join http://localhost:7404", `"http://localhost:7404" is invalid`},
		{broker + "--listen 0.0.0.0 --insecure", "set --advertise"},
		{broker + "--listen 0.0.0.0 --advertise 127.0.0.1", "--listen 0.0.0.0:7404 is reachable from other machines"},
		{broker + "--admin-listen :9000", "--admin-listen :9000 is reachable from other machines"},
		{broker + "--jwks-url https://localhost/keys", "need --credentials"},
		{broker + "--memory-limit 512", "512 bytes"},
		{broker + "--memory-limit 1,5GiB", `"1,5GiB"`},
		{broker + "--max-connections 2147483647", "--max-connections: connection limit"},
		{"verify --check record --permit-loss", "[check permit-loss]"},
		{broker + "--replicas 2", "--replicas=2"},
		{broker + "--retention 600", `"600"`},
		{broker + "--log-format xml", "text or json"},
		{withConfig("retension = '1m'"), `unknown key "retension"`},
		{withConfig("retention = 10m"), "line 6"},
		{withConfig("retention = 600"), `key "retention"`},
		{withConfig("[listen]\nhost = 'a'"), `key "listen" is a table`},
		{"node --config /nonexistent.toml", "/nonexistent.toml"},
		{"dev --brokers 2", "brokers=2"},
		{"dev --replicas 0", "--replicas=0"},
		{"dev 3", `unexpected argument "3"`},
		{"dev --state-file /nonexistent/state.json", "/nonexistent"},
		{"top --limit 0", "--limit=0"},
	}
	for _, test := range tests {
		exitCode, stdout, stderr := executeInProcess(t, strings.Fields(test.commandLine)...)
		if exitCode != exitUsage || stdout != "" || !strings.Contains(stderr, test.expected) {
			t.Errorf("%s: exit code %d, stdout %q, stderr %q; expected a usage error with %q", test.commandLine, exitCode, stdout, stderr, test.expected)
		}
	}
}

func TestInvalidVariableIsNamed(t *testing.T) {
	t.Setenv("HIVELANE_RETENTION", "soon")
	if exitCode, _, stderr := executeInProcess(t, "node"); exitCode != exitUsage || !strings.Contains(stderr, "HIVELANE_RETENTION") {
		t.Errorf("exit code %d, stderr %q; expected a usage error that names the variable", exitCode, stderr)
	}
}

func TestTokenFileOverridesTheVariable(t *testing.T) {
	t.Setenv("HIVELANE_ADMIN_TOKEN", "from-variable")
	command := &cobra.Command{}
	flags := addAdminFlags(command)
	if err := errors.Join(command.ParseFlags([]string{"--admin-token-file", writeTemporaryFile(t, "\ufefffrom-file\r\nolder\r\n")}), applySettings(command.Flags())); err != nil {
		t.Fatal(err)
	}
	if flags.token != "from-file" {
		t.Errorf("token = %q, expected from-file", flags.token)
	}
}

func TestJSONLogKeepsIDsAndUnits(t *testing.T) {
	var output bytes.Buffer
	flags := logFlags{logFormat: "json"}
	flags.newLogger(&output).With("node", "").Info("joined", "node_id", wire.NodeID(1<<63+1), "retention", time.Minute, "shard_count", 8)
	if expected := `"level":"INFO","msg":"joined","node":"","node_id":"8000000000000001","retention":"1m0s","shard_count":8}`; !strings.Contains(output.String(), expected) {
		t.Errorf("the record is %s, expected it to end with %s", &output, expected)
	}
}

func TestCheckConfigRefusesADataDirectoryThatThisReleaseCannotStartFrom(t *testing.T) {
	for formatVersion, expected := range map[int]string{4: "upgrade finalize", 5: "", 7: "has format version 7"} {
		for _, command := range []string{"node --roles broker --name a", "serve --cores 1"} {
			directory := t.TempDir()
			identity := fmt.Appendf(nil, `{"format_version":%d,"name":"a","cluster":{"id":1}}`, formatVersion)
			if err := os.WriteFile(filepath.Join(directory, "identity.json"), identity, 0o600); err != nil {
				t.Fatal(err)
			}
			arguments := strings.Fields(command + " --check-config --machine m --join 127.0.0.1:1 --data-dir " + directory)
			exitCode, _, stderr := executeInProcess(t, arguments...)
			if (exitCode == exitUsage) != (expected != "") || !strings.Contains(stderr, expected) {
				t.Errorf("%s with format %d printed %q and exited with %d, expected the error %q",
					command, formatVersion, stderr, exitCode, expected)
			}
		}
	}
}
