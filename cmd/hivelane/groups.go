package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/node/admin"
)

// consumerRow is a group or a checkpoint with its connected members.
type consumerRow struct {
	admin.Consumer
	MemberCount int `json:"member_count"`
	// AcknowledgedCount is the sum over the connected members.
	AcknowledgedCount uint64 `json:"acknowledged_count"`
	members           []memberRow
}

type memberRow struct {
	Type string `json:"type"`
	group.MemberInfo
}

// consumerOrders has the values of --sort. The rows are in order of name before.
var consumerOrders = map[string]func(a, b *consumerRow) int{
	"name":         func(a, b *consumerRow) int { return cmp.Compare(a.Name, b.Name) },
	"lag":          func(a, b *consumerRow) int { return cmp.Compare(b.LagMillis, a.LagMillis) },
	"acknowledged": func(a, b *consumerRow) int { return cmp.Compare(b.AcknowledgedCount, a.AcknowledgedCount) },
	"pending":      func(a, b *consumerRow) int { return cmp.Compare(b.PendingCount, a.PendingCount) },
	"dead-letters": func(a, b *consumerRow) int { return cmp.Compare(b.DeadLetterCount, a.DeadLetterCount) },
}

func newGroupsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "groups [NAME]",
		Short: "List consumer groups and checkpoints, with their lag and dead letters",
		Long: `List all consumer groups and checkpoints, or those with NAME or with that ID, and then the connected members.

PENDING counts the matching messages after the committed position, and LAG is the age of the oldest. WINDOW is that
age as a part of its retention window: at 100%, messages expire before they are handled. A member's BEHIND is the size
of its shards' messages after its cursors, including those that the filter does not match.`,
		Example: "  hivelane groups --sort lag\n  hivelane groups dispatch --json",
		Args:    cobra.MaximumNArgs(1),
	}
	order := command.Flags().String("sort", "name", "order by `KEY`: name, or the highest lag, pending, acknowledged or dead-letters first")
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		compareRows := consumerOrders[*order]
		if compareRows == nil {
			return newUsageError("--sort is %q, expected name, lag, pending, acknowledged or dead-letters", *order)
		}
		var request admin.ConsumersRequest
		if len(arguments) > 0 {
			request.Name = arguments[0]
		}
		var connected admin.ClientList
		if err := adminFlags.call(command.Context(), http.MethodPost, admin.GroupsPath, admin.GroupsRequest{}, &connected); err != nil {
			return err
		}
		// The members are printed even if the brokers cannot be asked.
		var stored admin.ConsumerList
		storedErr := adminFlags.call(command.Context(), http.MethodPost, admin.ConsumersPath, request, &stored)
		rows, printRows := buildConsumerRows(stored.Consumers, connected.Members, request.Name), printConsumerTables
		slices.SortStableFunc(rows, compareRows)
		if *asJSON {
			printRows = printConsumerLines
		}
		return cmp.Or(printRows(command.OutOrStdout(), rows), storedErr, stored.CheckComplete(), checkGatewaysAnswered(&connected))
	}
	return command
}

// buildConsumerRows adds a row for a group with the selected name that has members and is missing from consumers.
func buildConsumerRows(consumers []admin.Consumer, members []group.MemberInfo, selectedName string) (rows []*consumerRow) {
	byID := make(map[string]*consumerRow)
	addRow := func(consumer admin.Consumer) {
		byID[consumer.ID] = &consumerRow{Consumer: consumer}
		rows = append(rows, byID[consumer.ID])
	}
	for _, consumer := range consumers {
		addRow(consumer)
	}
	slices.SortFunc(members, func(a, b group.MemberInfo) int { return cmp.Compare(a.Member, b.Member) })
	for _, member := range members {
		id := group.ComputeID(member.Filter, member.Group)
		if byID[id] == nil && (selectedName == "" || selectedName == member.Group) {
			addRow(admin.Consumer{Type: admin.ConsumerGroup, ID: id})
		}
		if row := byID[id]; row != nil {
			row.members = append(row.members, memberRow{Type: "member", MemberInfo: member})
			row.MemberCount++
			row.AcknowledgedCount += member.AcknowledgedCount
		}
	}
	return rows
}

// buildConsumerLine has null for the figures that the table shows as "?".
func buildConsumerLine(row consumerRow) any {
	row.CursorShards = admin.ShardProgression{}
	if row.Filter != "" {
		return row
	}
	return struct {
		consumerRow
		PendingCount    any `json:"pending_count"`
		LagMillis       any `json:"lag_ms"`
		WindowRatio     any `json:"window_ratio"`
		DeadLetterCount any `json:"dead_letter_count"`
	}{consumerRow: row}
}

func printConsumerLines(output io.Writer, rows []*consumerRow) (err error) {
	for _, row := range rows {
		err = cmp.Or(err, printJSON(output, buildConsumerLine(*row)))
		for _, member := range row.members {
			err = cmp.Or(err, printJSON(output, member))
		}
	}
	return err
}

// printConsumerTables quotes what clients have chosen, so that no control character reaches the terminal.
func printConsumerTables(output io.Writer, rows []*consumerRow) error {
	var members []memberRow
	table := newTableWriter(output)
	fmt.Fprintln(table, "TYPE\tNAME\tFILTER\tMEMBERS\tPENDING\tLAG\tWINDOW\tDEAD LETTERS\tID")
	for _, row := range rows {
		members = append(members, row.members...)
		if row.Filter == "" {
			fmt.Fprintf(table, "%s\t?\t?\t%d\t?\t?\t?\t?\t%s\n", row.Type, row.MemberCount, row.ID)
			continue
		}
		name, memberCount, deadLetterCount := strconv.Quote(row.Name), "-", "-"
		if row.Type == admin.ConsumerGroup {
			memberCount, deadLetterCount = strconv.Itoa(row.MemberCount), strconv.FormatUint(row.DeadLetterCount, 10)
		} else if row.Subject != "" {
			name += fmt.Sprintf(" of %q", row.Subject)
		}
		fmt.Fprintf(table, "%s\t%s\t%q\t%s\t%d\t%s\t%.0f%%\t%s\t%s\n",
			row.Type, name, row.Filter, memberCount, row.PendingCount, row.GetLag(), 100*row.WindowRatio, deadLetterCount, row.ID)
	}
	if len(members) > 0 {
		fmt.Fprintln(table, "\nGROUP\tFILTER\tMEMBER\tGATEWAY\tSHARDS\tACKNOWLEDGED\tEXPIRED\tIN FLIGHT\tLAG\tBEHIND")
	}
	for _, m := range members {
		fmt.Fprintf(table, "%q\t%q\t%q\t%s\t%d\t%d\t%d\t%d\t%s\t%s\n", m.Group, m.Filter, m.Member, m.Gateway, m.ShardCount, m.AcknowledgedCount,
			m.ExpiredCount, m.InFlightCount, time.Duration(m.LagMillis)*time.Millisecond, humanize.IBytes(m.LagBytes))
	}
	return table.Flush()
}
