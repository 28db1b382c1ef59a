package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/node/admin"
)

// storageTimeout limits a call that visits every shard. The node gives up earlier if it makes no progress.
const storageTimeout = 10 * time.Minute

func newPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "purge FILTER",
		Short: "Remove the messages of the matching topics and free their memory",
		Long: `Remove the stored and the retained messages of the topics that match FILTER, on every replica, with their
dead letters and the notifications of those. This cannot be undone. A subscriber that had not received them
gets a gap with the reason "purged". Pending MQTT wills on those topics are cancelled, and their clients are
disconnected so that they can store new ones. Later publishes are stored as usual, so stop a runaway client
first. The command first shows how much it would remove, and asks for confirmation. It fails unless every
broker that holds the messages has confirmed their removal.`,
		Example: "  hivelane purge 'driver/4711/#'\n  hivelane purge 'driver/4711/#' --yes",
		Args:    cobra.ExactArgs(1),
	}
	flags, asJSON := addAdminFlags(command), addJSONFlag(command)
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := admin.PurgeRequest{Filter: arguments[0]}
		if err := request.Validate(); err != nil {
			return usageError{err}
		}
		if !*isConfirmed {
			if err := confirmPurge(command, flags, request.Filter); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(command.Context(), storageTimeout)
		defer cancel()
		var report admin.PurgeReport
		if err := flags.call(ctx, http.MethodPost, admin.PurgePath, request, &report); err != nil {
			return err
		}
		if report.NotificationWarning != "" {
			fmt.Fprintf(command.ErrOrStderr(), "Any notifications of these topics' dead letters remain, since %s.\n"+
				"To remove them, purge a filter below \"dead-letter/\".\n", report.NotificationWarning)
		}
		var err error
		unconfirmed := checkPurgeConfirmation(&report)
		if *asJSON {
			err = printJSON(command.OutOrStdout(), report)
		} else if unconfirmed == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Purged %q: about %s per replica.\n",
				report.Filter, humanize.IBytes(uint64(report.PurgedBytes)))
		}
		return cmp.Or(unconfirmed, err)
	}
	return command
}

// checkPurgeConfirmation returns an error if a replica can still serve the purged messages.
func checkPurgeConfirmation(report *admin.PurgeReport) error {
	if report.RecordError != "" {
		return fmt.Errorf("the purge has freed the memory, but a replica that has missed it can serve the messages; "+
			"repeat the command later, since the catalog has not recorded it: %s", report.RecordError)
	}
	if names := report.UnconfirmedBrokers; len(names) > 0 {
		return fmt.Errorf("the purge has no confirmation from %s, which can serve the messages until the catalog "+
			"is reachable from there; the other brokers have removed them", problem.FormatNames(names))
	}
	return nil
}

func confirmPurge(command *cobra.Command, flags *adminFlags, filter string) error {
	ctx, cancel := context.WithTimeout(command.Context(), storageTimeout)
	defer cancel()
	var usage admin.Usage
	if err := flags.call(ctx, http.MethodPost, admin.UsagePath, admin.UsageRequest{Filter: filter, Depth: 1}, &usage); err != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "This removes every stored and retained message of %q.\n"+
		"That is about %s per replica, from one sample per 8 KiB in %d of the %d shards.\n"+
		"MQTT clients with a will on these topics lose that will and are disconnected.\n",
		filter, humanize.IBytes(uint64(usage.Total.MessageBytes+usage.Total.RetainedBytes)), usage.SampledShardCount, usage.ShardCount)
	return askConfirmation(command, irreversibleWarning)
}
