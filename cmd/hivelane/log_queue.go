package main

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedRecordCount bounds the records that wait for the log's output. Further ones are dropped and counted.
	maxQueuedRecordCount = 4096
	// logFlushTimeout is how long a stopping node waits for the log's output.
	logFlushTimeout = time.Second
)

// logQueue is a node's log output that never blocks. The event loop logs too, and stderr can be a file on
// a hung disk or a pipe whose reader is stuck.
type logQueue struct {
	// records ends with nil.
	records      chan []byte
	droppedCount atomic.Uint64
	done         chan struct{}
}

// startLogQueue returns a queue that writes to output. directLogger, which reports the drops, does so too.
func startLogQueue(output io.Writer, directLogger *slog.Logger) *logQueue {
	q := &logQueue{records: make(chan []byte, maxQueuedRecordCount), done: make(chan struct{})}
	go func() {
		defer close(q.done)
		for record := <-q.records; record != nil; record = <-q.records {
			_, _ = output.Write(record) // There is no other place to report an error.
			if droppedCount := q.droppedCount.Swap(0); droppedCount > 0 {
				directLogger.Error("dropped log records because the log's output was blocked", "record_count", droppedCount)
			}
		}
	}()
	return q
}

// Write queues one record.
func (q *logQueue) Write(record []byte) (int, error) {
	select {
	case q.records <- bytes.Clone(record):
	default:
		q.droppedCount.Add(1)
	}
	return len(record), nil
}

// close waits up to logFlushTimeout for the queued records.
func (q *logQueue) close() {
	timeout := time.After(logFlushTimeout)
	select {
	case q.records <- nil:
	case <-timeout:
		return
	}
	select {
	case <-q.done:
	case <-timeout:
	}
}
