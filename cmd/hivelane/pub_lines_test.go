package main

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/client"
)

func TestPubStopsReadingOnceItsConnHasEnded(t *testing.T) {
	command := newPubCommand()
	command.SetErr(io.Discard)
	printer := newOutcomePrinter(command, &pubOptions{json: new(false)}, "trip")
	err := publishLines(t.Context(), strings.NewReader("a\nb\nc\n"), printer, func([]byte, *pendingLine) error {
		return &client.PublishError{Topic: "trip", Cause: client.ErrForbidden}
	})
	if printer.messageCount != 1 || !errors.Is(err, client.ErrForbidden) {
		t.Errorf("publishLines() = %v after %d lines, expected the Conn's error after 1", err, printer.messageCount)
	}
}

func TestPubFromJSONReportsAGapInItsInput(t *testing.T) {
	var stderr strings.Builder
	command := newPubCommand()
	command.SetErr(&stderr)
	printer := newOutcomePrinter(command, &pubOptions{json: new(false), isFromJSON: true}, "")
	input := strings.NewReader(`{"type":"subscribed"}` + "\n" + `{"type":"gap"}`)
	err := publishLines(t.Context(), input, printer, func(text []byte, pending *pendingLine) error {
		return publishJSONLine(t.Context(), nil, text, pending, nil)
	})
	if err != nil || !strings.HasPrefix(stderr.String(), "line 2: ") || !strings.Contains(stderr.String(), "gap") {
		t.Errorf("publishLines() = %v with stderr %q, expected only a report of line 2", err, &stderr)
	}
}
