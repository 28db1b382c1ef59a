package main

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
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

func TestBatchWriterWaitsForASlowReaderOfASocket(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	reader, socket := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "stdout")
	defer socket.Close()
	defer reader.Close()
	writer := newBatchWriter(socket)
	_, _ = io.WriteString(writer, strings.Repeat("line\n", 200_000))
	ctx, cancel := context.WithTimeout(t.Context(), 5*timeout/2)
	defer cancel()
	go writer.failOnStall(ctx, timeout)
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		if _, err := io.ReadFull(reader, make([]byte, maxWriteBytes)); err != nil {
			t.Fatal(err)
		}
	}
	go func() { _, _ = io.Copy(io.Discard, reader) }()
	if err := writer.Flush(); err != nil {
		t.Errorf("Flush() = %v, expected nil", err)
	}
}
