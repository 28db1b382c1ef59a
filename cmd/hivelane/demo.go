package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/dev/verify"
	"github.com/hivelane/hivelane/internal/node"
)

// demoPhaseDuration is how long the demo runs before the kill, and again before the restart.
const demoPhaseDuration = 3 * time.Second

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run ride-hailing traffic through a local cluster and kill a broker",
		Long: `Start a local cluster, run ride-hailing traffic through it, kill a broker and restart it. Then print the
latency, the delivery pause, and whether every subscriber received every message in order. It takes about
15 s and leaves nothing behind. 'hivelane verify' is the same check with more kinds of faults.`,
		Args: cobra.NoArgs,
	}
	isJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		d := &demo{progressOutput: command.OutOrStdout(), startTime: time.Now()}
		if *isJSON {
			d.progressOutput = command.ErrOrStderr()
		}
		options := devcluster.Options{Brokers: 5, Gateways: 2, ShardKeys: verify.ShardKeys}
		d.printStep("Starting %d brokers and %d gateways, one process each; every topic has %d replicas.", options.Brokers, options.Gateways, node.DefaultReplicaCount)
		return runWithLocalCluster(command.Context(), options, func(ctx context.Context, cluster *devcluster.Cluster) error {
			config := verify.Config{Limits: history.Limits{Retention: node.DefaultRetention, MaxPause: promisedPause}}
			config.SetServers(cluster)
			run := verify.NewRun(config)
			defer run.Close()
			runErr := d.runSteps(ctx, cluster, run)
			report, err := run.Finish(ctx)
			return printVerdict(command.OutOrStdout(), *isJSON, &report, cmp.Or(runErr, err))
		})
	}
	return command
}

type demo struct {
	progressOutput io.Writer
	startTime      time.Time
}

func (d *demo) printStep(format string, arguments ...any) {
	fmt.Fprintf(d.progressOutput, "%5.1fs  %s\n", time.Since(d.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func (d *demo) runSteps(ctx context.Context, cluster *devcluster.Cluster, run *verify.Run) error {
	workload := verify.Workload{
		TripCount: 1000, PublishRate: 1000, PayloadBytes: 200, RiderCount: 4, Seed: rand.Uint64(), UsesNarrowFilters: true,
	}
	starting, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	if err := run.StartWorkload(starting, workload); err != nil {
		return fmt.Errorf("start the load: %w", err)
	}
	d.printStep("Drivers publish %s locations/s on %s trips, while riders join, leave and resume.", formatCount(workload.PublishRate), formatCount(workload.TripCount))
	if err := verify.Sleep(ctx, demoPhaseDuration); err != nil {
		return err
	}
	report := run.GetReport()
	d.printStep("Latency from publish to delivery: p50 %s, p99 %s.", formatMillis(report.LatencyP50), formatMillis(report.LatencyP99))

	brokers := cluster.FindNodes(devcluster.RoleBroker)
	broker := brokers[rand.IntN(len(brokers))]
	d.printStep("Killing %s with SIGKILL.", broker.Name)
	run.MarkFault("kill " + broker.Name)
	if err := cmp.Or(broker.Kill(), verify.Sleep(ctx, demoPhaseDuration)); err != nil {
		return err
	}
	d.printStep("Its shards have new leaders. Delivery paused for at most %s.", formatMillis(run.GetReport().Faults[0].MaxPause))

	d.printStep("Restarting %s with empty memory.", broker.Name)
	run.MarkFault("restart " + broker.Name)
	if err := broker.Start(); err != nil {
		return err
	}
	if err := verify.WaitUntilRepaired(ctx, cluster); err != nil {
		return err
	}
	d.printStep("It has copied its share of the messages; every topic has %d replicas again.", node.DefaultReplicaCount)
	return verify.Sleep(ctx, demoPhaseDuration)
}

// runWithLocalCluster calls use with a cluster of this binary. A node that exits by itself ends use's context.
func runWithLocalCluster(ctx context.Context, options devcluster.Options, use func(context.Context, *devcluster.Cluster) error) (err error) {
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	running, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options.OnUnexpectedExit = func(node *devcluster.Node, err error) {
		cancel(fmt.Errorf("%w; its log ends with:\n%s", err, node.ReadLogTail()))
	}
	starting, cancelStart := context.WithTimeout(ctx, devStartTimeout)
	defer cancelStart()
	cluster, err := devcluster.Start(starting, options)
	if err != nil {
		return err
	}
	return errors.Join(use(running, cluster), cluster.CheckHostLogs(), cluster.Close())
}
