package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/bench/internal/runner"
)

func newRunCommand() *cobra.Command {
	var flags runFlags
	var scale float64
	command := &cobra.Command{
		Use:   "run WORKLOAD.toml",
		Short: "Run a workload once and print its report",
		Long: `Run starts the target's servers on their own cores, generates the workload's traffic and faults
from the other cores, checks every answer and prints the report.

It exits with 1 if the run is invalid or incorrect. A correct run that misses a latency limit exits with 0.`,
		Example: "  hivelane-bench run bench/workloads/backend.toml --scale 0.01 --duration-s 10",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, _, err := flags.buildOptions(command, arguments[0], scale)
			if err != nil {
				return err
			}
			return runAndPrint(command, options, flags.isJSON)
		},
	}
	command.Flags().Float64Var(&scale, "scale", 1, "size of the load relative to the file")
	flags.register(command)
	command.Flags().Int64Var(&flags.startTime, "start-at", 0, "Unix time of t = 0, to line up external faults (default: as soon as possible)")
	return command
}

func runAndPrint(command *cobra.Command, options runner.Options, isJSON bool) error {
	result, err := runner.Run(command.Context(), options)
	if err == nil {
		err = printResult(command.OutOrStdout(), isJSON, result)
	}
	if err == nil && (!result.Valid || !result.Correct) {
		err = errors.New(result.FormatVerdict())
	}
	return markFailure(err)
}
