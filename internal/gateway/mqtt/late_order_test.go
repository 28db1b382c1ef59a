package mqtt_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// publishAndLeave is one run of a loop of `mosquitto_pub -i`, which awaits no answer.
func (c *willCluster) publishAndLeave(gatewayIndex int, message packets.Publish, options ...connectOption) {
	c.t.Helper()
	driver, _ := c.tryConnect(gatewayIndex, c.clientID, options...)
	driver.send(&message)
	driver.send(new(packets.Disconnect))
}

func TestPublishesBeforeADisconnectOutlastAReconnectInOrder(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		qos     byte
		options []connectOption
		// Each named publish has a counter of the client's own producer.
		isNamed func(index int) bool
	}{
		"QoS 0":            {},
		"QoS 1":            {qos: 1},
		"QoS 2 in session": {qos: 2, options: []connectOption{withSession(600)}},
		"will":             {qos: 1, options: []connectOption{withWill(findTopic("will/", 0), 0)}},
		"counters":         {qos: 1, isNamed: func(int) bool { return true }},
		"some counters":    {qos: 1, isNamed: func(index int) bool { return index%3 == 0 }},
	} {
		for _, outage := range []time.Duration{time.Second, 20 * time.Second} {
			if test.qos == 0 && outage > time.Second {
				continue // An open connection drops such a publish at once.
			}
			t.Run(fmt.Sprint(name, "/", outage), func(t *testing.T) {
				c := newWillClusterWithRetention(t, 10*time.Minute)
				c.dispatch.subscribe(findTopic("will/", 0))
				payloads := c.dispatch.recordPayloads()
				c.interruptWillShard(outage)
				var expected []string
				for index := range 60 {
					expected = append(expected, fmt.Sprint(index))
					message := packets.Publish{Topic: c.topic, Payload: []byte(expected[index]), QoS: test.qos}
					message.PacketID = uint16(index + 1)
					if test.isNamed != nil && test.isNamed(index) {
						message.Properties = makeUser("producer_id", "meter", "counter", fmt.Sprint(index+1))
					}
					c.publishAndLeave(index/2%2, message, test.options...)
					if c.run(time.Duration(index%3) * 5 * time.Millisecond); index%10 == 0 {
						// A connection without a publish passes the predecessor on.
						idle, _ := c.tryConnect(0, c.clientID, test.options...)
						idle.send(new(packets.Disconnect))
					}
				}
				c.run(outage + 10*time.Second)
				checkEqual(t, "payloads", fmt.Sprint(*payloads), fmt.Sprint(expected))
				for _, node := range c.gateways {
					checkEqual(t, "closing connections", node.engine.MQTT.GetStatistics().ClosingCount, 0)
				}
			})
		}
	}
}

// The first connection's gateway finds each shard again a moment after that of the second.
func TestPublishBeforeADisconnectOutlastsAReconnectInAnOutageOfBothShards(t *testing.T) {
	t.Parallel()
	receivePayloads := func(unreachableIndex int) string {
		c := newWillCluster(t)
		payloads := c.dispatch.recordPayloads()
		driver, address := c.connect(0, c.clientID), c.gateways[0].Address
		for _, broker := range c.brokers[unreachableIndex:] {
			c.world.Block(address, broker.Address)
			c.world.Schedule(time.Second, func() { c.world.Unblock(address, broker.Address) })
		}
		driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("first"), QoS: 1, PacketID: 1})
		driver.send(new(packets.Disconnect))
		c.connect(1, c.clientID).send(&packets.Publish{Topic: c.topic, Payload: []byte("second"), QoS: 1, PacketID: 1})
		c.run(10 * time.Second)
		return fmt.Sprint(*payloads)
	}
	checkEqual(t, "payloads if only the topic's shard is unreachable", receivePayloads(3), "[first second]")
	payloads := receivePayloads(0)
	knownbug.Expect(t, "CLI9-7b", payloads == "[second]", "the payloads are %s", payloads)
}

// countDropsAtFullBrokers returns the number of dropped publishes of clients that each leave late ones on topicCount
// topics. A shard counts growth in steps of 1 KiB, so the sizes of their records cover a whole step.
func countDropsAtFullBrokers(t *testing.T, topicCount int) int {
	const clientCount, sizeStepBytes = 32, 32
	c := newWillClusterWithRetention(t, 10*time.Minute, func(c *cluster) { c.brokerMemoryBytes = 64 << 20 })
	var clientIDs, topics []string
	for index := range topicCount {
		topics = append(topics, findTopic(fmt.Sprint("trip/", index, "/"), 3))
		c.dispatch.subscribe(topics[index])
	}
	payloads := c.dispatch.recordPayloads()
	var drivers []*client
	for index := range clientCount {
		clientIDs = append(clientIDs, findClientID(0, fmt.Sprintf("driver-%02d-", index)))
		drivers = append(drivers, c.connect(0, clientIDs[index], withSession(600)))
		drivers[index].subscribe(strings.Repeat("a", 1+index*sizeStepBytes))
	}
	for index := range 4 {
		large := c.connect(0, findClientID(0, fmt.Sprint("large-", index)), withSession(600))
		large.trySubscribe(nil, makeLongFilters(500)...)
	}
	for index := range 3 {
		filler, request := c.connect(1, fmt.Sprint("filler-", index)), packets.Publish{Payload: make([]byte, 64<<10)}
		for serial := 0; serial == 0 || filler.tryPublish(request).ReasonCode == 0; serial++ {
			request.Topic = findTopic(fmt.Sprint("filler/", serial, "/"), 0)
		}
	}
	c.run(5 * time.Second)
	for _, broker := range c.brokers[3:] {
		c.world.Block(c.gateways[0].Address, broker.Address)
		c.world.Schedule(time.Second, func() { c.world.Unblock(c.gateways[0].Address, broker.Address) })
	}
	publishToAll := func(sender *client) {
		for _, topic := range topics {
			sender.send(&packets.Publish{Topic: topic, QoS: 1, PacketID: sender.takePacketID()})
		}
	}
	for index, driver := range drivers {
		publishToAll(driver)
		driver.send(new(packets.Disconnect))
		successor := c.dial(1)
		successor.send(makeConnect(clientIDs[index], withSession(600)))
		publishToAll(successor)
	}
	c.run(10 * time.Second)
	return 2*clientCount*topicCount - len(*payloads)
}

func TestPublishBeforeADisconnectOutlastsAReconnectAtFullBrokers(t *testing.T) {
	t.Parallel()
	checkEqual(t, "dropped publishes", countDropsAtFullBrokers(t, 1), 0)
}

func TestPublishesToSeveralTopicsOutlastAReconnectAtFullBrokers(t *testing.T) {
	t.Parallel()
	droppedCount := countDropsAtFullBrokers(t, 4)
	knownbug.Expect(t, "CLI9-7b", droppedCount > 0, "droppedCount=%d", droppedCount)
}

func TestLastPublishOnTheWillsTopicPrecedesTheNextConnection(t *testing.T) {
	t.Parallel()
	c := newWillCluster(t)
	driver := c.connect(0, c.clientID, withWill(c.topic, 0))
	c.interruptWillShard(2 * time.Second)
	driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("first"), QoS: 1, PacketID: 1})
	driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("last"), QoS: 1, PacketID: 2})
	driver.send(new(packets.Disconnect))
	driver = c.connect(1, c.clientID, withWill(c.topic, 0))
	driver.publish(c.topic, "online")
	driver.closeSocket()
	c.dispatch.expectPayloads("first", "last", "online", "offline")
}

func TestLatePublishOfADeadGatewayDelaysOnlyItsTopic(t *testing.T) {
	t.Parallel()
	c := newWillCluster(t)
	c.interruptWillShard(5 * time.Second)
	c.run(4 * time.Second)
	c.publishAndLeave(0, packets.Publish{Topic: c.topic, Payload: []byte("lost"), QoS: 1, PacketID: 1})
	c.run(200 * time.Millisecond)
	c.gateways[0].Kill()
	driver := c.connect(1, c.clientID)
	driver.send(&packets.Publish{Topic: findTopic("trip/", 0), QoS: 1, PacketID: 1})
	driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("next"), QoS: 1, PacketID: 2})
	c.run(50 * time.Millisecond)
	checkEqual(t, "PUBACKs in the outage", len(driver.received), 1)
	c.run(4 * time.Second)
	checkEqual(t, "PUBACKs after the timeout", len(driver.received), 2)
	c.dispatch.expectPayloads("next")
}

func TestFailedConditionOfALatePublishDropsNoOther(t *testing.T) {
	c, otherTopic := newWillCluster(t), findTopic("trip/", 0)
	c.connect(0, findClientID(0, "other")).retain(c.topic, "state")
	c.dispatch.expectPayloads("state")
	c.dispatch.subscribe(otherTopic)
	driver := c.connect(0, c.clientID)
	c.interruptWillShard(7 * time.Second)
	c.interruptSessionShard(10 * time.Second)
	c.run(5 * time.Second)
	driver.send(&packets.Publish{
		Topic: c.topic, Payload: []byte("first"), QoS: 1, PacketID: 1, Retain: true,
		Properties: makeUser("expected_retained", "none"),
	})
	driver.send(&packets.Publish{Topic: otherTopic, Payload: []byte("second"), QoS: 1, PacketID: 2})
	driver.send(new(packets.Disconnect))
	c.dispatch.expectPayloads("second")
}
