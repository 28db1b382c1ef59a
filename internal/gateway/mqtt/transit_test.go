package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// takeDeliveries consumes what the server has written.
func (c *memoryConn) takeDeliveries(t *testing.T) (deliveries []*packets.Publish, payloads []string) {
	c.node.run(100 * time.Millisecond)
	decoder := &client{cluster: &cluster{t: t}}
	c.written = c.written[decoder.HandleData(c.written):]
	for _, next := range decoder.received {
		if message, isDelivery := next.(*packets.Publish); isDelivery {
			deliveries, payloads = append(deliveries, message), append(payloads, string(message.Payload))
		}
	}
	return deliveries, payloads
}

// The socket's count of unacknowledged bytes includes their TLS records, so it reaches back over deliveries that have arrived.
func TestPubrecCompletesEarlierQoS0DeliveriesWithTLSFraming(t *testing.T) {
	const recordOverheadBytes = 22
	n := newSingleNode(gateway.Config{})
	rider, driver := n.open(), n.open()
	rider.deliver(t, encodePackets(makeConnect("rider", withSession(60))))
	rider.deliver(t, encodePackets(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "trip", QoS: 2}}}))
	driver.deliver(t, encodePackets(makeConnect("driver")))
	var recordSizes []int
	for index, qos := range []byte{0, 2, 0, 0} {
		request := encodePackets(&packets.Publish{Topic: "trip", Payload: fmt.Append(nil, index), QoS: qos, PacketID: uint16(qos)})
		recordSizes = append(recordSizes, len(request)+recordOverheadBytes)
		rider.unacknowledgedBytes += recordSizes[index]
		driver.deliver(t, request)
	}
	deliveries, payloads := rider.takeDeliveries(t)
	checkEqual(t, "payloads", fmt.Sprint(payloads), "[0 1 2 3]")
	// The first two arrive, and the others are lost with the connection.
	rider.unacknowledgedBytes -= recordSizes[0] + recordSizes[1]
	rider.deliver(t, encodePackets(&packets.Pubrec{PacketID: deliveries[1].PacketID}))
	rider.deliver(t, encodePackets(&packets.Pubcomp{PacketID: deliveries[1].PacketID}))
	rider.handler.HandleClose(nil)

	rider = n.open()
	rider.deliver(t, encodePackets(makeConnect("rider", withSession(60))))
	_, payloads = rider.takeDeliveries(t)
	checkEqual(t, "payloads after the resume", fmt.Sprint(payloads), "[2 3]")
}

func TestQoS0DeliveryBehindAQoS2OneFollowsAResume(t *testing.T) {
	for name, interrupt := range map[string]func(c *willCluster, rider *client){
		"DISCONNECT":   func(_ *willCluster, rider *client) { rider.send(new(packets.Disconnect)) },
		"gateway dies": func(c *willCluster, _ *client) { c.gateways[0].Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newWillCluster(t)
			rider, driver := c.connect(0, c.clientID, withSession(60), withReceiveMaximum(1)), c.connect(1, "driver")
			rider.trySubscribe(nil, packets.SubOptions{Topic: c.topic, QoS: 2})
			// Both messages wait for the PUBACK of the first, and so share one save, whose result is delayed.
			driver.publish(c.topic, "first")
			driver.publishAtQoS2(c.topic, "qos2")
			driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("qos0")})
			c.run(100 * time.Millisecond)
			for _, broker := range c.brokers[:3] {
				c.world.Block(broker.Address, c.gateways[0].Address)
				c.world.Schedule(100*time.Millisecond, func() { c.world.Unblock(broker.Address, c.gateways[0].Address) })
			}
			rider.send(&packets.Puback{PacketID: expect[*packets.Publish](rider).PacketID})
			c.run(50 * time.Millisecond)
			interrupt(c, rider)
			c.run(time.Second)
			checkEqual(t, "packets before the resume", len(rider.received), 0)
			c.resume(1, c.clientID, withSession(60)).expectPayloads("qos2", "qos0")
		})
	}
}

// A client's TCP delays its acknowledgment of a message that the client has read.
func TestDrainRepeatsNoQoS0MessageWithADelayedAcknowledgment(t *testing.T) {
	for _, isAcknowledged := range []bool{true, false} {
		c := newCluster(t, 1, gateway.Config{})
		rider, driver := c.connect(0, "rider", withSession(300)), c.connect(1, "driver")
		rider.trySubscribe(nil, packets.SubOptions{Topic: "trip/42"})
		messages := rider.recordMessages()
		c.world.Block(c.gateways[0].Address, rider.process.Address)
		driver.publish("trip/42", "sent")
		c.run(10 * time.Millisecond)
		c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
		driver.publish("trip/42", "later")
		c.run(40 * time.Millisecond)
		if isAcknowledged {
			c.world.Unblock(c.gateways[0].Address, rider.process.Address)
			c.run(500 * time.Millisecond)
			checkEqual(t, "deliveries", formatPayloads(messages["trip/42"]), "sent")
			checkEqual(t, "closed", rider.isClosed, true)
			c.resume(1, "rider", withSession(300)).expectPayloads("later")
			continue
		}
		c.run(time.Second)
		checkEqual(t, "connections", c.gateways[0].engine.MQTT.GetStatistics().ConnectionCount, 0)
		c.resume(1, "rider", withSession(300)).expectPayloads("sent", "later")
	}
}
