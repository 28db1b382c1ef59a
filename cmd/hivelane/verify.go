package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/dev/verify"
	"github.com/hivelane/hivelane/internal/node"
)

// promisedPause is the limit of P5.
const promisedPause = 2 * time.Second

const progressInterval = 10 * time.Second

type verifyFlags struct {
	server                  *serverFlags
	isJSON                  *bool
	cluster                 devcluster.Options
	workload                verify.Workload
	faultNames, mqttServers []string
	duration                time.Duration
	maxPause                time.Duration
	permitLoss              bool
	recordPath              string
	checkPath               string
}

func newVerifyCommand() *cobra.Command {
	var f verifyFlags
	command := &cobra.Command{
		Use:   "verify [flags]",
		Short: "Check the guarantees under load and random faults",
		Long: `Record what clients send and receive, and check the record against the guarantees P1 to P5.

By default the command starts a local cluster, and kills, pauses and partitions its nodes at random, up to
f brokers and one gateway at a time. It also delays what one broker sends by 0.6 to 3 s, or caps its input or
output to 1 to 4 Mbit/s. With --hosts these faults hit whole hosts, and it also kills or pauses one node of a
host (kill-node, pause-node), kills one until it stays down (crash-loop) and kills a supervisor (kill-supervisor).

With --server it uses a running cluster and injects no fault: fail its nodes yourself, and restore them
before --duration ends. The exit code is 1 if a guarantee was broken.`,
		Example: `  hivelane verify
  hivelane verify --hosts 3 --cores 3 --broker-cores 1
  hivelane verify --shard-key 'verify/+/+/+' --narrow-filters
  hivelane verify --duration 30m --brokers 7 --replicas 5 --record run.jsonl.gz
  hivelane verify --server 10.0.0.1:7400,10.0.0.2:7400 --duration 10m
  hivelane verify --check run.jsonl.gz`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runVerify(command) },
	}
	f.server, f.isJSON = addServerFlags(command), addJSONFlag(command)
	flags := command.Flags()
	// Only the command line selects a running cluster: $HIVELANE_SERVER must not direct this load at production.
	server := flags.Lookup("server")
	server.Annotations, server.DefValue, server.Usage = nil, "[]", "client `addresses` of a running cluster's gateways (default a local cluster)"
	flags.StringSliceVar(&f.mqttServers, "mqtt-server", nil, "with --server, MQTT `addresses` that get MQTT clients too")
	flags.DurationVar(&f.duration, "duration", time.Minute, "how long to run the load")
	flags.IntVar(&f.workload.PublishRate, "rate", 2000, "publishes per second")
	flags.IntVar(&f.workload.TripCount, "topics", 1000, "topics with two permanent subscribers each")
	flags.IntVar(&f.workload.PayloadBytes, "payload-bytes", 200, "size of each message")
	flags.IntVar(&f.workload.RiderCount, "joiners", 8, "clients that keep subscribing, resuming and reconnecting")
	flags.IntVar(&f.workload.GroupWorkerCount, "group-workers", 3, "members of the consumer group \"verify\" that keep being replaced; with --server, none unless given")
	flags.IntVar(&f.workload.ConditionalWriterCount, "conditional-writers", 4,
		"clients that race to read and replace retained messages, which must be linearizable")
	flags.IntVar(&f.workload.WillClientCount, "will-clients", 4, "MQTT clients that keep leaving wills; with any, two wildcard sessions publish expiring retained messages")
	flags.BoolVar(&f.workload.UsesNarrowFilters, "narrow-filters", false,
		"half of the subscribers use TOPIC/#, which the shard key verify/+/+/+ confines")
	flags.Uint64Var(&f.workload.Seed, "seed", 0, "seed of the load and the faults (default random)")
	flags.DurationVar(&f.cluster.Retention, "retention", node.DefaultRetention, "retention window; with --server, that cluster's")
	flags.DurationVar(&f.maxPause, "max-pause", promisedPause, "longest permitted delivery pause; 0 only measures it")
	flags.BoolVar(&f.permitLoss, "permit-loss", false, "accept reported loss and long pauses, for faults of more than f replicas")
	flags.StringVar(&f.recordPath, "record", "", "save the record to this `file`, as gzip-compressed JSON lines")
	flags.StringVar(&f.checkPath, "check", "", "only check the record in this `file`, against its own limits unless --max-pause or --retention is given")
	flags.IntVar(&f.cluster.Brokers, "brokers", 5, "local broker nodes")
	flags.IntVar(&f.cluster.Gateways, "gateways", 3, "local gateway nodes")
	addHostFlags(flags, &f.cluster)
	flags.IntVar(&f.cluster.Replicas, "replicas", node.DefaultReplicaCount, "replicas of each local shard, 2f+1")
	flags.IntVar(&f.cluster.Shards, "shards", node.DefaultShardCount, "local shards")
	addShardKeyFlag(flags, &f.cluster.ShardKeys, "for the local cluster: ")
	flags.StringSliceVar(&f.faultNames, "faults", listSupportedFaults(false), "`kinds` of local faults; empty for none")
	flags.StringVar(&f.cluster.Directory, "data-dir", "", "`directory` that keeps the local nodes' data and logs (default a temporary one)")
	for _, name := range []string{"brokers", "gateways", "hosts", "cores", "broker-cores", "replicas", "shards", "faults", "data-dir", "check"} {
		command.MarkFlagsMutuallyExclusive("server", name)
	}
	for _, name := range []string{
		"record", "mqtt-server", "duration", "rate", "topics", "payload-bytes", "joiners", "group-workers", "will-clients", "seed", "permit-loss",
		"brokers", "gateways", "hosts", "cores", "broker-cores", "replicas", "shards", "faults", "data-dir",
		"conditional-writers",
	} {
		command.MarkFlagsMutuallyExclusive("check", name)
	}
	command.MarkFlagsMutuallyExclusive("narrow-filters", "check")
	command.MarkFlagsMutuallyExclusive(shardKeyFlagName, "server", "check")
	return command
}

func listSupportedFaults(hasHosts bool) (names []string) {
	for _, kind := range slices.Concat(verify.FaultKinds, devcluster.HostFaultKinds) {
		if (!kind.NeedsProxy() || runtime.GOOS == "linux") && (!kind.NeedsHost() || hasHosts) {
			names = append(names, string(kind))
		}
	}
	return names
}

func (f *verifyFlags) validate(isLocal bool) error {
	for _, name := range f.faultNames {
		if supported := listSupportedFaults(f.cluster.Hosts > 0); !slices.Contains(supported, name) {
			return fmt.Errorf("--faults has %q, expected some of %v", name, supported)
		}
	}
	if len(f.mqttServers) > 0 && isLocal {
		return fmt.Errorf("--mqtt-server %s needs --server", f.mqttServers[0])
	}
	if f.duration <= 0 || f.maxPause < 0 {
		return fmt.Errorf("--duration is %s and --max-pause is %s, expected a positive and a non-negative duration", f.duration, f.maxPause)
	}
	return errors.Join(f.workload.Validate(), f.cluster.Validate(), node.ValidateClusterSettings(f.cluster.Shards, f.cluster.Replicas, f.cluster.Retention))
}

func (f *verifyFlags) runVerify(command *cobra.Command) (err error) {
	if f.checkPath != "" {
		return f.checkRecord(command)
	}
	isLocal := !command.Flags().Changed("server")
	if err := resolveHostFlags(command.Flags(), &f.cluster); err != nil {
		return err
	}
	if !command.Flags().Changed("faults") {
		f.faultNames = listSupportedFaults(f.cluster.Hosts > 0)
	}
	if !isLocal && !command.Flags().Changed("group-workers") {
		// A group needs its own permission.
		f.workload.GroupWorkerCount = 0
	}
	if err := f.validate(isLocal); err != nil {
		return usageError{err}
	}
	if !command.Flags().Changed("seed") {
		f.workload.Seed = uint64(rand.Uint32())
	}
	config := verify.Config{Limits: history.Limits{Retention: f.cluster.Retention, MaxPause: f.maxPause, MaxOutage: verify.MaxOutage}}
	if f.recordPath != "" {
		file, createErr := os.Create(f.recordPath)
		if createErr != nil {
			return newUsageError("--record: %w", createErr)
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		config.Record = file
	}
	if isLocal {
		return f.verifyLocalCluster(command, config)
	}
	config.PublishServers, config.SubscribeServers = f.server.servers, f.server.servers
	tlsConfig, err := f.server.loadTLSConfig()
	if err != nil {
		return err
	}
	config.MQTTServers, config.TLS, config.Token = f.mqttServers, tlsConfig, strings.TrimSpace(f.server.token)
	if err := client.ValidateOptions(slices.Concat(f.server.servers, f.mqttServers)); err != nil {
		return usageError{err}
	}
	return f.runCheck(command.Context(), command, config, func(ctx context.Context, run *verify.Run) error {
		return f.watchProgress(ctx, command.ErrOrStderr(), run)
	})
}

func (f *verifyFlags) verifyLocalCluster(command *cobra.Command, config verify.Config) error {
	schedule := verify.FaultSchedule{ToleratedCount: f.cluster.Replicas / 2, Seed: f.workload.Seed, Duration: f.duration}
	for _, name := range f.faultNames {
		schedule.Kinds = append(schedule.Kinds, devcluster.FaultKind(name))
	}
	f.cluster.PeerProxy = slices.ContainsFunc(schedule.Kinds, devcluster.FaultKind.NeedsProxy)
	return runWithLocalCluster(command.Context(), f.cluster, func(ctx context.Context, cluster *devcluster.Cluster) error {
		config.SetServers(cluster)
		return f.runCheck(ctx, command, config, func(ctx context.Context, run *verify.Run) error {
			if len(schedule.Kinds) == 0 {
				return f.watchProgress(ctx, command.ErrOrStderr(), run)
			}
			schedule.OnFault = func(verify.Fault) { printProgress(command.ErrOrStderr(), run.GetReport()) }
			return run.InjectRandomFaults(ctx, cluster, schedule)
		})
	})
}

// runCheck runs the load until waitForEnd returns, and prints the verdict.
func (f *verifyFlags) runCheck(ctx context.Context, command *cobra.Command, config verify.Config, waitForEnd func(context.Context, *verify.Run) error) error {
	run := verify.NewRun(config)
	defer run.Close()
	if f.permitLoss {
		run.PermitLoss()
	}
	starting, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	if err := run.StartWorkload(starting, f.workload); err != nil {
		return fmt.Errorf("start the load: %w", err)
	}
	fmt.Fprintf(command.ErrOrStderr(), "Publishing %d messages/s on %d topics for %s (--seed %d).\n", f.workload.PublishRate, f.workload.TripCount, f.duration, f.workload.Seed)
	runErr := waitForEnd(ctx, run)
	report, err := run.Finish(ctx)
	return printVerdict(command.OutOrStdout(), *f.isJSON, &report, cmp.Or(runErr, err))
}

// watchProgress waits for the duration. Each interval counts as a fault, so that it reports its own pause.
func (f *verifyFlags) watchProgress(ctx context.Context, output io.Writer, run *verify.Run) error {
	for remaining := f.duration; remaining > 0; remaining -= progressInterval {
		run.MarkFault("from " + time.Now().Format(time.TimeOnly))
		if err := verify.Sleep(ctx, min(remaining, progressInterval)); err != nil {
			return err
		}
		printProgress(output, run.GetReport())
	}
	return nil
}

func (f *verifyFlags) checkRecord(command *cobra.Command) error {
	if err := f.validate(true); err != nil {
		return usageError{err}
	}
	file, err := os.Open(f.checkPath)
	if err != nil {
		return newUsageError("--check: %w", err)
	}
	defer file.Close()
	report, err := history.CheckSavedRecord(file, func(limits *history.Limits) {
		if command.Flags().Changed("max-pause") {
			limits.MaxPause = f.maxPause
		}
		if command.Flags().Changed("retention") {
			limits.Retention = f.cluster.Retention
		}
	})
	if err != nil {
		return fmt.Errorf("%s: %w", f.checkPath, err)
	}
	return printVerdict(command.OutOrStdout(), *f.isJSON, &report, nil)
}
