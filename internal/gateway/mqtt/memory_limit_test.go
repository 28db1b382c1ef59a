package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestSubscribeAtAFullGatewayClosesOnlyALightClient(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{MemoryLimitBytes: 1})
	makeFilters := func(first, count int) (filters []packets.SubOptions) {
		for index := range count {
			filters = append(filters, packets.SubOptions{Topic: fmt.Sprintf("%1000d", first+index), QoS: 1})
		}
		return filters
	}
	var clients []*client
	for index := range 100 {
		clients = append(clients, c.connect(0, fmt.Sprint("client-", index)))
	}
	// Each client subscribes until it is refused, which leaves less for the next.
	for _, next := range clients {
		for first, isRefused := 0, false; !isRefused; first += 100 {
			next.send(&packets.Subscribe{PacketID: next.takePacketID(), Subscriptions: makeFilters(first, 100)})
			c.waitUntil("answer or close", func() bool { return len(next.received) > 0 || next.isClosed })
			if next.isClosed {
				checkEqual(t, "packets before the close", len(next.received), 0)
				checkEqual(t, "the heaviest client is closed", next == clients[0], false)
				checkEqual(t, "reason at another gateway", c.connect(1, "light").trySubscribe(nil, makeFilters(0, 100)...).Reasons[99], 1)
				return
			}
			isRefused = expect[*packets.Suback](next).Reasons[99] == packets.SubackQuotaexceeded
		}
	}
	t.Fatal("every client got a failure code, expected a close for those that hold little")
}

// largeHandshakeConn keeps the buffers of a large TLS handshake.
type largeHandshakeConn struct{ *memoryConn }

func (largeHandshakeConn) CountHandshakeBytes() int { return 100_000 }

func TestStateOfAnIdleConnectionIsCharged(t *testing.T) {
	const entryCount, minBytes = 1000, 50_000
	subscribe, unsubscribe := &packets.Subscribe{PacketID: 1}, &packets.Unsubscribe{PacketID: 2}
	var publishes []byte
	for index := range uint16(entryCount) {
		subscribe.Subscriptions = append(subscribe.Subscriptions, packets.SubOptions{Topic: fmt.Sprint(index)})
		unsubscribe.Topics = append(unsubscribe.Topics, fmt.Sprint(index))
		publishes = append(publishes, encodePackets(&packets.Publish{Topic: "fares", QoS: 2, PacketID: index + 1})...)
	}
	for name, requests := range map[string][]byte{"handshake": nil, "removed subscriptions": encodePackets(subscribe, unsubscribe), "receipts": publishes} {
		n := newSingleNode(gateway.Config{})
		conn := n.open()
		if requests == nil {
			conn = &memoryConn{node: n}
			conn.handler = n.engine.MQTT.Accept(largeHandshakeConn{conn})
		}
		conn.deliver(t, append(encodePackets(makeConnect("phone")), requests...))
		n.run(time.Second)
		if chargedBytes := n.engine.Gateway.GetMemoryBytes(); chargedBytes < minBytes {
			t.Errorf("%s: %d bytes are charged, expected at least %d", name, chargedBytes, minBytes)
		}
	}
}

func TestUnreleasedPublishesCloseAConnectionOfAFullGateway(t *testing.T) {
	n := newSingleNode(gateway.Config{MemoryLimitBytes: 1})
	conns := []*memoryConn{n.open(), n.open()}
	for index, conn := range conns {
		conn.deliver(t, encodePackets(makeConnect(fmt.Sprint(index))))
	}
	for range 160 {
		n.engine.MQTT.Accept(largeHandshakeConn{&memoryConn{node: n}})
	}
	for packetID := range uint16(300) {
		publish := &packets.Publish{Topic: "fares", QoS: 2, PacketID: packetID + 1}
		conns[0].deliver(t, encodePackets(publish))
		conns[1].deliver(t, encodePackets(publish, &packets.Pubrel{PacketID: publish.PacketID}))
	}
	checkEqual(t, "closed connections", [2]bool{conns[0].isClosed, conns[1].isClosed}, [2]bool{true, false})
}

func TestReleasedPublishesAreNoLongerCharged(t *testing.T) {
	n := newSingleNode(gateway.Config{})
	conn := n.open()
	conn.deliver(t, encodePackets(makeConnect("phone")))
	idleBytes := n.engine.Gateway.GetMemoryBytes()
	var publishes, releases []byte
	for packetID := range uint16(300) {
		publishes = append(publishes, encodePackets(&packets.Publish{Topic: "fares", QoS: 2, PacketID: packetID + 1})...)
		releases = append(releases, encodePackets(&packets.Pubrel{PacketID: packetID + 1})...)
	}
	conn.deliver(t, publishes)
	conn.deliver(t, releases)
	checkEqual(t, "charged bytes", n.engine.Gateway.GetMemoryBytes(), idleBytes)
}
