package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/node/admin"
)

func newGroupsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "groups [NAME]",
		Short: "List the members of consumer groups, and their lag",
		Long: `List the connected members of all consumer groups, or of those with NAME.

LAG is the age of the oldest unacknowledged message that the member's gateway has read. BEHIND is the size of
its shards' messages after its cursors, including those that the filter does not match.`,
		Example: "  hivelane groups dispatch --json",
		Args:    cobra.MaximumNArgs(1),
	}
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var list admin.ClientList
		if err := adminFlags.call(command.Context(), http.MethodPost, admin.GroupsPath, admin.GroupsRequest{}, &list); err != nil {
			return err
		}
		members := slices.DeleteFunc(list.Members, func(m group.MemberInfo) bool { return len(arguments) > 0 && m.Group != arguments[0] })
		slices.SortFunc(members, func(a, b group.MemberInfo) int {
			return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Filter, b.Filter), cmp.Compare(a.Member, b.Member))
		})
		return cmp.Or(printMembers(command.OutOrStdout(), members, *asJSON), checkGatewaysAnswered(&list))
	}
	return command
}

func printMembers(output io.Writer, members []group.MemberInfo, asJSON bool) error {
	if asJSON {
		for _, member := range members {
			if err := printJSON(output, member); err != nil {
				return err
			}
		}
		return nil
	}
	table := newTableWriter(output)
	fmt.Fprintln(table, "GROUP\tFILTER\tMEMBER\tGATEWAY\tSHARDS\tACKNOWLEDGED\tIN FLIGHT\tLAG\tBEHIND")
	for _, m := range members {
		// Clients choose the names, so control characters must not reach the terminal.
		fmt.Fprintf(table, "%q\t%q\t%q\t%s\t%d\t%d\t%d\t%s\t%s\n", m.Group, m.Filter, m.Member, m.Gateway, m.ShardCount, m.AcknowledgedCount,
			m.InFlightCount, time.Duration(m.LagMillis)*time.Millisecond, humanize.IBytes(m.LagBytes))
	}
	return table.Flush()
}
