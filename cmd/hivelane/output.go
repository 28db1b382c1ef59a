package main

import (
	"encoding/json"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print one JSON object per line")
}

// printJSON writes value as one line, in one Write call.
func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func printJSONLines[T any](output io.Writer, values []T) error {
	for _, value := range values {
		if err := printJSON(output, value); err != nil {
			return err
		}
	}
	return nil
}

// newTableWriter aligns tab-separated cells. The caller must call Flush.
func newTableWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}
