package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/bench/internal/report"
	"github.com/hivelane/hivelane/bench/internal/runner"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

// A probe has at most this warm-up and this drain.
const (
	probeWarmupSeconds = 3
	probeDrainSeconds  = 5
)

func newCapacityCommand() *cobra.Command {
	var flags runFlags
	var search runner.Search
	var probeSeconds float64
	var reportsPath string
	command := &cobra.Command{
		Use:   "capacity WORKLOAD.toml",
		Short: "Search for the highest scale that passes and print that run's report",
		Long: `Capacity doubles or halves the scale and then bisects, with short runs on fresh servers. It confirms
the result with a run of full length, and lowers the scale until such a run passes. At each step,
the majority of three runs decides, except that one incorrect run fails a scale.`,
		Example: "  hivelane-bench capacity bench/workloads/peak.toml --server-cores 20 --p99-limit surge_phones=50",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, plan, err := flags.buildOptions(command, arguments[0], search.StartScale)
			if err != nil {
				return err
			}
			if !(search.Precision > 0 && probeSeconds >= 0) {
				return fmt.Errorf("--precision=%v must be above 0 and --probe-duration-s=%v at least 0", search.Precision, probeSeconds)
			}
			reports := io.Discard
			if reportsPath != "" {
				file, err := os.OpenFile(reportsPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
				if err != nil {
					return err
				}
				defer file.Close()
				reports = file
			}
			search.Confirm = newTrial(command, "run", options, reports)
			if probeSeconds > 0 && probeSeconds < plan.End.Seconds() {
				options.Workload.DurationSeconds = workload.Override[float64]{Value: probeSeconds, IsSet: true}
				options.Workload.WarmupSeconds = workload.Override[float64]{Value: min(-plan.Begin.Seconds(), probeWarmupSeconds), IsSet: true}
				options.Workload.DrainSeconds = workload.Override[float64]{Value: min(plan.Drain.Seconds(), probeDrainSeconds), IsSet: true}
				search.Probe = newTrial(command, "probe", options, reports)
			}
			result, err := search.FindCapacity()
			if result != nil {
				err = errors.Join(err, printResult(command.OutOrStdout(), flags.isJSON, result))
			}
			return markFailure(err)
		},
	}
	command.Flags().Float64Var(&search.StartScale, "scale", 0.02, "scale at which the search starts")
	command.Flags().Float64Var(&search.Precision, "precision", 0.1, "stop when the failing scale is within this fraction of the passing one")
	command.Flags().Float64Var(&probeSeconds, "probe-duration-s", 10, "measurement of a search step; 0 runs every step at full length")
	command.Flags().StringVar(&reportsPath, "reports", "", "append the report of every step to this `FILE`, for plot")
	flags.register(command)
	return command
}

// newTrial returns a function that runs the workload at a scale and prints one line about the outcome.
func newTrial(command *cobra.Command, label string, options runner.Options, reports io.Writer) func(float64) (*report.Report, error) {
	return func(scale float64) (*report.Report, error) {
		options.Workload.Scale = scale
		result, err := runner.Run(command.Context(), options)
		if err != nil {
			fmt.Fprintf(options.Progress, "%s at scale %g: %v\n", label, scale, err)
			return nil, err
		}
		fmt.Fprintf(options.Progress, "%s at scale %g: %.0f publishes/s, worst steady p99 %.2f ms, send lag p99 %.2f ms, server CPU %.0f%%, steal %.1f%%, calibration %.1f and %.1f ms: %s\n",
			label, scale, result.PublishRate, result.GetWorstSteadyLatency().P99, result.Generator.SendLag.P99,
			result.Servers.BusyPercent, result.Servers.StealPercent,
			result.Calibration.Before.MedianMilliseconds, result.Calibration.After.MedianMilliseconds, result.FormatVerdict())
		return result, json.NewEncoder(reports).Encode(result)
	}
}
