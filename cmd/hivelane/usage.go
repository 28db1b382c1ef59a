package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/node/admin"
)

func newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "usage [FILTER]",
		Short: "Show the stored bytes by topic prefix and principal",
		Long: `Show what one replica of each shard stores, by topic prefix and by principal: a token's subject, or a
connection in a cluster without tokens. With FILTER, count only the matching topics.

The figures are estimates, from a sample of the messages per 8 KiB. RECORDS are sessions, wills, checkpoints and pins.`,
		Example: "  hivelane usage\n  hivelane usage 'driver/#' --depth 2",
		Args:    cobra.MaximumNArgs(1),
	}
	flags, asJSON := addAdminFlags(command), addJSONFlag(command)
	var request admin.UsageRequest
	command.Flags().IntVar(&request.Depth, "depth", 1, "`number` of levels in a topic prefix")
	rowCount := command.Flags().Int("top", 10, "`number` of prefixes and of principals to show")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			request.Filter = arguments[0]
		}
		if err := request.Validate(); err != nil {
			return usageError{err}
		}
		if *rowCount < 1 || *rowCount > admin.MaxUsageRowCount {
			return newUsageError("--top is %d, expected 1 to %d", *rowCount, admin.MaxUsageRowCount)
		}
		var usage admin.Usage
		ctx, cancel := context.WithTimeout(command.Context(), storageTimeout)
		defer cancel()
		if err := flags.call(ctx, http.MethodPost, admin.UsagePath, request, &usage); err != nil {
			return err
		}
		usage.Prefixes, usage.Principals = usage.Prefixes[:min(len(usage.Prefixes), *rowCount)], usage.Principals[:min(len(usage.Principals), *rowCount)]
		if usage.SampledShardCount < usage.ShardCount {
			fmt.Fprintf(command.ErrOrStderr(), "only %d of %d shards are counted once; see `hivelane status`\n",
				usage.SampledShardCount, usage.ShardCount)
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), usage)
		}
		return printUsage(command.OutOrStdout(), &usage)
	}
	return command
}

func printUsage(output io.Writer, usage *admin.Usage) error {
	table := newTableWriter(output)
	printRow := func(name string, row admin.UsageRow) {
		for _, byteCount := range []int64{row.Bytes, row.MessageBytes, row.RetainedBytes, row.TopicBytes, row.DeduplicationBytes, row.RecordBytes} {
			fmt.Fprint(table, humanize.IBytes(uint64(byteCount)), "\t")
		}
		fmt.Fprintln(table, name)
	}
	const columns = "TOTAL\tMESSAGES\tRETAINED\tTOPICS\tDEDUPLICATION\tRECORDS\t"
	fmt.Fprintln(table, columns+"PREFIX")
	for _, row := range usage.Prefixes {
		printRow(strconv.Quote(row.Name), row)
	}
	fmt.Fprintln(table, "\n"+columns+"PRINCIPAL")
	for _, row := range usage.Principals {
		printRow(row.Name, row)
	}
	printRow("all", usage.Total)
	return table.Flush()
}
