package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// A PUBACK passes the ownership of a message to the client (MQTT 5, 4.3.2), and so does a write at QoS 0 (4.3.1).
func TestAcknowledgedMessageIsNotRedelivered(t *testing.T) {
	for name, qos := range map[string]byte{"QoS 0": 0, "PUBACK before the work": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			worker, driver := c.connect(0, "worker"), c.connect(1, "driver")
			worker.trySubscribe(nil, packets.SubOptions{Topic: "$share/g/trip", QoS: qos})
			driver.publish("trip", "unhandled")
			worker.expectPayloads("unhandled")
			worker.closeSocket()
			next := c.connect(1, "next")
			next.subscribe("$share/g/trip")
			driver.publish("trip", "later")
			payload := string(expect[*packets.Publish](next).Payload)
			checkEqual(t, "first payload of the next member", payload, "later")
		})
	}
}

// The original identifier (MQTT-4.4.0-1) would take a replicated write before each delivery.
func TestGatewayDeathRepeatsAWildcardDeliveryWithANewPacketID(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider", withSession(60))
	rider.subscribe("trip/+")
	c.connect(1, "driver").publish("trip/42", "unsaved")
	originalID := expect[*packets.Publish](rider).PacketID
	c.gateways[0].Kill()
	repeatedID := c.resume(1, "rider", withSession(60)).expectPayloads("unsaved")[0].PacketID
	checkEqual(t, "the packet identifier is new", repeatedID != originalID, true)
}

// The next gateway cannot know whether the message was sent, and a repetition is safer than a loss.
func TestGatewayDeathRepeatsDeliveriesSinceTheSave(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(60)), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip"})
	driver.send(&packets.Publish{Topic: "trip", Payload: []byte("once")})
	expect[*packets.Publish](rider)
	c.gateways[0].Kill()
	rider = c.resume(1, "rider", withSession(60))
	c.run(time.Second)
	driver.publish("trip", "later")
	payload := string(expect[*packets.Publish](rider).Payload)
	checkEqual(t, "first payload of the next connection", payload, "once")
}
