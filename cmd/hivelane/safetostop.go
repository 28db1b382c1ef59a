package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
)

func newSafeToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "safe-to-stop {NODE... | HOST... | --zone ZONE}",
		Short: "Check whether nodes or hosts can be stopped together without loss",
		Long: `Exit 0 if, without the given nodes or hosts, every shard keeps a majority of in-sync replicas and a complete copy
of its stored messages, and the catalog keeps its majority. Otherwise print the reasons and exit 1.
A broker that is shutting down counts as stopped. A node whose credentials would fail its next start is not safe.
A warning says if the other brokers lack the memory to rebuild the replicas during a long stop.

The answer reserves nothing: two callers can each be told that their node is safe to stop.`,
		Example: "  hivelane safe-to-stop broker-2 && systemctl restart hivelane\n  hivelane safe-to-stop --zone rack-7 --wait",
	}
	admin, asJSON := addAdminFlags(command), addJSONFlag(command)
	zone := command.Flags().String("zone", "", "check all the nodes in this `zone`")
	shouldWait := command.Flags().Bool("wait", false, "wait until it is safe")
	timeout := addWaitTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, names []string) error {
		if len(names) == 0 && *zone == "" {
			return newUsageError("name at least one node or host, or a zone with --zone")
		}
		var verdict control.StopVerdict
		check := func(ctx context.Context) (string, error) {
			// A host's nodes can join while this command waits.
			names, err := resolveHostNames(ctx, admin, names)
			if err != nil {
				return "", err
			}
			verdict = control.StopVerdict{}
			path := catalog.SafeToStopPath + "?" + url.Values{"node": names, "zone": {*zone}}.Encode()
			if err := admin.call(ctx, http.MethodGet, path, nil, &verdict); err != nil || verdict.Safe {
				return "", err
			}
			return "not safe to stop: " + strings.Join(verdict.Reasons, "; "), nil
		}
		refreshReports(command.Context(), admin)
		unmetCondition, err := check(command.Context())
		switch {
		case err != nil:
			return err
		case unmetCondition != "" && *shouldWait:
			err = waitUntilMet(command, *timeout, check)
		case unmetCondition != "":
			err = errors.New(unmetCondition)
		}
		if *asJSON {
			return errors.Join(err, printJSON(command.OutOrStdout(), verdict))
		}
		for _, warning := range verdict.Warnings {
			command.PrintErrln("warning:", warning)
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "safe to stop: %s\n", strings.Join(verdict.Nodes, ", "))
		}
		return err
	}
	return command
}
