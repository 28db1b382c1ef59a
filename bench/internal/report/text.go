package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/hivelane/hivelane/bench/internal/histogram"
)

const bytesPerMiB = 1 << 20

// FormatVerdict returns the outcome and its reasons on one line.
func (r *Report) FormatVerdict() string {
	verdict := "correct, but did not pass"
	switch {
	case r.Passed:
		return "passed"
	case !r.Correct:
		verdict = "INCORRECT"
	case !r.Valid:
		verdict = "INVALID"
	}
	return verdict + ": " + strings.Join(r.Failures, "; ")
}

func formatQuantiles(summary histogram.Summary) string {
	return fmt.Sprintf("%.2f\t%.2f\t%.2f\t%.2f", summary.P50, summary.P99, summary.P999, summary.Max)
}

// WriteText prints the report without its timeline, as tables.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s on %s at scale %g with %s payloads: %.0f publishes/s, %.0f deliveries/s, %.0f subscribes/s, %d connections\n",
		r.Workload, r.Target, r.Scale, r.PayloadFormat, r.PublishRate, r.DeliveryRate, r.SubscribeRate, r.PeakConnectionCount)

	fmt.Fprint(table, "\nclass\tacknowledged\trefused\tunknown\tack p50 ms\tp99\tp99.9\tmax\n")
	for _, name := range slices.Sorted(maps.Keys(r.TopicClasses)) {
		class := r.TopicClasses[name]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\n", name, class.AcknowledgedCount, class.RefusedCount, class.UnknownCount, formatQuantiles(class.AckLatency))
	}
	fmt.Fprint(table, "\ngroup\tdelivered\tlate\tlost\tgap notices\tp50 ms\tp99\tp99.9\tmax\tsteady p99\tpause\tsubscribe p99\tresume p99\treceive lag p99\tarrival p99\n")
	for _, name := range slices.Sorted(maps.Keys(r.SubscriberGroups)) {
		group := r.SubscriberGroups[name]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\t%.2f\t%.0f\t%.2f\t%.2f\t%.2f\t%.2f\n", name, group.DeliveredCount, group.LateCount, group.LostCount, group.ExpiredCount, formatQuantiles(group.Latency),
			group.SteadyLatency.P99, group.MaxPauseMilliseconds, group.SubscribeLatency.P99, group.ResumeLatency.P99, group.ReceiveLag.P99, group.ArrivalLatency.P99)
	}
	fmt.Fprintf(table, "\nlongest pause: services %.0f ms, consumer groups %.0f ms, phones %.0f ms\n",
		r.MaxPauses.Services, r.MaxPauses.ConsumerGroups, r.MaxPauses.Phones)
	if r.LogEntryRate > 0 {
		fmt.Fprintf(table, "log: %.0f entries/s\n", r.LogEntryRate)
	}
	if phones := r.RealPhones; phones != nil {
		fmt.Fprintf(table, "real phones: %d broken connections; %d wills, %d required; %s\n",
			phones.BrokenConnectionCount, phones.Wills.ReceivedCount, phones.Wills.RequiredCount, phones.describeViolations())
	}
	if servers := r.Servers; len(servers.Nodes) > 0 {
		fmt.Fprint(table, "\nnode\thost\tcores\tCPU %\tpeak RSS MiB\n")
		for _, node := range servers.Nodes {
			fmt.Fprintf(table, "%s\t%s\t%s\t%.0f\t%d\n", node.Name, node.Host, node.Cores, 100*node.CPUSeconds/r.DurationSeconds, node.PeakRSSBytes/bytesPerMiB)
		}
		fmt.Fprintf(table, "\nlayout: %s\nservers: %s, %.2f µs and %.2f packets per publish", servers.Layout,
			servers.format(servers.CPUSeconds/r.DurationSeconds), servers.CPUMicrosecondsPerPublish, servers.PacketsPerPublish)
	}
	generator := r.Generator
	fmt.Fprintf(table, "\ngenerator: %s, send lag p50 %.2f ms, p99 %.2f ms, max %.2f ms\n",
		generator.format(generator.CPUSeconds/r.DurationSeconds), generator.SendLag.P50, generator.SendLag.P99, generator.SendLag.Max)
	fmt.Fprintf(table, "host: a process that only sleeps had %d pauses on the servers' cores, max %.0f ms; max %.0f ms on the generator's\n",
		r.HostPauses.Count, r.HostPauses.MaxMilliseconds, r.HostPauses.GeneratorMaxMilliseconds)
	before, after := r.Calibration.Before, r.Calibration.After
	fmt.Fprintf(table, "calibration loop: median %.1f ms before the run (max %.1f), %.1f ms after it (max %.1f)\n",
		before.MedianMilliseconds, before.MaxMilliseconds, after.MedianMilliseconds, after.MaxMilliseconds)
	fmt.Fprintf(table, "drain: %.1f s\n", r.DrainSeconds)
	fmt.Fprintln(table, r.FormatVerdict())
	return table.Flush()
}

func (c CoreUse) format(usedCores float64) string {
	return fmt.Sprintf("%.2f of %d cores (all programs %.0f%%, steal %.1f%%)", usedCores, c.CoreCount, c.BusyPercent, c.StealPercent)
}
