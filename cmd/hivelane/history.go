package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

type historyOptions struct {
	server       *serverFlags
	json         *bool
	timeout      time.Duration
	after, since string
	limit        int
}

func newHistoryCommand() *cobra.Command {
	var options historyOptions
	command := &cobra.Command{
		Use:   "history TOPIC",
		Short: "Print the stored messages of one topic, and exit",
		Long: `Print the payloads that TOPIC stores, oldest first, up to the last publish that was acknowledged
before. Messages that are missing after the start are reported as gaps, on stderr without --json.

Older messages than the retention window are gone without a notice. With --json, the last line has
the window's start, and the position from which --after continues.`,
		Example: `  hivelane history trip/42
  hivelane history trip/42 --since 5m --limit 100 --json`,
		Args: cobra.ExactArgs(1),
		RunE: options.run,
	}
	flags := command.Flags()
	flags.StringVar(&options.after, "after", "", "start after `POSITION`")
	flags.StringVar(&options.since, "since", "", "start at `TIME`, in RFC 3339 or as an age such as 5m")
	flags.IntVar(&options.limit, "limit", 0, "print only the first `N` messages")
	flags.DurationVar(&options.timeout, "timeout", 10*time.Second,
		"how long to wait for a connection, and for each message")
	options.json, options.server = addJSONFlag(command), addServerFlags(command)
	return command
}

func (o *historyOptions) buildOptions(command *cobra.Command) (options []client.HistoryOption, _ error) {
	if command.Flags().Changed("after") {
		after, err := client.ParsePosition(o.after)
		if err != nil {
			return nil, newUsageError("--after: %w", err)
		}
		options = append(options, client.WithAfter(after))
	}
	if command.Flags().Changed("since") {
		since, err := subscription.ParseSince(o.since, time.Now())
		if err != nil {
			return nil, newUsageError("--since: %w", err)
		}
		options = append(options, client.WithSince(since))
	}
	if command.Flags().Changed("limit") {
		if o.limit < 1 {
			return nil, newUsageError("--limit is %d, expected at least 1", o.limit)
		}
		options = append(options, client.WithLimit(o.limit))
	}
	if o.timeout <= 0 {
		return nil, newUsageError("--timeout is %s, expected a positive duration", o.timeout)
	}
	return options, nil
}

func (o *historyOptions) run(command *cobra.Command, arguments []string) error {
	topic := arguments[0]
	if err := wire.ValidateTopic([]byte(topic)); err != nil {
		return newUsageError("%w", err)
	}
	options, err := o.buildOptions(command)
	if err != nil {
		return err
	}
	conn, err := o.server.connect(command, o.timeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	stall := time.AfterFunc(o.timeout, func() { cancel(fmt.Errorf("no answer within --timeout %s", o.timeout)) })
	defer stall.Stop()
	history, err := conn.ReadHistory(ctx, topic, options...)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
	for message, err := range history.ReceiveMessages(ctx) {
		// A wait for stdout is no silence of the cluster.
		stall.Stop()
		if err = o.printItem(command, output, &message, err); err != nil {
			_ = output.Flush() // The first error is the one to report.
			return fmt.Errorf("the history is incomplete: %w", err)
		}
		stall.Reset(o.timeout)
	}
	if *o.json {
		// Flush reports a write error.
		_ = printNotice(output, jsonline.NewEnd(topic, history.Position(), history.Head, history.WindowStart))
	}
	return output.Flush()
}

func (o *historyOptions) printItem(
	command *cobra.Command, output *bufio.Writer, message *client.Message, err error,
) error {
	switch gap, isGap := errors.AsType[*client.GapError](err); {
	case isGap && *o.json:
		err = printNotice(output, convertGap(gap))
	case isGap:
		_, err = fmt.Fprintln(command.ErrOrStderr(), gap)
	case err != nil:
	case *o.json:
		_, err = output.Write(append(appendJSONMessage(output.AvailableBuffer(), message), '\n'))
	default:
		_, err = output.Write(append(append(output.AvailableBuffer(), message.Payload...), '\n'))
	}
	return err
}
