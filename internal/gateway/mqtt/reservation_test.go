package mqtt_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func withReceiveMaximum(count uint16) connectOption {
	return func(request *packets.Connect) { request.Properties.ReceiveMaximum = &count }
}

// deliverAtRelease makes the client hand each QoS 2 message to its program at the PUBREL, as libmosquitto does.
// stored has the payloads that await it, by packet identifier. The result lists what the program has received.
func (c *client) deliverAtRelease(stored map[uint16][]string) *[]string {
	delivered := new([]string)
	c.handlePacket = func(received packets.Packet) {
		switch next := received.(type) {
		case *packets.Publish:
			if next.QoS == 2 {
				stored[next.PacketID] = append(stored[next.PacketID], string(next.Payload))
				c.send(&packets.Pubrec{PacketID: next.PacketID})
				return
			}
			if next.Topic != "$hivelane/gap" {
				*delivered = append(*delivered, string(next.Payload))
			}
			c.send(&packets.Puback{PacketID: next.PacketID})
		case *packets.Pubrel:
			if copies := stored[next.PacketID]; len(copies) > 0 {
				*delivered, stored[next.PacketID] = append(*delivered, copies[0]), copies[1:]
			}
			c.send(&packets.Pubcomp{PacketID: next.PacketID})
		}
	}
	for _, early := range c.received {
		c.handlePacket(early)
	}
	c.received = nil
	return delivered
}

func TestUnrepeatedQoS2DeliveryIsReleasedBeforeLaterMessages(t *testing.T) {
	for _, test := range []struct {
		name    string
		message packets.Publish
		absence time.Duration
		option  connectOption
	}{
		{"expired", packets.Publish{Properties: &packets.Properties{MessageExpiry: new(uint32(1))}}, 2 * time.Second, withSession(300)},
		{"too large", packets.Publish{Properties: makeUser("padding", fmt.Sprintf("%500d", 0))}, 0, withMaximumPacketSize(400)},
		{"behind the window", packets.Publish{}, 2 * testRetention, withPositions},
	} {
		t.Run(test.name, func(t *testing.T) {
			runAtQoS2(t, func(t *testing.T, c *cluster, rider, driver *client, interrupt interruption) {
				message := test.message
				message.Topic, message.Payload, message.QoS, message.PacketID = "trip/42", []byte("unlock"), 2, 100
				driver.send(&message)
				expect[*packets.Pubrec](driver)
				stored := map[uint16][]string{expect[*packets.Publish](rider).PacketID: {"unlock"}}
				interrupt(c, rider)
				c.run(test.absence)
				driver.publish("trip/42", "lock")
				delivered := c.resume(1, "rider", withSession(300), test.option).deliverAtRelease(stored)
				c.run(90 * time.Second)
				checkEqual(t, "messages", fmt.Sprint(*delivered), "[unlock lock]")
			})
		})
	}
}

func TestQoS2DeliveryOfARemovedSubscriptionIsReleasedBeforeLaterMessages(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(300)), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip/42", QoS: 2})
	driver.publishAtQoS2("trip/42", "unlock")
	stored := map[uint16][]string{expect[*packets.Publish](rider).PacketID: {"unlock"}}
	rider.send(&packets.Unsubscribe{PacketID: 9, Topics: []string{"trip/42"}})
	expect[*packets.Unsuback](rider)
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip/#", QoS: 2})
	rider.closeSocket()
	driver.publishAtQoS2("trip/42", "lock")
	delivered := c.resume(1, "rider", withSession(300)).deliverAtRelease(stored)
	c.run(90 * time.Second)
	checkEqual(t, "messages", fmt.Sprint(*delivered), "[unlock lock]")
}

// The client keeps a copy of each repetition, and the later messages use every identifier of the pool again.
func TestRepeatedQoS2DeliveryReachesLibmosquittoOnce(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(300)), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2})
	driver.publishAtQoS2("trip", "repeated")
	stored := map[uint16][]string{}
	for range 2 {
		packetID := expect[*packets.Publish](rider).PacketID
		stored[packetID] = append(stored[packetID], "repeated")
		rider.closeSocket()
		rider = c.resume(1, "rider", withSession(300))
	}
	delivered := rider.deliverAtRelease(stored)
	c.run(time.Second)
	checkEqual(t, "messages", fmt.Sprint(*delivered), "[repeated]")

	const roundCount, messageCount = 4, 8200
	driver.handlePacket = func(received packets.Packet) {
		if pubrec, isPubrec := received.(*packets.Pubrec); isPubrec {
			driver.send(&packets.Pubrel{PacketID: pubrec.PacketID})
		}
	}
	for range roundCount {
		rider.closeSocket()
		rider = c.resume(1, "rider", withSession(300))
		delivered = rider.deliverAtRelease(stored)
		for range messageCount {
			driver.send(&packets.Publish{Topic: "trip", Payload: []byte("new"), QoS: 2, PacketID: driver.takePacketID()})
			if driver.lastPacketID%500 == 0 {
				c.run(100 * time.Millisecond)
			}
		}
		c.run(time.Second)
		checkEqual(t, "message count", len(*delivered), messageCount)
		checkEqual(t, "index of a stale copy", slices.Index(*delivered, "repeated"), -1)
	}
}

// libmosquitto exits once its copies and the deliveries in flight exceed its Receive Maximum.
func TestCopiesOfRepetitionsStayBelowTheReceiveMaximum(t *testing.T) {
	const receiveMaximum = 20
	c := newCluster(t, 1, gateway.Config{})
	options := []connectOption{withSession(300), withReceiveMaximum(receiveMaximum)}
	rider, driver := c.connect(0, "rider", options...), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2})
	stored := map[uint16][]string{}
	for range receiveMaximum {
		rider.handlePacket = nil
		driver.publishAtQoS2("trip", "repeated")
		stored[expect[*packets.Publish](rider).PacketID] = []string{"repeated"}
		rider.closeSocket()
		rider = c.resume(1, "rider", options...)
		rider.deliverAtRelease(stored)
		c.run(100 * time.Millisecond)
	}
	checkEqual(t, "copies", len(slices.Concat(slices.Collect(maps.Values(stored))...)), receiveMaximum/2-1)
}
