// Command hivelane runs, uses and operates a Hivelane cluster.
//
// Results go to stdout and diagnostics to stderr. The exit code is 0 for success, 1 for a failure,
// 2 for a usage error, and 3 if a topic's retained message is absent or not the expected one.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/client"
)

const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
	// exitConflict follows a client.ConflictError or client.ErrNotFound.
	exitConflict = 3
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful exit. With the handler removed, a second one ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(executeCommand(ctx, newRootCommand()))
}

// usageError is a mistake in the command line or the configuration.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

// newUsageError formats an error that ends the process with exitUsage.
func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// executeCommand runs the command that root's arguments select, prints its error and returns the exit code.
func executeCommand(ctx context.Context, root *cobra.Command) int {
	// Cobra's errors have no type, but all of them precede RunE.
	started := false
	observeRun(root, func() { started = true })
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintf(root.ErrOrStderr(), "%s: %v\n", command.CommandPath(), err)
	if errors.As(err, new(*client.ConflictError)) || errors.Is(err, client.ErrNotFound) {
		return exitConflict
	}
	if started && !errors.As(err, new(usageError)) {
		return exitFailure
	}
	fmt.Fprintf(root.ErrOrStderr(), "Run '%s --help' for usage.\n", command.CommandPath())
	return exitUsage
}

// observeRun makes command and its descendants call onStart before their RunE.
func observeRun(command *cobra.Command, onStart func()) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			onStart()
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		observeRun(child, onStart)
	}
}
