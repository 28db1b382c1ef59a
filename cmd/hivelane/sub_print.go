package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

const (
	// flushTimeout limits the wait for a running handler, and after a signal that for a stdout that is not read.
	flushTimeout = 5 * time.Second
	// maxBufferedSpan limits the range of the timestamps that wait for stdout. The SDK reports the lag of the message
	// in the handler, so older ones in the buffer would be missing from it.
	maxBufferedSpan = 500 * time.Millisecond
)

var errCountReached = errors.New("--count is reached")

// messageSource is one argument of the sub command.
type messageSource struct {
	topic    string
	isFilter bool
	options  []client.SubscribeOption
	// startCursors are those of --after.
	startCursors []client.Cursor
	// isSubscribed is closed once Subscribe has returned; subscription is then set, or nil after a failure.
	isSubscribed chan struct{}
	subscription *client.Subscription
	// finalCursor is the cursor before the first message that was not printed. messagePrinter.mutex guards it.
	finalCursor client.Cursor
}

// openSubscription is Conn.Subscribe. A filter outlasts errCountReached by up to flushTimeout, since its confirmation has the cursor to print.
func (s *messageSource) openSubscription(ctx context.Context, conn *client.Conn, options ...client.SubscribeOption) (*client.Subscription, error) {
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		if s.isFilter && errors.Is(context.Cause(ctx), errCountReached) {
			time.AfterFunc(flushTimeout, cancel)
		} else {
			cancel()
		}
	})()
	return conn.Subscribe(extended, s.topic, slices.Concat(s.options, options)...)
}

// listCursorRecords calls getCursor only if the source has a subscription. Without one, the cursors of --after still apply.
func (s *messageSource) listCursorRecords(getCursor func() client.Cursor) (records []*jsonline.Notice) {
	cursors := s.startCursors
	if s.isFilter && s.subscription != nil {
		cursors = []client.Cursor{getCursor()}
	}
	for _, cursor := range cursors {
		records = append(records, jsonline.NewCursor(s.topic, string(cursor)))
	}
	return records
}

// messagePrinter prints in the connection's handlers, so that a slow stdout slows the connection.
type messagePrinter struct {
	options     *subOptions
	stop        context.CancelCauseFunc
	output      *batchWriter
	pipe        *pipeBacklog
	diagnostics io.Writer
	// interrupted is closed by the first signal.
	interrupted <-chan struct{}

	// mutex guards the remaining fields.
	mutex        sync.Mutex
	line         []byte
	messageCount int64
	isStopped    bool
	// flushedTimestamp is that of the last message for whose write the handler has waited.
	flushedTimestamp time.Time
}

func newMessagePrinter(command *cobra.Command, options *subOptions, stop context.CancelCauseFunc) *messagePrinter {
	output := newBatchWriter(command.OutOrStdout())
	return &messagePrinter{
		options: options, stop: stop, output: output, pipe: newPipeBacklog(output), diagnostics: command.ErrOrStderr(),
		interrupted: command.Context().Done(),
	}
}

// run prints until ctx ends, and then prints how far each filter got.
func (p *messagePrinter) run(ctx context.Context, conn *client.Conn, sources []*messageSource) error {
	running, finish := context.WithCancel(context.WithoutCancel(ctx))
	defer finish()
	go func() {
		select {
		case <-p.interrupted:
			p.output.failOnStall(running, flushTimeout)
		case <-running.Done():
		}
	}()
	var group sync.WaitGroup
	for _, source := range sources {
		group.Go(func() { p.subscribe(ctx, conn, source) })
	}
	<-ctx.Done()
	group.Wait()
	p.mutex.Lock()
	p.isStopped = true
	p.mutex.Unlock()

	flushContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushTimeout)
	defer cancel()
	// Flush waits for the running handler, whose message the cursor must cover. Without that, the
	// message is only printed again.
	_ = conn.Flush(flushContext)
	for _, source := range sources {
		for _, record := range source.listCursorRecords(func() client.Cursor { return p.getCursor(source) }) {
			p.printRecord(record)
		}
	}
	return p.output.Flush()
}

func (p *messagePrinter) subscribe(ctx context.Context, conn *client.Conn, source *messageSource) {
	subscription, err := source.openSubscription(ctx, conn, client.WithHandler(func(message client.Message, err error) {
		<-source.isSubscribed
		p.handleMessage(source, &message, err)
	}))
	if err != nil {
		p.stop(err)
		close(source.isSubscribed)
		return
	}
	source.subscription = subscription
	p.printRecord(jsonline.NewSubscribed(source.topic, subscription.StartPosition()))
	close(source.isSubscribed)
}

func (p *messagePrinter) getCursor(source *messageSource) client.Cursor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return cmp.Or(source.finalCursor, source.subscription.Cursor())
}

// printRecord prints only with --json. Flush reports a write error.
func (p *messagePrinter) printRecord(record *jsonline.Notice) {
	if *p.options.json {
		_ = printNotice(p.output, record)
	}
}

func (p *messagePrinter) handleMessage(source *messageSource, message *client.Message, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source.subscription == nil {
		return
	}
	if p.isStopped {
		source.finalCursor = cmp.Or(source.finalCursor, source.subscription.Cursor())
		source.subscription.Close()
		return
	}
	if err == nil {
		err = p.printMessage(message)
		p.pipe.addMessage(source.subscription, message)
		p.messageCount++
		if err == nil && p.messageCount == p.options.count {
			err = errCountReached
		}
	} else if gap, isGap := errors.AsType[*client.GapError](err); isGap {
		err = p.options.printGap(p.output, p.diagnostics, gap)
	}
	if err != nil {
		p.isStopped = true
		p.stop(err)
	}
}

// printMessage runs under p.mutex.
func (p *messagePrinter) printMessage(message *client.Message) error {
	p.line = p.options.appendLine(p.line[:0], message)
	if _, err := p.output.Write(p.line); err != nil || message.Timestamp.Sub(p.flushedTimestamp) < maxBufferedSpan {
		return err
	}
	p.flushedTimestamp = message.Timestamp
	return p.output.Flush()
}

// printGap writes to output with --json, and otherwise to diagnostics.
func (o *subOptions) printGap(output, diagnostics io.Writer, gap *client.GapError) error {
	if !*o.json {
		fmt.Fprintln(diagnostics, gap)
		return nil
	}
	return printNotice(output, convertGap(gap))
}

func (o *subOptions) appendLine(buffer []byte, message *client.Message) []byte {
	switch {
	case *o.json:
		buffer = appendJSONMessage(buffer, message)
	case o.withTopic:
		buffer = append(append(append(buffer, message.Topic...), ' '), message.Payload...)
	default:
		buffer = append(buffer, message.Payload...)
	}
	return append(buffer, '\n')
}
