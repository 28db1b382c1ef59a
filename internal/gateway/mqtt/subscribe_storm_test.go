package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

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

func TestSessionsPinTheirFiltersInTurn(t *testing.T) {
	const sessionCount, shardCount, pinBytes = 100, 64, 768
	n := newShardedSingleNode(gateway.Config{}, shardCount)
	n.subscribeTogether(t, sessionCount, func(index int) packets.SubOptions {
		return packets.SubOptions{Topic: fmt.Sprintf("user/%d/#", index), QoS: 1, RetainHandling: packets.RetainDoNotSend}
	})
	initialBytes, peakCount := n.engine.Broker.GetOwnMemoryBytes(), 0
	n.runSteps(time.Second, func() { peakCount = max(peakCount, n.engine.Ingress.GetStatistics().PendingCount) })
	if peakCount > 10*shardCount {
		t.Errorf("%d proposals were pending at once, expected at most %d", peakCount, 10*shardCount)
	}
	if addedBytes := n.engine.Broker.GetOwnMemoryBytes() - initialBytes; addedBytes < sessionCount*shardCount*pinBytes {
		t.Errorf("the broker has added %d bytes, expected %d pins of %d bytes", addedBytes, sessionCount*shardCount, pinBytes)
	}
}
