package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/node/admin"
)

const (
	// shutdownTimeout limits the command. The node gives up earlier if the saves make no progress.
	shutdownTimeout = 2 * time.Hour
	// hostExitTimeout is the wait for a host that never exits, as with --wait-after-shutdown.
	hostExitTimeout      = 4 * admin.ExitLinger
	hostExitPollInterval = 50 * time.Millisecond
)

func newShutdownCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "shutdown",
		Short: "Save everything and stop the whole cluster",
		Long: `Stop every node so that the next start loses nothing. The command checks the brokers' disks and memory,
disconnects the clients, saves all messages and state, and then makes each node exit with 0.

It cannot be cancelled once the clients are disconnected. It goes on if you interrupt the command.
If it fails, repeat it.`,
		Example: "  hivelane shutdown --dry-run\n  hivelane shutdown --yes",
		Args:    cobra.NoArgs,
	}
	flags, asJSON := addAdminFlags(command), addJSONFlag(command)
	isDryRun := command.Flags().Bool("dry-run", false, "only check that the cluster can be saved")
	isForced := command.Flags().Bool("force", false, "continue although brokers would be full after the start")
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var report admin.ShutdownReport
		send := func(dryRun bool) error {
			ctx, cancel := context.WithTimeout(command.Context(), shutdownTimeout)
			defer cancel()
			report = admin.ShutdownReport{}
			request := admin.ShutdownRequest{DryRun: dryRun, Force: *isForced}
			return flags.call(ctx, http.MethodPost, admin.ShutdownPath, request, &report)
		}
		if err := send(true); err != nil {
			return err
		}
		printShutdownPlan(command.ErrOrStderr(), &report)
		outcome := "Nothing was changed."
		if !*isDryRun {
			if !*isConfirmed {
				if err := askConfirmation(command, "Once begun, the shutdown cannot be cancelled."); err != nil {
					return err
				}
			}
			if err := send(false); command.Context().Err() != nil {
				return errors.New("interrupted, but the shutdown goes on; if nodes still run afterwards, repeat the command")
			} else if err != nil {
				return err
			}
			printShutdownWarnings(command.ErrOrStderr(), &report)
			waitForHostExit(command.Context(), flags)
			outcome = "The cluster is shut down. To resume, start its nodes as usual."
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), report)
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), outcome)
		return err
	}
	return command
}

// waitForHostExit waits until --admin no longer answers. The host that runs the shutdown exits only after its answer,
// and until then a service manager would ignore a request to start it.
func waitForHostExit(ctx context.Context, flags *adminFlags) {
	ctx, cancel := context.WithTimeout(ctx, hostExitTimeout)
	defer cancel()
	for isAnswering := true; isAnswering; {
		err := flags.call(ctx, http.MethodGet, "/healthz", nil, nil)
		_, isErrorAnswer := errors.AsType[*adminError](err)
		// The last interval covers the time between the close of the port and the exit of the process.
		isAnswering = wakeup.Wait(ctx, hostExitPollInterval, nil) && (err == nil || isErrorAnswer)
	}
}

func printShutdownPlan(output io.Writer, report *admin.ShutdownReport) {
	fmt.Fprintf(output, "This disconnects every client, writes about %s and stops %d nodes.\n",
		humanize.IBytes(uint64(report.NeededBytes)), report.NodeCount)
	if report.StartPercent > 0 {
		fmt.Fprintf(output, "After the start, the fullest broker uses about %d%% of its --memory-limit.\n",
			report.StartPercent)
	}
	if names := report.FullBrokers; len(names) > 0 {
		fmt.Fprintf(output, "Warning: without a higher limit, %s will refuse every publish until messages expire.\n",
			problem.FormatNames(names))
	}
	if names := report.SaveOffBrokers; len(names) > 0 {
		fmt.Fprintf(output, "Warning: nothing is saved on %s (--save off), so every message and all state that no other "+
			"broker has are lost.\n", problem.FormatNames(names))
	}
}

func printShutdownWarnings(output io.Writer, report *admin.ShutdownReport) {
	if names := report.UnsavedBrokers; len(names) > 0 {
		fmt.Fprintf(output, "Warning: the save is incomplete on %s, so their shards have fewer copies.\n",
			problem.FormatNames(names))
	}
	if names := report.UnsealedBrokers; len(names) > 0 {
		fmt.Fprintf(output, "Warning: the last writes are not confirmed on %s, so the next start there may not notice "+
			"a missing file or too low a --memory-limit.\n", problem.FormatNames(names))
	}
	if names := report.UnreachableNodes; len(names) > 0 {
		fmt.Fprintf(output, "Warning: no answer from %s. Stop them if they still run.\n", problem.FormatNames(names))
	}
}
