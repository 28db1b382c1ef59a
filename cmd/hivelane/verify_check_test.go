package main

import (
	"bytes"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestMaxPauseReplacesTheLimitOfASavedRecord(t *testing.T) {
	var record bytes.Buffer
	writer := history.NewWriter(&record, history.Limits{Retention: time.Minute, MaxPause: 2 * time.Second})
	message, position := history.MessageID{Publisher: 1, Counter: 1}, wire.Position{Epoch: 1, Sequence: 1}
	for _, event := range []history.Event{
		{Kind: history.Subscribed, Subscription: 1, Topic: "trip"},
		{Kind: history.Confirmed, Subscription: 1, Position: wire.Position{Epoch: 1}},
		{Kind: history.Published, Topic: "trip", Message: message},
		{Kind: history.Acknowledged, Message: message, Position: position},
		{Kind: history.Delivered, Time: time.Second, Subscription: 1, Message: message, Position: position},
		{Kind: history.Settled, Time: time.Second},
	} {
		writer.Add(&event)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	path := writeTemporaryFile(t, record.String())
	for flag, expected := range map[string]int{"--json": exitSuccess, "--max-pause=500ms": exitFailure} {
		if exitCode, stdout, stderr := executeInProcess(t, "verify", "--check", path, flag); exitCode != expected {
			t.Errorf("verify --check %s exited with %d, expected %d\n%s%s", flag, exitCode, expected, stdout, stderr)
		}
	}
}
