package servers

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

// natsGCPercent trades memory for fewer collections; Go's default is 100. The servers together stay
// within half of the free memory. journal/benchmark-peers.md has the measurements behind these settings.
const natsGCPercent = 1000

// countNATSServers returns as few core servers as the sockets, the faults and the hosts allow, because a route adds
// a hop. JetStream is fastest with one server per core, and so is a hot topic, whose fan-out uses one
// goroutine per server.
func countNATSServers(plan *workload.Plan, coreCount, hostCount int, isJetStream bool) int {
	count := countSocketNodes(plan) + countFaulted(plan, func(string) bool { return true })
	if isJetStream {
		return max(count, coreCount, devcluster.DefaultReplicas)
	}
	if slices.ContainsFunc(plan.Groups, (*workload.Group).HasHotTopic) {
		return max(count, coreCount)
	}
	hostCount = max(hostCount, 1)
	return divideRoundingUp(count, hostCount) * hostCount
}

func (c *Cluster) startNATS(ctx context.Context, plan *workload.Plan, options Options) error {
	isJetStream := options.Target.Name == target.NATSJetStream
	nodes, err := c.newPeerNodes("nats", cmp.Or(options.NATSServerCount, countNATSServers(plan, len(options.Cores), options.HostCount, isJetStream)))
	if err != nil {
		return err
	}
	if err := placeNodes(nodes, &options); err != nil {
		return err
	}
	availableBytes, err := host.ReadAvailableMemory()
	if err != nil {
		return err
	}
	for _, n := range nodes {
		if options.Target.Name == target.NATSMQTT {
			if n.MQTTAddress, err = c.reserveAddress(); err != nil {
				return err
			}
		}
		path := n.DataDirectory + ".conf"
		if err := os.WriteFile(path, []byte(c.formatNATSConfig(n, nodes, isJetStream)+strings.Join(options.NATSConfigLines, "\n")), 0o600); err != nil {
			return err
		}
		n.Command = slices.Concat(options.NATSCommand, []string{"--config", path}, options.Arguments)
		n.Environment = []string{
			"GOGC=" + cmp.Or(os.Getenv("GOGC"), strconv.Itoa(natsGCPercent)),
			"GOMEMLIMIT=" + strconv.FormatUint(availableBytes/2/uint64(len(nodes)), 10),
			"GOMAXPROCS=" + strconv.Itoa(min(len(n.CPUs), divideRoundingUp(len(options.Cores), len(nodes)))),
		}
	}
	if err := c.startNodes(nodes); err != nil {
		return err
	}
	connection, err := c.waitForNATSRoutes(ctx)
	if err != nil {
		return err
	}
	c.closers = append(c.closers, connection.Close)
	if isJetStream {
		c.Target.StreamCount = cmp.Or(c.Target.StreamCount, len(nodes))
		return c.createStreams(ctx, connection, c.Target.StreamCount, plan.Retention)
	}
	return c.waitForMQTTListeners(ctx)
}

// waitForMQTTListeners connects once to each. That succeeds when JetStream has a leader, and creates the listener's streams.
func (c *Cluster) waitForMQTTListeners(ctx context.Context) error {
	client, err := target.NewClient(c.Target)
	if err != nil {
		return err
	}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	for _, address := range c.Addresses.MQTT {
		if err := c.retryUntilSuccess(ctx, func(ctx context.Context) error {
			connection, err := client.Connect(ctx, target.ConnectOptions{Addresses: []string{address}, Dial: dial, IsPhone: true})
			if err == nil {
				connection.Close()
			}
			return err
		}); err != nil {
			return fmt.Errorf("wait for the MQTT listener at %s: %w", address, err)
		}
	}
	return nil
}

func (c *Cluster) formatNATSConfig(n *devcluster.Node, nodes []*devcluster.Node, isJetStream bool) string {
	// The subject cache has 1,024 entries. With more topics it only adds a write lock to each publish.
	config := fmt.Sprintf("server_name: %q\nlisten: %q\nmax_payload: 2MB\nno_sublist_cache: true\n", n.Name, n.ClientAddress)
	if len(nodes) > 1 {
		var routes []string
		for _, other := range nodes {
			routes = append(routes, strconv.Quote("nats://"+other.PeerAddress))
		}
		config += fmt.Sprintf("cluster {\n name: bench\n listen: %q\n compression: off\n routes: [%s]\n}\n", n.PeerAddress, strings.Join(routes, ", "))
	}
	// The MQTT listener keeps its sessions and its QoS 1 messages in JetStream, with a consumer per subscription.
	if isJetStream || n.MQTTAddress != "" {
		config += fmt.Sprintf("jetstream {\n store_dir: %q\n limits { default_max_consumers: -1 }\n}\n", n.DataDirectory)
	}
	var tlsConfig string
	if c.credentials != "" {
		certificatePath, keyPath := c.getServerKeyPair()
		tlsConfig = fmt.Sprintf("tls {\n cert_file: %q\n key_file: %q\n timeout: 10\n}\n", certificatePath, keyPath)
	}
	if n.MQTTAddress != "" {
		// One replica and consumers in memory are the listener's fastest settings.
		config += fmt.Sprintf("mqtt {\n listen: %q\n stream_replicas: 1\n consumer_memory_storage: true\n%s}\n", n.MQTTAddress, tlsConfig)
	}
	config += tlsConfig
	return config
}

// waitForNATSRoutes returns a connection once a request from each server has been answered on each other server.
func (c *Cluster) waitForNATSRoutes(ctx context.Context) (*nats.Conn, error) {
	var natsOptions []nats.Option
	if c.credentials != "" {
		natsOptions = append(natsOptions, nats.RootCAs(filepath.Join(c.credentials, auth.ClientCAPath)))
	}
	connections := make([]*nats.Conn, len(c.nodes))
	for i, n := range c.nodes {
		if err := c.retryUntilSuccess(ctx, func(context.Context) (err error) {
			connections[i], err = nats.Connect(n.ClientAddress, natsOptions...)
			return err
		}); err != nil {
			return nil, err
		}
		defer connections[i].Close()
		if _, err := connections[i].Subscribe("probe."+n.Name, func(request *nats.Msg) { _ = request.Respond(nil) }); err != nil {
			return nil, err
		}
	}
	for _, connection := range connections {
		for _, n := range c.nodes {
			if err := c.retryUntilSuccess(ctx, func(ctx context.Context) error {
				_, err := connection.RequestWithContext(ctx, "probe."+n.Name, nil)
				return err
			}); err != nil {
				return nil, fmt.Errorf("wait for a route to %s: %w", n.Name, err)
			}
		}
	}
	return nats.Connect(strings.Join(c.Addresses.Publish, ","), append(natsOptions, nats.MaxReconnects(-1))...)
}

func (c *Cluster) createStreams(ctx context.Context, connection *nats.Conn, streamCount int, retention time.Duration) error {
	manager, err := jetstream.New(connection)
	if err != nil {
		return err
	}
	for index := range streamCount {
		if err := c.retryUntilSuccess(ctx, func(ctx context.Context) error {
			_, err := manager.CreateStream(ctx, target.NewStreamConfig(index, retention))
			return err
		}); err != nil {
			return fmt.Errorf("create stream %d: %w", index, err)
		}
	}
	c.findReplicas = func(ctx context.Context, topic string) ([]string, error) {
		stream, err := manager.Stream(ctx, target.GetStreamName(topic, streamCount))
		if err != nil {
			return nil, err
		}
		group := stream.CachedInfo().Cluster
		names := []string{group.Leader}
		for _, replica := range group.Replicas {
			names = append(names, replica.Name)
		}
		return names, nil
	}
	return nil
}
