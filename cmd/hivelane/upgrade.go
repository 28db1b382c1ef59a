package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/wire"
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Show the nodes' versions, or finalize a rolling upgrade",
		Long: `Restart the nodes one at a time with the new release, then finalize.

Until then the cluster keeps the previous release's formats and behavior, and any node can be rolled
back. --admin must name a node that runs the new release.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newUpgradeStatusCommand(), newUpgradeFinalizeCommand())
	return command
}

func newUpgradeStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show each node's version and what prevents finalizing", Args: cobra.NoArgs}
	admin, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := fetchUpgradeStatus(command.Context(), admin)
		if err != nil {
			return err
		}
		return printUpgradeStatus(command.OutOrStdout(), status, *asJSON)
	}
	return command
}

func newUpgradeFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Enable the new release's formats; no rollback is possible afterwards",
		Long: `Enable the new release's formats and behavior, and wait until every replica uses them.

The command refuses while any node runs the previous release or any broker is unreachable. It cannot be
undone: the cluster refuses the previous release afterwards. Repeating it is harmless.`,
		Args: cobra.NoArgs,
	}
	admin, asJSON := addAdminFlags(command), addJSONFlag(command)
	timeout := addWaitTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := fetchUpgradeStatus(command.Context(), admin)
		if err != nil {
			return err
		}
		if err := admin.call(command.Context(), http.MethodPost, catalog.FinalizePath, struct{}{}, nil); err != nil {
			return err
		}
		err = waitUntilMet(command, *timeout, func(ctx context.Context) (reason string, err error) {
			if status, err = fetchUpgradeStatus(ctx, admin); err != nil {
				return describeCallError(err)
			}
			if !status.Finalized || status.PendingReplicaCount > 0 {
				return fmt.Sprintf("the cluster is finalized, and %d replicas have yet to switch", status.PendingReplicaCount), nil
			}
			return "", nil
		})
		if err != nil {
			return err
		}
		return printUpgradeStatus(command.OutOrStdout(), status, *asJSON)
	}
	return command
}

// fetchUpgradeStatus refuses the answer of a node of the previous release, which calls the cluster finalized
// because it knows no later version.
func fetchUpgradeStatus(ctx context.Context, admin *adminFlags) (*catalog.UpgradeStatus, error) {
	status := new(catalog.UpgradeStatus)
	if err := admin.call(ctx, http.MethodGet, catalog.UpgradePath, nil, status); err != nil {
		return nil, err
	}
	if status.TargetVersion < wire.PeerProtocolVersion {
		return nil, fmt.Errorf("the node runs the previous release, and the cluster uses version %d; set --admin to an upgraded one",
			status.FinalizedVersion)
	}
	return status, nil
}

func printUpgradeStatus(output io.Writer, status *catalog.UpgradeStatus, asJSON bool) error {
	if asJSON {
		return printJSON(output, status)
	}
	switch {
	case status.Finalized && status.PendingReplicaCount > 0:
		fmt.Fprintf(output, "The cluster is finalized at version %d; %d replicas have yet to switch.\n", status.FinalizedVersion, status.PendingReplicaCount)
	case status.Finalized:
		fmt.Fprintf(output, "The cluster is finalized at version %d.\n", status.FinalizedVersion)
	case len(status.Blockers) == 0:
		fmt.Fprintf(output, "The cluster uses version %d. Every node supports version %d: run `hivelane upgrade finalize`.\n", status.FinalizedVersion, status.TargetVersion)
	default:
		fmt.Fprintf(output, "The cluster uses version %d and cannot be finalized at version %d yet.\n", status.FinalizedVersion, status.TargetVersion)
	}
	for _, blocker := range status.Blockers {
		fmt.Fprintf(output, "Blocker: %s\n", blocker)
	}
	table := newTableWriter(output)
	fmt.Fprintln(table, "\nNAME\tROLES\tSTATE\tVERSION")
	for _, node := range status.Nodes {
		version := "unknown"
		if node.Version != 0 {
			version = strconv.Itoa(node.Version)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", node.Name, strings.Join(node.Roles, ","), node.State, version)
	}
	return table.Flush()
}
