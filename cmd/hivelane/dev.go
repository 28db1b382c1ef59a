package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node"
	"github.com/hivelane/hivelane/internal/node/supervisor"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	defaultBasePort = 7400
	devStartTimeout = 2 * time.Minute
)

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	var stateFile string
	command := &cobra.Command{
		Use:   "dev [flags] [-- NODE_FLAGS...]",
		Short: "Run a local cluster, one process per node",
		Long: `Run a cluster on the loopback interface until SIGINT or SIGTERM.

A node that dies is not restarted, so that you can kill or pause nodes and watch the rest. The state file
lists each node's addresses, process ID and the command that starts it again. Arguments after -- are
passed to every node.

With --hosts, each simulated machine is a 'hivelane serve', which does restart its nodes. The state file then
also lists the hosts, and follows the process IDs of their nodes.`,
		Example: `  hivelane dev
  hivelane dev --brokers 7 --replicas 5 --base-port 0 --state-file cluster.json
  hivelane dev --hosts 3 --cores 2
  hivelane dev -- --log-level debug`,
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q: flags for the nodes follow --", arguments[0])
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			options.NodeArguments = arguments
			return runDev(command, options, stateFile)
		},
	}
	flags := newSettingSet()
	flags.IntVar(&options.Brokers, "brokers", 5, "broker nodes")
	flags.IntVar(&options.Gateways, "gateways", 2, "nodes with the ingress and egress roles")
	flags.IntVar(&options.Ingress, "ingress", 0, "nodes with only the ingress role")
	flags.IntVar(&options.Egress, "egress", 0, "nodes with only the egress role")
	flags.IntVar(&options.Machines, "machines", 0, "simulated machines, which get the nodes round-robin (default one per node)")
	flags.IntVar(&options.Zones, "zones", 0, "simulated zones, which get the machines or hosts round-robin")
	addHostFlags(flags, &options)
	flags.IntVar(&options.Replicas, "replicas", node.DefaultReplicaCount, "replicas of each shard, 2f+1 to survive f crashes")
	flags.IntVar(&options.Shards, "shards", node.DefaultShardCount, "shards that the topics are hashed to")
	addShardKeyFlag(flags, &options.ShardKeys, "")
	flags.DurationVar(&options.Retention, "retention", node.DefaultRetention, "how long a subscriber can be away and resume without a gap")
	flags.Var(newByteSize(&options.BrokerMemoryBytes), "memory-limit", "message memory of each broker or host (default 60% of the memory, divided among them)")
	flags.IntVar(&options.BasePort, "base-port", defaultBasePort, "first of five ports per node, and one more per further core; 0 picks free ports")
	flags.StringVar(&stateFile, "state-file", "", "JSON `file` to write once the cluster accepts publishes")
	flags.StringVar(&options.Directory, "data-dir", "",
		"`directory` for the nodes' data and logs, from which the next start continues (default a temporary one)")
	flags.StringVar(&options.Credentials, "credentials", "", "`directory` from 'hivelane credentials'; the nodes then require TLS and tokens")
	addConfigFlag(flags)
	addSettings(command, flags)
	return command
}

func runDev(command *cobra.Command, options devcluster.Options, stateFile string) (err error) {
	if err := resolveHostFlags(command.Flags(), &options); err != nil {
		return err
	}
	if err := errors.Join(node.ValidateClusterSettings(options.Shards, options.Replicas, options.Retention), options.Validate()); err != nil {
		return usageError{err}
	}
	// The nodes get only the explicit settings, so that the others are those of an existing cluster.
	explicit := selectExplicitSettings(command.Flags(), wire.Cluster{
		ShardCount: options.Shards, ReplicaCount: options.Replicas, Retention: options.Retention,
		ShardKeys: options.ShardKeys,
	})
	options.Shards, options.Replicas, options.Retention = explicit.ShardCount, explicit.ReplicaCount, explicit.Retention
	if err := checkDevDirectory(options.Directory, explicit); err != nil {
		return usageError{err}
	}
	if _, err := os.Stat(filepath.Dir(stateFile)); err != nil {
		return newUsageError("--state-file %s: %w", stateFile, err)
	}
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	// The keys of this command's configuration file are not those of a node's.
	if err := os.Unsetenv(getVariableName(configFlagName)); err != nil {
		return err
	}
	// A node uses one core. With a processor for each CPU, the threads of hundreds would exhaust the process IDs.
	if options.CountProcesses() > runtime.NumCPU() && os.Getenv("GOMAXPROCS") == "" {
		options.ConfigureNode = func(node *devcluster.Node) { node.Environment = []string{"GOMAXPROCS=1"} }
	}
	var isStarted atomic.Bool
	options.OnUnexpectedExit = func(node *devcluster.Node, err error) {
		if isStarted.Load() {
			fmt.Fprintf(command.ErrOrStderr(), "%v; its log is %s\n", err, node.LogPath)
		}
	}

	ctx, cancel := context.WithTimeout(command.Context(), devStartTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		if command.Context().Err() != nil {
			return nil // A signal is the normal way to end this command.
		}
		if errors.Is(err, syscall.EADDRINUSE) {
			return fmt.Errorf("%w (stop the other cluster, or set --base-port)", err)
		}
		return err
	}
	isStarted.Store(true)
	defer func() { err = errors.Join(err, cluster.Close()) }()
	if options.Directory != "" {
		defer shutDownDevCluster(command, cluster)
	}
	state := cluster.GetState(command.Context())
	if stateFile != "" {
		if err := state.WriteFile(stateFile); err != nil {
			return err
		}
	}
	printDevCluster(command.OutOrStdout(), cluster, options.Credentials)
	if stateFile != "" && options.Hosts > 0 {
		return updateStateFile(command.Context(), cluster, state, stateFile)
	}
	<-command.Context().Done()
	return nil
}

// shutDownDevCluster lets the next start in the same directory continue without a loss.
func shutDownDevCluster(command *cobra.Command, cluster *devcluster.Cluster) {
	fmt.Fprintf(command.ErrOrStderr(), "Saving the cluster to %s.\n", cluster.Directory)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(command.Context()), shutdownTimeout)
	defer cancel()
	if err := cluster.ShutDown(ctx); err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: killing the nodes, since the shutdown is incomplete: %v\n", err)
	}
}

// checkDevDirectory refuses settings that differ from those of the cluster in directory, if there is one.
func checkDevDirectory(directory string, explicit wire.Cluster) error {
	entries, _ := os.ReadDir(directory) // A directory that is absent holds no cluster.
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if err := cmp.Or(catalog.CheckSavedSettings(explicit, path), catalog.CheckSavedSettings(explicit, supervisor.GetNodeDirectory(path, 0))); err != nil {
			return fmt.Errorf("%w, or use an empty --data-dir", err)
		}
	}
	return nil
}

func printDevCluster(output io.Writer, cluster *devcluster.Cluster, credentialDirectory string) {
	table := newTableWriter(output)
	fmt.Fprintln(table, "NODE\tMACHINE\tPID\tCLIENT\tMQTT\tWEBSOCKET\tADMIN")
	for _, node := range cluster.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%s\n", node.Name, node.Machine, node.GetPID(),
			cmp.Or(node.ClientAddress, "-"), cmp.Or(node.MQTTAddress, "-"), cmp.Or(node.WebSocketURL, "-"),
			node.AdminAddress)
	}
	table.Flush()

	formatClientFlags := func(role string) (flags string) {
		if addresses := cluster.GetClientAddresses(role); addresses[0] != defaultServerAddress {
			flags = " --server " + strings.Join(addresses, ",")
		}
		if credentialDirectory != "" {
			flags += fmt.Sprintf(" --tls-ca %q --token-file %q",
				filepath.Join(credentialDirectory, auth.ClientCAPath), filepath.Join(credentialDirectory, auth.ClientTokenPath))
		}
		return flags
	}
	fmt.Fprintf(output, `
The cluster is ready. Press Ctrl-C to stop it.

  Subscribe:  hivelane sub trip/42%s
  Publish:    hivelane pub trip/42 hello%s
  Live page:  %s/
  Logs:       %s
`, formatClientFlags(devcluster.RoleEgress), formatClientFlags(devcluster.RoleIngress),
		cluster.FindNodes(devcluster.RoleIngress)[0].GetAdminURL(), cluster.Directory)
}
