package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/client"
)

const (
	checkpointInterval = time.Second
	// finalSaveTimeout outlasts a failover.
	finalSaveTimeout = 5 * time.Second
	// concurrentSaveCount is low enough that a save does not spend its timeout behind the others.
	concurrentSaveCount = 8
)

var errCountReached = errors.New("--count is reached")

// messageSource is one argument of the sub command.
type messageSource struct {
	topic    string
	isFilter bool
	options  []client.SubscribeOption
	// isSubscribed is closed once Subscribe has returned; subscription is then set, or nil after a failure.
	isSubscribed chan struct{}
	subscription *client.Subscription
	// finalCursor is the cursor before the first message that was not printed. messagePrinter.mutex guards it.
	finalCursor client.Cursor
}

type subscriptionRecord struct {
	Type     string        `json:"type"`
	Topic    string        `json:"topic"`
	Reason   string        `json:"reason,omitempty"`
	After    string        `json:"after,omitempty"`
	Position string        `json:"position,omitempty"`
	Cursor   client.Cursor `json:"cursor,omitempty"`
}

// messagePrinter prints in the connection's handlers, so that a slow stdout slows the connection.
type messagePrinter struct {
	options     *subOptions
	stop        context.CancelCauseFunc
	output      *batchWriter
	diagnostics io.Writer

	// mutex guards the remaining fields.
	mutex        sync.Mutex
	line         []byte
	messageCount int64
	isStopped    bool
}

func newMessagePrinter(command *cobra.Command, options *subOptions, stop context.CancelCauseFunc) *messagePrinter {
	return &messagePrinter{options: options, stop: stop, output: newBatchWriter(command.OutOrStdout()), diagnostics: command.ErrOrStderr()}
}

// run prints until ctx ends, and then records how far each filter got.
func (p *messagePrinter) run(ctx context.Context, conn *client.Conn, sources []*messageSource) error {
	var group sync.WaitGroup
	for _, source := range sources {
		group.Go(func() { p.subscribe(ctx, conn, source) })
	}
	<-ctx.Done()
	group.Wait()
	p.mutex.Lock()
	p.isStopped = true
	p.mutex.Unlock()

	saves, ctx := errgroup.WithContext(context.WithoutCancel(ctx))
	saves.SetLimit(concurrentSaveCount)
	flushContext, cancel := context.WithTimeout(ctx, finalSaveTimeout)
	defer cancel()
	// Flush waits for the running handler, whose message the cursor must cover. Without that, the
	// message is only printed again.
	_ = conn.Flush(flushContext)
	for _, source := range sources {
		if !source.isFilter || source.subscription == nil {
			continue
		}
		cursor := p.getCursor(source)
		if p.options.checkpoint != "" {
			saves.Go(func() error {
				saveContext, cancel := context.WithTimeout(ctx, finalSaveTimeout)
				defer cancel()
				return p.saveCheckpoint(saveContext, source, cursor)
			})
		} else {
			p.printRecord(&subscriptionRecord{Type: "cursor", Topic: source.topic, Cursor: cursor})
		}
	}
	err := saves.Wait()
	return cmp.Or(p.output.Flush(), err)
}

func (p *messagePrinter) subscribe(ctx context.Context, conn *client.Conn, source *messageSource) {
	subscription, err := conn.Subscribe(ctx, source.topic, append(source.options, client.WithHandler(func(message client.Message, err error) {
		<-source.isSubscribed
		p.handleMessage(source, &message, err)
	}))...)
	if err != nil {
		p.stop(err)
		close(source.isSubscribed)
		return
	}
	source.subscription = subscription
	p.printRecord(&subscriptionRecord{Type: "subscribed", Topic: source.topic, Position: formatPosition(subscription.StartPosition())})
	close(source.isSubscribed)
	for p.options.checkpoint != "" {
		select {
		case <-time.After(checkpointInterval):
		case <-ctx.Done():
			return
		}
		if err := p.saveCheckpoint(ctx, source, p.getCursor(source)); err != nil && ctx.Err() == nil {
			fmt.Fprintln(p.diagnostics, err)
		}
	}
}

func (p *messagePrinter) getCursor(source *messageSource) client.Cursor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return cmp.Or(source.finalCursor, source.subscription.Cursor())
}

func (p *messagePrinter) saveCheckpoint(ctx context.Context, source *messageSource, cursor client.Cursor) error {
	if err := p.output.Flush(); err != nil {
		return err
	}
	return source.subscription.SaveCheckpointAt(ctx, cursor)
}

func formatPosition(position client.Position) string {
	if position.IsZero() {
		return ""
	}
	return position.String()
}

// printRecord prints only with --json. Flush reports a write error.
func (p *messagePrinter) printRecord(record *subscriptionRecord) {
	if *p.options.json {
		_ = printJSON(p.output, record)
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
		if p.messageCount++; err == nil && p.messageCount == p.options.count {
			err = errCountReached
		}
	} else if gap, isGap := errors.AsType[*client.GapError](err); isGap {
		err = p.printGap(gap)
	}
	if err != nil {
		p.isStopped = true
		p.stop(err)
	}
}

func (p *messagePrinter) printGap(gap *client.GapError) error {
	if !*p.options.json {
		fmt.Fprintln(p.diagnostics, gap)
		return nil
	}
	return printJSON(p.output, &subscriptionRecord{
		Type: "gap", Topic: gap.Topic, Reason: gap.Reason.String(), After: formatPosition(gap.After), Position: formatPosition(gap.Next),
	})
}

func (p *messagePrinter) printMessage(message *client.Message) error {
	switch line := p.line[:0]; {
	case *p.options.json:
		p.line = appendJSONMessage(line, message)
	case p.options.withTopic:
		p.line = append(append(append(line, message.Topic...), ' '), message.Payload...)
	default:
		p.line = append(line, message.Payload...)
	}
	p.line = append(p.line, '\n')
	_, err := p.output.Write(p.line)
	return err
}
