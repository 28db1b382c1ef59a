package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/bench/internal/plot"
	"github.com/hivelane/hivelane/bench/internal/report"
)

func newPlotCommand() *cobra.Command {
	var groupName string
	command := &cobra.Command{
		Use:   "plot REPORTS.jsonl...",
		Short: "Draw latency against load as SVG on stdout",
		Long: `Plot reads reports from 'run --json' or 'capacity --reports' and draws their steady latency against the
publish rate. Each target in a file is one series, named after the file if there are several files.`,
		Example: "  hivelane-bench plot hivelane.jsonl nats-core.jsonl > latency.svg",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			series := map[string][]plot.Point{}
			for _, path := range paths {
				if err := readPoints(path, groupName, len(paths) > 1, series); err != nil {
					return markFailure(fmt.Errorf("read reports from %s: %w", path, err))
				}
			}
			return markFailure(plot.WriteSVG(command.OutOrStdout(), series))
		},
	}
	command.Flags().StringVar(&groupName, "group", "", "subscriber group to draw (default: the one with the highest p99 in each run)")
	return command
}

func readPoints(path, groupName string, isNamedAfterFile bool, series map[string][]plot.Point) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var result report.Report
		if err := decoder.Decode(&result); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		latency := result.GetWorstSteadyLatency()
		if groupName != "" {
			group, exists := result.SubscriberGroups[groupName]
			if !exists {
				return fmt.Errorf("the report of %s has no subscriber group %q", result.Workload, groupName)
			}
			latency = group.SteadyLatency
		}
		name := result.Target
		if stem := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)); isNamedAfterFile && stem != name {
			name = stem + ": " + name
		}
		series[name] = append(series[name], plot.Point{Rate: result.PublishRate, P50: latency.P50, P99: latency.P99})
	}
}
