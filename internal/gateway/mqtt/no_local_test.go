package mqtt_test

import (
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestNoLocalOmitsTheClientsWill(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(60), withWill("chat", 0)), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "chat", QoS: 1, NoLocal: true})
	driver.subscribe("chat")
	rider.closeSocket()
	checkEqual(t, "user properties", len(driver.expectPayloads("offline")[0].Properties.User), 0)
	c.connect(1, "other").publish("chat", "other")
	c.resume(0, "rider", withSession(60)).expectPayloads("other")
}

func TestNoLocalOmitsPublishesBeforeAResumeAfterAPosition(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	options := packets.SubOptions{Topic: "chat", QoS: 1, NoLocal: true}
	position := getUser(c.connect(0, "rider", withPositions).trySubscribe(nil, options).Properties, "position")
	rider := c.connect(1, "rider", withPositions)
	rider.publish("chat", "own")
	c.connect(1, "other").publish("chat", "other")
	rider.trySubscribe(makeUser("after", position), options)
	rider.expectPayloads("other")
}
