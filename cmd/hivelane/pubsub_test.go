package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestPubAndSub(t *testing.T) {
	server := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}).GetClientAddresses(devcluster.RoleEgress)[0]
	runCommand := func(expectedExitCode int, stdin string, arguments ...string) []string {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var stdout, stderr bytes.Buffer
		root := newRootCommand()
		root.SetArgs(append(arguments, "--server", server))
		root.SetIn(strings.NewReader(stdin))
		root.SetOut(&stdout)
		root.SetErr(&stderr)
		if exitCode := executeCommand(ctx, root); exitCode != expectedExitCode || ctx.Err() != nil {
			t.Fatalf("%.60q: exit code %d with stderr %q, expected %d", arguments, exitCode, &stderr, expectedExitCode)
		}
		return strings.Split(strings.TrimSuffix(stdout.String(), "\n"), "\n")
	}
	// expectField checks one member of each JSON line, and returns the last line.
	expectField := func(lines []string, name string, expected ...any) (record map[string]any) {
		t.Helper()
		var values []any
		for _, line := range lines {
			record = nil
			if err := json.Unmarshal([]byte(line), &record); err != nil {
				t.Fatalf("line %q: %v", line, err)
			}
			values = append(values, record[name])
		}
		if !reflect.DeepEqual(values, expected) {
			t.Errorf("values of %q = %#v, expected %#v", name, values, expected)
		}
		return record
	}

	const topic, escaped = `a="b"`, "\"quoted\"\t\\ é"
	lines := runCommand(exitFailure, escaped+"\r\n"+strings.Repeat("x", client.MaxPayloadBytes+1)+"\n\n\xff", "pub", topic, "--json")
	expectField(lines, "outcome", "acknowledged", "refused", "acknowledged", "acknowledged")
	last := expectField(lines, "sequence", 1.0, nil, 2.0, 3.0)["position"].(string)
	lines = runCommand(exitSuccess, "", "sub", topic, "--earliest", "--count", "3", "--json")
	expectField(lines, "type", "subscribed", "message", "message", "message")
	expectField(lines, "topic", topic, topic, topic, topic)
	expectField(lines, "payload", nil, escaped, "", nil)
	expectField(lines, "payload_base64", nil, nil, nil, "/w==")

	runCommand(exitSuccess, "", "pub", topic, "next", "-H", "k=v=w", "-H", "k=")
	for _, start := range []string{"--after=" + topic + "=" + last, "--after=" + last, "--latest"} {
		lines = runCommand(exitSuccess, "", "sub", topic, start, "--count", "1", "--json")
		expectField(lines, "headers", nil, []any{[]any{"k", "v=w"}, []any{"k", ""}})
	}
	expectField(runCommand(exitSuccess, "", "sub", topic, "--after", "1:1", "--count", "1", "--json"), "type", "subscribed", "gap", "message")

	runCommand(exitSuccess, "", "pub", "binary", "x", "-H", "id=\x00\xc8", "-H", "k=v", "-H", "\xff=")
	lines = runCommand(exitSuccess, "", "sub", "binary", "--earliest", "--count", "1", "--json")
	expectField(lines, "headers", nil, []any{[]any{"k", "v"}})
	expectField(lines, "headers_base64", nil, []any{[]any{"aWQ=", "AMg="}, []any{"aw==", "dg=="}, []any{"/w==", ""}})

	var numbers []string
	for number := range 2 * maxPendingLineCount {
		numbers = append(numbers, fmt.Sprint(number))
	}
	runCommand(exitSuccess, strings.Join(numbers, "\n"), "pub", "n/1", "--quiet")
	// Each run stops in the middle of what it has received, and the next continues exactly there.
	for part := range slices.Chunk(numbers, len(numbers)/4) {
		if lines = runCommand(exitSuccess, "", "sub", "n/#", "--checkpoint", "c", "--exec", "cat", "--count", fmt.Sprint(len(part))); !slices.Equal(lines, part) {
			t.Errorf("got %d lines from %s, expected %d from %s", len(lines), lines[0], len(part), part[0])
		}
	}
	cursor := expectField(runCommand(exitSuccess, "", "sub", "n/+", "--earliest", "--count", "1", "--json"), "payload", nil, "0", nil)["cursor"].(string)
	if lines = runCommand(exitSuccess, "", "sub", "n/+", "--after", cursor, "--count", "1", "--with-topic"); lines[0] != "n/1 1" {
		t.Errorf("line after the cursor = %q, expected the second message", lines[0])
	}

	for _, arguments := range [][]string{
		{"pub", "a/#", "x"}, {"pub", "a", "x", "--timeout", "1h"}, {"pub", "a", "x", "-H", "k"},
		{"sub", "a#"}, {"sub", "a", "--after", "7"}, {"sub", "a", "b", "--after", "1:1"}, {"sub", "a", "--after", "b=1:1"},
		{"sub", "a", "--earliest", "--latest"}, {"sub", "#", "--latest"}, {"sub", "#", "--after", cursor},
		{"sub", "#", "--partition", "2/2"}, {"sub", "a", "--count", "0"},
		{"sub", "#", "--exec", " "}, {"sub", "#", "--batch-size", "1"}, {"sub", "#", "--exec", "cat", "--batch-size", "0"},
	} {
		runCommand(exitUsage, "", arguments...)
	}
}
