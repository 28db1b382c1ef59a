package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// answerQoS2 completes all of the client's QoS 2 exchanges from now on, and counts its deliveries in deliveryCount.
func (c *client) answerQoS2(deliveryCount *int) {
	c.handlePacket = func(received packets.Packet) {
		switch received := received.(type) {
		case *packets.Publish:
			*deliveryCount++
			c.unsent = append(c.unsent, encodePackets(&packets.Pubrec{PacketID: received.PacketID})...)
		case *packets.Pubrec:
			c.unsent = append(c.unsent, encodePackets(&packets.Pubrel{PacketID: received.PacketID})...)
		case *packets.Pubrel:
			c.unsent = append(c.unsent, encodePackets(&packets.Pubcomp{PacketID: received.PacketID})...)
		}
		c.flush()
	}
}

func TestQoS2FanOutAboveTheMemoryLimitEvictsNobody(t *testing.T) {
	t.Parallel()
	topic := findTopic("map/", 0)
	for _, test := range []struct {
		filter                                  string
		clientCount, messageCount, payloadBytes int
	}{{topic, 30, 2, 1_000_000}, {"map/#", 30, 2, 1_000_000}, {"map/#", 100, 100, 4000}, {topic, 100, 600, 400}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := &willCluster{cluster: newClusterWithBrokers(t, 1, gateway.Config{MemoryLimitBytes: 1}, 6)}
			host, deliveryCount := c.gateways[0].engine.Gateway, 0
			for index := range test.clientCount {
				phone := c.connect(0, findClientID(3, fmt.Sprint("phone-", index, "-")), withSession(600))
				phone.trySubscribe(nil, packets.SubOptions{Topic: test.filter, QoS: 2})
				phone.answerQoS2(&deliveryCount)
			}
			service := c.connect(1, "service")
			service.answerQoS2(nil)
			// The saves wait, as in a failover.
			c.interruptWillShard(time.Second)
			for index := range test.messageCount {
				service.send(&packets.Publish{Topic: topic, Payload: fmt.Appendf(nil, "%*d", test.payloadBytes, index), QoS: 2, PacketID: service.takePacketID()})
			}
			c.run(4 * time.Second)
			checkEqual(t, "evicted clients", host.GetStatistics().EvictedCount, 0)
			checkEqual(t, "deliveries", deliveryCount, test.clientCount*test.messageCount)
		})
	}
}

func TestClosedConnectionFreesItsHeldAndQueuedMessages(t *testing.T) {
	c, topic := newWillCluster(t), findTopic("map/", 0)
	phone, service := c.connect(0, findClientID(3, "phone"), withSession(600), withReceiveMaximum(1)), c.connect(1, "service")
	phone.trySubscribe(nil, packets.SubOptions{Topic: "map/#", QoS: 2})
	c.interruptWillShard(2 * time.Second)
	for range 2 {
		service.publishAtQoS2(topic, string(make([]byte, 100_000)))
	}
	c.run(time.Second)
	checkEqual(t, "both messages are charged", c.gateways[0].engine.Gateway.GetMemoryBytes() > 200_000, true)
	phone.closeSocket()
	checkEqual(t, "memory after the close", c.gateways[0].engine.Gateway.GetMemoryBytes(), 0)
	c.run(3 * time.Second)
	checkEqual(t, "memory after the save", c.gateways[0].engine.Gateway.GetMemoryBytes(), 0)
}

func TestMediumTopicMessageBehindWildcardsEvictsNobody(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{MemoryLimitBytes: 1})
	sensor := c.connect(1, "sensor")
	for index := range 375 {
		monitor := c.connect(0, fmt.Sprint("monitor-", index), withReceiveMaximum(1))
		monitor.subscribe("bulk/+")
		monitor.subscribe("map")
	}
	sensor.publish("bulk/1", "1", "2")
	c.run(time.Second)
	sensor.publish("map", string(make([]byte, 30_000)))
	c.run(time.Second)
	for range 3 {
		sensor.publish("bulk/1", string(make([]byte, 10_000)))
	}
	c.run(time.Second)
	checkEqual(t, "evicted clients", c.gateways[0].engine.Gateway.GetStatistics().EvictedCount, 0)
}
