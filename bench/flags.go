package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/bench/internal/generator"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/runner"
	"github.com/hivelane/hivelane/bench/internal/servers"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/base/textfile"
	"github.com/hivelane/hivelane/internal/driver/affinity"
)

const (
	defaultServerCoreCount = 6
	workerTokenVariable    = "HIVELANE_BENCH_TOKEN"
)

// runFlags are the flags that run, capacity and floor share.
type runFlags struct {
	options         runner.Options
	serverCoreCount int
	p99Limits       map[string]string
	startTime       int64
	caPath          string
	tokenPath       string
	tokenKeyPath    string
	isJSON          bool
}

func (f *runFlags) register(command *cobra.Command) {
	flags, options, serverOptions := command.Flags(), &f.options, &f.options.Servers
	flags.StringVar(&serverOptions.Target.Name, "target", target.Hivelane, "product under test: "+strings.Join(target.Names, ", "))
	flags.DurationVar(&options.PhoneKeepalive, "phone-keepalive", 30*time.Second, "keepalive of phone connections; services use the library's default")
	flags.StringVar(&serverOptions.HivelaneBinary, "hivelane-binary", "", "`PATH` of the build under test (default: hivelane beside this program, or on the PATH)")
	flags.IntVar(&serverOptions.HostCount, "hosts", 0, "simulated machines among which the server cores are divided (default: one per broker or NATS server)")
	flags.BoolVar(&serverOptions.UsesPlainNodes, "plain-nodes", false, "with --hosts: start 'hivelane node' processes instead of one 'hivelane serve' per host, for a build that lacks it")
	flags.IntVar(&serverOptions.Topology.Brokers, "brokers", 0, "Hivelane broker nodes (default: by cores and workload)")
	flags.IntVar(&serverOptions.Topology.Gateways, "gateways", 0, "Hivelane nodes with the ingress and egress roles (default: by cores and workload)")
	flags.IntVar(&serverOptions.Topology.Ingress, "ingress", 0, "Hivelane nodes with the ingress role alone")
	flags.IntVar(&serverOptions.Topology.Egress, "egress", 0, "Hivelane nodes with the egress role alone")
	flags.IntVar(&serverOptions.Topology.Combined, "combined", 0, "Hivelane nodes with all three roles")
	flags.IntVar(&serverOptions.NATSServerCount, "nats-servers", 0, "NATS servers (default: one per core for nats-jetstream and for hot topics, otherwise as few as possible)")
	flags.StringArrayVar(&serverOptions.NATSConfigLines, "nats-config", nil, "append a `LINE` to the configuration file of every NATS server; repeatable")
	flags.IntVar(&serverOptions.Target.StreamCount, "nats-streams", 0, "JetStream streams over which the topics are spread (default: one per server)")
	flags.BoolVar(&serverOptions.Target.PhonesUseSDK, "phone-sdk", false, "each of Hivelane's phones has a whole SDK connection, instead of the SDK's protocol core on a shared event loop")
	flags.BoolVar(&serverOptions.Target.ServicesUseSDK, "service-sdk", false, "the same for Hivelane's services")
	flags.BoolVar(&serverOptions.Target.PhonesUseMQTT, "mqtt", false, "Hivelane's phones use MQTT 5 instead of the SDK")
	flags.Uint8Var(&serverOptions.Target.QoS, "mqtt-qos", 1, "QoS of MQTT publishes and subscriptions: 0 or 1")
	flags.BoolVar(&serverOptions.UsesTLS, "tls", false, "start Hivelane, nats-mqtt or Mosquitto with TLS and generated credentials")
	f.registerCommon(command)
	flags.StringSliceVar(&options.Addresses.MQTT, "mqtt-server", nil, "with --server and --mqtt: the cluster's MQTT `ADDRS`")
	flags.StringVar(&f.caPath, "tls-ca", "", "with --server: use TLS and trust the CA in this `FILE`")
	flags.StringVar(&f.tokenPath, "token-file", "", "with --server: `FILE` with a client token")
	flags.StringVar(&f.tokenKeyPath, "token-key-file", "", "with --server: the `FILE` whose key signs real phones' tokens")
	flags.StringSliceVar(&options.AdminAddresses, "admin", nil,
		"with --server: admin `ADDRS` of all hosts with brokers, whose log entries the report then counts")
	flags.BoolVar(&options.Workload.OmitsShardKeys, "no-shard-keys", false,
		"ignore shard_keys, and make phones subscribe by name instead of by filter_pattern, for a build without keys")
	flags.BoolVar(&options.HasExternalFaults, "external-faults", false, "with --server: something else applies the file's server faults on schedule")
}

// registerCommon registers the flags that do not depend on the target.
func (f *runFlags) registerCommon(command *cobra.Command) {
	flags, options, serverOptions := command.Flags(), &f.options, &f.options.Servers
	flags.SortFlags = false
	flags.IntVar(&f.serverCoreCount, "server-cores", 0, "cores for the servers; the others generate the load (default: 6, or half of fewer than 12)")
	flags.Int64Var(&options.Workload.Seed.Value, "seed", 0, "replace the file's seed")
	flags.Float64Var(&options.Workload.DurationSeconds.Value, "duration-s", 0, "replace the file's duration_s")
	flags.Float64Var(&options.Workload.WarmupSeconds.Value, "warmup-s", 0, "replace the file's warmup_s")
	flags.Float64Var(&options.Workload.DrainSeconds.Value, "drain-s", 0, "replace the file's drain_s")
	flags.Float64Var(&options.Workload.ResponseTimeoutSeconds.Value, "response-timeout-s", 0, "replace the file's response_timeout_s")
	flags.StringVar((*string)(&options.PayloadFormat), "payload", string(generator.PayloadRandom), "`FORMAT` of the payloads: random (incompressible) or json (varied events)")
	flags.StringToStringVar(&f.p99Limits, "p99-limit", nil, "replace the 5 ms limit of a subscriber group, as `GROUP=MS`")
	flags.BoolVar(&f.isJSON, "json", false, "print the report as one line of JSON")
	flags.IntVar(&options.GeneratorProcessCount, "generator-processes", 0, "generator processes, apart from those for the phones of hot topics (default: by load and sockets)")
	flags.StringVar((*string)(&options.WaitMode), "generator-wait", "", "how an idle generator waits: block, poll, tick or spin (default: by free cores)")

	flags.StringArrayVar(&serverOptions.Arguments, "node-arg", nil, "append an `ARGUMENT` to every server's command; repeatable")
	flags.StringVar(&serverOptions.Directory, "log-dir", "", "keep the servers' logs under this `DIRECTORY`")

	flags.StringSliceVar(&options.Addresses.Publish, "server", nil, "client `ADDRS` of a running cluster, instead of starting one")
	flags.StringSliceVar(&options.Addresses.Subscribe, "subscribe-server", nil, "`ADDRS` for subscribers, if they differ from --server")
	flags.StringSliceVar(&options.Workers, "workers", nil, "with --server: `ADDRS` of workers that generate the load; $"+workerTokenVariable+" is their token")
	flags.IntVar(&options.WorkerCoreCount, "worker-cores", 1, "cores of each worker")
}

// buildOptions validates the flags and the workload file at the given scale.
func (f *runFlags) buildOptions(command *cobra.Command, path string, scale float64) (runner.Options, *workload.Plan, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return runner.Options{}, nil, err
	}
	if name := f.options.Servers.Target.Name; !slices.Contains(target.Names, name) {
		return runner.Options{}, nil, fmt.Errorf("--target=%s is not one of %q", name, target.Names)
	}
	return f.buildOptionsFromText(command, path, string(text), scale)
}

func (f *runFlags) buildOptionsFromText(command *cobra.Command, path, text string, scale float64) (runner.Options, *workload.Plan, error) {
	options, flags := f.options, command.Flags()
	parameters := &options.Workload
	parameters.Text, parameters.Scale = text, scale
	parameters.Seed.IsSet, parameters.DurationSeconds.IsSet = flags.Changed("seed"), flags.Changed("duration-s")
	parameters.WarmupSeconds.IsSet, parameters.DrainSeconds.IsSet = flags.Changed("warmup-s"), flags.Changed("drain-s")
	parameters.ResponseTimeoutSeconds.IsSet = flags.Changed("response-timeout-s")
	plan, err := workload.NewPlan(*parameters)
	if err != nil {
		return options, nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := f.configureTarget(&options, plan); err != nil {
		return options, nil, fmt.Errorf("%s: %w", path, err)
	}
	options.WorkloadName, options.Progress, options.WorkerToken = filepath.Base(path), command.ErrOrStderr(), os.Getenv(workerTokenVariable)
	if f.startTime != 0 {
		options.StartTime = time.Unix(f.startTime, 0)
	}
	if options.P99Limits, err = parseP99Limits(f.p99Limits, plan); err != nil {
		return options, nil, err
	}
	if err := f.validate(); err != nil {
		return options, nil, err
	}
	if options.Servers.Target.Name == target.NATSMQTT {
		options.Servers.Target.PhonesUseMQTT = true
	}
	if err := options.Servers.Target.ReadCredentials(f.caPath, f.tokenPath, f.tokenKeyPath); err != nil {
		return options, nil, err
	}
	err = f.resolveHost(&options)
	return options, plan, err
}

// configureTarget applies what the workload demands of the target.
func (f *runFlags) configureTarget(options *runner.Options, plan *workload.Plan) error {
	config, isRunning := &options.Servers.Target, len(options.Addresses.Publish) > 0
	hasMembers := func(group *workload.Group) bool { return group.MembersPerPartition > 0 }
	switch {
	case config.Name != target.Hivelane && (plan.RealPhones != nil || slices.ContainsFunc(plan.Groups, hasMembers)):
		return fmt.Errorf("real phones and consumer groups do not apply to --target=%s", config.Name)
	case config.PhonesUseMQTT && config.QoS == 0 && slices.ContainsFunc(plan.Groups, hasMembers):
		return errors.New("consumer groups are checked by positions, which --mqtt-qos=0 turns off")
	case plan.RealPhones == nil:
		return nil
	case config.QoS != 1:
		return fmt.Errorf("real phones use QoS 1, but --mqtt-qos=%d", config.QoS)
	case isRunning && (len(options.Addresses.MQTT) == 0 || f.caPath == "" || f.tokenPath == "" || f.tokenKeyPath == ""):
		return errors.New("real phones with --server require --mqtt-server, --tls-ca, --token-file and --token-key-file")
	}
	config.PhonesUseMQTT, options.Servers.UsesTLS = true, !isRunning
	return nil
}

func (f *runFlags) validate() error {
	options, serverOptions := &f.options, &f.options.Servers
	name, topology, isRunning := serverOptions.Target.Name, serverOptions.Topology, len(options.Addresses.Publish) > 0
	lowestCount := min(topology.Brokers, topology.Gateways, topology.Ingress, topology.Egress, topology.Combined, serverOptions.HostCount, serverOptions.NATSServerCount, serverOptions.Target.StreamCount, options.GeneratorProcessCount)
	switch {
	case lowestCount < 0:
		return fmt.Errorf("a count of hosts, nodes, streams or processes is %d, expected at least 0", lowestCount)
	case options.WaitMode != "" && !slices.Contains(host.WaitModes, options.WaitMode):
		return fmt.Errorf("--generator-wait=%s is not one of %q", options.WaitMode, host.WaitModes)
	case !slices.Contains(generator.PayloadFormats, options.PayloadFormat):
		return fmt.Errorf("--payload=%s is not one of %q", options.PayloadFormat, generator.PayloadFormats)
	case name == target.NATSJetStream && isRunning:
		return fmt.Errorf("--target=%s creates its own streams and does not support --server", name)
	case serverOptions.HostCount > 0 && isRunning:
		return errors.New("--hosts divides the cores of new servers and does not support --server")
	case serverOptions.HostCount > 1 && (name == target.Mosquitto || name == target.Null):
		return fmt.Errorf("--hosts=%d, but --target=%s has one server", serverOptions.HostCount, name)
	case options.WorkerCoreCount < 1:
		return fmt.Errorf("--worker-cores=%d, expected at least 1", options.WorkerCoreCount)
	case serverOptions.Target.QoS > 1:
		return fmt.Errorf("--mqtt-qos=%d, expected 0 or 1", serverOptions.Target.QoS)
	case name != target.Hivelane && (serverOptions.Target.PhonesUseMQTT || topology != (servers.Topology{})):
		return fmt.Errorf("--mqtt and the counts of Hivelane nodes do not apply to --target=%s", name)
	case name != target.Hivelane && name != target.Mosquitto && name != target.NATSMQTT && (serverOptions.UsesTLS || f.caPath != ""):
		return fmt.Errorf("--tls and --tls-ca do not apply to --target=%s", name)
	case isRunning && serverOptions.UsesTLS:
		return errors.New("--tls generates credentials for new servers; with --server, use --tls-ca")
	case isRunning && (serverOptions.Target.PhonesUseMQTT || name == target.NATSMQTT) && len(options.Addresses.MQTT) == 0:
		return errors.New("--mqtt or --target=nats-mqtt with --server requires --mqtt-server")
	case !isRunning && (len(options.Workers)+len(options.Addresses.Subscribe)+len(options.Addresses.MQTT)+len(f.caPath+f.tokenPath) > 0 || options.HasExternalFaults):
		return errors.New("--workers, --subscribe-server, --mqtt-server, --tls-ca, --token-file and --external-faults require --server")
	case !isRunning && len(options.AdminAddresses)+len(f.tokenKeyPath) > 0:
		return errors.New("--admin and --token-key-file require --server")
	}
	return nil
}

// resolveHost fills in what depends on this host: the cores and the executables.
func (f *runFlags) resolveHost(options *runner.Options) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	options.GeneratorCommand, options.Servers.NATSCommand = []string{executable, generatorCommandName}, []string{executable, natsServerCommandName}
	options.PauseProbeCommand = []string{executable, pauseProbeCommandName}
	options.Servers.NullCommand = []string{executable, nullServerCommandName}
	options.Servers.FloorCommand = append([]string{executable}, floorNodeArguments...)
	if len(options.Addresses.Publish) > 0 {
		if len(options.Addresses.Subscribe) == 0 {
			options.Addresses.Subscribe = options.Addresses.Publish
		}
		options.GeneratorCores, err = affinity.ListCPUs()
		if f.serverCoreCount != 0 {
			options.GeneratorCores, _, err = divideCores(f.serverCoreCount)
		}
		return err
	}
	if options.GeneratorCores, options.Servers.Cores, err = divideCores(f.serverCoreCount); err != nil {
		return err
	}
	if hostCount := options.Servers.HostCount; hostCount > len(options.Servers.Cores) {
		return fmt.Errorf("--hosts=%d is above the %d server cores", hostCount, len(options.Servers.Cores))
	}
	if options.Servers.Target.Name == target.Hivelane {
		options.Servers.HivelaneBinary, err = findHivelaneBinary(options.Servers.HivelaneBinary, executable)
	}
	return err
}

// divideCores gives the servers the last cores on which this process may run. Both sets are the same on a one-core host.
func divideCores(serverCoreCount int) (generatorCores, serverCores []int, err error) {
	cores, err := affinity.ListCPUs()
	if err != nil {
		return nil, nil, err
	}
	if len(cores) == 1 && (serverCoreCount == 0 || serverCoreCount == 1) {
		return cores, cores, nil
	}
	if serverCoreCount == 0 {
		serverCoreCount = min(defaultServerCoreCount, len(cores)/2)
	}
	if serverCoreCount < 1 || serverCoreCount >= len(cores) {
		return nil, nil, fmt.Errorf("--server-cores=%d: of the %d available cores, the servers and the generator each need at least one", serverCoreCount, len(cores))
	}
	return cores[:len(cores)-serverCoreCount], cores[len(cores)-serverCoreCount:], nil
}

func findHivelaneBinary(path, executable string) (string, error) {
	if path == "" {
		if sibling, err := exec.LookPath(filepath.Join(filepath.Dir(executable), "hivelane")); err == nil {
			return sibling, nil
		}
		path = "hivelane"
	}
	found, err := exec.LookPath(path)
	if err != nil {
		return "", fmt.Errorf("%w; build it with 'go build -o bin/hivelane ./cmd/hivelane', or set --hivelane-binary", err)
	}
	return filepath.Abs(found)
}

func parseP99Limits(texts map[string]string, plan *workload.Plan) (map[string]float64, error) {
	limits := map[string]float64{}
	for name, text := range texts {
		if !slices.ContainsFunc(plan.Groups, func(group *workload.Group) bool { return group.Name == name }) {
			return nil, fmt.Errorf("--p99-limit %s=%s: the workload has no subscriber group %q", name, text, name)
		}
		limit, err := strconv.ParseFloat(text, 64)
		if err != nil || !(limit > 0 && limit < 1e9) {
			return nil, fmt.Errorf("--p99-limit %s=%s: expected a positive number of milliseconds", name, text)
		}
		limits[name] = limit
	}
	return limits, nil
}
