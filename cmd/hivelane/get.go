package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/wire"
)

type getOptions struct {
	server  *serverFlags
	json    *bool
	timeout time.Duration
}

func newGetCommand() *cobra.Command {
	var options getOptions
	command := &cobra.Command{
		Use:   "get TOPIC",
		Short: "Print the current retained message of one topic",
		Long: `Print the payload of the retained message of TOPIC. It includes every publish that was acknowledged
before. With --json, the line also has the position that 'pub --if-retained' takes.

The exit code is 3 if the topic has no retained message, and the error says whether a loss of its shard
may have taken one. If the message is from before a loss, and so possibly stale, the command prints it
and then fails.`,
		Example: `  hivelane get trip/42/state --json`,
		Args:    cobra.ExactArgs(1),
		RunE:    options.run,
	}
	command.Flags().DurationVar(&options.timeout, "timeout", 10*time.Second,
		"how long to wait for a connection, and for the answer")
	options.json, options.server = addJSONFlag(command), addServerFlags(command)
	return command
}

func (o *getOptions) run(command *cobra.Command, arguments []string) error {
	if err := wire.ValidateTopic([]byte(arguments[0])); err != nil {
		return newUsageError("%w", err)
	}
	if o.timeout <= 0 {
		return newUsageError("--timeout is %s, expected a positive duration", o.timeout)
	}
	conn, err := o.server.connect(command, o.timeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	timeoutErr := fmt.Errorf("no answer within --timeout %s", o.timeout)
	ctx, cancel := context.WithTimeoutCause(command.Context(), o.timeout, timeoutErr)
	defer cancel()
	message, err := conn.GetRetained(ctx, arguments[0])
	if err != nil {
		return err
	}
	line := message.Payload
	if *o.json {
		line = appendJSONMessage(nil, &message)
	}
	if _, err = command.OutOrStdout().Write(append(line, '\n')); err == nil && message.IsPossiblyStale {
		return errors.New("the message precedes a loss of its shard, and may have been replaced or removed")
	}
	return err
}
