package mqtt_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	overheadTopicCount = 1000
	overheadBatchCount = 64
)

func (n *singleNode) openNative(t testing.TB) *memoryConn {
	conn := &memoryConn{node: n}
	conn.handler = n.engine.AcceptClient(conn)
	conn.deliver(t, (&wire.Hello{Version: wire.ClientProtocolVersion, KeepaliveMillis: 3_600_000, Producer: 1, Token: "city"}).Append(nil))
	return conn
}

// makeNativeLoad returns a function that publishes and receives a batch, and returns the node's time for it.
func makeNativeLoad(t testing.TB, n *singleNode) func() time.Duration {
	conn, topics := n.openNative(t), make([][]byte, overheadTopicCount)
	for index := range topics {
		topics[index] = fmt.Appendf(nil, "city/7/driver/%d/location", index)
		conn.deliver(t, (&wire.Subscribe{ID: uint32(index + 1), Topic: topics[index]}).Append(nil))
	}
	var frames []byte
	publish := wire.Publish{Payload: make([]byte, 200)}
	return func() time.Duration {
		frames, conn.written = frames[:0], conn.written[:0]
		publish.LowestCounter, publish.SentAtMillis = publish.Counter+1, uint32(n.clock.Now.Milliseconds())
		for range overheadBatchCount {
			publish.Counter++
			publish.Topic = topics[publish.Counter%overheadTopicCount]
			frames = publish.Append(frames)
		}
		startTime := time.Now()
		conn.handler.HandleData(frames)
		n.run(10 * time.Millisecond)
		elapsed := time.Since(startTime)
		if len(conn.written) < overheadBatchCount*len(publish.Payload) {
			t.Fatalf("received %d bytes, expected %d messages", len(conn.written), overheadBatchCount)
		}
		return elapsed
	}
}

// BenchmarkNativeOverhead reports the median time of a native publish and its delivery, without system
// calls, on nodes that also have one other feature in use. The nodes take turns, so noise affects all alike.
func BenchmarkNativeOverhead(b *testing.B) {
	plain := gateway.Config{}
	names, nodes := []string{"plain", "tokens", "mqtt", "filter"}, []*singleNode{
		newSingleNode(plain), newSingleNode(gateway.Config{Verifier: &subjectVerifier{time.Now}}), newSingleNode(plain), newSingleNode(plain),
	}
	for index := range 100 {
		subscribe := &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "surge", QoS: 1}}}
		nodes[2].open().deliver(b, encodePackets(makeConnect(fmt.Sprint("phone-", index), withSession(60)), subscribe))
	}
	nodes[3].openNative(b).deliver(b, (&wire.SubscribeFilter{ID: 1, Partition: wire.AllShards, Filter: []byte("city/8/#")}).Append(nil))
	checkEqual(b, "filter subscriptions", nodes[3].engine.Filters.GetStatistics().SubscriptionCount, 1)
	loads, samples := make([]func() time.Duration, len(nodes)), make([][]time.Duration, len(nodes))
	for index, n := range nodes {
		loads[index] = makeNativeLoad(b, n)
	}
	for b.Loop() {
		for index, runBatch := range loads {
			samples[index] = append(samples[index], runBatch())
		}
	}
	b.ReportMetric(0, "ns/op")
	for index, durations := range samples {
		slices.Sort(durations)
		b.ReportMetric(float64(durations[len(durations)/2])/overheadBatchCount, names[index]+"-ns/message")
	}
}
