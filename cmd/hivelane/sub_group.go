package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

// groupFlags are the flags of sub for a consumer group.
type groupFlags struct {
	name            string
	timeout         time.Duration
	maxAttemptCount int
	concurrency     int
}

func (f *groupFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.name, "group", "", "share the filter's topics with the other members of the consumer group `NAME`; a new group starts at the oldest message")
	flags.DurationVar(&f.timeout, "group-timeout", wire.DefaultGroupTimeout,
		"kill a group's command and repeat its batch if it takes longer than `DURATION`")
	flags.IntVar(&f.maxAttemptCount, "max-attempts", wire.DefaultMaxAttemptCount,
		"publish a message to dead-letter/NAME/TOPIC after `N` failed attempts, if other messages succeed")
	flags.IntVar(&f.concurrency, "concurrency", 1,
		"run up to `N` commands of a group's member at a time, each with other topics")
	for _, other := range []string{"after", "earliest", "latest", "checkpoint", "partition"} {
		command.MarkFlagsMutuallyExclusive("group", other)
	}
}

func (f *groupFlags) listOptions() []client.GroupOption {
	return []client.GroupOption{
		client.WithGroupTimeout(f.timeout), client.WithMaxAttempts(f.maxAttemptCount), client.WithConcurrency(f.concurrency),
	}
}

func (f *groupFlags) validate(flags *pflag.FlagSet, filters []string) error {
	switch {
	case !flags.Changed("group") && slices.ContainsFunc([]string{"group-timeout", "max-attempts", "concurrency"}, flags.Changed):
		return newUsageError("--group-timeout, --max-attempts and --concurrency need --group")
	case !flags.Changed("group"):
		return nil
	case !flags.Changed("exec"):
		return newMissingExecError("--group")
	case len(filters) != 1:
		return newUsageError("--group has %d filters, expected 1", len(filters))
	}
	if err := client.ValidateGroupOptions(filters[0], f.name, f.listOptions()...); err != nil {
		return newUsageError("--group: %w", err)
	}
	return nil
}

// runGroup acknowledges each batch once the command of --exec has succeeded.
func (o *subOptions) runGroup(ctx context.Context, command *cobra.Command, stop context.CancelCauseFunc, conn *client.Conn, pattern string) error {
	options := o.group.listOptions()
	if o.count > 0 {
		options = append(options, client.WithMessageLimit(o.count))
	}
	member, err := conn.JoinGroup(ctx, pattern, o.group.name, options...)
	if err != nil {
		stop(err)
		return nil
	}
	defer member.Close()
	output, diagnostics := synchronizeWriter(command.OutOrStdout()), synchronizeWriter(command.ErrOrStderr())
	if *o.json {
		if err := printNotice(output, jsonline.NewSubscribed(pattern, client.Position{})); err != nil {
			return err
		}
	}
	return member.ConsumeBatches(ctx, int(o.batchSize), func(messages []client.GroupMessage, gap *client.GapError) error {
		var lines bytes.Buffer
		if gap != nil {
			_ = o.printGap(&lines, diagnostics, gap) // A Buffer does not fail.
		}
		for index := range messages {
			lines.Write(o.appendGroupLine(lines.AvailableBuffer(), &messages[index]))
		}
		if lines.Len() == 0 {
			return nil
		}
		err := o.runShellCommand(lines.Bytes(), output, diagnostics, o.group.timeout)
		if errors.Is(err, errCommandTimedOut) {
			fmt.Fprintf(diagnostics, "--exec: killed after --group-timeout %v, so %d messages are repeated\n",
				o.group.timeout, len(messages))
			return client.RetryAfter(0)
		}
		if errors.Is(err, errRetryRequested) {
			return client.RetryAfter(0)
		}
		if err != nil {
			return fmt.Errorf("%w, so a batch of %d messages from %q is not acknowledged", err, len(messages), pattern)
		}
		return nil
	})
}

// synchronizedWriter lets concurrent commands share a writer.
type synchronizedWriter struct {
	// mutex guards writer.
	mutex  sync.Mutex
	writer io.Writer
}

// synchronizeWriter returns a file unchanged, so that commands inherit its descriptor.
func synchronizeWriter(writer io.Writer) io.Writer {
	if _, isFile := writer.(*os.File); isFile {
		return writer
	}
	return &synchronizedWriter{writer: writer}
}

func (w *synchronizedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.writer.Write(data)
}

// appendGroupLine adds the group's fields to a JSON line.
func (o *subOptions) appendGroupLine(buffer []byte, message *client.GroupMessage) []byte {
	buffer = o.appendLine(buffer, &message.Message)
	if !*o.json {
		return buffer
	}
	buffer = strconv.AppendInt(append(bytes.TrimSuffix(buffer, []byte("}\n")), `,"attempt":`...), int64(message.Attempt), 10)
	buffer = strconv.AppendInt(append(buffer, `,"shard":`...), int64(message.Shard), 10)
	return append(wire.AppendPositionText(append(buffer, `,"fencing_token":"`...), message.FencingToken), "\"}\n"...)
}
