package mqtt_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt"
	"github.com/hivelane/hivelane/internal/wire"
)

// reservedWindowCount is the number of QoS 2 deliveries that a session can have in flight at full brokers.
const reservedWindowCount = 16

func newClusterWithSmallBrokers(t *testing.T, options ...func(*cluster)) *cluster {
	options = append(options, func(c *cluster) { c.brokerMemoryBytes = 64 << 20 })
	return newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute, options...)
}

// storeLargeSessions precedes fillBrokers. Without tokens all sessions have one principal, which is then heavy.
func (c *cluster) storeLargeSessions() {
	for index := range 4 {
		c.connect(0, fmt.Sprint("large-", index), withSession(600)).trySubscribe(nil, makeLongFilters(500)...)
	}
}

func (c *cluster) fillBrokers() {
	for _, filler := range []*client{c.connect(1, "filler-1"), c.connect(1, "filler-2"), c.connect(1, "filler-3")} {
		request := packets.Publish{Topic: "filler/0", Payload: make([]byte, 64<<10)}
		for index := 1; filler.tryPublish(request).ReasonCode == 0; index++ {
			request.Topic = fmt.Sprint("filler/", index)
		}
	}
	c.run(5 * time.Second)
}

// startSessionsAtFullBrokers leaves sessionCount offline sessions with messageCount waiting QoS 2 messages each.
func startSessionsAtFullBrokers(
	t *testing.T, sessionCount, messageCount int, options ...func(*cluster),
) (c *cluster, driver *client) {
	c = newClusterWithSmallBrokers(t, options...)
	for index := range sessionCount {
		rider := c.connect(0, formatRiderID(index), withSession(600))
		rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2})
		rider.closeSocket()
	}
	c.storeLargeSessions()
	driver = c.connect(1, "driver")
	for index := range messageCount {
		driver.publishAtQoS2("trip", fmt.Sprint(index))
	}
	c.fillBrokers()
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
	for _, version := range []int{wire.MinPeerProtocolVersion, wire.PeerProtocolVersion} {
		c, _ := startSessionsAtFullBrokers(t, 2, messageCount, func(c *cluster) { c.finalizedVersion = version })
		rider := c.resume(0, formatRiderID(0), withSession(600))
		delivered := rider.deliverAtRelease(map[uint16][]string{})
		c.run(time.Second)
		checkEqual(t, "closed", rider.isClosed, false)
		checkEqual(t, "deliveries", len(*delivered), messageCount)

		// The space of the deliveries does not exempt new subscriptions from the share.
		rider = c.resume(0, formatRiderID(1), withSession(600))
		c.run(time.Second)
		checkEqual(t, "deliveries in flight", len(rider.received), reservedWindowCount)
		rider.received = nil
		fitsThePadding := packets.SubOptions{Topic: strings.Repeat("a", 600), QoS: 1}
		rider.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{fitsThePadding}})
		rider.expectPlainClose()
	}
}

func TestQoS2SessionResumesAtBrokersWithoutAReserve(t *testing.T) {
	t.Parallel()
	const resumedCount, sessionCount, messageCount = 32, 182, 1000
	c, _ := startSessionsAtFullBrokers(t, sessionCount, messageCount)
	// These sessions take what they can, since they leave with their deliveries in flight.
	for index := resumedCount; index < sessionCount; index++ {
		// The smaller windows take the last bytes.
		receiveMaximum := uint16(4096 >> (max(index-sessionCount+36, 0) / 4))
		interrupted := c.resume(0, formatRiderID(index), withSession(600), withReceiveMaximum(receiveMaximum))
		c.run(100 * time.Millisecond)
		interrupted.closeSocket()
	}
	for index := range resumedCount {
		rider := c.resume(0, formatRiderID(index), withSession(600))
		delivered := rider.deliverAtRelease(map[uint16][]string{})
		c.waitUntil("deliveries or close", func() bool { return rider.isClosed || len(*delivered) == messageCount })
		checkEqual(t, fmt.Sprintf("session %d is closed", index), rider.isClosed, false)
	}
}

// removeReservation rewrites the record of an offline session without a reservation, as earlier releases stored it.
func (c *cluster) removeReservation(clientID string) {
	command := wire.RecordCommand{
		Operation: wire.RecordPut, Key: []byte(wire.SessionKeyPrefix + "\x00\x00" + clientID), TimeToLiveMillis: 600_000,
	}
	shard := wire.HashToShard(command.Key, testShardCount)
	c.brokers[0].engine.Broker.InspectReplica(shard, func(_ uint64, state *topic.Shard) {
		command.Value = mqtt.RemoveRecordPadding(state.GetRecordValue(string(command.Key)))
	})
	var sink statusSink
	c.gateways[1].Call(func() { c.gateways[1].engine.Ingress.Propose(&sink, ingress.Tag{}, shard, command.Append(nil)) })
	c.waitUntil("rewrite a session", func() bool { return len(sink.statuses) > 0 })
	checkEqual(c.t, "status", sink.statuses[0], wire.StatusAcknowledged)
}

func TestQoS2SessionOfThePreviousReleaseResumesAtFullBrokers(t *testing.T) {
	t.Parallel()
	const sessionCount = 32
	c := newClusterWithSmallBrokers(t, func(c *cluster) { c.finalizedVersion = wire.MinPeerProtocolVersion })
	for index := range sessionCount {
		rider := c.connect(0, formatRiderID(index), withSession(600))
		rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2})
		rider.closeSocket()
		c.run(time.Second)
		c.removeReservation(formatRiderID(index))
	}
	c.storeLargeSessions()
	c.connect(1, "driver").publishAtQoS2("trip", "a")
	c.fillBrokers()
	refusedCount := 0
	for index := range sessionCount {
		rider := c.resume(0, formatRiderID(index), withSession(600))
		delivered := rider.deliverAtRelease(map[uint16][]string{})
		c.run(time.Second)
		checkEqual(t, "closed", rider.isClosed, len(*delivered) == 0)
		refusedCount += 1 - len(*delivered)
	}
	checkEqual(t, "sessions without a message", refusedCount, 0)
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
	driver.publish("light", "after")
}

func TestQoS2WindowGrowsWhileMemoryIsFree(t *testing.T) {
	t.Parallel()
	const messageCount = 300
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2})
	rider.closeSocket()
	for index := range messageCount {
		driver.publishAtQoS2("trip", fmt.Sprint(index))
	}
	rider = c.resume(0, "rider", withSession(600))
	c.run(100 * time.Millisecond)
	checkEqual(t, "deliveries in flight", len(rider.received), messageCount)
}

func TestSubscribeWithoutSpaceForQoS2IsGrantedQoS1(t *testing.T) {
	t.Parallel()
	c := newClusterWithSmallBrokers(t)
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
	c.storeLargeSessions()
	c.fillBrokers()
	checkEqual(t, "granted QoS", rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2}).Reasons[0], 1)
	rider.closeSocket()
	driver.publishAtQoS2("trip", "a")
	checkEqual(t, "QoS", c.resume(1, "rider", withSession(600)).expectPayloads("a")[0].QoS, 1)
}

func TestCursorsAreSavedWithoutSpaceForTheQoS1Identifiers(t *testing.T) {
	t.Parallel()
	const messageCount, acknowledgedCount = 400, 100
	c := newClusterWithSmallBrokers(t)
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
	rider.subscribe("trip")
	rider.closeSocket()
	c.storeLargeSessions()
	var payloads []string
	for index := range messageCount {
		payloads = append(payloads, fmt.Sprint(index))
	}
	driver.publish("trip", payloads...)
	c.fillBrokers()

	rider = c.resume(0, "rider", withSession(600))
	c.run(time.Second)
	for range acknowledgedCount {
		rider.send(&packets.Puback{PacketID: expect[*packets.Publish](rider).PacketID})
	}
	rider.closeSocket()
	c.resume(1, "rider", withSession(600)).expectPayloads(payloads[acknowledgedCount:]...)
}

// The window is full of deliveries of a removed subscription, so no repetition frees it.
func TestUnrepeatedQoS2DeliveriesStopNoOtherTopicAtFullBrokers(t *testing.T) {
	t.Parallel()
	const messageCount = 40
	c := newClusterWithSmallBrokers(t)
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "offers", QoS: 2}, packets.SubOptions{Topic: "trip", QoS: 2})
	rider.closeSocket()
	c.storeLargeSessions()
	for range messageCount {
		driver.publishAtQoS2("offers", "offer")
	}
	c.fillBrokers()
	rider = c.resume(0, "rider", withSession(600))
	c.run(time.Second)
	checkEqual(t, "deliveries in flight", len(rider.received), reservedWindowCount)
	rider.send(&packets.Unsubscribe{PacketID: 1, Topics: []string{"offers"}})
	c.run(time.Second)
	rider.closeSocket()

	rider = c.resume(1, "rider", withSession(600))
	delivered := rider.deliverAtRelease(map[uint16][]string{})
	for range messageCount {
		driver.publishAtQoS2("trip", "event")
	}
	c.run(time.Second)
	checkEqual(t, "deliveries", fmt.Sprint(*delivered), fmt.Sprint(slices.Repeat([]string{"event"}, messageCount)))
}
