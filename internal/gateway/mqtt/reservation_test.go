package mqtt_test

import (
	"fmt"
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
	t.Parallel()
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

// libmosquitto keeps a copy of each repetition beyond its session. The copy would replace a later message with that
// identifier, and count against the client's Receive Maximum.
func TestNoCopyOfARepeatedQoS2DeliveryOutlivesItsRelease(t *testing.T) {
	for _, repetitionCount := range []int{1, 3} {
		for _, arePubrelsLost := range []bool{false, true} {
			t.Run(fmt.Sprint(repetitionCount, "/arePubrelsLost=", arePubrelsLost), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider := c.connect(0, "rider", withSession(300))
				rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2})
				c.connect(1, "driver").publishAtQoS2("trip", "repeated")
				packetID := expect[*packets.Publish](rider).PacketID
				stored := map[uint16][]string{packetID: {"repeated"}}
				for range repetitionCount {
					rider.closeSocket()
					rider = c.resume(1, "rider", withSession(300))
					checkEqual(t, "packet identifier", expect[*packets.Publish](rider).PacketID, packetID)
					stored[packetID] = append(stored[packetID], "repeated")
				}
				rider.send(&packets.Pubrec{PacketID: packetID})
				if arePubrelsLost {
					expect[*packets.Pubrel](rider)
					rider = c.resume(0, "rider", withSession(300))
				}
				rider.deliverAtRelease(stored)
				c.run(time.Second)
				checkEqual(t, "remaining copies", len(stored[packetID]), 0)
			})
		}
	}
}

func TestNewSubscriptionDoesNotTakeTheUnreleasedIdentifierOfARemovedOne(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"price", "price/#"} {
		for _, unsubscribesAfterResume := range []bool{false, true} {
			c := newCluster(t, 1, gateway.Config{})
			rider, pricing := c.connect(0, "rider", withSession(300)), c.connect(1, "pricing")
			pricing.send(&packets.Publish{Topic: "price", Payload: []byte("12"), QoS: 2, PacketID: 1, Retain: true})
			expect[*packets.Pubrec](pricing)
			options, unsubscribe := packets.SubOptions{Topic: filter, QoS: 2}, &packets.Unsubscribe{PacketID: 9, Topics: []string{filter}}
			rider.trySubscribe(nil, options)
			unreleasedID := expect[*packets.Publish](rider).PacketID
			if !unsubscribesAfterResume {
				rider.send(unsubscribe)
				expect[*packets.Unsuback](rider)
			}
			rider.closeSocket()

			rider = c.dial(1)
			rider.send(makeConnect("rider", withSession(300)))
			rider.send(unsubscribe)
			c.run(time.Second)
			rider.received = nil
			rider.trySubscribe(nil, options)
			if packetID := expect[*packets.Publish](rider).PacketID; packetID == unreleasedID {
				t.Errorf("filter %q, unsubscribesAfterResume=%t: the retained message has the unreleased identifier %d", filter, unsubscribesAfterResume, packetID)
			}
		}
	}
}
