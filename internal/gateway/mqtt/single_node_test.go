package mqtt_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/driver/scheduler"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/mqtt"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/wire"
)

// singleNode has all roles and no network, so that it is fast and its driver allocates nothing.
type singleNode struct {
	stream.Network
	engine    *engine.Engine
	clock     stream.Clock
	scheduler *scheduler.Scheduler
	// readTime is the scheduler's clock, which by default stands still during an iteration.
	readTime func() time.Duration
}

func (n *singleNode) Schedule(job *stream.Job) { n.scheduler.Schedule(job) }

func (*singleNode) Offload(work, done func()) {
	work()
	done()
}

func newSingleNode(config gateway.Config) *singleNode { return newShardedSingleNode(config, 1) }

func newShardedSingleNode(config gateway.Config, shardCount int) *singleNode {
	n := &singleNode{}
	n.readTime = func() time.Duration { return n.clock.Now }
	n.scheduler = scheduler.New(&n.clock, func() time.Duration { return n.readTime() })
	self := wire.NodeInfo{ID: 1, Name: "node", Roles: wire.RoleBroker | wire.RoleIngress | wire.RoleEgress}
	members := []wire.Member{{ID: 1, Node: 1}}
	table := assignment.Table{
		Version: 1, Directory: wire.Directory{Version: 1, Brokers: []wire.NodeInfo{self}},
		Shards: slices.Repeat([]assignment.Shard{{Generation: 1, Founders: members, Members: members, Target: members}}, shardCount),
	}
	n.engine = engine.New(engine.Config{
		Self: self, Cluster: wire.Cluster{ID: 1, ShardCount: shardCount, ReplicaCount: 1, Retention: testRetention}, Directory: table.Directory,
		Clock: &n.clock, Network: n, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler), Broker: broker.Config{OnHeap: true},
		Gateway: config,
	})
	n.engine.Broker.ApplyTable(&table)
	n.run(time.Second)
	return n
}

func (n *singleNode) runIteration() (deadline time.Duration) {
	return min(n.engine.Poll(), n.scheduler.RunRound(scheduler.Load{}))
}

func (n *singleNode) run(duration time.Duration) {
	end := n.clock.Now + duration
	for deadline := n.runIteration(); deadline <= end; deadline = n.runIteration() {
		n.clock.Now = max(n.clock.Now+time.Microsecond, deadline)
	}
	n.clock.Now = max(n.clock.Now, end)
}

// memoryConn keeps the bytes that the server writes.
type memoryConn struct {
	node                *singleNode
	handler             stream.Handler
	written             []byte
	isPaused, isClosed  bool
	unacknowledgedBytes int
	committedBytes      uint64
}

func (c *memoryConn) Commit(buffer []byte, _ stream.Urgency) {
	c.committedBytes += uint64(len(buffer) - len(c.written))
	c.written = buffer
}

func (c *memoryConn) Buffer(int) []byte             { return c.written }
func (c *memoryConn) CountCommittedBytes() uint64   { return c.committedBytes }
func (c *memoryConn) CountQueuedBytes() int         { return 0 }
func (c *memoryConn) CountUnacknowledgedBytes() int { return c.unacknowledgedBytes }
func (c *memoryConn) CountUnsentBytes() int         { return 0 }
func (c *memoryConn) NotifyWhenDrained()            {}
func (c *memoryConn) SetReadPaused(isPaused bool)   { c.isPaused = isPaused }
func (c *memoryConn) Close()                        { c.isClosed = true }
func (c *memoryConn) GetRemoteAddress() string      { return "memory" }

func (n *singleNode) open() *memoryConn {
	conn := &memoryConn{node: n}
	conn.handler = n.engine.MQTT.Accept(conn)
	return conn
}

// deliver offers data until the server has consumed all whole packets, and fails if it never reads again.
func (c *memoryConn) deliver(t testing.TB, data []byte) {
	for wasPaused := true; wasPaused && !c.isClosed && len(data) > 0; {
		data = data[c.handler.HandleData(data):]
		wasPaused = c.isPaused
		for deadline := c.node.clock.Now + answerTimeout; c.isPaused && !c.isClosed; c.node.run(10 * time.Millisecond) {
			if c.node.clock.Now > deadline {
				t.Fatalf("reads are still paused after %s", answerTimeout)
			}
		}
	}
	c.node.run(5 * time.Millisecond)
}

func encodePackets(requests ...io.WriterTo) []byte {
	var buffer bytes.Buffer
	for _, request := range requests {
		_, _ = request.WriteTo(&buffer)
	}
	return buffer.Bytes()
}

// FuzzConnection sends any bytes on two connections. The server must answer with valid packets, keep
// reading or close, and forget both connections in the end.
func FuzzConnection(fuzz *testing.F) {
	conversation := encodePackets(
		makeConnect("a", withSession(5), withPositions, withWill("t/w", 1)),
		&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "t/a", QoS: 1}, {Topic: "t/#", QoS: 1, NoLocal: true}}},
		&packets.Publish{Topic: "t/a", QoS: 2, PacketID: 2, Retain: true, Payload: []byte("x"), Properties: &packets.Properties{MessageExpiry: new(uint32(1))}},
		&packets.Publish{Topic: "t/a", QoS: 1, PacketID: 3, Properties: makeUser("producer_id", "p", "counter", "1")},
		&packets.Subscribe{PacketID: 4, Properties: makeUser("after", "1:0"), Subscriptions: []packets.SubOptions{{Topic: "t/a", QoS: 1}}},
		&packets.Pubrel{PacketID: 2}, &packets.Puback{PacketID: 1}, &packets.Unsubscribe{PacketID: 5, Topics: []string{"t/#"}},
	)
	fuzz.Add(conversation, append(conversation, encodePackets(&packets.Disconnect{})...))
	fuzz.Add([]byte("\x10\x0d\x00\x04MQTT\x04\x00\x00\x00\x00\x01a\x82\x06\x00\x01\x00\x01#\x01\x34\x06\x00\x01t\x00\x07x"), conversation)
	fuzz.Add(encodePackets(
		makeConnect("b", withUserProperties("group_timeout", "1s", "max_attempts", "2")),
		&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "$share/g/t/+", QoS: 1}}},
		&packets.Publish{Topic: "t/a"}, &packets.Publish{Topic: "$hivelane/retry", Payload: []byte("1 5s")},
	), conversation)
	overtaking := encodePackets(makeConnect("c", withSession(5), withUserProperties("producer_id", "p")))
	for _, counter := range []uint16{8, 9, 3, 4} {
		overtaking = append(overtaking, encodePackets(&packets.Publish{
			Topic: "t/a", QoS: 1, PacketID: counter, Properties: makeUser("counter", fmt.Sprint(counter)),
		}, &packets.Pingreq{})...)
	}
	fuzz.Add(overtaking, conversation)
	fuzz.Fuzz(func(t *testing.T, first, second []byte) {
		n := newSingleNode(gateway.Config{})
		conns := []*memoryConn{n.open(), n.open()}
		for index, data := range [][]byte{first, second} {
			conns[index].deliver(t, bytes.Clone(data)) // The server may modify its input.
			if conns[index].isClosed {
				conns[index].handler.HandleClose(nil)
				conns[index].handler = nil
			}
		}
		for _, conn := range conns {
			if conn.handler != nil {
				conn.handler.HandleClose(nil)
			}
			// A CONNACK of MQTT 3.1.1 has 2 bytes.
			for reader := bytes.NewReader(conn.written); reader.Len() > 0 && conn.written[1] != 2; {
				if _, err := packets.ReadPacket(reader); err != nil {
					t.Fatalf("decode the answers %x: %v", conn.written, err)
				}
			}
		}
		n.run(time.Second)
		statistics := n.engine.MQTT.GetStatistics()
		statistics.TakeoverCount, statistics.LostSessionCount, statistics.DroppedPublishCount = 0, 0, 0
		checkEqual(t, "statistics", statistics, mqtt.Statistics{})
	})
}

// makeEcho returns a function that publishes one message, which the same client receives and acknowledges.
func makeEcho(t testing.TB, qos byte) func() {
	conn := newSingleNode(gateway.Config{}).open()
	conn.deliver(t, encodePackets(makeConnect("a", withPositions), &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "trip", QoS: 1}}}))
	publish := encodePackets(&packets.Publish{Topic: "trip", QoS: qos, PacketID: 1, Payload: make([]byte, 200), Properties: makeUser("a", "b")})
	puback := []byte{0x40, 2, 0, 0}
	return func() {
		conn.written = conn.written[:0]
		conn.handler.HandleData(publish)
		conn.node.run(10 * time.Microsecond)
		_, afterTopic, isDelivered := bytes.Cut(conn.written, []byte("trip"))
		if !isDelivered {
			t.Fatalf("received %x, expected the message", conn.written)
		}
		if qos > 0 {
			conn.handler.HandleData(append(puback[:2], afterTopic[:2]...))
		}
	}
}

func TestSteadyMessagesAllocateNothing(t *testing.T) {
	for qos := range byte(2) {
		echo := makeEcho(t, qos)
		// More messages than there are packet identifiers.
		for range 70_000 {
			echo()
		}
		checkEqual(t, fmt.Sprint("allocations per message at QoS ", qos), testing.AllocsPerRun(1000, echo), 0)
	}
}

func BenchmarkEcho(b *testing.B) {
	for qos := range byte(2) {
		b.Run(fmt.Sprint("qos=", qos), func(b *testing.B) {
			for echo := makeEcho(b, qos); b.Loop(); {
				echo()
			}
		})
	}
}

// BenchmarkQoS2Publishes reports the time of the gateway and one broker, for a persistent session that keeps
// windowCount publishes in flight.
func BenchmarkQoS2Publishes(b *testing.B) {
	for _, windowCount := range []int{20, 1000} {
		b.Run(fmt.Sprint("window=", windowCount), func(b *testing.B) {
			conn := newSingleNode(gateway.Config{}).open()
			conn.deliver(b, encodePackets(makeConnect("a", withSession(60))))
			var publishes, pubrels []byte
			for index := range windowCount {
				publish := &packets.Publish{Topic: fmt.Sprint("trip/", index%50), QoS: 2, Payload: make([]byte, 200)}
				publish.PacketID = uint16(index + 1)
				publishes = append(publishes, encodePackets(publish)...)
				pubrels = append(pubrels, encodePackets(&packets.Pubrel{PacketID: publish.PacketID})...)
			}
			for b.Loop() {
				conn.written = conn.written[:0]
				conn.deliver(b, publishes)
				conn.deliver(b, pubrels)
				// A PUBREC or a PUBCOMP without a failure has 4 bytes.
				checkEqual(b, "bytes of the answers", len(conn.written), 2*4*windowCount)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*windowCount), "ns/message")
		})
	}
}

func readHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkIdleConnection reports the heap of a persistent session with one subscription, including its
// record on the broker, and without a socket's buffers.
func BenchmarkIdleConnection(b *testing.B) {
	n, before := newSingleNode(gateway.Config{}), readHeapBytes()
	subscribe := &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "surge", QoS: 1}}}
	for index := 0; b.Loop(); index++ {
		n.open().deliver(b, encodePackets(makeConnect(fmt.Sprint("phone-", index), withSession(60)), subscribe))
	}
	b.ReportMetric((readHeapBytes()-before)/float64(n.engine.MQTT.GetStatistics().ConnectionCount), "B/connection")
}
