package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/node"
	"github.com/hivelane/hivelane/internal/node/host"
	"github.com/hivelane/hivelane/internal/node/supervisor"
	"github.com/hivelane/hivelane/internal/peer/trunk"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	exitOnStdinCloseFlagName = "exit-on-stdin-close"
	safeStopFlagName         = "safe-stop-timeout"
)

// nodeFlags are the settings of `hivelane node`, which `hivelane serve` has too.
type nodeFlags struct {
	logFlags
	config           node.Config
	exitOnStdinClose bool
}

func newNodeCommand() *cobra.Command {
	var f nodeFlags
	command := &cobra.Command{
		Use:   "node --name NAME --roles ROLES (--bootstrap ADDRESSES | --join ADDRESSES) [flags]",
		Short: "Run one node of a cluster",
		Long: `Run one node. A node keeps one core busy; 'hivelane serve' runs one per core.

Each flag is also a variable (--data-dir is HIVELANE_DATA_DIR) and a key of the --config file. The command
line overrides the environment, which overrides the file.

SIGTERM hands the node's work to the others. The replicas are in memory, so a broker first keeps serving
until its stop is safe. To stop a whole cluster, use 'hivelane shutdown'.`,
		Example: `  # One of three founding brokers
  hivelane node --name broker-a --roles broker --data-dir /var/lib/hivelane --credentials secrets/node \
    --listen 10.0.0.1 --bootstrap 10.0.0.1,10.0.0.2,10.0.0.3

  # A gateway, which serves clients on port 7400
  hivelane node --name gateway-a --roles ingress,egress --credentials secrets/node \
    --listen 10.0.0.4 --join 10.0.0.1,10.0.0.2,10.0.0.3`,
		Args: cobra.NoArgs,
	}
	flags := newSettingSet()
	addConfigFlag(flags)
	flags.AddFlagSet(f.newFlagSet())
	addSettings(command, flags)
	checkOnly := addCheckConfigFlag(command)
	supervisedIndex := command.Flags().Int(supervisor.NodeIndexFlag, -1, "index of the node in the 'hivelane serve' that has started it")
	command.Flags().Lookup(supervisor.NodeIndexFlag).Hidden = true

	command.RunE = func(command *cobra.Command, _ []string) error {
		f.resolveSafeStop(flags)
		if err := f.config.Resolve(); err != nil {
			return usageError{err}
		}
		f.config.ExplicitSettings = selectExplicitSettings(flags, f.config.Cluster)
		if *checkOnly {
			plan := supervisor.NodePlan{Name: f.config.Name, Roles: f.config.Roles, DataDirectory: f.config.DataDirectory}
			if err := checkStart(&f.config, f.config.ExplicitSettings, plan); err != nil {
				return err
			}
			return printSettings(command.OutOrStdout(), flags)
		}
		f.config.Settings = listSettingValues(flags)
		if *supervisedIndex >= 0 {
			supervision, err := supervisor.AttachNode(*supervisedIndex)
			if err != nil {
				return err
			}
			f.config.Supervision = supervision
		}
		return f.runNode(command.Context(), command.ErrOrStderr())
	}
	return command
}

func (f *nodeFlags) newFlagSet() *pflag.FlagSet {
	flags := newSettingSet()
	addMembershipFlags(flags, &f.config)
	addNetworkFlags(flags, &f.config)
	addSecurityFlags(flags, &f.config)
	addLimitFlags(flags, &f.config)
	f.addFlags(flags)
	flags.BoolVar(&f.exitOnStdinClose, exitOnStdinCloseFlagName, false, "stop when a supervisor's pipe on stdin closes")
	return flags
}

// resolveSafeStop adapts the default of --safe-stop-timeout to the other flags.
func (f *nodeFlags) resolveSafeStop(flags *pflag.FlagSet) {
	f.config.IsSafeStopExplicit = flags.Changed(safeStopFlagName)
	// A closed stdin means that the parent process has ended, so nothing would restart a broker or send it a second signal.
	if f.exitOnStdinClose && !f.config.IsSafeStopExplicit {
		f.config.SafeStopTimeout = 0
	}
}

func addCheckConfigFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("check-config", false,
		"run the checks of a start, print the settings as a configuration file and exit")
}

// checkStart runs the checks that the start of the planned nodes would run after Resolve.
func checkStart(config *node.Config, explicit wire.Cluster, plans ...supervisor.NodePlan) error {
	for _, plan := range plans {
		if !plan.Roles.Has(wire.RoleBroker) {
			continue
		}
		if err := catalog.CheckSavedSettings(explicit, plan.DataDirectory); err != nil {
			return usageError{err}
		}
		if err := catalog.CheckDataDirectory(plan.DataDirectory, plan.Name); err != nil {
			return err
		}
		if err := config.CheckSavedFiles(plan.DataDirectory); err != nil {
			return err
		}
	}
	return config.CheckMachine()
}

// selectExplicitSettings returns the settings that a flag, a variable or the configuration file has set, and zero for the others.
func selectExplicitSettings(flags *pflag.FlagSet, settings wire.Cluster) (explicit wire.Cluster) {
	if flags.Changed("shards") {
		explicit.ShardCount = settings.ShardCount
	}
	// Shard keys have no default.
	explicit.ShardKeys = settings.ShardKeys
	if flags.Changed("replicas") {
		explicit.ReplicaCount = settings.ReplicaCount
	}
	if flags.Changed("retention") {
		explicit.Retention = settings.Retention
	}
	return explicit
}

func addMembershipFlags(flags *pflag.FlagSet, config *node.Config) {
	flags.StringVar(&config.Name, "name", "", "unique `name` of the node, the same after a restart")
	flags.Var((*roleSet)(&config.Roles), "roles", "one or more of broker, ingress and egress; a gateway is ingress,egress")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for a broker's identity, catalog and saved state")
	saveModes := []string{string(broker.SaveState), string(broker.SaveAll), string(broker.SaveOff)}
	flags.Var(newChoice((*string)(&config.Broker.Save.Mode), saveModes...), "save",
		"what a broker keeps on disk for a power cut; with off, 'hivelane shutdown' keeps nothing either")
	flags.BoolVar(&config.IsRestored, "restored", false,
		"the data directory is from a backup, which 'hivelane recover --catalog' then restores; set it for one start only")
	flags.StringSliceVar(&config.Bootstrap, "bootstrap", nil, "peer `addresses` of all founding brokers; creates the cluster if none of them has one")
	flags.StringSliceVar(&config.Join, "join", nil, "peer `addresses` of some brokers; never creates a cluster")
	flags.StringVar(&config.Machine, "machine", "", "`name` of the physical machine (default the host name; required for a broker in a container)")
	flags.StringVar(&config.Zone, "zone", "", "`name` of the rack or zone; replicas are spread over zones")
	flags.BoolVar(&config.RequireZone, "require-zone", false, "refuse to start with an empty --zone, for deployments that fill it in from a label")
	flags.IntVar(&config.Cluster.ReplicaCount, "replicas", node.DefaultReplicaCount, "for a new cluster: replicas of each shard, 2f+1 to survive f crashes")
	flags.IntVar(&config.Cluster.ShardCount, "shards", node.DefaultShardCount, "for a new cluster: shards that the topics are hashed to")
	addShardKeyFlag(flags, &config.Cluster.ShardKeys, "for a new cluster: ")
	flags.DurationVar(&config.Cluster.Retention, "retention", node.DefaultRetention, "for a new cluster: how long a subscriber can be away and resume without a gap")
	flags.DurationVar(&config.RepairDelay, "repair-delay", control.DefaultRepairDelay, "how long a broker is unreachable before its replicas are rebuilt elsewhere")
}

func addNetworkFlags(flags *pflag.FlagSet, config *node.Config) {
	flags.StringVar(&config.PeerListen, "listen", fmt.Sprint("127.0.0.1:", node.DefaultPeerPort), "`address` for other nodes; the next four default to its host and the ports below it")
	flags.StringVar(&config.ClientListen, "client-listen", "", "`address` for SDK clients, or off (default the --listen port - 4)")
	flags.StringVar(&config.AdminListen, "admin-listen", "", "`address` for probes, metrics and the live page, or off (default the --listen port - 3)")
	flags.StringVar(&config.MQTTListen, "mqtt-listen", "", "`address` for MQTT, or off (default the --listen port - 2)")
	flags.StringVar(&config.WebSocketListen, "websocket-listen", "", "`address` for MQTT over WebSocket, or off (default the --listen port - 1)")
	flags.StringVar(&config.Advertise, "advertise", "", "`address` that other nodes dial (default --listen)")
	flags.IPVar(&config.PeerSource, "peer-source", nil, "local address of the connections to other nodes")
	flags.BoolVar(&config.UseRings, "rings", true, "link with the nodes of the same --machine through shared memory (Linux)")
	flags.IntVar(&config.TrunkCount, "trunks", trunk.Automatic, "connections that all links between two machines share; 0 for none, -1 to follow the fleet's size")
	flags.BoolVar(&config.ReusePort, "reuse-port", false, "share the client ports with other gateways on this host")
	flags.BoolVar(&config.ProxyProtocol, "proxy-protocol", false, "require a load balancer's PROXY header on the client ports")
	flags.Var(choice{(*string)(&config.Loop.IOModel), []string{string(eventloop.IOModelEpoll), string(eventloop.IOModelGoroutines)}},
		"io-model", "how to wait for sockets (default epoll on Linux)")
	flags.Var(newChoice((*string)(&config.Loop.Spin), string(eventloop.SpinAuto), string(eventloop.SpinOn), string(eventloop.SpinOff)),
		"spin", "poll instead of sleeping while messages flow, for lower latency at 100% CPU; auto is on if pinned to one CPU")
}

func addSecurityFlags(flags *pflag.FlagSet, config *node.Config) {
	flags.StringVar(&config.Auth.Directory, "credentials", "", "node `directory` from 'hivelane credentials'; turns on TLS and authentication")
	flags.BoolVar(&config.Insecure, "insecure", false, "listen beyond loopback without credentials")
	flags.StringVar(&config.Auth.JWKSURL, "jwks-url", "", "https `URL` of the keys that verify tokens (default the keys in --credentials)")
	flags.StringVar(&config.Auth.Issuer, "token-issuer", "", "`value` that a token's iss claim must have")
	flags.StringVar(&config.Auth.Audience, "token-audience", "", "`value` that a token's aud claim must contain; required with --jwks-url")
	flags.StringSliceVar(&config.WebSocketOrigins, "websocket-origin", nil, "`origins` of the web pages that may connect, or * (default only pages on loopback)")
}

func addLimitFlags(flags *pflag.FlagSet, config *node.Config) {
	flags.Var(newByteSize(&config.Broker.MemoryLimitBytes), "memory-limit", "memory of the node: a broker's messages, and a gateway's connections and buffers (default 60% of the cgroup or host)")
	flags.Var(newByteSize(&config.Broker.TopicQuotaBytes), "topic-quota", "stored bytes of one topic (default a quarter of --memory-limit)")
	flags.IntVar(&config.Broker.RelayFanOut, "relay-fan-out", 0, "egress nodes that a broker feeds with one topic before they relay to each other (default 16)")
	flags.IntVar(&config.Loop.MaxClientConnections, "max-connections", 0, "client connections of a gateway (default as many as the file limit and --memory-limit allow)")
	config.Gateway.MaxPayloadBytes = gateway.DefaultMaxPayloadBytes
	flags.Var(newByteSize(&config.Gateway.MaxPayloadBytes), "max-payload", "largest payload that a client may publish")
	flags.IntVar(&config.Gateway.MaxSubscriptionCount, "max-subscriptions", gateway.DefaultMaxSubscriptionCount, "subscriptions of one connection")
	flags.IntVar(&config.Gateway.MaxPublishRate, "max-publish-rate", gateway.DefaultMaxPublishRate, "publishes per second of one connection")
	flags.DurationVar(&config.Gateway.MaxSessionExpiry, "max-session-expiry", gateway.DefaultMaxSessionExpiry, "longest time for which an MQTT session outlives its connection")
	actions := []string{gateway.ForbiddenPublishClose, gateway.ForbiddenPublishDrop}
	flags.Var(newChoice(&config.Gateway.ForbiddenPublishAction, actions...), "mqtt-forbidden-publish",
		"action on a forbidden or invalid publish in MQTT 3.1.1 or at QoS 0; drop acknowledges it")
	flags.BoolVar(&config.Gateway.OffersTopicAliases, "mqtt-topic-aliases", false,
		"offer topic aliases to MQTT 5 publishers; with them, Paho Java fails to repeat a publish after a reconnect")
	flags.DurationVar(&config.Gateway.HandshakeTimeout, "handshake-timeout", gateway.DefaultHandshakeTimeout, "time for a client's transport handshakes, and again for its first packet")
	flags.IntVar(&config.DrainRate, "drain-rate", node.DefaultDrainRate, "clients per second that a stopping gateway moves away, or more to meet --shutdown-timeout")
	flags.DurationVar(&config.ShutdownTimeout, "shutdown-timeout", node.DefaultShutdownTimeout, "longest time from SIGTERM to exit, after --safe-stop-timeout")
	flags.DurationVar(&config.SafeStopTimeout, safeStopFlagName, node.DefaultSafeStopTimeout,
		"how long a broker keeps serving after SIGTERM while another one is stopping or under-replicated; 0 lets a whole cluster stop")
}

func (f *nodeFlags) runNode(ctx context.Context, logOutput io.Writer) error {
	ignoreClosedLogOutput()
	logs := startLogQueue(logOutput, f.newLogger(logOutput).With("node", f.config.Name))
	defer logs.close()
	f.config.Logger, f.config.Version = f.newLogger(logs).With("node", f.config.Name), getVersion()
	if f.config.Roles.Has(wire.RoleBroker) {
		host.ExtendHeapHeadroom()
		f.config.Broker.LimitHeap, f.config.Broker.ReadRealTime = host.LimitBrokerHeap, time.Now
	}
	holderID := f.startMemoryHolder()
	host.RequestHugePageHeap()
	host.ScaleHeapHeadroom()
	if !f.config.Roles.Has(wire.RoleBroker) {
		host.LimitGatewayHeap(f.config.Gateway.MemoryLimitBytes)
	}

	ctx, cancel := f.watchStdin(ctx)
	defer cancel()
	err := node.Run(ctx, f.config)
	if err == nil && holderID != 0 {
		f.recordMemoryHolder(0)
		host.StopMemoryHolder(holderID)
	}
	return err
}

// startMemoryHolder applies to a broker with clients of its own. Other nodes hold little memory, or only
// have peers, whose links time out within 300 ms.
func (f *nodeFlags) startMemoryHolder() (processID int) {
	if roles := f.config.Roles; !roles.Has(wire.RoleBroker) || !roles.Has(wire.RoleIngress|wire.RoleEgress) {
		return 0
	}
	processID, err := host.StartMemoryHolder()
	if err != nil {
		f.config.Logger.Warn("clients will detect a crash of this node later", "error", err)
	}
	f.recordMemoryHolder(processID)
	return processID
}

// recordMemoryHolder tells the supervisor. Without one, the init process adopts the holder and waits for it.
func (f *nodeFlags) recordMemoryHolder(processID int) {
	if supervision := f.config.Supervision; supervision != nil {
		supervision.Table.Nodes[supervision.Index].MemoryHolderPID.Store(uint32(processID))
	}
}

// watchStdin returns a context that also ends with stdin, if exitOnStdinClose is set.
func (f *nodeFlags) watchStdin(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if f.exitOnStdinClose {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			cancel()
		}()
	}
	return ctx, cancel
}
