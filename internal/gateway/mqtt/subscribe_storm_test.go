package mqtt_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/gateway"
)

// subscribeTogether connects count persistent sessions, which then send their SUBSCRIBE in one loop iteration.
func (n *singleNode) subscribeTogether(t *testing.T, count int, selectOptions func(index int) packets.SubOptions) (conns []*memoryConn) {
	for index := range count {
		connect := makeConnect(fmt.Sprint("phone-", index))
		connect.Properties.SessionExpiryInterval = new(uint32(3600))
		conns = append(conns, n.open())
		conns[index].deliver(t, encodePackets(connect))
	}
	for index, conn := range conns {
		conn.handler.HandleData(encodePackets(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{selectOptions(index)}}))
	}
	return conns
}

// runSteps calls observe after each loop iteration.
func (n *singleNode) runSteps(duration time.Duration, observe func()) {
	for end := n.clock.Now + duration; n.clock.Now < end; observe() {
		n.clock.Now = min(max(n.clock.Now+time.Microsecond, n.runIteration()), end)
	}
}

func TestSessionsShareTheCommandsThatPinTheirFilters(t *testing.T) {
	const sessionCount, shardCount, pinBytes = 100, 64, topic.PinBytes
	n := newShardedSingleNode(gateway.Config{}, shardCount)
	n.subscribeTogether(t, sessionCount, func(index int) packets.SubOptions {
		return packets.SubOptions{Topic: fmt.Sprintf("user/%d/#", index), QoS: 1, RetainHandling: packets.RetainDoNotSend}
	})
	initialBytes, peakCount := n.engine.Broker.GetOwnMemoryBytes(), 0
	n.runSteps(time.Second, func() { peakCount = max(peakCount, n.engine.Ingress.GetStatistics().PendingCount) })
	if peakCount > 4*shardCount {
		t.Errorf("%d proposals were pending at once, expected at most %d", peakCount, 4*shardCount)
	}
	if addedBytes := n.engine.Broker.GetOwnMemoryBytes() - initialBytes; addedBytes < sessionCount*shardCount*pinBytes {
		t.Errorf("the broker has added %d bytes, expected %d pins of %d bytes", addedBytes, sessionCount*shardCount, pinBytes)
	}
}

func TestRetainedMessagesThatAwaitASubscribeAreCharged(t *testing.T) {
	t.Parallel()
	const sessionCount, payloadBytes = 100, 512 << 10
	n := newSingleNode(gateway.Config{})
	payload := bytes.Repeat([]byte("z"), payloadBytes)
	n.open().deliver(t, encodePackets(makeConnect("pricing"), &packets.Publish{Topic: "zones", QoS: 1, PacketID: 1, Retain: true, Payload: payload}))
	conns := n.subscribeTogether(t, sessionCount, func(int) packets.SubOptions { return packets.SubOptions{Topic: "zones", QoS: 1} })
	var peakBytes int64
	n.runSteps(20*time.Second, func() { peakBytes = max(peakBytes, n.engine.Gateway.GetMemoryBytes()) })
	if peakBytes < 2*payloadBytes {
		t.Errorf("the gateway charged at most %d bytes, expected the messages that wait for their sessions' saves", peakBytes)
	}
	for index, conn := range conns {
		if count := bytes.Count(conn.written, payload); count != 1 {
			t.Fatalf("session %d got the retained message %d times, expected once", index, count)
		}
	}
}

func TestAnsweredSubscribeIsNotChargedAsABuffer(t *testing.T) {
	n := newSingleNode(gateway.Config{})
	conn, request := n.open(), &packets.Subscribe{PacketID: 1}
	for index := range 100 {
		request.Subscriptions = append(request.Subscriptions, packets.SubOptions{Topic: fmt.Sprint("trip/", index), QoS: 1})
	}
	conn.deliver(t, encodePackets(makeConnect("phone"), request))
	n.run(time.Second)
	idleBytes := n.engine.Gateway.GetMemoryBytes()
	conn.deliver(t, encodePackets(&packets.Pingreq{}))
	if currentBytes := n.engine.Gateway.GetMemoryBytes(); idleBytes != currentBytes {
		t.Errorf("an idle connection is charged %d bytes, expected the %d that it has after its next packet", idleBytes, currentBytes)
	}
}

// The records are four times what a gateway keeps for its tasks, so most first results are dropped.
func TestLargeSessionsThatResumeTogetherAreReadAtMostOnceMore(t *testing.T) {
	t.Parallel()
	const sessionCount, topicCount, nameBytes = 500, 64, 1000
	n := newSingleNode(gateway.Config{})
	var topics []string
	for index := range topicCount {
		topics = append(topics, fmt.Sprintf("%0*d", nameBytes, index))
	}
	connects := make([][]byte, sessionCount)
	for index := range connects {
		connect := makeConnect(fmt.Sprint("phone-", index), withSession(3600))
		conn := n.connectClient(t, connect)
		conn.subscribeWithoutRetained(t, topics...)
		conn.handler.HandleClose(nil)
		connects[index] = encodePackets(connect)
	}
	n.run(time.Second)

	// Each step of a job now takes a whole turn, so results arrive faster than their tasks run.
	var elapsed time.Duration
	n.readTime = func() time.Duration { elapsed += time.Millisecond; return elapsed }
	var conns []*memoryConn
	for _, connect := range connects {
		conns = append(conns, n.open())
		conns[len(conns)-1].handler.HandleData(connect)
	}
	previousCount := n.engine.Broker.GetStatistics().CommittedEntryCount
	for range 4000 {
		n.clock.Now += time.Millisecond
		n.runIteration()
	}
	// A session needs a creation that conflicts, its repetition, and a claim. Timers took 6.7 entries per session.
	if count := n.engine.Broker.GetStatistics().CommittedEntryCount - previousCount; count > 4*sessionCount {
		t.Errorf("the resumes took %d log entries, expected at most %d", count, 4*sessionCount)
	}
	for index, conn := range conns {
		if !bytes.HasPrefix(conn.written, []byte{0x20}) || conn.isClosed {
			t.Fatalf("session %d has the answer %.8x, expected a CONNACK", index, conn.written)
		}
	}
}
