// Command hivelane-bench runs workloads against Hivelane and its peers and checks every answer.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

// failureError marks an error that arose after the command line and the workload were accepted.
type failureError struct{ error }

func markFailure(err error) error {
	if err == nil {
		return nil
	}
	return failureError{err}
}

func main() {
	os.Exit(executeCommand(os.Args[1:], os.Stdout, os.Stderr))
}

func executeCommand(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{
		Use:           "hivelane-bench",
		Short:         "Run workloads against Hivelane and its peers, and check every answer",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(newRunCommand(), newCapacityCommand(), newFloorCommand(), newPlotCommand(), newWorkerCommand(), newGeneratorCommand(), newNATSServerCommand(), newNullServerCommand(), newPauseProbeCommand())
	root.AddCommand(newRecordCommand(), newBreakdownCommand())
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "hivelane-bench:", err)
	if errors.As(err, &failureError{}) {
		return exitFailure
	}
	fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	return exitUsage
}

// printResult writes result as one line of JSON, or as text.
func printResult(output io.Writer, isJSON bool, result interface{ WriteText(io.Writer) error }) error {
	if isJSON {
		return json.NewEncoder(output).Encode(result)
	}
	return result.WriteText(output)
}
