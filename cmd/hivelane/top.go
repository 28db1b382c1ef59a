package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/node/admin"
)

const clearScreen = "\x1b[H\x1b[2J"

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the topics, clients and nodes with the most load",
		Long: `Sample every node for one second and show the topics, clients and nodes with the most load.

On a terminal the view refreshes until you interrupt it. Otherwise one sample is printed.`,
		Example: `  hivelane top
  hivelane top --json --count 60 > minute.jsonl`,
		Args: cobra.NoArgs,
	}
	adminFlags := addAdminFlags(command)
	asJSON := addJSONFlag(command)
	rowCount := command.Flags().Int("limit", 10, "rows per table, at most "+strconv.Itoa(admin.TopCount))
	sampleCount := command.Flags().Uint("count", 0, "exit after this many samples; 0 is unlimited (default 0 on a terminal, else 1)")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if *rowCount < 1 || *rowCount > admin.TopCount {
			return newUsageError("--limit=%d, expected 1 to %d", *rowCount, admin.TopCount)
		}
		ctx, output := command.Context(), command.OutOrStdout()
		isLive := !*asJSON && output == os.Stdout && term.IsTerminal(int(os.Stdout.Fd()))
		if !isLive && !command.Flags().Changed("count") {
			*sampleCount = 1
		}
		for index := uint(0); *sampleCount == 0 || index < *sampleCount; index++ {
			// A sample takes one window, unless no node answers.
			interval := time.After(admin.SampleWindow / 2)
			var overview admin.Overview
			if err := adminFlags.call(ctx, http.MethodGet, admin.OverviewPath, nil, &overview); err != nil {
				if ctx.Err() != nil {
					return nil //nolint:nilerr // An interrupt is the normal way to end this command.
				}
				return err
			}
			for _, loads := range []*[]telemetry.Load{&overview.DeliveredTopics, &overview.PublishedTopics, &overview.Publishers} {
				*loads = (*loads)[:min(*rowCount, len(*loads))]
			}
			overview.Events = nil
			var frame bytes.Buffer
			if isLive {
				frame.WriteString(clearScreen)
			}
			if !*asJSON {
				printOverview(&frame, &overview, *rowCount)
			} else if err := printJSON(&frame, overview); err != nil {
				return err
			}
			if _, err := frame.WriteTo(output); err != nil {
				return err
			}
			<-interval
		}
		return nil
	}
	return command
}

func printOverview(output io.Writer, overview *admin.Overview, rowCount int) {
	total := overview.Total
	fmt.Fprintf(output, "%s publishes/s (%s refused), %s deliveries/s, %s connections, delivery p99 %.2f ms\n",
		formatRate(total.PublishesPerSecond), formatRate(total.RefusalsPerSecond), formatRate(total.DeliveriesPerSecond),
		humanize.Comma(total.ConnectionCount), overview.DeliveryLatency.P99Milliseconds)
	for _, problem := range overview.Problems {
		fmt.Fprintln(output, "Problem:", problem)
	}
	printLoads(output, "DELIVERIES/S", "TOPIC", overview.DeliveredTopics)
	printLoads(output, "PUBLISHES/S", "TOPIC", overview.PublishedTopics)
	printLoads(output, "PUBLISHES/S", "CLIENT", overview.Publishers)
	table := newTableWriter(output)
	printSubscriptions(table, overview.LaggingClients[:min(rowCount, len(overview.LaggingClients))])

	// The nodes that did not answer come first, because the totals lack their traffic.
	nodes := slices.SortedStableFunc(slices.Values(overview.Nodes), func(a, b admin.NodeOverview) int {
		return cmp.Or(cmp.Compare(b.Error, a.Error), cmp.Compare(b.CPUCores, a.CPUCores))
	})
	fmt.Fprintln(table, "\nNODE\tCPU\tPUBLISHES/S\tDELIVERIES/S\tCONNECTIONS\tLEADERS\tMEMORY")
	for _, node := range nodes[:min(rowCount, len(nodes))] {
		if node.Error != "" {
			fmt.Fprintf(table, "%s\t-\t-\t-\t-\t-\t%s\n", node.Name, node.Error)
			continue
		}
		fmt.Fprintf(table, "%s\t%.0f%%\t%s\t%s\t%s\t%d\t%s\n", node.Name, node.CPUCores*100, formatRate(node.PublishesPerSecond),
			formatRate(node.DeliveriesPerSecond), humanize.Comma(node.ConnectionCount), node.LeaderCount, humanize.IBytes(uint64(node.MemoryBytes)))
	}
	table.Flush()
}

func printLoads(output io.Writer, rateHeading, nameHeading string, loads []telemetry.Load) {
	fmt.Fprintf(output, "\n%-12s  %-9s  %s\n", rateHeading, "BYTES/S", nameHeading)
	for _, load := range loads {
		// Clients choose the names, so control characters must not reach the terminal.
		quoted := strconv.Quote(load.Name)
		fmt.Fprintf(output, "%-12s  %-9s  %s\n", humanize.Comma(load.MessageCount), humanize.IBytes(uint64(load.ByteCount)), quoted[1:len(quoted)-1])
	}
}

func formatRate(rate float64) string {
	return humanize.Comma(int64(rate + 0.5))
}
