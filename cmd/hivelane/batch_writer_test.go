package main

import (
	"bytes"
	"fmt"
	"io"
	"testing"
)

func TestBatchWriterKeepsOrderAndReportsErrors(t *testing.T) {
	var output, expected bytes.Buffer
	writer := newBatchWriter(&output)
	for number := range 100_000 {
		fmt.Fprintln(io.MultiWriter(writer, &expected), number)
	}
	if err := writer.Flush(); err != nil || !bytes.Equal(output.Bytes(), expected.Bytes()) {
		t.Errorf("Flush = %v with %d bytes written, expected the %d queued", err, output.Len(), expected.Len())
	}
	reader, closed := io.Pipe()
	reader.Close()
	writer = newBatchWriter(closed)
	if fmt.Fprintln(writer, "a"); writer.Flush() == nil {
		t.Error("Flush after a failed write = nil, expected the error")
	}
}
