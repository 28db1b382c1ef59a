package main

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"
	"time"
)

func TestBatchWriterWaitsForASlowReaderAndCutsNoLine(t *testing.T) {
	t.Parallel()
	const line, timeout = "a line of text\n", 2 * time.Second
	reader, pipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	defer reader.Close()
	writer := newBatchWriter(pipe)
	_, _ = io.WriteString(writer, strings.Repeat(line, 100_000))
	ctx, cancel := context.WithTimeout(t.Context(), 5*timeout/2)
	defer cancel()
	go writer.failOnStall(ctx, timeout)
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if _, err := io.ReadFull(reader, make([]byte, len(line))); err != nil {
			t.Fatal(err)
		}
	}
	if unreadBytes := int(countUnreadBytes(pipe)); unreadBytes%len(line) != 0 {
		t.Errorf("the pipe has %d bytes, expected whole lines of %d", unreadBytes, len(line))
	}
	go func() { _, _ = io.Copy(io.Discard, reader) }()
	if err := writer.Flush(); err != nil {
		t.Errorf("Flush() = %v, expected nil", err)
	}
}
