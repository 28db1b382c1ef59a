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
