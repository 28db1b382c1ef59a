package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "events",
		Short: "List the recent failures, repairs and other changes of the cluster",
		Long: fmt.Sprintf(`List the last %d changes of the cluster's status, the oldest first. The catalog's voters keep them in memory,
and its leader logs each one as "cluster event".`, control.MaxEventCount),
		Example: "  hivelane events | tail",
		Args:    cobra.NoArgs,
	}
	admin, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := fetchStatus(command.Context(), admin)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSONLines(command.OutOrStdout(), status.Events)
		}
		table := newTableWriter(command.OutOrStdout())
		fmt.Fprintln(table, "TIME\tSEVERITY\tEVENT")
		for _, event := range status.Events {
			fmt.Fprintf(table, "%s\t%s\t%s\n", event.Time.Format(time.RFC3339), cmp.Or(event.Severity, "-"), event.Text)
		}
		return table.Flush()
	}
	return command
}
