package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/catalog"
)

// recoverTimeout covers the rebuild of the catalog on slow disks.
const recoverTimeout = 2 * adminTimeout

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover {NODE | HOST}...",
		Short: "Declare the replicas of brokers lost, so that their shards accept publishes again",
		Long: `Declare that the unreachable processes of the named brokers, or of the named hosts' brokers, will never return,
after showing what that affects.

Shards that cannot reach a majority without them are re-created: subscribers receive the messages that
survived, then a gap notice. Make sure first that the processes have stopped; one that is only cut off
can go on acknowledging publishes that the new shard will not have.

A broker that restarts with its data directory needs no recovery. With --catalog, the command also
rebuilds a catalog that has lost the majority of its voters or was rolled back; every unreachable broker
must be named, if there is any.`,
		Example: "  hivelane recover broker-1 broker-3 --dry-run\n  hivelane recover broker-1 broker-3 --yes",
	}
	admin, asJSON := addAdminFlags(command), addJSONFlag(command)
	isDryRun := command.Flags().Bool("dry-run", false, "only show what would be affected")
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	rebuildsCatalog := command.Flags().Bool("catalog", false, "also rebuild a lost or rolled-back catalog")
	isForced := command.Flags().Bool("force", false, "restore a backup even if it lacks shards or mixes different times")
	command.Args = func(command *cobra.Command, names []string) error {
		if *rebuildsCatalog {
			return nil
		}
		return cobra.MinimumNArgs(1)(command, names)
	}
	command.RunE = func(command *cobra.Command, names []string) error {
		status, err := fetchStatus(command.Context(), admin)
		if err != nil {
			return err
		}
		if names, err = expandBrokerNames(status, names); err != nil {
			return err
		}
		var result catalog.RecoverResponse
		send := func(dryRun bool) error {
			request := catalog.RecoverRequest{Nodes: names, DryRun: dryRun, Catalog: *rebuildsCatalog, Force: *isForced}
			ctx, cancel := context.WithTimeout(command.Context(), recoverTimeout)
			defer cancel()
			return admin.call(ctx, http.MethodPost, catalog.RecoverPath, request, &result)
		}
		if !*isDryRun && !*isConfirmed {
			if err := send(true); err != nil {
				return err
			}
			printLossImpact(command.ErrOrStderr(), &result)
			if err := askConfirmation(command, irreversibleWarning); err != nil {
				return err
			}
		}
		if err := send(*isDryRun); err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), result)
		}
		if *isDryRun || *isConfirmed {
			printLossImpact(command.OutOrStdout(), &result)
		}
		outcome := "Nothing was changed."
		if result.Applied && len(names) == 0 {
			outcome = "Rebuilt the catalog. Follow the repair with 'hivelane status --wait'."
		} else if result.Applied {
			outcome = "Declared lost. Follow the repair with 'hivelane status --wait'."
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), outcome)
		return err
	}
	return command
}

func printLossImpact(output io.Writer, result *catalog.RecoverResponse) {
	if !result.BackupTime.IsZero() {
		fmt.Fprintf(output, "The backup is of %s.\n", result.BackupTime.Format(time.RFC3339))
	}
	if len(result.Nodes) == 0 {
		fmt.Fprintln(output, "With no broker declared lost:")
	} else {
		fmt.Fprintf(output, "Without the replicas of %s:\n", strings.Join(result.Nodes, ", "))
	}
	fmt.Fprintf(output, "  %d shards keep their majority and lose nothing\n", result.RepairedShardCount)
	if result.IncompleteShardCount > 0 {
		fmt.Fprintf(output, "  %d shards keep their majority, but no reachable replica has copied all stored messages, so they may lose acknowledged ones\n",
			result.IncompleteShardCount)
	}
	fmt.Fprintf(output, "  %d shards are re-created and may lose acknowledged messages; "+
		"%d of them have no surviving replica or saved file\n", result.RecreatedShardCount, result.ErasedShardCount)
	if result.BlockedShardCount > 0 {
		fmt.Fprintf(output, "  %d shards stay unavailable until these brokers return or are named too: %s\n",
			result.BlockedShardCount, strings.Join(result.BlockingNodes, ", "))
	}
	if policies := result.Policies; policies != nil {
		fmt.Fprintf(output, "The catalog keeps %d bans and %d retention rules, the newest that a reachable node has. If none of those nodes ran "+
			"at the last change, check 'hivelane bans' and 'hivelane retention list' afterwards.\n", policies.BanCount, policies.RetentionRuleCount)
	}
}

const irreversibleWarning = "This cannot be undone."

func askConfirmation(command *cobra.Command, warning string) error {
	fmt.Fprint(command.ErrOrStderr(), warning, " Type yes to continue: ")
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // The end of the input is a refusal.
		answers <- strings.TrimSpace(line)
	}()
	select {
	case answer := <-answers:
		if strings.EqualFold(answer, "yes") {
			return nil
		}
	case <-command.Context().Done():
	}
	return errors.New("not confirmed, so nothing was changed; --yes skips the question")
}
