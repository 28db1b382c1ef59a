package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
)

// brokerChangeOutput is the JSON result of drain, undrain and remove.
type brokerChangeOutput struct {
	Nodes []string `json:"nodes"`
	State string   `json:"state"`
}

// configureBrokerChange makes command post its arguments to path and then print the state that finish
// returns.
func configureBrokerChange(command *cobra.Command, path string, finish func(admin *adminFlags, names []string) (state string, err error)) *cobra.Command {
	admin, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.Args = cobra.MinimumNArgs(1)
	command.RunE = func(command *cobra.Command, names []string) error {
		status, err := fetchStatus(command.Context(), admin)
		if err != nil {
			return err
		}
		expandNames := expandBrokerNames
		if path == catalog.RemovePath {
			expandNames = expandRemovedNames
		}
		if names, err = expandNames(status, names); err != nil {
			return err
		}
		if err := admin.call(command.Context(), http.MethodPost, path, catalog.NodesRequest{Nodes: names}, nil); err != nil {
			return err
		}
		state, err := finish(admin, names)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), brokerChangeOutput{Nodes: names, State: state})
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", strings.Join(names, ", "), state)
		return err
	}
	return command
}

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain {NODE | HOST}...",
		Short: "Move all replicas away from brokers",
		Long: `Move all replicas away from the named brokers, or from those of the named hosts, and wait until they hold none
and have no vote in the catalog.

A broker stays drained across restarts, until 'hivelane undrain'. Interrupting this command does not
stop the move. A plain restart needs no drain: see 'hivelane safe-to-stop'.`,
		Example: "  hivelane drain broker-4",
	}
	shouldWait := command.Flags().Bool("wait", true, "wait until the brokers hold no replica and no catalog vote")
	timeout := addWaitTimeoutFlag(command)
	return configureBrokerChange(command, catalog.DrainPath, func(admin *adminFlags, names []string) (string, error) {
		if !*shouldWait {
			return control.NodeDraining, nil
		}
		_, err := waitForStatus(command, admin, *timeout, func(status *control.Status) string { return describeUndrained(status, names) })
		return control.NodeDrained, err
	})
}

func describeUndrained(status *control.Status, names []string) string {
	if !status.Catalog.Available {
		return "the catalog has no leader"
	}
	replicaCount := 0
	for _, node := range status.Nodes {
		if slices.Contains(names, node.Name) {
			replicaCount += node.ReplicaCount
		}
	}
	if replicaCount > 0 {
		return fmt.Sprintf("%d replicas remain", replicaCount)
	}
	for _, name := range names {
		if slices.Contains(status.Catalog.Voters, name) {
			return fmt.Sprintf("%s still votes in the catalog, until another broker with a working disk can", name)
		}
	}
	return ""
}

func newUndrainCommand() *cobra.Command {
	return configureBrokerChange(&cobra.Command{
		Use:     "undrain {NODE | HOST}...",
		Short:   "Let drained brokers take their share of the replicas again",
		Example: "  hivelane undrain broker-4 && hivelane status --wait",
	}, catalog.UndrainPath, func(*adminFlags, []string) (string, error) { return "undrained", nil })
}

func newRemoveCommand() *cobra.Command {
	return configureBrokerChange(&cobra.Command{
		Use:   "remove {NODE | HOST}...",
		Short: "Forget nodes that have been stopped permanently",
		Long: `Delete the named brokers from the catalog. Each must be stopped and hold no replica: drain it before
stopping it, or let the cluster rebuild its replicas. A removed broker that starts again joins as a new one.
If it has the last saved state or messages of a shard, restart it, or name it in 'hivelane recover' first.

A gateway that has died stays listed for an hour, unless it is removed too.`,
		Example: "  hivelane remove broker-4",
	}, catalog.RemovePath, func(*adminFlags, []string) (string, error) { return "removed", nil })
}
