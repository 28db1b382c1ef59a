package mqtt_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

const reasonQuotaExceeded = 0x97

func (c *cluster) purgeAllShards(pattern string) {
	for _, broker := range c.brokers {
		broker.Call(func() {
			for shard := range wire.ShardID(testShardCount) {
				command := &wire.PurgeCommand{Filter: []byte(pattern)}
				broker.engine.Broker.ProposePurge(shard, command, func(wire.Status, wire.PurgeResult) {})
			}
		})
	}
}

func TestRefusedPublishesLeaveASessionAtFullBrokersItsDeliveries(t *testing.T) {
	t.Parallel()
	const messageCount, publishCount = 50, 200
	for _, test := range []struct {
		qos         byte
		windowCount int
	}{{1, 1}, {2, 1}, {1, 40}, {2, 40}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c, _ := startSessionsAtFullBrokers(t, 1, messageCount)
			rider, refusalCount := c.resume(0, formatRiderID(0), withSession(600)), 0
			var deliveries []packets.Packet
			c.run(time.Second)
			deliveries, rider.received = rider.received, nil
			// These are large enough for the brokers to refuse them to a light principal too.
			request := packets.Publish{Topic: "out", QoS: test.qos, Payload: make([]byte, 16<<10)}
			for range publishCount / test.windowCount {
				for range test.windowCount {
					request.PacketID = rider.takePacketID()
					rider.send(&request)
				}
				c.run(time.Duration(test.windowCount) * 20 * time.Millisecond)
			}
			c.run(5 * time.Second)
			for _, received := range rider.received {
				puback, _ := received.(*packets.Puback)
				pubrec, _ := received.(*packets.Pubrec)
				if (puback != nil && puback.ReasonCode == reasonQuotaExceeded) ||
					(pubrec != nil && pubrec.ReasonCode == reasonQuotaExceeded) {
					refusalCount++
				}
			}
			checkEqual(t, "isClosed", rider.isClosed, false)
			checkEqual(t, "answers", len(rider.received), publishCount)
			checkEqual(t, "more refusals than the record has space for", refusalCount > 100, true)
			rider.received = nil
			answer := rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2})
			checkEqual(t, "QoS of a repeated SUBSCRIBE", answer.Reasons[0], 2)
			delivered := rider.deliverAtRelease(map[uint16][]string{})
			for _, delivery := range deliveries {
				rider.handlePacket(delivery)
			}
			c.run(time.Second)
			checkEqual(t, "deliveries", len(*delivered), messageCount)
		})
	}
}

// The publish "successor" would be accepted, since it is small. A client that has not read the refusal before it
// repeats both, so it must not be stored until the session has saved that refusal.
func TestNoPublishFollowsARefusalThatItsSessionCannotSave(t *testing.T) {
	t.Parallel()
	c := newClusterWithSmallBrokers(t, func(c *cluster) { c.config = gateway.Config{MaxPayloadBytes: 512 << 10} })
	driver := c.connect(0, "driver", withSession(600))
	driver.subscribe("offer")
	driver.publish("trip", "first")
	c.storeLargeSessions()
	c.fillBrokers()
	tryPublish := func(topic string, payload []byte) byte {
		return driver.tryPublish(packets.Publish{Topic: topic, Payload: payload}).ReasonCode
	}
	for range 100 {
		checkEqual(t, "a large publish is refused", tryPublish("trip", make([]byte, 512<<10+1)) >= 0x80, true)
	}
	checkEqual(t, "reason of its successor", tryPublish("trip", []byte("successor")), reasonQuotaExceeded)
	checkEqual(t, "reason of another topic's publish", tryPublish("other", []byte("unrelated")), 0)
	c.purgeAllShards("filler/#")
	c.run(10 * time.Second)
	checkEqual(t, "reason with free memory", tryPublish("trip", []byte("last")), 0)
	reader := c.connect(1, "reader")
	reader.trySubscribe(makeUser("after", "earliest"), packets.SubOptions{Topic: "trip", QoS: 1})
	reader.expectPayloads("first", "last")
}

// startSessionWithUnsavedRefusals returns a client at full brokers, whose updates of its retained message are refused.
func startSessionWithUnsavedRefusals(t *testing.T) (c *cluster, driver *client) {
	c = newClusterWithSmallBrokers(t, func(c *cluster) { c.config = gateway.Config{MaxPayloadBytes: 512 << 10} })
	driver = c.connect(0, "driver", withSession(600))
	driver.subscribe("offer")
	driver.retain("trip", "state")
	c.storeLargeSessions()
	c.fillBrokers()
	for range 100 {
		driver.tryPublish(packets.Publish{Topic: "trip", Payload: make([]byte, 512<<10+1), Retain: true})
	}
	update := packets.Publish{Topic: "trip", Payload: []byte("small"), Retain: true}
	checkEqual(t, "reason of an update", driver.tryPublish(update).ReasonCode, reasonQuotaExceeded)
	return c, driver
}

func TestRetainedMessageIsRemovedAfterRefusalsThatItsSessionCannotSave(t *testing.T) {
	t.Parallel()
	_, driver := startSessionWithUnsavedRefusals(t)
	driver.retain("trip", "")
	driver.subscribe("trip")
	driver.expectPayloads()
}

func TestRemovalThatIsNotStoredAgainFollowsUnsavedRefusals(t *testing.T) {
	t.Parallel()
	for name, removal := range map[string]packets.Publish{
		"QoS 0":   {},
		"QoS 2":   {QoS: 2},
		"counter": {QoS: 1, Properties: makeUser("producer_id", "meter", "counter", "1")},
	} {
		t.Run(name, func(t *testing.T) {
			c, driver := startSessionWithUnsavedRefusals(t)
			removal.Topic, removal.Retain, removal.PacketID = "trip", true, driver.takePacketID()
			driver.send(&removal)
			c.run(5 * time.Second)
			c.purgeAllShards("filler/#")
			c.run(10 * time.Second)
			reader := c.connect(1, "reader")
			reader.subscribe("trip")
			c.run(time.Second)
			knownbug.Expect(t, "MQT9-3b", len(reader.received) == 1, "%d retained messages remain", len(reader.received))
		})
	}
}

// The client has read neither the refusal of its update nor an answer to its removal, and repeats what it can.
func TestRepeatedUpdateOutlastsNoStoredRemoval(t *testing.T) {
	t.Parallel()
	for name, removal := range map[string]packets.Publish{
		"QoS 0":   {},
		"QoS 1":   {QoS: 1},
		"QoS 2":   {QoS: 2},
		"counter": {QoS: 1, Properties: makeUser("producer_id", "meter", "counter", "1")},
	} {
		t.Run(name, func(t *testing.T) {
			c, driver := startSessionWithUnsavedRefusals(t)
			update := packets.Publish{Topic: "trip", Payload: []byte("update"), Retain: true, QoS: 1, PacketID: 1001}
			removal.Topic, removal.Retain, removal.PacketID = "trip", true, 1002
			driver.send(&update)
			driver.send(&removal)
			c.run(5 * time.Second)
			driver.closeSocket()
			c.run(time.Second)
			c.purgeAllShards("filler/#")
			c.run(10 * time.Second)
			driver = c.resume(1, "driver", withSession(600))
			update.Duplicate, removal.Duplicate = true, true
			if driver.send(&update); removal.QoS > 0 {
				driver.send(&removal)
			}
			c.run(5 * time.Second)
			reader := c.connect(1, "reader")
			payloads := reader.recordPayloads()
			reader.trySubscribe(makeUser("after", "earliest"), packets.SubOptions{Topic: "trip", QoS: 1})
			c.run(time.Second)
			expected := map[string]string{"QoS 0": `["state" "update"]`, "QoS 1": `["state" "" "update" ""]`}[name]
			checkEqual(t, "payloads", fmt.Sprintf("%q", *payloads), cmp.Or(expected, `["state" "update" ""]`))
		})
	}
}

func TestSessionWithAnExpiredQoS2DeliveryEndsPromptly(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2})
	driver.publishAtQoS2("trip", "held")
	held := expect[*packets.Publish](rider)
	rider.closeSocket()
	c.run(2 * testRetention)
	rider = c.resume(1, "rider", withSession(600))
	delivered := rider.deliverAtRelease(map[uint16][]string{held.PacketID: {"held"}})
	c.run(5 * time.Second)
	checkEqual(t, "isClosed", rider.isClosed, true)
	checkEqual(t, "released messages", fmt.Sprint(*delivered), "[held]")
}
