package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

// maxPendingLineCount bounds the lines whose outcome is not printed yet; reading then waits.
const maxPendingLineCount = 1 << 14

// pendingLine receives the outcome of one line. It is reused, with its callback.
type pendingLine struct {
	resolve    func(client.Position, error)
	isResolved bool
	// number counts the input's lines from 1.
	number   int
	topic    string
	position client.Position
	err      error
}

// lineQueue returns outcomes in input order. Resolving a line never waits for stdout, since that would
// keep the connection from reading acknowledgments until they time out.
type lineQueue struct {
	// mutex guards the remaining fields and the pending lines.
	mutex sync.Mutex
	// hasOutcome wakes the printer, and hasCapacity the reader.
	hasOutcome, hasCapacity sync.Cond
	pending                 fifo.Queue[*pendingLine]
	free                    []*pendingLine
	hasEnded                bool
	endErr                  error
}

// addLine returns nil after end.
func (q *lineQueue) addLine() (line *pendingLine) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.pending.Len() == maxPendingLineCount {
		q.hasCapacity.Wait()
	}
	if q.hasEnded {
		return nil
	}
	if len(q.free) == 0 {
		q.free = append(q.free, q.newLine())
	}
	line, q.free = q.free[len(q.free)-1], q.free[:len(q.free)-1]
	line.isResolved = false
	q.pending.Push(line)
	return line
}

func (q *lineQueue) newLine() *pendingLine {
	line := new(pendingLine)
	line.resolve = func(position client.Position, err error) {
		q.mutex.Lock()
		line.isResolved, line.position, line.err = true, position, err
		q.mutex.Unlock()
		q.hasOutcome.Signal()
	}
	return line
}

func (q *lineQueue) end(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasEnded {
		q.hasEnded, q.endErr = true, err
		q.hasOutcome.Signal()
	}
}

// takeResolved recycles the previous batch and waits for the next, which is empty at the end.
func (q *lineQueue) takeResolved(batch []*pendingLine) []*pendingLine {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.free, batch = append(q.free, batch...), batch[:0]; ; q.hasOutcome.Wait() {
		for q.pending.Len() > 0 && q.pending.Get(0).isResolved {
			batch = append(batch, q.pending.Pop())
		}
		if len(batch) > 0 || q.hasEnded && q.pending.Len() == 0 {
			q.hasCapacity.Signal()
			return batch
		}
	}
}

// linePublisher publishes one line of the input, and may change pending.topic before that. Unless it returns an error,
// pending.resolve gets the outcome.
type linePublisher func(text []byte, pending *pendingLine) error

// publishLines prints the outcomes in input order, while later lines are being published.
func publishLines(ctx context.Context, input io.Reader, printer *outcomePrinter, publish linePublisher) error {
	maxLineBytes := client.MaxPayloadBytes
	if printer.options.isFromJSON {
		maxLineBytes = jsonline.MaxLineBytes
	}
	q := new(lineQueue)
	q.hasOutcome.L, q.hasCapacity.L = &q.mutex, &q.mutex
	endEarly := func(cause error) { q.end(fmt.Errorf("the input was not read to its end: %w", cause)) }
	defer context.AfterFunc(ctx, func() { endEarly(context.Cause(ctx)) })()
	// A read of stdin cannot be cancelled, so after an interrupt this goroutine ends with the process.
	go func() {
		lineCount := 0
		q.end(readLines(input, maxLineBytes, func(text []byte, err error) bool {
			line := q.addLine()
			if line == nil {
				return false
			}
			lineCount++
			line.number, line.topic = lineCount, printer.topic
			if err == nil {
				err = publish(text, line)
			}
			if err != nil {
				line.resolve(client.Position{}, err)
			}
			// A publish gets a server's status at once only if that has ended the Conn.
			if _, hasConnEnded := errors.AsType[*clientcore.StatusError](err); hasConnEnded {
				endEarly(err)
				return false
			}
			return true
		}))
	}()
	for batch := q.takeResolved(nil); len(batch) > 0; batch = q.takeResolved(batch) {
		for _, line := range batch {
			if errors.Is(line.err, jsonline.ErrGap) {
				fmt.Fprintf(printer.diagnostics, "line %d: %v\n", line.number, line.err)
			} else if !errors.Is(line.err, jsonline.ErrNotice) {
				printer.print(line)
			}
		}
		_ = printer.output.Flush() // The error is sticky, and finish reports it.
	}
	return errors.Join(q.endErr, printer.finish())
}
