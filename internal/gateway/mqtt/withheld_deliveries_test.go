package mqtt_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestWithheldDeliveriesWaitOnlyForTheirOwnShard(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name     string
		act      func(c *willCluster, monitor *client) *client
		expected string
	}{
		{"no request", func(_ *willCluster, monitor *client) *client { return monitor }, "1* 2"},
		{"SUBSCRIBE", func(_ *willCluster, monitor *client) *client {
			monitor.subscribe("status/+")
			return monitor
		}, "1* 2"},
		{"UNSUBSCRIBE", func(_ *willCluster, monitor *client) *client {
			monitor.send(&packets.Unsubscribe{PacketID: 9, Topics: []string{"status/+"}})
			return monitor
		}, ""},
		{"reconnect", func(c *willCluster, monitor *client) *client {
			monitor.closeSocket()
			return c.resume(1, c.clientID, withSession(60))
		}, "1* 2"},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newWillCluster(t)
			monitor, sensor := c.connect(0, c.clientID, withSession(60), withReceiveMaximum(1)), c.connect(1, findClientID(0, "sensor"))
			sensor.retain(c.topic, "1")
			monitor.subscribe("status/+")
			first := expect[*packets.Publish](monitor)
			sensor.publish(c.topic, "2")
			sensor.publish(findTopic("status/", 0), "available")
			c.run(100 * time.Millisecond)
			c.interruptWillShard(3 * time.Second)
			monitor.subscribe("status/+")
			monitor.send(&packets.Puback{PacketID: first.PacketID})
			monitor.expectPayloads("available")
			messages := test.act(c, monitor).recordMessages()
			c.run(10 * time.Second)
			checkEqual(t, "deliveries", formatPayloads(messages[c.topic]), test.expected)
		})
	}
}

func TestRetainedMessageWithoutALiveCopyFollowsEarlierQueuedOnes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withPositions, withReceiveMaximum(1)), c.connect(1, "sensor")
	monitor.subscribe("trip/+")
	sensor.publish("trip/42", "1", "2")
	first := expect[*packets.Publish](monitor)
	sensor.publish("trip/filler", string(make([]byte, 300<<10)))
	c.run(time.Second)
	sensor.retain("trip/42", "3")
	c.run(2 * testRetention)
	monitor.subscribe("trip/+")
	messages := monitor.recordMessages()
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	c.run(5 * time.Second)
	checkEqual(t, "deliveries", formatPayloads(messages["trip/42"]), "2 3*")
}

func TestRetainedMessagesOfManyTopicsPrecedeQueuedOnesBehindAFullBacklog(t *testing.T) {
	t.Parallel()
	for subscribeCount := 1; subscribeCount <= 2; subscribeCount++ {
		c := newCluster(t, 1, gateway.Config{})
		monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
		monitor.subscribe("bulk/+")
		// One retained message fills the share of all, so the other's read waits for the client.
		topics := []string{"alarm/a", "alarm/b"}
		for _, topic := range topics {
			monitor.subscribe(topic)
			sensor.retain(topic, fmt.Sprintf("%40000d", 1))
			monitor.send(&packets.Puback{PacketID: expect[*packets.Publish](monitor).PacketID})
		}
		sensor.publish("bulk/1", "a", "b")
		first := expect[*packets.Publish](monitor)
		sensor.publish(topics[1], "2", "3")
		sensor.publish("bulk/1", string(make([]byte, 300<<10)))
		c.run(time.Second)
		monitor.subscribe(topics[0])
		for range subscribeCount {
			monitor.subscribe(topics[1])
		}
		c.run(2 * time.Second)
		messages := monitor.recordMessages()
		monitor.send(&packets.Puback{PacketID: first.PacketID})
		sensor.publish(topics[1], "4")
		c.run(time.Second)
		checkEqual(t, "deliveries", formatPayloads(messages[topics[1]]), "1* 2 3 4")
	}
}

func TestQueuedQoS2DeliveryDuringTheSaveOfASubscribeFollowsTheRetainedMessage(t *testing.T) {
	c, topic := newWillCluster(t), findTopic("alarm/", 0)
	monitor, sensor := c.connect(0, findClientID(3, ""), withSession(60), withReceiveMaximum(1)), c.connect(1, "sensor")
	options := packets.SubOptions{Topic: topic, QoS: 2}
	monitor.subscribe("bulk/+")
	monitor.trySubscribe(nil, options)
	sensor.retain(topic, "1")
	monitor.expectPayloads("1")
	sensor.publish("bulk/1", "a", "b")
	first := expect[*packets.Publish](monitor)
	sensor.publishAtQoS2(topic, "2")
	c.run(time.Second)
	c.interruptWillShard(100 * time.Millisecond)
	monitor.send(&packets.Subscribe{PacketID: 9, Subscriptions: []packets.SubOptions{options}})
	c.run(50 * time.Millisecond)
	delivered := monitor.deliverAtRelease(map[uint16][]string{})
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	c.run(time.Second)
	checkEqual(t, "deliveries", fmt.Sprint(*delivered), "[b 1 2]")
}

func TestSubscriptionThatIsRemovedInItsBatchWithholdsNothing(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	monitor.subscribe("bulk/+")
	monitor.subscribe("alarm")
	sensor.retain("alarm", "1")
	monitor.expectPayloads("1")
	sensor.publish("bulk/1", "a", "b")
	first := expect[*packets.Publish](monitor)
	const payloadBytes = 200 << 10
	sensor.publish("alarm", string(make([]byte, payloadBytes)))
	c.run(time.Second)
	monitor.unsent = encodePackets(
		&packets.Subscribe{PacketID: 8, Subscriptions: []packets.SubOptions{{Topic: "alarm", QoS: 1}}}, &packets.Unsubscribe{PacketID: 9, Topics: []string{"alarm"}})
	monitor.process.Call(monitor.flush)
	expect[*packets.Suback](monitor)
	expect[*packets.Unsuback](monitor)
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	monitor.expectPayloads("b")
	if byteCount := c.gateways[0].engine.Gateway.GetStatistics().MemoryBytes; byteCount >= payloadBytes {
		t.Errorf("MemoryBytes = %d, expected less than the removed subscription's message of %d bytes", byteCount, payloadBytes)
	}
}

func TestRetainedMessagePrecedesQueuedOnesAtTheLimitOfWithheldBytes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	var filters []packets.SubOptions
	for _, filter := range []string{"bulk/+/+", "bulk/a/+", "bulk/+/a", "bulk/#", "trip/+"} {
		filters = append(filters, packets.SubOptions{Topic: filter, QoS: 1})
	}
	sensor.retain("trip/42", "1")
	monitor.trySubscribe(nil, filters...)
	first := expect[*packets.Publish](monitor)
	sensor.publish("trip/42", "2", "3")
	sensor.publish("bulk/a/a", string(make([]byte, 1<<20)))
	c.run(time.Second)
	monitor.trySubscribe(nil, filters...)
	messages := monitor.recordMessages()
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	c.run(5 * time.Second)
	checkEqual(t, "deliveries", formatPayloads(messages["trip/42"]), "1* 2 3")
	checkEqual(t, "large deliveries", len(messages["bulk/a/a"]), 4)
}

func TestLimitOfWithheldBytesBoundsMemoryAndStopsNoOtherShard(t *testing.T) {
	t.Parallel()
	const filterCount, payloadBytes = 16, 1 << 20
	c := newWillCluster(t)
	monitor, sensor := c.connect(0, c.clientID, withReceiveMaximum(1)), c.connect(1, findClientID(0, "sensor"))
	var filters []packets.SubOptions
	for index := range filterCount {
		filters = append(filters, packets.SubOptions{Topic: fmt.Sprint("bulk/", index, "/+"), QoS: 1})
	}
	// Equal payloads would share one copy.
	publishLargeMessages := func(shard wire.ShardID, count int) {
		for index := range count {
			sensor.publish(findTopic(fmt.Sprint("bulk/", index, "/"), shard), strings.Repeat(string(rune('a'+index)), payloadBytes))
		}
		c.run(time.Second)
	}
	monitor.trySubscribe(nil, filters...)
	sensor.publish("bulk/0/first", "first")
	first := expect[*packets.Publish](monitor)
	publishLargeMessages(3, 4)
	c.interruptWillShard(30 * time.Second)
	monitor.trySubscribe(nil, filters...)
	publishLargeMessages(0, filterCount)
	if byteCount := c.gateways[0].engine.Gateway.GetStatistics().MemoryBytes; byteCount > 5*payloadBytes {
		t.Errorf("MemoryBytes = %d, expected only the 4 withheld messages of %d bytes", byteCount, payloadBytes)
	}
	messages := monitor.recordMessages()
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	c.run(5 * time.Second)
	checkEqual(t, "topics during the outage", len(messages), filterCount)
	c.run(30 * time.Second)
	checkEqual(t, "topics", len(messages), filterCount+4)
}
