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
