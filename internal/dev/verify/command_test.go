package verify

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func runCommand(t *testing.T, arguments ...string) (stdout, stderr string, exitCode int) {
	t.Helper()
	var output, diagnostics strings.Builder
	command := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), arguments...)
	command.Stdout, command.Stderr = &output, &diagnostics
	if err := command.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatal(err)
	}
	return output.String(), diagnostics.String(), command.ProcessState.ExitCode()
}

func TestVerifyCommandSavesARecordThatGivesTheSameVerdict(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.jsonl.gz")
	stdout, stderr, exitCode := runCommand(t, "verify", "--json", "--record", path, "--seed", "1", "--duration", "3s", "--faults", "kill",
		"--max-pause", "0", "--brokers", "3", "--gateways", "2", "--shards", "8", "--topics", "20", "--rate", "100", "--joiners", "2")
	var result struct {
		Verdict string
		history.Report
	}
	if err := json.Unmarshal([]byte(stdout), &result); err != nil || exitCode != 0 || result.Verdict != "pass" || len(result.Faults) == 0 {
		t.Fatalf("exit code %d, expected a pass with a fault (%v):\n%s%s", exitCode, err, stdout, stderr)
	}
	if checked, stderr, _ := runCommand(t, "verify", "--json", "--check", path); checked != stdout {
		t.Errorf("--check printed %s%s, expected %s", checked, stderr, stdout)
	}
}

func TestVerifyCommandFailsOnABrokenOrEmptyRecord(t *testing.T) {
	message := history.MessageID{Publisher: 1, Counter: 1}
	for expected, events := range map[string][]history.Event{
		string(history.CheckOutcome): {{Kind: history.Published, Topic: "trip", Message: message}, {Kind: history.Settled}},
		"INCOMPLETE":                 nil,
	} {
		file, err := os.Create(filepath.Join(t.TempDir(), "record.jsonl.gz"))
		if err != nil {
			t.Fatal(err)
		}
		writer := history.NewWriter(file, history.Limits{})
		for index := range events {
			writer.Add(&events[index])
		}
		if err := errors.Join(writer.Close(), file.Close()); err != nil {
			t.Fatal(err)
		}
		if stdout, _, exitCode := runCommand(t, "verify", "--check", file.Name()); exitCode != 1 || !strings.Contains(stdout, expected) {
			t.Errorf("exit code %d and output %q, expected 1 and %q", exitCode, stdout, expected)
		}
	}
}

func TestVerifyCommandNamesABadValue(t *testing.T) {
	for _, test := range []struct{ arguments, expected string }{
		{"--faults flood", `"flood"`},
		{"--rate 0", "rate is 0"},
		{"--duration -1s", "-1s"},
		{"--brokers 2", "brokers=2"},
		{"--mqtt-server 127.0.0.1:1", "needs --server"},
		{"--check missing.gz", "missing.gz"},
	} {
		_, stderr, exitCode := runCommand(t, append([]string{"verify"}, strings.Fields(test.arguments)...)...)
		if exitCode != 2 || !strings.Contains(stderr, test.expected) {
			t.Errorf("verify %s: exit code %d and error %q, expected 2 and %q", test.arguments, exitCode, stderr, test.expected)
		}
	}
}
