package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

func newCheckpointCommand() *cobra.Command {
	command := &cobra.Command{Use: "checkpoint", Short: "Delete the checkpoint of a filter", Args: cobra.NoArgs}
	command.RunE = func(*cobra.Command, []string) error { return newUsageError("expected the subcommand delete") }
	command.AddCommand(newCheckpointDeleteCommand())
	return command
}

func newCheckpointDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete FILTER NAME...",
		Short: "Delete checkpoints of the token's subject",
		Long: `Delete the checkpoints NAME... of FILTER that belong to the token's subject, for all partitions. Deleting one
that does not exist succeeds. Stop its subscribers first, since they would save it again.`,
		Example: `  hivelane checkpoint delete 'city/7/+/location' dispatch`,
		Args:    cobra.MinimumNArgs(2),
	}
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait for all shards, for each name")
	server := addServerFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		pattern, names := arguments[0], arguments[1:]
		if err := filter.Validate(pattern); err != nil {
			return usageError{err}
		}
		for _, name := range names {
			if err := wire.ValidateCheckpointName(name); err != nil {
				return usageError{err}
			}
		}
		if *timeout <= 0 {
			return newUsageError("--timeout is %s, expected a positive duration", *timeout)
		}
		conn, err := server.connect(command, min(*timeout, subConnectTimeout))
		if err != nil {
			return err
		}
		defer conn.Close()
		for _, name := range names {
			ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout, fmt.Errorf("not every shard answered within --timeout %s", *timeout))
			err := conn.DeleteCheckpoint(ctx, pattern, name)
			cancel()
			if err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
