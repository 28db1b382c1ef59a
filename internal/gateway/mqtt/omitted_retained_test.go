package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRepeatedSubscribeGetsAnArrivedQoS0MessageOnceAcrossReconnects(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"price", "price/#"} {
		for blockedCount := range 3 {
			t.Run(fmt.Sprint(filter, " blockedCount=", blockedCount), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, pricing := c.connect(0, "rider", withSession(300), withReceiveMaximum(2)), c.connect(1, "pricing")
				rider.subscribe("bulk/+")
				rider.subscribe(filter)
				pricing.publish("price", "1", "2")
				pricing.send(&packets.Publish{Topic: "price", Payload: []byte("3"), Retain: true})
				c.run(time.Second)
				checkEqual(t, "deliveries", len(rider.received), 3)
				// The retained message of the next SUBSCRIBE waits behind this one.
				pricing.publish("bulk/1", "queued")
				rider.received = nil
				rider.subscribe(filter)
				rider.expectPayloads()
				rider.closeSocket()
				for range blockedCount {
					rider = c.resume(1, "rider", withSession(300), withReceiveMaximum(1))
					c.run(time.Second)
					checkEqual(t, "deliveries of a blocked connection", len(rider.received), 1)
					rider.closeSocket()
				}
				// Neither connection acknowledges, so the cursor stays before the message.
				for _, expected := range []string{"1 2 3*", "1 2"} {
					rider = c.resume(0, "rider", withSession(300))
					c.run(time.Second)
					var messages []*packets.Publish
					for len(rider.received) > 0 {
						if message := expect[*packets.Publish](rider); message.Topic == "price" {
							messages = append(messages, message)
						}
					}
					checkEqual(t, "deliveries", formatPayloads(messages), expected)
					rider.closeSocket()
				}
			})
		}
	}
}

// With the notice first, a client that subscribes again at each notice would never get past the retained messages.
func TestGapNoticeFollowsTheRetainedMessages(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(600), withPositions), c.connect(1, "driver")
	driver.retain("trip/42", "1")
	rider.subscribe("trip/+")
	rider.closeSocket()
	driver.publish("trip/42", "2")
	driver.retain("trip/42", "3")
	c.run(2 * testRetention)
	rider = c.resume(0, "rider", withSession(600), withPositions)
	topics := expect[*packets.Publish](rider).Topic + " " + expect[*packets.Publish](rider).Topic
	knownbug.Expect(t, "UNL-21", topics == "trip/42 $hivelane/gap", "the deliveries have the topics %s", topics)
}

// resumeAndSubscribeAtEachNotice returns the messages of a client that reloads its retained state after each gap.
func (c *cluster) resumeAndSubscribeAtEachNotice() map[string][]*packets.Publish {
	rider := c.dial(0)
	messages := rider.recordMessages()
	recordMessage := rider.handlePacket
	sendSubscribe := func() {
		rider.send(&packets.Subscribe{PacketID: rider.takePacketID(), Subscriptions: []packets.SubOptions{{Topic: "trip/+", QoS: 1}}})
	}
	rider.handlePacket = func(received packets.Packet) {
		recordMessage(received)
		if message, isPublish := received.(*packets.Publish); isPublish && message.Topic == "$hivelane/gap" {
			sendSubscribe()
		}
	}
	rider.send(makeConnect("rider", withSession(600), withPositions))
	sendSubscribe()
	return messages
}

func TestSubscribeAtEachGapNoticeLeavesTheEdgeOfTheWindow(t *testing.T) {
	t.Parallel()
	const retention, interval = 5 * time.Second, 10 * time.Millisecond
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, retention)
	rider, driver := c.connect(0, "rider", withSession(600), withPositions), c.connect(1, "driver")
	rider.subscribe("trip/+")
	rider.closeSocket()
	for index := range int(2 * retention / interval) {
		driver.retain(fmt.Sprint("trip/", index), "1")
		c.run(interval)
	}
	messages := c.resumeAndSubscribeAtEachNotice()
	driver.publish("trip/new", "2")
	c.run(time.Second)
	checkEqual(t, "deliveries", formatPayloads(messages["trip/new"]), "2")
	checkEqual(t, "notices", len(messages["$hivelane/gap"]), 1)
}

func TestSubscribeAtEachGapNoticeGetsTheSurvivorsOfARetentionRule(t *testing.T) {
	t.Parallel()
	surviving, expired := findTopic("trip/a", 0), findTopic("trip/b", 0)
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention, func(c *cluster) {
		c.table.RetentionPolicy = wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{{Filter: expired, Retention: 5 * time.Second}}}
	})
	rider, driver := c.connect(0, "rider", withSession(600), withPositions), c.connect(1, "driver")
	driver.retain(expired, "1")
	rider.subscribe("trip/+")
	rider.closeSocket()
	driver.publish(surviving, "before the gap")
	driver.publish(expired, "2")
	driver.retain(expired, "3")
	c.run(20 * time.Second)
	messages := c.resumeAndSubscribeAtEachNotice()
	c.run(5 * time.Second)
	checkEqual(t, "deliveries", formatPayloads(messages[surviving]), "before the gap")
	checkEqual(t, "notices", len(messages["$hivelane/gap"]), 1)
}

// countOmittedRetainedMessages resumes a session whose subscriptions are at their limit. It has received topicCount
// retained QoS 0 messages live, and has then asked for them with a SUBSCRIBE.
func countOmittedRetainedMessages(t *testing.T, topicCount int) int {
	c := newCluster(t, 1, gateway.Config{})
	rider, pricing := c.connect(0, "rider", withSession(300)), c.connect(1, "pricing")
	rider.subscribe("price/#")
	rider.trySubscribe(nil, makeLongFilters(512)...)
	pricing.publish(findTopic("price/", 0), "unacknowledged", "unacknowledged")
	var topics []string
	for index := range topicCount {
		topics = append(topics, findTopic(fmt.Sprint("price/", index, "/"), 0))
		pricing.send(&packets.Publish{Topic: topics[index], Payload: []byte("1"), Retain: true})
	}
	c.run(5 * time.Second)
	checkEqual(t, "live deliveries", len(rider.received), 2+topicCount)
	rider.closeSocket()
	// The SUBSCRIBE precedes the catch-up, and the live copies wait behind the second unacknowledged message.
	rider = c.dial(0)
	rider.send(makeConnect("rider", withSession(300), withReceiveMaximum(1)))
	rider.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "price/#", QoS: 1}}})
	c.run(time.Second)
	rider.closeSocket()
	messages := c.resume(1, "rider", withSession(300)).recordMessages()
	c.run(5 * time.Second)
	omittedCount := 0
	for _, topic := range topics {
		if len(messages[topic]) == 0 {
			omittedCount++
		} else {
			checkEqual(t, "deliveries of "+topic, formatPayloads(messages[topic]), "1*")
		}
	}
	return omittedCount
}

func TestFullSessionOmitsNoRequestedRetainedQoS0Message(t *testing.T) {
	t.Parallel()
	for _, topicCount := range []int{1000, 5000} {
		checkEqual(t, fmt.Sprint("omitted messages of ", topicCount), countOmittedRetainedMessages(t, topicCount), 0)
	}
}

// countNewRetainedDeliveries answers all that the client receives, and omits the repetitions with heldID.
func (c *cluster) countNewRetainedDeliveries(rider *client, heldID uint16) (count int) {
	c.run(time.Second)
	unanswered := rider.received
	rider.received = nil
	rider.deliverAtRelease(map[uint16][]string{})
	answer := rider.handlePacket
	rider.handlePacket = func(received packets.Packet) {
		if message, isPublish := received.(*packets.Publish); isPublish && message.PacketID != heldID && message.Retain {
			count++
		}
		answer(received)
	}
	for _, received := range unanswered {
		rider.handlePacket(received)
	}
	c.run(time.Second)
	return count
}

func TestRepeatedSubscribeAtQoS2SendsOneRetainedMessageAcrossBreaks(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"trip/#", "trip/42"} {
		for _, test := range []struct {
			isLive, subscribesLast bool
			receiveMaximum         uint16
			breakCount             int
		}{
			{receiveMaximum: 100}, {receiveMaximum: 1}, {receiveMaximum: 1, breakCount: 1},
			{isLive: true, receiveMaximum: 1, breakCount: 1}, {isLive: true, receiveMaximum: 1, breakCount: 2},
			{isLive: true, receiveMaximum: 100, breakCount: 1},
			{isLive: true, subscribesLast: true, receiveMaximum: 100, breakCount: 1},
		} {
			t.Run(fmt.Sprintf("%s/%+v", filter, test), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
				request := packets.SubOptions{Topic: filter, QoS: 2}
				if test.isLive {
					rider.trySubscribe(nil, request)
				}
				driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("state"), QoS: 2, PacketID: 9, Retain: true})
				if c.run(time.Second); !test.isLive {
					rider.trySubscribe(nil, request)
				}
				heldID := expect[*packets.Publish](rider).PacketID
				reconnect := func() {
					rider.closeSocket()
					c.run(time.Second)
					rider = c.dial(1)
					rider.send(makeConnect("rider", withSession(600), withReceiveMaximum(test.receiveMaximum)))
				}
				reconnect()
				rider.send(makeSubscribe(1, request))
				for range test.breakCount {
					c.run(time.Second)
					reconnect()
				}
				expectedCount := 1
				if test.subscribesLast {
					rider.send(makeSubscribe(1, request))
					expectedCount++ // The first is the repeated copy for the earlier SUBSCRIBE.
				}
				checkEqual(t, "new retained deliveries", c.countNewRetainedDeliveries(rider, heldID), expectedCount)
			})
		}
	}
}

func TestRetainedCopiesOfSeveralSubscribesKeepTheirPacketIdentifiers(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"trip/#", "trip/42"} {
		c := newCluster(t, 1, gateway.Config{})
		rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
		request, packetIDs := packets.SubOptions{Topic: filter, QoS: 2}, make(map[uint16]bool)
		rider.trySubscribe(nil, request)
		driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("state"), QoS: 2, PacketID: 9, Retain: true})
		expectedCount := 1
		for index, subscribes := range []bool{false, true, true, false, true, false, false} {
			if index > 0 {
				rider.closeSocket()
				c.run(time.Second)
				rider = c.dial(1)
				rider.send(makeConnect("rider", withSession(600)))
			}
			if subscribes {
				rider.send(makeSubscribe(1, request))
				expectedCount++
			}
			c.run(time.Second)
			for _, received := range rider.received {
				if message, isPublish := received.(*packets.Publish); isPublish {
					packetIDs[message.PacketID] = true
				}
			}
			checkEqual(t, fmt.Sprintf("deliveries of %q until connection %d", filter, index), len(packetIDs), expectedCount)
		}
	}
}

func TestAddedRetainedCopyOvertakesNoMessageAtAFurtherSubscribe(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
	request := packets.SubOptions{Topic: "trip/#", QoS: 2}
	rider.trySubscribe(nil, request)
	for index := range uint16(3) {
		driver.send(&packets.Publish{
			Topic: "trip/42", Payload: fmt.Append(nil, index), QoS: 2, PacketID: index + 1, Retain: true,
		})
	}
	for range 2 {
		c.run(time.Second)
		rider.closeSocket()
		rider = c.dial(1)
		rider.send(makeConnect("rider", withSession(600), withReceiveMaximum(1)))
		c.run(time.Second)
		rider.send(makeSubscribe(1, request))
	}
	c.run(time.Second)
	unanswered := rider.received
	rider.received = nil
	delivered := rider.deliverAtRelease(map[uint16][]string{})
	for _, received := range unanswered {
		rider.handlePacket(received)
	}
	c.run(5 * time.Second)
	checkEqual(t, "deliveries", fmt.Sprint(*delivered), "[0 1 2 2]")
}

func TestAddedRetainedCopyIsRepeatedAfterALongScanHasPassedItsTopic(t *testing.T) {
	t.Parallel()
	c, topic := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute), findTopic("trip/state/", 0)
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
	for index := range 500 {
		driver.retain(findTopic(fmt.Sprint("trip/", index, "/"), 0), string(make([]byte, 8<<10)))
	}
	request := packets.SubOptions{Topic: "trip/#", QoS: 2, RetainHandling: 2}
	rider.trySubscribe(nil, request)
	driver.send(&packets.Publish{Topic: topic, Payload: []byte("state"), QoS: 2, PacketID: 9999, Retain: true})
	expect[*packets.Publish](rider)
	request.RetainHandling = 0
	for _, subscribes := range []bool{true, false} {
		rider.closeSocket()
		c.run(time.Second)
		rider = c.dial(1)
		rider.send(makeConnect("rider", withSession(600), withReceiveMaximum(1)))
		if subscribes {
			rider.send(makeSubscribe(1, request))
		}
		copyCount := 0
		rider.deliverAtRelease(map[uint16][]string{})
		answer, connection := rider.handlePacket, rider
		rider.handlePacket = func(received packets.Packet) {
			switch message, isPublish := received.(*packets.Publish); {
			case isPublish && message.Topic == topic && message.Retain:
				copyCount++
			case isPublish && message.QoS == 1:
				c.world.Schedule(50*time.Millisecond, func() { connection.send(&packets.Puback{PacketID: message.PacketID}) })
			default:
				answer(received)
			}
		}
		c.run(40 * time.Second)
		checkEqual(t, fmt.Sprint("unanswered copies with subscribes=", subscribes), copyCount, 1)
	}
}

// A client discards the repetition of a QoS 2 delivery that it has had, so that cannot answer a later SUBSCRIBE.
func TestRepeatedSubscribeSendsTheRetainedMessageOfAnUnreleasedDelivery(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"trip/#", "trip/42"} {
		// With a Receive Maximum of 1, the repetition waits behind another delivery.
		for _, receiveMaximum := range []uint16{100, 1} {
			c := newCluster(t, 1, gateway.Config{})
			rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
			request := packets.SubOptions{Topic: filter, QoS: 2}
			rider.trySubscribe(nil, request)
			driver.publish("trip/42", "earlier")
			driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("state"), QoS: 2, PacketID: 9, Retain: true})
			expect[*packets.Publish](rider)
			heldID := expect[*packets.Publish](rider).PacketID
			rider.closeSocket()
			c.run(time.Second)
			rider = c.dial(1)
			rider.send(makeConnect("rider", withSession(600), withReceiveMaximum(receiveMaximum)))
			rider.send(makeSubscribe(1, request))
			c.run(time.Second)
			var copies []string
			unanswered := rider.received
			rider.received = nil
			rider.deliverAtRelease(map[uint16][]string{})
			answer := rider.handlePacket
			rider.handlePacket = func(received packets.Packet) {
				if message, isPublish := received.(*packets.Publish); isPublish && message.QoS == 2 {
					isRepeated := message.PacketID == heldID
					copies = append(copies, fmt.Sprint("repeated=", isRepeated, " RETAIN=", message.Retain))
				}
				answer(received)
			}
			for _, received := range unanswered {
				rider.handlePacket(received)
			}
			c.run(time.Second)
			checkEqual(t, fmt.Sprintf("deliveries of %q with a Receive Maximum of %d", filter, receiveMaximum),
				fmt.Sprint(copies), "[repeated=true RETAIN=false repeated=false RETAIN=true]")
		}
	}
}
