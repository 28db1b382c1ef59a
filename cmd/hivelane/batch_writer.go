package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	// maxBatchBytes bounds what a batchWriter queues during one write. Above it, Write waits.
	maxBatchBytes = 256 << 10
	// maxWriteBytes lets a slow reader show progress within a batch. A Linux pipe takes that much completely or not at all,
	// so an exit cuts only longer lines.
	maxWriteBytes = 4 << 10
)

// batchWriter writes from its own goroutine: at once when it is idle, and otherwise, in one batch, all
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
	for len(w.queued) >= maxBatchBytes && w.err == nil {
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
		batch := w.queued
		w.queued, w.spare = w.spare[:0], batch
		w.changed.Broadcast()
		for len(batch) > 0 {
			part := batch[:min(len(batch), maxWriteBytes)]
			if index := bytes.LastIndexByte(part, '\n'); index >= 0 {
				part = part[:index+1]
			}
			batch = batch[len(part):]
			err := w.err
			w.mutex.Unlock()
			if err == nil {
				_, err = w.output.Write(part)
			}
			w.mutex.Lock()
			w.err, w.writtenBytes = cmp.Or(w.err, err), w.writtenBytes+int64(len(part))
		}
	}
	w.isWriting = false
	w.changed.Broadcast()
}

// Flush waits until the bytes of all earlier Write calls are written.
func (w *batchWriter) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for target := w.queuedBytes; w.writtenBytes < target && w.err == nil; {
		w.changed.Wait()
	}
	return w.err
}

// failOnStall fails the writer if bytes are queued, and its output neither accepts nor passes on any for timeout. It returns then, or when ctx ends.
func (w *batchWriter) failOnStall(ctx context.Context, timeout time.Duration) {
	for {
		queuedBytes, writtenBytes := w.getTotals()
		unreadBytes := w.countKernelBytes()
		select {
		case <-time.After(timeout):
		case <-ctx.Done():
			return
		}
		if _, laterBytes := w.getTotals(); writtenBytes < queuedBytes && laterBytes == writtenBytes && w.countKernelBytes() == unreadBytes {
			break
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.err = cmp.Or(w.err, fmt.Errorf("stdout was not read for %v after the signal; %d bytes were not written", timeout, w.queuedBytes-w.writtenBytes))
	w.changed.Broadcast()
}

func (w *batchWriter) countKernelBytes() int64 {
	if pipe := w.findPipe(); pipe != nil {
		return countUnreadBytes(pipe)
	}
	if file, isFile := w.output.(*os.File); isFile {
		return countUnsentBytes(file)
	}
	return 0
}

// findPipe returns nil unless the output is a pipe.
func (w *batchWriter) findPipe() *os.File {
	file, isFile := w.output.(*os.File)
	if !isFile {
		return nil
	}
	if info, err := file.Stat(); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return nil
	}
	return file
}

func (w *batchWriter) getTotals() (queuedBytes, writtenBytes int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.queuedBytes, w.writtenBytes
}
