package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/wire/filter"
)

type retainedOptions struct {
	server  *serverFlags
	json    *bool
	timeout time.Duration
}

func newRetainedCommand() *cobra.Command {
	var options retainedOptions
	command := &cobra.Command{
		Use:   "retained FILTER",
		Short: "Print the current retained messages of a filter",
		Long: `Print the retained message of each topic that matches FILTER, in order of topic name, and exit.
Each line has the topic, a space and the payload. If a shard does not answer in time, it prints
nothing and fails. If a message is from before a loss of its shard, and so possibly stale, or if a loss
within 7 days may have taken one, it prints all of them and then fails.`,
		Example: `  hivelane retained 'city/7/driver/+/status'`,
		Args:    cobra.ExactArgs(1),
		RunE:    options.run,
	}
	command.Flags().DurationVar(&options.timeout, "timeout", time.Minute, "how long to wait for all shards")
	options.json, options.server = addJSONFlag(command), addServerFlags(command)
	return command
}

func (o *retainedOptions) run(command *cobra.Command, arguments []string) error {
	if err := filter.Validate(arguments[0]); err != nil {
		return newUsageError("%w", err)
	}
	if o.timeout <= 0 {
		return newUsageError("--timeout is %s, expected a positive duration", o.timeout)
	}
	conn, err := o.server.connect(command, min(o.timeout, subConnectTimeout))
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeoutCause(command.Context(), o.timeout, fmt.Errorf("not every shard answered within --timeout %s", o.timeout))
	defer cancel()
	messages, err := conn.ReadRetained(ctx, arguments[0])
	output := bufio.NewWriter(command.OutOrStdout())
	for index := range messages {
		line, message := output.AvailableBuffer(), &messages[index]
		if *o.json {
			line = appendJSONMessage(line, message)
		} else {
			line = append(append(append(line, message.Topic...), ' '), message.Payload...)
		}
		// Flush reports a write error.
		_, _ = output.Write(append(line, '\n'))
	}
	return errors.Join(err, output.Flush())
}
