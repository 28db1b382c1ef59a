package mqtt_test

import (
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// A library repeats its publishes on its next connection, also if that resumes a session only for its final deliveries.

func TestResumeOfAnEndingSessionHasNoReleasedReceipt(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	fare := &packets.Publish{Topic: "fares", Payload: []byte("12"), QoS: 2, PacketID: 1}
	driver := c.resumeAfterGap(func(driver *client) {
		driver.send(fare)
		expect[*packets.Pubrec](driver)
	})
	driver.send(&packets.Pubrel{PacketID: 1})
	expect[*packets.Pubcomp](driver)
	c.gateways[0].Kill()

	dispatch := c.connect(1, "dispatch")
	dispatch.subscribe("fares")
	driver = c.resume(1, "driver", withSession(600))
	// The identifier is free since its PUBCOMP, so this is a new message, whose first copy was lost.
	fare.Duplicate = true
	driver.send(fare)
	expect[*packets.Pubrec](driver)
	dispatch.expectPayloads("12")
}

func TestResumeOfAnEndingSessionHasItsInheritedReceipt(t *testing.T) {
	c := newWillCluster(t)
	fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
	c.storeWithoutAnswer(fare, 3600)
	c.recreateShards(0)
	c.resume(1, c.clientID, withSession(3600)).closeSocket()
	checkEqual(t, "second copies", c.repeatOnConnection(c.resume(1, c.clientID, withSession(3600)), fare), 0)
}
