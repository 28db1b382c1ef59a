package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readLines calls handle with each line of input, without its LF or CRLF, until handle returns false.
// line is valid only during the call. A line above maxLineBytes is passed as an error instead.
func readLines(input io.Reader, maxLineBytes int, handle func(line []byte, err error) bool) error {
	bufferBytes := maxLineBytes + len("\r\n")
	reader := bufio.NewReaderSize(input, bufferBytes)
	// The decoder waits for three bytes, so it must not see a short first line that has no byte order mark.
	switch first, err := reader.Peek(1); {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return fmt.Errorf("read stdin: %w", err)
	case first[0] >= 0xef:
		reader = bufio.NewReaderSize(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), bufferBytes)
	}
	for skippedBytes := 0; ; {
		line, err := reader.ReadSlice('\n')
		switch {
		case errors.Is(err, bufio.ErrBufferFull):
			skippedBytes += len(line)
			continue
		case err == nil:
			line = bytes.TrimSuffix(line[:len(line)-1], []byte{'\r'})
		case !errors.Is(err, io.EOF):
			return fmt.Errorf("read stdin: %w", err)
		case len(line)+skippedBytes == 0:
			return nil
		}
		var lineErr error
		if size := skippedBytes + len(line); size > maxLineBytes {
			line, lineErr = nil, fmt.Errorf("the line has %d bytes, above the payload limit of %d bytes", size, maxLineBytes)
		}
		if skippedBytes = 0; !handle(line, lineErr) || err != nil {
			return nil //nolint:nilerr // err is nil or io.EOF.
		}
	}
}

// maxBatchBytes bounds what a batchWriter queues during one write. Above it, Write waits.
const maxBatchBytes = 256 << 10

// batchWriter writes from its own goroutine: at once when it is idle, and otherwise, in one call, all
// that was queued during the previous write.
type batchWriter struct {
	output io.Writer

	// mutex guards the remaining fields, and changed signals the end of each write.
	mutex         sync.Mutex
	changed       sync.Cond
	queued, spare []byte
	isWriting     bool
	// queuedBytes and writtenBytes are totals.
	queuedBytes, writtenBytes int64
	err                       error
}

func newBatchWriter(output io.Writer) *batchWriter {
	w := &batchWriter{output: output}
	w.changed.L = &w.mutex
	return w
}

// Write returns the error of an earlier write, if any.
func (w *batchWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queued) >= maxBatchBytes {
		w.changed.Wait()
	}
	if w.err != nil {
		return 0, w.err
	}
	w.queued, w.queuedBytes = append(w.queued, data...), w.queuedBytes+int64(len(data))
	if !w.isWriting {
		w.isWriting = true
		go w.writeQueued()
	}
	return len(data), nil
}

func (w *batchWriter) writeQueued() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queued) > 0 {
		batch, err := w.queued, w.err
		w.queued, w.spare = w.spare[:0], batch
		w.changed.Broadcast()
		if w.mutex.Unlock(); err == nil {
			_, err = w.output.Write(batch)
		}
		w.mutex.Lock()
		w.err, w.writtenBytes = err, w.writtenBytes+int64(len(batch))
	}
	w.isWriting = false
	w.changed.Broadcast()
}

// Flush waits until the bytes of all earlier Write calls are written.
func (w *batchWriter) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for target := w.queuedBytes; w.writtenBytes < target; {
		w.changed.Wait()
	}
	return w.err
}
