package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestRepeatedSubscribeGetsNoReplacedQoS0MessageAsRetained(t *testing.T) {
	for _, payloads := range [][]string{{"1", "2", "3"}, {"1", "2", ""}} {
		c := newCluster(t, 1, gateway.Config{})
		rider, pricing := c.connect(0, "rider", withSession(300)), c.connect(1, "pricing")
		rider.subscribe("price/#")
		pricing.publish("price", "unacknowledged")
		for _, payload := range payloads {
			pricing.send(&packets.Publish{Topic: "price", Payload: []byte(payload), Retain: true})
		}
		c.run(time.Second)
		rider.closeSocket()
		checkEqual(t, "retained messages", c.resubscribeWhileBlocked("price/#").collectRetained(), payloads[2])
	}
}

func TestRepeatedSubscribeGetsEachArrivedQoS0MessageOfManyPagesOnce(t *testing.T) {
	const topicCount = 30
	c := newCluster(t, 1, gateway.Config{})
	rider, pricing := c.connect(0, "rider", withSession(300)), c.connect(1, "pricing")
	rider.subscribe("price/#")
	expected := map[string]string{}
	for round := range 3 {
		// Every third topic keeps the message that precedes the cursor.
		for index := range topicCount {
			if topic := findTopic(fmt.Sprint("price/", index, "/"), 0); round == 0 || index%3 > 0 {
				pricing.send(&packets.Publish{Topic: topic, Payload: fmt.Appendf(nil, "%10000d", round), Retain: true})
				expected[topic] = fmt.Sprint(round, "*")
			}
		}
		c.run(time.Second)
		pricing.publish(findTopic("price/", 0), "unacknowledged")
	}
	rider.closeSocket()
	rider = c.dial(1)
	messages := rider.recordMessages()
	rider.send(makeConnect("rider", withSession(300)))
	rider.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "price/#", QoS: 1}}})
	c.run(2 * time.Second)
	for topic, payloads := range expected {
		checkEqual(t, topic, formatPayloads(messages[topic]), payloads)
	}
}

func TestRetainedMessagePrecedesQueuedOnesBehindAFullBacklog(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	monitor.subscribe("bulk/+")
	monitor.subscribe("alarm")
	sensor.retain("alarm", "1")
	monitor.expectPayloads("1")
	sensor.publish("bulk/1", "a", "b")
	first := expect[*packets.Publish](monitor)
	c.run(time.Second)
	for _, payload := range []string{"2", "3"} {
		sensor.send(&packets.Publish{Topic: "alarm", Payload: []byte(payload)})
	}
	c.run(time.Second)
	sensor.publish("bulk/1", string(make([]byte, 300<<10)))
	c.run(time.Second)
	monitor.subscribe("alarm")
	messages := monitor.recordMessages()
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	sensor.publish("alarm", "4")
	c.run(time.Second)
	checkEqual(t, "deliveries", formatPayloads(messages["alarm"]), "1* 2 3 4")
}

func TestRepeatedWildcardSubscribeKeepsTheOrderOfQueuedMessages(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	sensor.retain("trip/42", "1")
	monitor.subscribe("trip/+")
	first := expect[*packets.Publish](monitor)
	sensor.publish("trip/42", "2", "3")
	c.run(time.Second)
	monitor.subscribe("trip/+")
	messages := monitor.recordMessages()
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	c.run(time.Second)
	checkEqual(t, "deliveries", formatPayloads(messages["trip/42"]), "1* 2 3")
}

func TestRepeatedSubscribeKeepsQueuedMessagesThatHaveLeftTheWindow(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	monitor.subscribe("trip/+")
	sensor.publish("trip/42", "1", "2", "3")
	first := expect[*packets.Publish](monitor)
	c.run(2 * testRetention)
	monitor.subscribe("trip/+")
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	monitor.expectPayloads("2", "3")
}

func TestRepeatedWildcardSubscribeOfAPersistentSessionKeepsTheOrder(t *testing.T) {
	for name, isRetainedQueued := range map[string]bool{"sent": false, "queued": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			monitor, sensor := c.connect(0, "monitor", withSession(60), withReceiveMaximum(1)), c.connect(1, "sensor")
			topics := []string{findTopic("trip/a", 0), findTopic("trip/b", 0)}
			monitor.subscribe("trip/+")
			if isRetainedQueued {
				sensor.publish(topics[0], "unacknowledged")
			}
			sensor.retain(topics[0], "a1")
			sensor.retain(topics[1], "b1")
			if !isRetainedQueued {
				monitor.expectPayloads("a1", "b1")
				sensor.publish(findTopic("trip/c", 0), "unacknowledged")
			}
			first := expect[*packets.Publish](monitor)
			sensor.publish(topics[0], "a2", "a3")
			sensor.publish(topics[1], "b2")
			c.run(time.Second)
			monitor.subscribe("trip/+")
			messages := monitor.recordMessages()
			monitor.send(&packets.Puback{PacketID: first.PacketID})
			c.run(time.Second)
			// A queued message keeps RETAIN = 0, since a program may ignore retained messages.
			expected := map[string]string{"sent": "a1* a2 a3, b1* b2", "queued": "a1 a2 a3, b1 b2"}[name]
			checkEqual(t, "deliveries", formatPayloads(messages[topics[0]])+", "+formatPayloads(messages[topics[1]]), expected)
		})
	}
}

func TestQoS2DeliveryDuringTheSaveOfASubscribeFollowsTheRetainedMessage(t *testing.T) {
	topic := findTopic("alarm/", 0)
	for _, filter := range []string{topic, "alarm/#"} {
		t.Run(filter, func(t *testing.T) {
			c := newWillCluster(t)
			monitor, sensor := c.connect(0, findClientID(3, ""), withSession(60), withReceiveMaximum(1)), c.connect(1, "sensor")
			options := packets.SubOptions{Topic: filter, QoS: 2}
			monitor.subscribe("bulk/+")
			monitor.trySubscribe(nil, options)
			sensor.retain(topic, "1")
			monitor.expectPayloads("1")
			sensor.publish("bulk/1", "a")
			sensor.send(&packets.Publish{Topic: "bulk/1"})
			first := expect[*packets.Publish](monitor)
			c.run(time.Second)
			sensor.publishAtQoS2(topic, "2")
			c.run(time.Second)
			messages := monitor.recordMessages()
			c.interruptWillShard(100 * time.Millisecond)
			monitor.send(&packets.Subscribe{PacketID: 9, Subscriptions: []packets.SubOptions{options}})
			c.run(50 * time.Millisecond)
			monitor.send(&packets.Puback{PacketID: first.PacketID})
			c.run(time.Second)
			if filter == topic {
				checkEqual(t, "deliveries", formatPayloads(messages[topic]), "1* 2")
				return
			}
			packetID := messages[topic][len(messages[topic])-1].PacketID
			monitor.send(&packets.Pubrec{PacketID: packetID})
			c.run(time.Second)
			monitor.send(&packets.Pubcomp{PacketID: packetID})
			c.run(time.Second)
			checkEqual(t, "deliveries", formatPayloads(messages[topic]), "1* 2")
		})
	}
}

func TestPipelinedUnsubscribeAndSubscribeRepeatNoLiveMessage(t *testing.T) {
	c, topic := newWillCluster(t), findTopic("trip/", 0)
	rider, driver := c.connect(0, c.clientID), c.connect(1, findClientID(0, "driver"))
	rider.subscribe(topic)
	// The lookup of the second topic delays the batch.
	c.interruptWillShard(200 * time.Millisecond)
	messages := rider.recordMessages()
	rider.unsent = encodePackets(&packets.Unsubscribe{PacketID: 8, Topics: []string{topic}},
		&packets.Subscribe{PacketID: 9, Subscriptions: []packets.SubOptions{{Topic: topic, QoS: 1}, {Topic: c.topic, QoS: 1}}})
	rider.process.Call(rider.flush)
	c.run(50 * time.Millisecond)
	driver.publish(topic, "1")
	driver.retain(topic, "2")
	c.run(time.Second)
	driver.publish(topic, "3")
	c.run(time.Second)
	checkEqual(t, "deliveries", formatPayloads(messages[topic]), "1 2 2* 3")
}
