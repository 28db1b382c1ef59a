package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	defaultWaitTimeout = 10 * time.Minute
	// statusPollInterval is moderate because each status makes every broker send a report.
	statusPollInterval = 250 * time.Millisecond
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the shards and the nodes",
		Long: `Show the health of the shards and the nodes, from reports that the brokers build for this call.

The cluster is critical if any client's publishes or subscriptions can fail, degraded if it tolerates fewer failures
than configured or refuses some clients, and otherwise healthy. Each problem has one of those effects, or is a
warning. Without --wait, the exit code is 0 whatever the health.`,
		Example: "  hivelane status\n  hivelane status --wait --timeout 2m\n  hivelane status --wait --node broker-5",
		Args:    cobra.NoArgs,
	}
	admin, asJSON := addAdminFlags(command), addJSONFlag(command)
	shouldWait := command.Flags().Bool("wait", false, "wait until the cluster is healthy and nothing is left to move; exit 1 on timeout")
	names := command.Flags().StringSlice("node", nil, "with --wait, also wait until the nodes or hosts with these `names` have joined and are running")
	timeout := addWaitTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(*names) > 0 && !*shouldWait {
			return newUsageError("--node needs --wait")
		}
		refreshReports(command.Context(), admin)
		var status *control.Status
		var err error
		if *shouldWait {
			var nameError error
			status, err = waitForStatus(command, admin, *timeout, func(status *control.Status) string {
				var nodeNames []string
				if nodeNames, nameError = expandHostNames(status, *names, false); nameError != nil {
					return ""
				}
				if condition := cmp.Or(describeAbsentNode(status, nodeNames), describeUnsettled(status)); condition != "" {
					return condition
				}
				return describeUnjoinedNode(command.Context(), admin)
			})
			if nameError != nil {
				return nameError
			}
		} else {
			status, err = fetchStatus(command.Context(), admin)
		}
		if status == nil {
			return err
		}
		status.Summary, status.Events = problem.NewSummary(status.ListBySeverity()...), nil
		if *asJSON {
			return cmp.Or(err, printJSON(command.OutOrStdout(), status))
		}
		return cmp.Or(err, printStatus(command.OutOrStdout(), status))
	}
	return command
}

func addWaitTimeoutFlag(command *cobra.Command) *time.Duration {
	return command.Flags().Duration("timeout", defaultWaitTimeout, "longest `duration` to wait")
}

func fetchStatus(ctx context.Context, admin *adminFlags) (*control.Status, error) {
	status := &control.Status{}
	if err := admin.call(ctx, http.MethodGet, catalog.StatusPath, nil, status); err != nil {
		return nil, err
	}
	return status, nil
}

// refreshReports ignores a failure, after which the nodes' own problems can be a second old.
func refreshReports(ctx context.Context, flags *adminFlags) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = flags.call(ctx, http.MethodPost, admin.RefreshReportsPath, nil, nil)
}

// waitUntilMet calls check until it returns no unmet condition or an error, and reports progress on stderr.
func waitUntilMet(command *cobra.Command, timeout time.Duration, check func(context.Context) (unmetCondition string, err error)) error {
	if timeout <= 0 {
		return newUsageError("--timeout must be positive, not %s", timeout)
	}
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	lastCondition, printedCondition, printedAt := "the node has not answered", "", time.Now()
	for {
		unmetCondition, err := check(ctx)
		if err != nil || unmetCondition == "" {
			return err
		}
		if ctx.Err() == nil {
			lastCondition = unmetCondition
		}
		if lastCondition != printedCondition && time.Since(printedAt) > time.Second {
			fmt.Fprintln(command.ErrOrStderr(), "waiting:", lastCondition)
			printedCondition, printedAt = lastCondition, time.Now()
		}
		select {
		case <-time.After(statusPollInterval):
		case <-command.Context().Done():
			return fmt.Errorf("interrupted: %s", lastCondition)
		case <-ctx.Done():
			return fmt.Errorf("timed out after %s: %s", timeout, lastCondition)
		}
	}
}

// describeCallError turns a failed admin call into an unmet condition, since the node may be starting. A
// mistake in the flags or the token stays an error.
func describeCallError(err error) (unmetCondition string, _ error) {
	if errors.As(err, new(usageError)) || isUnauthorized(err) {
		return "", err
	}
	return err.Error(), nil
}

// waitForStatus polls until findUnmetCondition returns "". It returns the last status received, if any.
func waitForStatus(command *cobra.Command, admin *adminFlags, timeout time.Duration, findUnmetCondition func(*control.Status) string) (*control.Status, error) {
	var lastStatus *control.Status
	err := waitUntilMet(command, timeout, func(ctx context.Context) (string, error) {
		status, err := fetchStatus(ctx, admin)
		if err != nil {
			return describeCallError(err)
		}
		lastStatus = status
		return findUnmetCondition(status), nil
	})
	return lastStatus, err
}

// describeAbsentNode returns "" if all the named nodes are running and linked.
func describeAbsentNode(status *control.Status, names []string) string {
	for _, name := range names {
		nodes := selectNodes(status, func(node control.NodeStatus) bool { return node.Name == name })
		if len(nodes) == 0 {
			return fmt.Sprintf("node %q has not joined", name)
		}
		// A gateway that has taken a stopped broker's name is listed after it.
		if node := nodes[len(nodes)-1]; !node.Reachable || node.State == control.NodePartitioned {
			return fmt.Sprintf("node %q is %s", name, node.State)
		}
	}
	return ""
}

// describeUnjoinedNode returns "" unless the node behind flags has yet to join. Such a node passes on the catalog's
// status, which omits it, while it resets the connections of clients.
func describeUnjoinedNode(ctx context.Context, flags *adminFlags) string {
	err := flags.call(ctx, http.MethodGet, "/readyz", nil, nil)
	if err != nil && strings.Contains(err.Error(), admin.NotJoinedText) {
		return err.Error()
	}
	return ""
}

func describeUnsettled(status *control.Status) string {
	stoppingIndex := slices.IndexFunc(status.Nodes, func(node control.NodeStatus) bool { return node.IsStopping })
	switch {
	case !status.Healthy:
		var blockers []string
		for _, found := range status.ProblemDetails {
			if found.Severity != problem.Warning {
				blockers = append(blockers, found.String())
			}
		}
		return strings.Join(blockers, "; ")
	case status.Settled:
		return ""
	case stoppingIndex >= 0:
		return fmt.Sprintf("broker %q is stopping", status.Nodes[stoppingIndex].Name)
	case status.MovingShardCount > 0:
		return fmt.Sprintf("%d shards are moving", status.MovingShardCount)
	default:
		return "a rebalance is about to start"
	}
}

func printStatus(output io.Writer, status *control.Status) error {
	health, catalogState := status.Health, "no leader"
	if !status.Healthy {
		health = "NOT HEALTHY: " + health
	}
	if status.Catalog.Available {
		catalogState = fmt.Sprintf("led by %s; voters %s", status.Catalog.Leader, strings.Join(status.Catalog.Voters, ", "))
	}
	fmt.Fprintf(output, "Cluster %s is %s.\n", status.ClusterID, health)
	fmt.Fprintf(output, "Shards:  %d with %d replicas each; %d unavailable, %d under-replicated, %d moving\n", status.ShardCount, status.ReplicaCount,
		status.UnavailableShardCount, status.UnderReplicatedShardCount, status.MovingShardCount)
	fmt.Fprintf(output, "Retention: %s\n", cmp.Or(status.Retention, "not reported by this version"))
	fmt.Fprintf(output, "Catalog: %s\n", catalogState)
	if status.FinalizedVersion < wire.PeerProtocolVersion {
		fmt.Fprintln(output, "Upgrade: not finalized, so the previous release's formats apply; see `hivelane upgrade status`")
	}
	for _, found := range status.ProblemDetails {
		fmt.Fprintf(output, "Problem: %s (%s: %s)\n", found, found.Severity, found.Reason)
	}
	table := newTableWriter(output)
	fmt.Fprintln(table, "\nNAME\tROLES\tSTATE\tMACHINE\tZONE\tADMIN\tREPLICAS\tLEADERS\tMEMORY\tVERSION")
	for _, node := range status.Nodes {
		counters := "-\t-\t-"
		if node.MemoryLimitBytes > 0 {
			counters = fmt.Sprintf("%d\t%d\t%d of %d MiB", node.ReplicaCount, node.LeaderCount, node.MemoryBytes>>20, node.MemoryLimitBytes>>20)
		} else if node.ReplicaCount > 0 {
			counters = fmt.Sprintf("%d\t%d\t-", node.ReplicaCount, node.LeaderCount)
		}
		if node.IsStopping {
			node.State = "stopping"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", node.Name, strings.Join(node.Roles, ","), node.State,
			node.Machine, cmp.Or(node.Zone, "-"), cmp.Or(node.AdminAddress, "-"), counters, cmp.Or(node.Version, "-"))
	}
	return table.Flush()
}
