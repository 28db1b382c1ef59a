package main

import (
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/bench/internal/worker"
)

const generatorCommandName = "generator"

func newWorkerCommand() *cobra.Command {
	var listenAddress string
	command := &cobra.Command{
		Use:   "worker",
		Short: "Generate load on this machine for a run that another machine coordinates",
		Long: `Worker waits for 'run --workers' or 'capacity --workers' and generates a share of the load. It accepts a
workload and the addresses of the servers, never a command. Unless it listens on loopback, $` + workerTokenVariable + `
must be set, to the same value as for the coordinator.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			address, err := net.ResolveTCPAddr("tcp", listenAddress)
			if err != nil {
				return err
			}
			token := os.Getenv(workerTokenVariable)
			if token == "" && !address.IP.IsLoopback() {
				return fmt.Errorf("--listen=%s is not a loopback address, so $%s must be set", listenAddress, workerTokenVariable)
			}
			executable, err := os.Executable()
			if err != nil {
				return markFailure(err)
			}
			listener, err := net.ListenTCP("tcp", address)
			if err != nil {
				return markFailure(err)
			}
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			logger.Info("worker listening", "address", listener.Addr())
			return markFailure(worker.Serve(command.Context(), listener, token, []string{executable, generatorCommandName}, logger))
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:7390", "`ADDRESS` for coordinators")
	return command
}

// newGeneratorCommand is the entry point of the generator processes.
func newGeneratorCommand() *cobra.Command {
	return &cobra.Command{
		Use:    generatorCommandName,
		Hidden: true,
		RunE:   func(*cobra.Command, []string) error { return markFailure(worker.ServeInheritedSocket()) },
	}
}
