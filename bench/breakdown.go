package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/bench/internal/breakdown"
	"github.com/hivelane/hivelane/bench/internal/report"
)

func newRecordCommand() *cobra.Command {
	var options breakdown.RecordOptions
	var caPath string
	command := &cobra.Command{
		Use:   "record --name NAME --role ROLE",
		Short: "Print this machine's CPU and network counters twice per second, for 'breakdown'",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Name == "" || options.Role == "" {
				return fmt.Errorf("--name=%q and --role=%q, expected a value for each", options.Name, options.Role)
			}
			transport := &http.Transport{}
			if caPath != "" {
				certificate, err := os.ReadFile(caPath)
				if err != nil {
					return err
				}
				transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
				if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate) {
					return fmt.Errorf("--tls-ca=%s has no PEM certificate", caPath)
				}
			}
			options.Client = &http.Client{Transport: transport}
			return markFailure(breakdown.Record(command.Context(), options, command.OutOrStdout()))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "`NAME` of this machine; for a worker, the host of its address")
	flags.StringVar(&options.Role, "role", "", "`ROLE` by which the tables group machines, such as broker")
	flags.StringVar(&options.ReadyURL, "ready-url", "", "on a server: the `URL` of its /readyz")
	flags.StringVar(&caPath, "tls-ca", "", "trust the CA in this `FILE` for --ready-url")
	return command
}

func newBreakdownCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "breakdown REPORT.json RECORDINGS...",
		Short: "Print where the time of a run on several machines went, as Markdown",
		Long: `Breakdown reads the report of 'run --workers --json' and the output of 'record' from each machine.
It prints when 50%, 90% and all of the machines had finished each phase, and how their cores spent that time.`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			var run report.Report
			text, err := os.ReadFile(paths[0])
			if err == nil {
				err = json.Unmarshal(text, &run)
			}
			if err != nil {
				return markFailure(fmt.Errorf("read the report %s: %w", paths[0], err))
			}
			recordings := make([]*breakdown.Recording, len(paths)-1)
			for index, path := range paths[1:] {
				if recordings[index], err = readRecording(path); err != nil {
					return markFailure(fmt.Errorf("read the recording %s: %w", path, err))
				}
			}
			return markFailure(breakdown.WriteTables(command.OutOrStdout(), &run, recordings))
		},
	}
}

func readRecording(path string) (*breakdown.Recording, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return breakdown.ReadRecording(file)
}
