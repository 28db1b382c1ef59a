package main

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/wire"
)

// groupFlags are the flags of sub for a consumer group.
type groupFlags struct {
	name            string
	timeout         time.Duration
	maxAttemptCount int
}

func (f *groupFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.name, "group", "", "share the filter's topics with the other members of the consumer group `NAME`; a new group starts at the oldest message")
	flags.DurationVar(&f.timeout, "group-timeout", wire.DefaultGroupTimeout, "give this member's topics to others if one batch takes longer than `DURATION`")
	flags.IntVar(&f.maxAttemptCount, "max-attempts", wire.DefaultMaxAttemptCount, "publish a message to dead-letter/NAME after `N` failed attempts")
	for _, other := range []string{"after", "earliest", "latest", "checkpoint", "partition"} {
		command.MarkFlagsMutuallyExclusive("group", other)
	}
}

func (f *groupFlags) listOptions() []client.GroupOption {
	return []client.GroupOption{client.WithGroupTimeout(f.timeout), client.WithMaxAttempts(f.maxAttemptCount)}
}

func (f *groupFlags) validate(flags *pflag.FlagSet, filters []string) error {
	switch {
	case !flags.Changed("group") && (flags.Changed("group-timeout") || flags.Changed("max-attempts")):
		return newUsageError("--group-timeout and --max-attempts need --group")
	case !flags.Changed("group"):
		return nil
	case len(filters) != 1:
		return newUsageError("--group has %d filters, expected 1", len(filters))
	}
	if err := client.ValidateGroupOptions(filters[0], f.name, f.listOptions()...); err != nil {
		return newUsageError("--group: %w", err)
	}
	return nil
}

// runGroup acknowledges each batch once the command of --exec has succeeded, or else once stdout has taken it.
func (o *subOptions) runGroup(ctx context.Context, command *cobra.Command, stop context.CancelCauseFunc, conn *client.Conn, pattern string) error {
	member, err := conn.JoinGroup(ctx, pattern, o.group.name, o.group.listOptions()...)
	if err != nil {
		stop(err)
		return nil
	}
	defer member.Close()
	output, diagnostics := command.OutOrStdout(), command.ErrOrStderr()
	if *o.json {
		if err := printJSON(output, &subscriptionRecord{Type: "subscribed", Topic: pattern}); err != nil {
			return err
		}
	}
	batchSize := int(o.batchSize)
	if o.count > 0 {
		// A batch is acknowledged as a whole, so it must not pass the count.
		batchSize = 1
	}
	var lines bytes.Buffer
	var handledCount int64
	return member.ConsumeBatches(ctx, batchSize, func(messages []client.GroupMessage, gap *client.GapError) (err error) {
		lines.Reset()
		if gap != nil {
			_ = o.printGap(&lines, diagnostics, gap) // A Buffer does not fail.
		}
		for index := range messages {
			lines.Write(o.appendGroupLine(lines.AvailableBuffer(), &messages[index]))
		}
		if o.exec == "" {
			_, err = output.Write(lines.Bytes())
		} else if lines.Len() > 0 {
			err = runShellCommand(o.exec, lines.Bytes(), output, diagnostics)
		}
		if err != nil {
			return fmt.Errorf("%w, so a batch of %d messages from %q is not acknowledged", err, len(messages), pattern)
		}
		handledCount += int64(len(messages))
		if o.count > 0 && handledCount == o.count {
			stop(errCountReached)
		}
		return nil
	})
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
