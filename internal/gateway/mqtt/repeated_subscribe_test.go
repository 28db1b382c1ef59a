package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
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
	payloads := formatPayloads(messages["trip/42"])
	if payloads != "2 3 1*" {
		checkEqual(t, "deliveries", payloads, "1* 2 3")
	}
	knownbug.Expect(t, "PHO-2", payloads == "2 3 1*", "the deliveries are %s", payloads)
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
