package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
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

// startSessionsAtFullBrokers leaves sessionCount offline sessions with messageCount waiting QoS 2 messages each. Without tokens,
// all sessions have one principal, which is then above its share.
func startSessionsAtFullBrokers(t *testing.T, sessionCount, messageCount int) (c *cluster, driver *client) {
	c = newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute, func(c *cluster) { c.brokerMemoryBytes = 64 << 20 })
	for index := range sessionCount {
		rider := c.connect(0, formatRiderID(index), withSession(600))
		rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2})
		rider.closeSocket()
	}
	for index := range 4 {
		c.connect(0, fmt.Sprint("large-", index), withSession(600)).trySubscribe(nil, makeLongFilters(500)...)
	}
	driver = c.connect(1, "driver")
	for index := range messageCount {
		driver.publishAtQoS2("trip", fmt.Sprint(index))
	}
	for _, filler := range []*client{c.connect(1, "filler-1"), c.connect(1, "filler-2"), c.connect(1, "filler-3")} {
		for index := 0; filler.tryPublish(packets.Publish{Topic: fmt.Sprint("filler/", index), Payload: make([]byte, 64<<10)}).ReasonCode == 0; {
			index++
		}
	}
	c.run(5 * time.Second)
	return c, driver
}

// formatRiderID gives the sessions' records different sizes.
func formatRiderID(index int) string { return fmt.Sprintf("%0*d", index%32*32, index) }

func makeLongFilters(count int) (filters []packets.SubOptions) {
	for index := range count {
		filters = append(filters, packets.SubOptions{Topic: fmt.Sprintf("%01000d", index), QoS: 1})
	}
	return filters
}

func TestQoS2SessionResumesAtFullBrokers(t *testing.T) {
	t.Parallel()
	const messageCount = 200
	c, _ := startSessionsAtFullBrokers(t, 2, messageCount)
	rider := c.resume(0, formatRiderID(0), withSession(600))
	delivered := rider.deliverAtRelease(map[uint16][]string{})
	c.run(time.Second)
	checkEqual(t, "closed", rider.isClosed, false)
	checkEqual(t, "deliveries", len(*delivered), messageCount)

	// Deliveries in flight do not exempt new subscriptions from the share.
	rider = c.resume(0, formatRiderID(1), withSession(600))
	c.run(time.Second)
	checkEqual(t, "deliveries in flight", len(rider.received), messageCount)
	rider.received = nil
	rider.send(&packets.Subscribe{PacketID: 1, Subscriptions: makeLongFilters(100)})
	rider.expectPlainClose()
}

func TestQoS2SessionResumesAtBrokersWithoutAReserve(t *testing.T) {
	t.Parallel()
	const resumedCount, sessionCount, messageCount = 32, 182, 1000
	c, _ := startSessionsAtFullBrokers(t, sessionCount, messageCount)
	// These sessions fill the reserve, since they leave with their deliveries in flight.
	for index := resumedCount; index < sessionCount; index++ {
		// The smaller windows take the last bytes.
		receiveMaximum := uint16(4096 >> (max(index-sessionCount+36, 0) / 4))
		interrupted := c.resume(0, formatRiderID(index), withSession(600), withReceiveMaximum(receiveMaximum))
		c.run(100 * time.Millisecond)
		interrupted.closeSocket()
	}
	refusedCount := 0
	for index := range resumedCount {
		deliveryCount, isClosed, stored := 0, true, map[uint16][]string{}
		for attempt := 0; attempt < 2 && isClosed; attempt++ {
			rider := c.resume(0, formatRiderID(index), withSession(600))
			delivered := rider.deliverAtRelease(stored)
			c.waitUntil("deliveries or close", func() bool { return rider.isClosed || deliveryCount+len(*delivered) == messageCount })
			deliveryCount, isClosed = deliveryCount+len(*delivered), rider.isClosed
		}
		if isClosed {
			refusedCount++
		}
	}
	checkEqual(t, "over a quarter of the sessions are closed again", refusedCount > resumedCount/4, false)
	knownbug.Expect(t, "FMQ-4b", refusedCount > 0, "%d of %d sessions are closed again", refusedCount, resumedCount)
}

func TestSessionsThatLeaveWithQoS2DeliveriesRefuseNoLightPublisher(t *testing.T) {
	t.Parallel()
	const sessionCount = 150
	c, driver := startSessionsAtFullBrokers(t, sessionCount, 1000)
	driver.publish("light", "before")
	for index := range sessionCount {
		interrupted := c.resume(0, formatRiderID(index), withSession(600), withReceiveMaximum(4096))
		c.run(100 * time.Millisecond)
		interrupted.closeSocket()
	}
	c.run(5 * time.Second)
	reason := driver.tryPublish(packets.Publish{Topic: "light"}).ReasonCode
	isRefused := reason == packets.PubackQuotaExceeded
	checkEqual(t, "the publish is acknowledged or refused for a quota", reason == 0 || isRefused, true)
	knownbug.Expect(t, "HMQ-1", isRefused, "a light client's publish got reason %#x", reason)
}
