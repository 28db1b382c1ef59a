package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

func TestSubAfterASignalWaitsOnlyForAStdoutThatIsRead(t *testing.T) {
	// The messages exceed the batchWriter's buffers, so the handler blocks.
	const messageCount, payloadBytes = 200, 10_000
	ctx, f := startAdministeredCluster(t)
	for range messageCount {
		if _, err := f.conn.Publish(ctx, "trip/1", make([]byte, payloadBytes)); err != nil {
			t.Fatal(err)
		}
	}
	startSub := func() (stdout *io.PipeReader, signal context.CancelFunc, result chan error) {
		stdout, writer := io.Pipe()
		t.Cleanup(func() { stdout.Close() })
		root := newRootCommand()
		root.SetOut(writer)
		root.SetErr(io.Discard)
		root.SetArgs([]string{"sub", "trip/#", "--earliest", "--json", "--server", f.servers[0]})
		running, signal := context.WithCancel(ctx)
		result = make(chan error, 1)
		go func() {
			result <- root.ExecuteContext(running)
			writer.Close()
		}()
		return stdout, signal, result
	}

	unread, signal, result := startSub()
	if _, err := unread.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	signal()
	select {
	case err := <-result:
		if err == nil || !strings.Contains(err.Error(), "stdout was not read") {
			t.Errorf("error = %v, expected one for the unread stdout", err)
		}
	case <-time.After(6 * flushTimeout):
		t.Fatal("sub still runs after a signal, expected its end")
	}

	reader, signal, result := startSub()
	var record struct {
		Type     string
		Sequence uint64
		Cursor   client.Cursor
	}
	lines := bufio.NewScanner(reader)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		if err := json.Unmarshal(lines.Bytes(), &record); err != nil {
			t.Fatal(err)
		}
		if record.Type == "message" {
			signal()
		}
	}
	if err := <-result; err != nil || record.Type != "cursor" {
		t.Fatalf("the last line has type %q, with error %v; expected the cursor", record.Type, err)
	}
	if _, err := f.conn.Publish(ctx, "trip/1", nil); err != nil {
		t.Fatal(err)
	}
	resumed, err := f.conn.Subscribe(ctx, "trip/#", client.WithCursor(record.Cursor))
	if err != nil {
		t.Fatal(err)
	}
	for message, err := range resumed.ReceiveMessages(ctx) {
		if err != nil || message.Position.Sequence != record.Sequence+1 {
			t.Errorf("the resume starts with %v and error %v, expected sequence %d", message.Position, err, record.Sequence+1)
		}
		break
	}
}

func TestSubPrintsTheCursorOfEveryFilterAtItsCount(t *testing.T) {
	ctx, f := startAdministeredCluster(t)
	// readCursor runs a sub that has stopped before the confirmation of its filter.
	readCursor := func(cause error, after ...string) string {
		t.Helper()
		var output strings.Builder
		command, options := newSubCommand(), &subOptions{json: new(true), after: after}
		command.SetOut(&output)
		command.SetContext(ctx)
		stopped, stop := context.WithCancelCause(ctx)
		stop(cause)
		sources, _ := options.buildSources([]string{"trip/#"})
		err := newMessagePrinter(command, options, stop).run(stopped, f.conn, sources)
		var last jsonline.Notice
		for line := range strings.Lines(output.String()) {
			_ = json.Unmarshal([]byte(line), &last)
		}
		if err != nil || last.Cursor == "" {
			t.Fatalf("after %q the output is %q with error %v, expected a cursor", cause, &output, err)
		}
		return last.Cursor
	}
	readCursor(context.Canceled, readCursor(errCountReached))
}
