package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/node/admin"
)

// storageTimeout limits a call that visits every shard. The node gives up earlier if it makes no progress.
const storageTimeout = 10 * time.Minute

func newPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "purge FILTER",
		Short: "Remove the messages of the matching topics and free their memory",
		Long: `Remove the stored and the retained messages of the topics that match FILTER, on every replica. This cannot
be undone. A subscriber that had not received them gets a gap with the reason "purged". Later publishes are
stored as usual, so stop a runaway client first. 'hivelane usage FILTER' shows what would be removed.`,
		Example: "  hivelane purge 'driver/4711/#'",
		Args:    cobra.ExactArgs(1),
	}
	flags, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := admin.PurgeRequest{Filter: arguments[0]}
		if err := request.Validate(); err != nil {
			return usageError{err}
		}
		ctx, cancel := context.WithTimeout(command.Context(), storageTimeout)
		defer cancel()
		var report admin.PurgeReport
		if err := flags.call(ctx, http.MethodPost, admin.PurgePath, request, &report); err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), report)
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Purged %q: about %s per replica.\n", report.Filter, humanize.IBytes(uint64(report.PurgedBytes)))
		return err
	}
	return command
}
