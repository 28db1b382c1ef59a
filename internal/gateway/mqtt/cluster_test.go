package mqtt_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	testRetention       = time.Minute
	testShardCount      = 4
	testTopicQuotaBytes = 4 << 20
	// answerTimeout is in simulated time, like every duration of these tests.
	answerTimeout = 10 * time.Second
)

type node struct {
	*simnet.Process
	engine *engine.Engine
}

// cluster is three brokers and two gateways in a simulated network, with a fixed placement.
type cluster struct {
	t         testing.TB
	world     *simnet.World
	random    *rand.Rand
	table     assignment.Table
	config    gateway.Config
	retention time.Duration
	shardKeys wire.ShardKeys
	// brokerMemoryBytes is 0 for the default limit.
	brokerMemoryBytes int64
	brokers           []*node
	gateways          []*node
	// finalizedVersion is 0 for the current version.
	finalizedVersion int
	// clientCount gives each client its own address.
	clientCount int
}

func newCluster(t testing.TB, seed uint64, config gateway.Config) *cluster {
	return newClusterWithBrokers(t, seed, config, 3)
}

// newClusterWithBrokers puts shard N on the brokers N to N+2.
func newClusterWithBrokers(t testing.TB, seed uint64, config gateway.Config, brokerCount int) *cluster {
	return newClusterWithRetention(t, seed, config, brokerCount, testRetention)
}

func newClusterWithRetention(t testing.TB, seed uint64, config gateway.Config, brokerCount int, retention time.Duration, options ...func(*cluster)) *cluster {
	random := rand.New(rand.NewPCG(seed, 1))
	c := &cluster{t: t, world: simnet.NewWorld(random), random: random, config: config, retention: retention, table: assignment.Table{Version: 1}}
	for _, option := range options {
		option(c)
	}
	c.world.Conditions.SplitProbability = 0.2
	directory := &c.table.Directory
	for index := range brokerCount {
		name := fmt.Sprint("broker-", index)
		directory.Brokers = append(directory.Brokers, wire.NodeInfo{ID: wire.NodeID(index + 1), Name: name, Machine: name, Address: name, Roles: wire.RoleBroker})
	}
	directory.Version = 1
	for shard := range testShardCount {
		var members []wire.Member
		for index := range 3 {
			members = append(members, wire.Member{ID: wire.MemberID(3*shard + index + 1), Node: wire.NodeID((shard+index)%brokerCount + 1)})
		}
		c.table.Shards = append(c.table.Shards, assignment.Shard{Generation: 1, Founders: members, Members: members, Target: members})
	}
	for _, info := range directory.Brokers {
		started := c.startNode(info)
		started.Call(func() { started.engine.Broker.ApplyTable(&c.table) })
		c.brokers = append(c.brokers, started)
	}
	c.gateways = []*node{c.startGateway("gateway-0"), c.startGateway("gateway-1")}
	c.run(time.Second)
	return c
}

func (c *cluster) startNode(info wire.NodeInfo) *node {
	process := c.world.StartProcess(info.Address)
	started := engine.New(engine.Config{
		Self: info, Cluster: wire.Cluster{
			ID: 1, ShardCount: testShardCount, ReplicaCount: 3, Retention: c.retention, ShardKeys: c.shardKeys,
		},
		Directory: c.table.Directory, Clock: &process.Clock, Network: process, Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)),
		ListRetentionRules: func() []wire.RetentionRule { return c.table.RetentionPolicy.Rules },

		FinalizedVersion: c.finalizedVersion,
		Logger:           slog.New(slog.DiscardHandler), Broker: broker.Config{OnHeap: true, TopicQuotaBytes: testTopicQuotaBytes, MemoryLimitBytes: c.brokerMemoryBytes}, Gateway: c.config,
	})
	process.Machine, process.AcceptPeer = started, started.AcceptPeer
	return &node{process, started}
}

func (c *cluster) startGateway(name string) *node {
	started := c.startNode(wire.NodeInfo{ID: wire.NodeID(c.random.Uint64() | 8), Name: name, Machine: name, Address: name, Roles: wire.RoleIngress | wire.RoleEgress})
	started.AcceptClient = started.engine.MQTT.Accept
	return started
}

func (c *cluster) run(duration time.Duration) {
	c.world.RunUntil(duration, func() bool { return false })
}

func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	if !isDone() && !c.world.RunUntil(answerTimeout, isDone) {
		c.t.Fatalf("timeout after %s: %s", answerTimeout, description)
	}
}

// subjectVerifier takes "SUBJECT" or "SUBJECT SECONDS" as a token for the topics under SUBJECT/.
type subjectVerifier struct{ getTime func() time.Time }

func (v *subjectVerifier) VerifyToken(token string) (*auth.Identity, error) {
	subject, seconds := "", 3600
	if _, _ = fmt.Sscan(token, &subject, &seconds); subject == "" {
		return nil, errors.New("the token is empty")
	}
	patterns := []string{"{sub}/#"}
	return auth.NewIdentity(subject, v.getTime().Add(time.Duration(seconds)*time.Second), auth.Permissions{Publish: patterns, Subscribe: patterns})
}

// client is one MQTT 5 connection that encodes and decodes with Paho's codec.
type client struct {
	*cluster
	process *simnet.Process
	conn    stream.Conn
	// unsent waits for the connection.
	unsent       []byte
	received     []packets.Packet
	isClosed     bool
	isRaw        bool
	rawReceived  []byte
	lastPacketID uint16
	// handlePacket, if set, receives the packets instead of received.
	handlePacket func(received packets.Packet)
}

func (*client) Poll() time.Duration { return stream.Never }
func (*client) HandleDrain()        {}
func (c *client) HandleClose(error) { c.isClosed = true }

func (c *client) HandleData(data []byte) (consumedBytes int) {
	if c.isRaw {
		c.rawReceived = append(c.rawReceived, data...)
		return len(data)
	}
	for reader := bytes.NewReader(data); ; consumedBytes = len(data) - reader.Len() {
		if !hasWholePacket(data[consumedBytes:]) {
			return consumedBytes
		}
		next, err := packets.ReadPacket(reader)
		if err != nil {
			c.t.Fatalf("decode %x: %v", data[consumedBytes:], err)
		}
		if c.handlePacket != nil {
			c.handlePacket(next.Content)
		} else {
			c.received = append(c.received, next.Content)
		}
	}
}

func hasWholePacket(data []byte) bool {
	bodyBytes, lengthBytes := binary.Uvarint(data[min(1, len(data)):])
	return lengthBytes > 0 && len(data) >= 1+lengthBytes+int(bodyBytes)
}

func (c *cluster) dial(gatewayIndex int) *client {
	c.clientCount++
	dialer := &client{cluster: c, process: c.world.StartProcess(fmt.Sprint("client-", c.clientCount))}
	dialer.process.Machine = dialer
	dialer.process.Call(func() {
		dialer.process.DialClient(c.gateways[gatewayIndex].Address, func(conn stream.Conn) stream.Handler {
			dialer.conn = conn
			dialer.flush()
			return dialer
		}, dialer.HandleClose)
	})
	return dialer
}

func (c *client) flush() {
	if c.conn != nil && len(c.unsent) > 0 {
		c.conn.Commit(append(c.conn.Buffer(len(c.unsent)), c.unsent...), stream.Immediate)
		c.unsent = nil
	}
}

func (c *client) Write(data []byte) (int, error) {
	c.unsent = append(c.unsent, data...)
	c.process.Call(c.flush)
	return len(data), nil
}

func (c *client) send(request io.WriterTo) {
	if _, err := request.WriteTo(c); err != nil {
		c.t.Fatal(err)
	}
}

// closeSocket ends the connection without a DISCONNECT.
func (c *client) closeSocket() {
	c.process.Call(c.conn.Close)
	c.run(100 * time.Millisecond)
}

// expect returns the next packet, which must have the given type.
func expect[Packet packets.Packet](c *client) Packet {
	c.t.Helper()
	var expected Packet
	c.waitUntil(fmt.Sprintf("receive %T", expected), func() bool { return len(c.received) > 0 })
	next, isExpected := c.received[0].(Packet)
	if !isExpected {
		c.t.Fatalf("received %v, expected %T", c.received[0], expected)
	}
	c.received = c.received[1:]
	return next
}

func (c *client) expectDisconnect(reason byte) {
	c.t.Helper()
	checkEqual(c.t, "DISCONNECT reason", expect[*packets.Disconnect](c).ReasonCode, reason)
	c.waitUntil("close", func() bool { return c.isClosed })
}

// expectPayloads acknowledges the next messages, checks them, and checks that no other packet follows.
func (c *client) expectPayloads(expected ...string) (messages []*packets.Publish) {
	c.t.Helper()
	var payloads []string
	for range expected {
		message := expect[*packets.Publish](c)
		if messages, payloads = append(messages, message), append(payloads, string(message.Payload)); message.QoS > 0 {
			c.send(&packets.Puback{PacketID: message.PacketID})
		}
	}
	if c.run(100 * time.Millisecond); !slices.Equal(payloads, expected) || len(c.received) > 0 {
		c.t.Fatalf("received %.200q and then %v, expected only %.200q", payloads, c.received, expected)
	}
	return messages
}

type connectOption func(request *packets.Connect)

func withSession(expirySeconds uint32) connectOption {
	return func(request *packets.Connect) {
		request.CleanStart, request.Properties.SessionExpiryInterval = false, &expirySeconds
	}
}

func withPositions(request *packets.Connect) {
	request.Properties.User = makeUser("positions", "true").User
}

func withToken(token string) connectOption {
	return func(request *packets.Connect) { request.PasswordFlag, request.Password = true, []byte(token) }
}

func withWill(topic string, delaySeconds uint32) connectOption {
	return func(request *packets.Connect) {
		request.WillFlag, request.WillTopic, request.WillMessage, request.WillQOS = true, topic, []byte("offline"), 1
		request.WillProperties = &packets.Properties{WillDelayInterval: &delaySeconds}
	}
}

func makeConnect(clientID string, options ...connectOption) *packets.Connect {
	request := &packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: clientID, CleanStart: true, Properties: &packets.Properties{}}
	for _, option := range options {
		option(request)
	}
	return request
}

func (c *cluster) tryConnect(gatewayIndex int, clientID string, options ...connectOption) (*client, *packets.Connack) {
	c.t.Helper()
	connected := c.dial(gatewayIndex)
	connected.send(makeConnect(clientID, options...))
	return connected, expect[*packets.Connack](connected)
}

func (c *cluster) connect(gatewayIndex int, clientID string, options ...connectOption) *client {
	c.t.Helper()
	return c.connectExpecting(false, gatewayIndex, clientID, options...)
}

func (c *cluster) resume(gatewayIndex int, clientID string, options ...connectOption) *client {
	c.t.Helper()
	return c.connectExpecting(true, gatewayIndex, clientID, options...)
}

func (c *cluster) connectExpecting(isSessionPresent bool, gatewayIndex int, clientID string, options ...connectOption) *client {
	c.t.Helper()
	connected, answer := c.tryConnect(gatewayIndex, clientID, options...)
	checkEqual(c.t, "CONNACK reason "+answer.Properties.ReasonString, answer.ReasonCode, 0)
	checkEqual(c.t, "session present", answer.SessionPresent, isSessionPresent)
	return connected
}

// makeUser returns user properties from alternating names and values.
func makeUser(texts ...string) *packets.Properties {
	properties := &packets.Properties{}
	for pair := range slices.Chunk(texts, 2) {
		properties.User = append(properties.User, packets.User{Key: pair[0], Value: pair[1]})
	}
	return properties
}

// getUser returns the values of the user properties with the name, separated by commas.
func getUser(properties *packets.Properties, name string) string {
	var values []string
	for _, property := range properties.User {
		if property.Key == name {
			values = append(values, property.Value)
		}
	}
	return strings.Join(values, ",")
}

func (c *client) takePacketID() uint16 {
	c.lastPacketID++
	return c.lastPacketID
}

func (c *client) trySubscribe(properties *packets.Properties, filters ...packets.SubOptions) *packets.Suback {
	c.t.Helper()
	c.send(&packets.Subscribe{PacketID: c.takePacketID(), Properties: properties, Subscriptions: filters})
	return expect[*packets.Suback](c)
}

func (c *client) subscribe(filter string) *packets.Suback {
	c.t.Helper()
	answer := c.trySubscribe(nil, packets.SubOptions{Topic: filter, QoS: 1})
	checkEqual(c.t, "SUBACK reason "+answer.Properties.ReasonString, answer.Reasons[0], 1)
	return answer
}

func (c *client) tryPublish(request packets.Publish) *packets.Puback {
	c.t.Helper()
	request.QoS, request.PacketID = 1, c.takePacketID()
	c.send(&request)
	answer := expect[*packets.Puback](c)
	checkEqual(c.t, "PUBACK packet identifier", answer.PacketID, request.PacketID)
	return answer
}

func (c *client) publish(topic string, payloads ...string) {
	c.t.Helper()
	for _, payload := range payloads {
		checkEqual(c.t, "PUBACK reason", c.tryPublish(packets.Publish{Topic: topic, Payload: []byte(payload)}).ReasonCode, 0)
	}
}

func checkEqual[Value comparable](t testing.TB, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}
