package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hivelane/hivelane/internal/dev/history"
)

// printProgress prints the latest fault of report with its pause.
func printProgress(output io.Writer, report history.Report) {
	fault := report.Faults[len(report.Faults)-1]
	fmt.Fprintf(output, "%7.1fs  %-50s pause %9s  acknowledged %s  violations %d\n", fault.Time.Seconds(), fault.Detail,
		formatMillis(fault.MaxPause), formatCount(report.AcknowledgedCount), report.ViolationCount)
}

// printVerdict prints report, and returns an error unless the run completed without a violation.
func printVerdict(output io.Writer, isJSON bool, report *history.Report, runErr error) error {
	verdict, detail := "pass", "no acknowledged message was lost, duplicated or reordered, and no subscriber missed one"
	switch {
	case report.ViolationCount > 0:
		verdict, detail = "fail", fmt.Sprintf("%d violations", report.ViolationCount)
		runErr = errors.Join(errors.New("a guarantee was broken"), runErr)
	case runErr == nil && (report.AcknowledgedCount == 0 || report.DeliveredCount == 0):
		runErr = errors.New("no message was acknowledged and delivered")
		fallthrough
	case runErr != nil:
		verdict, detail = "incomplete", "no violation, but the run did not complete"
	case report.GapCount > 0:
		detail += " without a gap notice"
	}
	if isJSON {
		return errors.Join(runErr, printJSON(output, struct {
			Verdict string `json:"verdict"`
			*history.Report
		}{verdict, report}))
	}
	fmt.Fprintf(output, `
Publishes      %s acknowledged, %s refused, %s unknown
Deliveries     %s on %s subscriptions (%s resumed), %s gap notices
Retained       %s conditional publishes, %s conflicts, %s reads
Latency        p50 %s, p99 %s (publish to delivery, faults included)
Longest pause  %s
Verdict        %s: %s
`, formatCount(report.AcknowledgedCount), formatCount(report.RefusedCount), formatCount(report.UnknownCount),
		formatCount(report.DeliveredCount), formatCount(report.SubscriptionCount), formatCount(report.ResumeCount), formatCount(report.GapCount),
		formatCount(report.ConditionalWriteCount), formatCount(report.ConflictCount), formatCount(report.RetainedReadCount),
		formatMillis(report.LatencyP50), formatMillis(report.LatencyP99), formatMillis(report.MaxPause), strings.ToUpper(verdict), detail)
	for _, violation := range report.Violations {
		fmt.Fprintf(output, "  %s\n", violation)
	}
	return runErr
}

func formatCount(count int) string { return humanize.Comma(int64(count)) }

func formatMillis(duration time.Duration) string {
	return fmt.Sprintf("%.1f ms", float64(duration)/float64(time.Millisecond))
}
