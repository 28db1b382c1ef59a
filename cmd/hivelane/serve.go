package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hivelane/hivelane/internal/node/supervisor"
)

// hostFlagUsages replaces the help of the flags whose meaning differs from that for one node.
var hostFlagUsages = map[string]string{
	"name":            "`name` of the host; its nodes are NAME-0, NAME-1 and so on (default --machine)",
	"roles":           "one or more of broker, ingress and egress (default all three)",
	"data-dir":        "`directory` for the brokers' identities, catalog and saved state",
	"bootstrap":       "peer `addresses` of all founding hosts; creates the cluster if none of them has one",
	"join":            "peer `addresses` of some hosts with brokers; never creates a cluster",
	"listen":          "`address` of the first node for other nodes; the other nodes use the ports above it, and the next four flags default to those below",
	"advertise":       "`address` at which other nodes dial the first node; the other nodes use the ports above it (default --listen)",
	"reuse-port":      "share the client ports with other processes that set it, such as the gateways that this host replaces",
	"memory-limit":    "memory of the host, divided among its nodes (default 60% of the cgroup or host)",
	"topic-quota":     "stored bytes of one topic (default a quarter of one node's memory)",
	"max-connections": "client connections of the host (default as many as the file limit and --memory-limit allow)",
	"drain-rate":      "clients per second that a stopping host moves away, or more to meet --shutdown-timeout",
	safeStopFlagName:  "how long the host keeps serving after SIGTERM while another one is stopping or under-replicated; 0 lets a whole cluster stop",
}

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve (--bootstrap ADDRESSES | --join ADDRESSES) [flags]",
		Short: "Run a machine of a cluster, one node process per core",
		Long: `Run a machine: one node process per core behind one set of client and admin ports.

Each flag is also a variable (--data-dir is HIVELANE_DATA_DIR) and a key of the --config file. The command
line overrides the environment, which overrides the file.

A node that dies is restarted. After three crashes in a row it stays down until SIGHUP. SIGTERM hands
the host's work to the others. The replicas are in memory, so a host with brokers first keeps serving until
its stop is safe. To stop a whole cluster, use 'hivelane shutdown'.

At its first start, the host takes over the brokers of 'hivelane node' whose data directories are
--data-dir or its subdirectories.`,
		Example: `  # One of three founding hosts
  hivelane serve --data-dir /var/lib/hivelane --credentials secrets/node \
    --listen 10.0.0.1 --bootstrap 10.0.0.1,10.0.0.2,10.0.0.3

  # A host with only gateways, which serves clients on port 7400
  hivelane serve --roles ingress,egress --credentials secrets/node \
    --listen 10.0.0.4 --join 10.0.0.1,10.0.0.2,10.0.0.3`,
		Args: cobra.NoArgs,
	}
	var f nodeFlags
	var config supervisor.Config
	flags, inheritedFlags := newSettingSet(), f.newFlagSet()
	addConfigFlag(flags)
	flags.IntVar(&config.CoreCount, "cores", 0, "node processes (default as at the last start, or else the CPUs that the process may use)")
	flags.IntVar(&config.BrokerCoreCount, "broker-cores", 0, "nodes that are only brokers; the others are then only gateways (default all roles on each node)")
	flags.StringSliceVar(&config.AdoptedDirectories, "adopt", nil, "data `directories` of this machine's 'hivelane node' brokers outside of --data-dir")
	flags.BoolVar(&config.WaitsAfterShutdown, "wait-after-shutdown", false,
		"after 'hivelane shutdown', exit only at SIGTERM; for service managers that restart every exit, such as Kubernetes")
	flags.AddFlagSet(inheritedFlags)
	for name, usage := range hostFlagUsages {
		flags.Lookup(name).Usage = usage
	}
	addSettings(command, flags)
	checkOnly := addCheckConfigFlag(command)

	command.RunE = func(command *cobra.Command, _ []string) error {
		f.resolveSafeStop(flags)
		config.Node, config.Settings = f.config, collectChangedValues(inheritedFlags)
		delete(config.Settings, exitOnStdinCloseFlagName)
		config.LogArguments = []string{"--log-level=" + f.logLevel.String(), "--log-format=" + f.logFormat}
		if err := config.Resolve(); err != nil {
			return usageError{err}
		}
		if !*checkOnly {
			return f.runHost(command.Context(), &config, command.ErrOrStderr())
		}
		if err := checkStart(&config.Node, selectExplicitSettings(flags, f.config.Cluster), config.Nodes...); err != nil {
			return err
		}
		for _, plan := range config.Nodes {
			fmt.Fprintf(command.OutOrStdout(), "# node %s: %s\n", plan.Name, strings.Join(plan.Roles.ListNames(), ","))
		}
		return printSettings(command.OutOrStdout(), flags)
	}
	return command
}

// collectChangedValues returns the flags that are set, as they would be on the command line.
func collectChangedValues(flags *pflag.FlagSet) map[string]string {
	values := map[string]string{}
	flags.VisitAll(func(flag *pflag.Flag) {
		if !flag.Changed {
			return
		}
		values[flag.Name] = flag.Value.String()
		if _, isList := flag.Value.(pflag.SliceValue); isList {
			// The text between the brackets is quoted as the flag's parser expects.
			values[flag.Name] = strings.TrimSuffix(strings.TrimPrefix(values[flag.Name], "["), "]")
		}
	})
	return values
}

func (f *nodeFlags) runHost(ctx context.Context, config *supervisor.Config, logOutput io.Writer) error {
	ignoreClosedLogOutput()
	logs := startLogQueue(logOutput, f.newLogger(logOutput).With("host", config.Node.Name))
	defer logs.close()
	config.Node.Logger, config.Node.Version = f.newLogger(logs).With("host", config.Node.Name), getVersion()
	ctx, cancel := f.watchStdin(ctx)
	defer cancel()
	revivals := make(chan os.Signal, 1)
	signal.Notify(revivals, syscall.SIGHUP)
	defer signal.Stop(revivals)
	return supervisor.Run(ctx, config, revivals)
}

// newServeAdminCommand returns the child of `hivelane serve` that serves the admin port.
func newServeAdminCommand() *cobra.Command {
	var f logFlags
	command := &cobra.Command{Use: supervisor.AdminCommand, Hidden: true, Args: cobra.ExactArgs(1)}
	f.addFlags(command.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ignoreClosedLogOutput()
		return supervisor.RunAdmin(command.Context(), arguments[0], f.newLogger(command.ErrOrStderr()))
	}
	return command
}
