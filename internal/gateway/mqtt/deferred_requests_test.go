package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestSubscribeToAnUnavailableTopicDelaysNoOtherRequest(t *testing.T) {
	c := newClusterWithBrokers(t, 1, gateway.Config{}, 7)
	driver, rider := c.connect(1, findClientID(3, "driver")), c.connect(0, findClientID(3, "rider"), withSession(60))
	unavailable, cancelled, available, later := findTopic("a/", 0), findTopic("b/", 0), findTopic("a/", 3), findTopic("b/", 3)
	for _, topic := range []string{unavailable, cancelled, available, later} {
		driver.retain(topic, "state")
	}
	for _, paused := range c.brokers[:2] {
		paused.Pause()
	}
	c.run(5 * time.Second)
	messages := rider.recordMessages()
	rider.send(&packets.Subscribe{PacketID: 100, Subscriptions: []packets.SubOptions{{Topic: unavailable, QoS: 1}, {Topic: cancelled, QoS: 1}, {Topic: available, QoS: 1}}})
	rider.subscribe(later)
	rider.publish(available, "own")
	rider.send(&packets.Unsubscribe{PacketID: 101, Topics: []string{cancelled}})
	expect[*packets.Unsuback](rider)
	c.run(10 * time.Second)
	checkEqual(t, available, formatPayloads(messages[available]), "state* own")
	checkEqual(t, later, formatPayloads(messages[later]), "state*")
	checkEqual(t, "answers during the outage", len(rider.received), 0)

	for _, paused := range c.brokers[:2] {
		paused.Resume()
	}
	answer := expect[*packets.Suback](rider)
	checkEqual(t, "SUBACK", fmt.Sprintf("%d %x", answer.PacketID, answer.Reasons), "100 010101")
	driver.publish(unavailable, "after")
	driver.publish(cancelled, "after")
	c.run(time.Second)
	checkEqual(t, unavailable, formatPayloads(messages[unavailable]), "state* after")
	checkEqual(t, cancelled, formatPayloads(messages[cancelled]), "")
	checkEqual(t, available, formatPayloads(messages[available]), "state* own")
}

func TestDeferredSubscribeIsCheckedAgainstTheLatestToken(t *testing.T) {
	verifier := &narrowingVerifier{}
	c := newClusterWithBrokers(t, 1, gateway.Config{Verifier: verifier}, 7)
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	phone := c.connect(0, "phone", withToken("ann"))
	for _, paused := range c.brokers[:2] {
		paused.Pause()
	}
	c.run(5 * time.Second)
	phone.send(&packets.Subscribe{PacketID: 100, Subscriptions: []packets.SubOptions{{Topic: findTopic("ann/", 0), QoS: 1}}})
	phone.publish("$hivelane/token", narrowToken)
	for _, paused := range c.brokers[:2] {
		paused.Resume()
	}
	checkEqual(t, "SUBACK reason", expect[*packets.Suback](phone).Reasons[0], packets.SubackNotauthorized)
}
