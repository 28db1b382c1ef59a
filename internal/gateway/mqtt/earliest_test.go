package mqtt_test

import (
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestAfterEarliestStartsWithTheOldestStoredMessage(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver, trip := c.connect(0, "driver"), packets.SubOptions{Topic: "trip", QoS: 1}
	earliest := makeUser("after", "earliest")
	driver.tryPublish(packets.Publish{Topic: "trip", Payload: []byte("expired"), Retain: true})
	c.run(testRetention * 11 / 10)
	driver.publish("trip", "2", "3")

	// Neither client gets the retained message or a gap, which would end the session of the one without positions.
	rider, stock := c.connect(1, "rider", withPositions), c.connect(1, "stock", withSession(60))
	start := getUser(rider.trySubscribe(earliest, trip).Properties, "position")
	checkEqual(t, "SUBACK is at sequence 1", strings.HasSuffix(start, ":1"), true)
	rider.expectPayloads("2", "3")
	stock.trySubscribe(earliest, trip)
	stock.expectPayloads("2", "3")
	c.run(testRetention / 10)
	stock, connack := c.tryConnect(0, "stock", withSession(60))
	checkEqual(t, "session present", connack.SessionPresent, true)
	driver.publish("trip", "4")
	rider.expectPayloads("4")
	stock.expectPayloads("4")

	rider.trySubscribe(earliest, trip)
	rider.expectPayloads("2", "3", "4")
	rider.trySubscribe(earliest, packets.SubOptions{Topic: "new", QoS: 1})
	driver.publish("new", "first")
	rider.expectPayloads("first")
	checkEqual(t, "reason for a wildcard", rider.trySubscribe(earliest, packets.SubOptions{Topic: "+"}).Reasons[0], 0x83)
}
