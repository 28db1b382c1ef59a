package main

import (
	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/bench/internal/host"
)

const pauseProbeCommandName = "pause-probe"

// newPauseProbeCommand is the entry point of the process that measures the host's pauses.
func newPauseProbeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    pauseProbeCommandName,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return markFailure(host.RecordPauses(command.InOrStdin(), command.OutOrStdout()))
		},
	}
}
