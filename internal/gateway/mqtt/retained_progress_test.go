package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestShortConnectionsReceiveAllRetainedMessages(t *testing.T) {
	t.Parallel()
	const topicCount, countPerConnection = 100, 10
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			pricing := c.connect(1, "pricing")
			for index := range topicCount {
				pricing.tryPublish(packets.Publish{Topic: fmt.Sprint("price/", index), Payload: []byte("12"), Retain: true})
			}
			rider := c.connect(0, "rider", withSession(60))
			rider.subscribe("price/+")
			topics := map[string]bool{}
			for connectionIndex := range topicCount / countPerConnection {
				for range countPerConnection {
					message := expect[*packets.Publish](rider)
					topics[message.Topic] = true
					rider.send(&packets.Puback{PacketID: message.PacketID})
				}
				// A periodic save follows.
				c.run(testRetention / 10)
				interrupt(c, rider)
				if c.gateways[0].IsDead() {
					c.gateways[0] = c.startGateway(fmt.Sprint("replacement-", connectionIndex))
					c.run(time.Second)
				}
				rider = c.resume(0, "rider", withSession(60))
			}
			checkEqual(t, "topics", len(topics), topicCount)
			rider.expectPayloads()
		})
	}
}

func TestSubscribeRestartsTheRetainedMessagesOfAResumedSession(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	for _, topic := range []string{"price/1", "price/2"} {
		c.connect(1, "pricing").tryPublish(packets.Publish{Topic: topic, Payload: []byte("x"), Retain: true})
	}
	rider := c.connect(0, "rider", withSession(60))
	rider.subscribe("price/+")
	rider.send(&packets.Puback{PacketID: expect[*packets.Publish](rider).PacketID})
	rider.closeSocket()
	rider = c.resume(0, "rider", withSession(60))
	expect[*packets.Publish](rider)
	rider.subscribe("price/+")
	c.gateways[0].Kill()
	checkEqual(t, "retained messages", c.resume(1, "rider", withSession(60)).collectRetained(), "xx")
}

func TestResumedWildcardRepeatsNoLiveMessageAsRetained(t *testing.T) {
	// The retained messages of shard 3 stay outstanding, while shard 0 delivers live ones.
	c := newWillCluster(t)
	c.interruptWillShard(10 * time.Second)
	topic := findTopic("trip/", 0)
	rider, driver := c.connect(0, c.clientID, withSession(600)), c.connect(1, findClientID(0, "driver"))
	rider.subscribe("trip/+")
	driver.tryPublish(packets.Publish{Topic: topic, Payload: []byte("1"), Retain: true})
	driver.publish(topic, "2")
	rider.expectPayloads("1", "2")
	rider.closeSocket()
	rider = c.resume(1, c.clientID, withSession(600))
	c.run(15 * time.Second)
	driver.publish(topic, "3")
	rider.expectPayloads("3")
}

func TestResumedWildcardRepeatsNoRetainedMessageWithALongName(t *testing.T) {
	// One shard has many pages, and with many shards their last names alone exceed the record's limit.
	for _, shardCount := range []int{1, 512} {
		const messageCount, acknowledgedCount = 1500, 1400
		n := newShardedSingleNode(gateway.Config{}, shardCount)
		driver := n.open()
		driver.deliver(t, encodePackets(makeConnect("driver")))
		for index := range messageCount {
			driver.deliver(t, encodePackets(&packets.Publish{Topic: fmt.Sprintf("trip/%0900d", index), Payload: fmt.Append(nil, index), QoS: 1, PacketID: 1, Retain: true}))
		}
		rider := n.open()
		rider.deliver(t, encodePackets(makeConnect("rider", withSession(600))))
		rider.deliver(t, encodePackets(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "trip/+", QoS: 1}}}))
		checkEqual(t, "first deliveries", rider.acknowledgeDeliveries(t, acknowledgedCount), acknowledgedCount)
		rider.handler.HandleClose(nil)
		rider = n.open()
		rider.deliver(t, encodePackets(makeConnect("rider", withSession(600))))
		if count := rider.acknowledgeDeliveries(t, messageCount); count != messageCount-acknowledgedCount {
			t.Errorf("%d deliveries follow the resume with %d shards, expected %d", count, shardCount, messageCount-acknowledgedCount)
		}
	}
}

func TestResumedWildcardRepeatsNoArrivedQoS0MessageAsRetained(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
	driver.tryPublish(packets.Publish{Topic: findTopic("trip/a", 0), Payload: []byte("retained"), Retain: true})
	rider.subscribe("trip/+")
	driver.publish(findTopic("trip/b", 0), "unacknowledged")
	driver.send(&packets.Publish{Topic: findTopic("trip/b", 0), Payload: []byte("once"), Retain: true})
	c.run(time.Second)
	checkEqual(t, "deliveries", len(rider.received), 3)
	rider.closeSocket()
	c.resume(1, "rider", withSession(600)).expectPayloads("retained", "unacknowledged")
}

func TestManyResumedWildcardsRepeatNoRetainedMessage(t *testing.T) {
	t.Parallel()
	const filterCount, topicCount = 16, 1000
	// Each filter matches the topicCount topics of one of prefixes. identifyFilter tells the filter of a delivery.
	checkResume := func(t *testing.T, prefixes []string, subscribes []byte, identifyFilter func(*packets.Publish) string) {
		n := newShardedSingleNode(gateway.Config{}, 1024)
		driver := n.open()
		driver.deliver(t, encodePackets(makeConnect("driver")))
		for _, prefix := range prefixes {
			for index := range topicCount {
				driver.deliver(t, encodePackets(&packets.Publish{
					Topic: fmt.Sprint(prefix, index), Payload: []byte(prefix), QoS: 1, PacketID: 1, Retain: true,
				}))
			}
		}
		rider := n.open()
		rider.deliver(t, encodePackets(makeConnect("rider", withSession(600))))
		rider.deliver(t, subscribes)
		// The last messages of each wildcard stay unacknowledged, so that none is complete. Shards answer in any order.
		acknowledgedCount, deliveryCounts := 0, make(map[string]int)
		for range 100 {
			deliveries, _ := rider.takeDeliveries(t)
			var answers []byte
			for _, message := range deliveries {
				filter := identifyFilter(message)
				if deliveryCounts[filter]++; deliveryCounts[filter] <= topicCount-4 {
					answers = append(answers, encodePackets(&packets.Puback{PacketID: message.PacketID})...)
					acknowledgedCount++
				}
			}
			rider.deliver(t, answers)
		}
		checkEqual(t, "acknowledged deliveries before the resume", acknowledgedCount, filterCount*(topicCount-4))
		rider.handler.HandleClose(nil)
		rider = n.open()
		rider.deliver(t, encodePackets(makeConnect("rider", withSession(600))))
		acknowledgedCount += rider.acknowledgeDeliveries(t, filterCount*topicCount)
		checkEqual(t, "acknowledged deliveries", acknowledgedCount, filterCount*topicCount)
	}
	t.Run("overlapping filters in separate SUBSCRIBE packets", func(t *testing.T) {
		var subscribes []byte
		levels := [2]string{"a/", "+/"}
		for index := range filterCount {
			filter := levels[index&1] + levels[index>>1&1] + levels[index>>2&1] + levels[index>>3] + "+"
			subscribes = append(subscribes, encodePackets(&packets.Subscribe{
				PacketID: uint16(index + 1), Properties: &packets.Properties{SubscriptionIdentifier: new(index + 1)},
				Subscriptions: []packets.SubOptions{{Topic: filter, QoS: 1}},
			})...)
		}
		checkResume(t, []string{"a/a/a/a/"}, subscribes, func(message *packets.Publish) string {
			return fmt.Sprint(*message.Properties.SubscriptionIdentifier)
		})
	})
	// The filters of one SUBSCRIBE share its identifier, so only disjoint ones can be told apart.
	t.Run("disjoint filters in one SUBSCRIBE", func(t *testing.T) {
		var prefixes []string
		subscribe := &packets.Subscribe{PacketID: 1}
		for index := range filterCount {
			prefixes = append(prefixes, fmt.Sprint("a/a/a/", index, "/"))
			subscribe.Subscriptions = append(subscribe.Subscriptions, packets.SubOptions{Topic: prefixes[index] + "+", QoS: 1})
		}
		checkResume(t, prefixes, encodePackets(subscribe), func(message *packets.Publish) string {
			return string(message.Payload)
		})
	})
}

// acknowledgeDeliveries returns their number, which is at most maxCount.
func (c *memoryConn) acknowledgeDeliveries(t *testing.T, maxCount int) (count int) {
	for range 100 {
		deliveries, _ := c.takeDeliveries(t)
		var answers []byte
		for _, message := range deliveries[:min(len(deliveries), maxCount-count)] {
			answers = append(answers, encodePackets(&packets.Puback{PacketID: message.PacketID})...)
			count++
		}
		c.deliver(t, answers)
	}
	return count
}

func TestResumedWildcardRepeatsNoArrivedRetainedQoS0Message(t *testing.T) {
	for shard := range wire.ShardID(testShardCount) {
		t.Run(fmt.Sprint("shard=", shard), func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
			listed, live := findTopic("trip/b", shard), findTopic("trip/c", shard)
			driver.retain(findTopic("trip/a", 1), "unacknowledged")
			driver.send(&packets.Publish{Topic: listed, Payload: []byte("b1"), Retain: true})
			c.run(time.Second)
			rider.subscribe("trip/+")
			driver.send(&packets.Publish{Topic: listed, Payload: []byte("b2")})
			driver.send(&packets.Publish{Topic: live, Payload: []byte("c1"), Retain: true})
			c.run(time.Second)
			checkEqual(t, "deliveries", len(rider.received), 4)
			for range 2 {
				rider.closeSocket()
				rider = c.resume(1, "rider", withSession(600))
				c.run(time.Second)
			}
			rider.expectPayloads("unacknowledged")
			rider.subscribe("trip/+")
			checkEqual(t, "retained bytes after a SUBSCRIBE", len(rider.collectRetained()), len("unacknowledged"+"b1"+"c1"))
		})
	}
}

// countRepeatedRetainedMessages resumes a session whose subscriptions are at their limit, halfway through the retained
// messages of its filters. Each shard has two pages of long names.
func countRepeatedRetainedMessages(t *testing.T, shardCount int, filters ...string) int {
	topicCount := 8 * shardCount
	n := newShardedSingleNode(gateway.Config{}, shardCount)
	driver := n.open()
	driver.deliver(t, encodePackets(makeConnect("driver")))
	for index := range topicCount {
		driver.deliver(t, encodePackets(&packets.Publish{Topic: fmt.Sprintf("a/a/a/a/a/%01000d", index), Payload: make([]byte, 16<<10), QoS: 1, PacketID: 1, Retain: true}))
	}
	subscribe := &packets.Subscribe{PacketID: 1}
	for index := range 512 {
		filters = append(filters, fmt.Sprintf("%01000d", index))
	}
	for _, filter := range filters {
		subscribe.Subscriptions = append(subscribe.Subscriptions, packets.SubOptions{Topic: filter, QoS: 1})
	}
	rider, deliveryCount := n.open(), (len(filters)-512)*topicCount
	rider.deliver(t, encodePackets(makeConnect("rider", withSession(600))))
	rider.deliver(t, encodePackets(subscribe))
	checkEqual(t, "first deliveries", rider.acknowledgeDeliveries(t, deliveryCount/2), deliveryCount/2)
	rider.handler.HandleClose(nil)
	rider = n.open()
	rider.deliver(t, encodePackets(makeConnect("rider", withSession(600))))
	return rider.acknowledgeDeliveries(t, deliveryCount) - deliveryCount/2
}

func TestFullSessionRepeatsNoRetainedMessage(t *testing.T) {
	t.Parallel()
	checkEqual(t, "repeated messages", countRepeatedRetainedMessages(t, 256, "a/#"), 0)
}

func TestFullSessionWithManyWildcardsRepeatsNoRetainedMessage(t *testing.T) {
	t.Parallel()
	filters := make([]string, 32)
	for index := range filters {
		for level := range 5 {
			filters[index] += []string{"a/", "+/"}[index>>level&1]
		}
		filters[index] += "+"
	}
	checkEqual(t, "repeated messages", countRepeatedRetainedMessages(t, 32, filters...), 0)
}

// receiveRetainedInParts subscribes to topicCount retained messages, and acknowledges them on two connections.
// It calls interrupt after the SUBACK, and checks that each arrives once.
func (c *cluster) receiveRetainedInParts(topicCount int, interrupt func()) {
	pricing := c.connect(1, "pricing")
	for index := range topicCount {
		pricing.retain(fmt.Sprintf("price/%0900d", index), "12")
	}
	rider := c.connect(0, "rider", withSession(600), withReceiveMaximum(1))
	rider.subscribe("price/+")
	interrupt()
	topics := map[string]bool{}
	for index := range topicCount {
		if index == topicCount/2 {
			rider.closeSocket()
			rider = c.resume(1, "rider", withSession(600))
		}
		message := expect[*packets.Publish](rider)
		topics[message.Topic] = true
		rider.send(&packets.Puback{PacketID: message.PacketID})
	}
	rider.expectPayloads()
	checkEqual(c.t, "topics", len(topics), topicCount)
}

func TestRetainedMessagesContinueAcrossTheFinalization(t *testing.T) {
	t.Parallel()
	c := newClusterWithSmallBrokers(t, func(c *cluster) { c.finalizedVersion = wire.MinPeerProtocolVersion })
	c.receiveRetainedInParts(400, func() {
		c.brokers[0].Call(func() { c.brokers[0].engine.Links.Finalize(wire.PeerProtocolVersion) })
		c.run(time.Second)
	})
}

func TestRetainedMessagesContinueAtFullBrokers(t *testing.T) {
	t.Parallel()
	c := newClusterWithSmallBrokers(t)
	c.receiveRetainedInParts(400, func() {
		c.storeLargeSessions()
		c.fillBrokers()
	})
}

func TestRetainedMessageAndGapNoticeHaveDUPAfterAGatewaysDeath(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(600), withPositions), c.connect(1, "driver")
	rider.subscribe("trip")
	rider.closeSocket()
	driver.publish("trip", "expired")
	driver.retain("price", "12")
	c.run(2 * testRetention)
	rider = c.resume(0, "rider", withSession(600), withPositions)
	checkEqual(t, "DUP of the first notice", expect[*packets.Publish](rider).Duplicate, false)
	c.gateways[0].Kill()
	rider = c.resume(1, "rider", withSession(600), withPositions)
	notice := expect[*packets.Publish](rider)
	checkEqual(t, "DUP of the repeated notice", notice.Duplicate, true)
	rider.send(&packets.Puback{PacketID: notice.PacketID})
	c.gateways[0] = c.startGateway("replacement")
	c.run(time.Second)

	rider.subscribe("price")
	checkEqual(t, "DUP of the first retained message", expect[*packets.Publish](rider).Duplicate, false)
	c.gateways[1].Kill()
	checkEqual(t, "DUP of its repetition", c.resume(0, "rider", withSession(600), withPositions).expectPayloads("12")[0].Duplicate, true)
}

func TestRetainedMessageRepeatedBehindAnUnreleasedOneHasDUP(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
	driver.send(&packets.Publish{Topic: findTopic("trip/a", 0), Payload: []byte("unreleased"), QoS: 2, PacketID: 9, Retain: true})
	expect[*packets.Pubrec](driver)
	driver.retain(findTopic("trip/b", 0), "acknowledged")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip/+", QoS: 2})
	rider.expectPayloads("unreleased", "acknowledged")
	rider.closeSocket()
	checkEqual(t, "DUP", c.resume(1, "rider", withSession(600)).expectPayloads("unreleased", "acknowledged")[1].Duplicate, true)
}
