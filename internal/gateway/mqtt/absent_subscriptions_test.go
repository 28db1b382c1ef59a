package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// subscribeAfterRepeatedAbsence returns the deliveries of a connection that sends its SUBSCRIBE delay after a repeated
// Session Present = 0. The topic has the retained message 1, from before the first SUBSCRIBE if isRetainedEarlier, and then 2.
func subscribeAfterRepeatedAbsence(t *testing.T, filter string, isRetainedEarlier bool, delay time.Duration) string {
	c := newCluster(t, 1, gateway.Config{})
	subscribe := &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: filter, QoS: 1}}}
	dispatch := c.connect(1, "dispatch")
	if isRetainedEarlier {
		dispatch.retain("offers", "1")
	}
	c.connectPipelined(subscribe)
	if !isRetainedEarlier {
		dispatch.retain("offers", "1")
	}
	dispatch.publish("offers", "2")
	driver := c.dial(0)
	messages := driver.recordMessages()
	driver.send(makeConnect("driver", withSession(600)))
	c.run(delay)
	driver.send(subscribe)
	c.run(3 * time.Second)
	return formatPayloads(messages["offers"])
}

func TestSubscribeAfterARepeatedAbsenceStartsWithTheRetainedMessage(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"offers", "offers/#"} {
		for _, isRetainedEarlier := range []bool{false, true} {
			t.Run(fmt.Sprint(filter, " isRetainedEarlier=", isRetainedEarlier), func(t *testing.T) {
				checkEqual(t, "deliveries", subscribeAfterRepeatedAbsence(t, filter, isRetainedEarlier, 100*time.Millisecond), "1* 2")
			})
		}
	}
}

func TestLateSubscribeAfterARepeatedAbsenceStartsWithTheRetainedMessage(t *testing.T) {
	const known = "1* 2 1*"
	payloads := subscribeAfterRepeatedAbsence(t, "offers", true, 2*time.Second)
	if payloads != known {
		checkEqual(t, "deliveries", payloads, "1* 2")
	}
	knownbug.Expect(t, "RCD-2d", payloads == known, "the deliveries are %s", payloads)
}

func TestLateSubscribeAfterSessionPresentStartsWithTheRetainedMessage(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	subscribe := &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "offers", QoS: 1, RetainHandling: packets.RetainSendOnSubscribeIfNew}}}
	dispatch := c.connect(1, "dispatch")
	dispatch.retain("offers", "1")
	c.connectPipelined(subscribe)
	dispatch.publish("offers", "2")
	// This connection's PUBACKs confirm the session, and it breaks before its SUBSCRIBE.
	driver := c.connect(0, "driver", withSession(600))
	earlier := driver.expectPayloads("1", "2")
	driver.closeSocket()
	driver = c.resume(1, "driver", withSession(600))
	messages := driver.recordMessages()
	driver.send(subscribe)
	c.run(3 * time.Second)
	const known = "1* 2 1*"
	payloads := formatPayloads(append(earlier, messages["offers"]...))
	if payloads != known {
		checkEqual(t, "deliveries", payloads, "1* 2")
	}
	knownbug.Expect(t, "RCD-2d", payloads == known, "the deliveries are %s", payloads)
}

func TestAbsentSubscriptionDeliversWithoutAnotherSubscribe(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"offers", "offers/#"} {
		c := newCluster(t, 1, gateway.Config{})
		dispatch := c.connect(1, "dispatch")
		dispatch.retain("offers", "1")
		c.connectPipelined(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: filter, QoS: 1}}})
		dispatch.publish("offers", "2")
		// This connection ends during the wait.
		c.connect(1, "driver", withSession(600)).closeSocket()
		c.connect(0, "driver", withSession(600)).expectPayloads("1", "2")
	}
}

func TestAbsentSubscriptionWaitsForASubscribeBehindASlowOne(t *testing.T) {
	c := newWillCluster(t)
	topic := findTopic("offers/", 0)
	subscribe := &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: topic, QoS: 1}}}
	dispatch, driver := c.connect(1, findClientID(0, "dispatch")), c.dial(0)
	dispatch.retain(topic, "1")
	driver.send(makeConnect(c.clientID, withSession(600)))
	driver.send(subscribe)
	c.run(time.Second)
	driver.closeSocket()
	dispatch.publish(topic, "2")

	c.interruptWillShard(3 * time.Second)
	driver = c.connect(0, c.clientID, withSession(600))
	messages := driver.recordMessages()
	driver.send(&packets.Subscribe{PacketID: 2, Subscriptions: []packets.SubOptions{{Topic: c.topic, QoS: 1}}})
	driver.send(subscribe)
	c.run(10 * time.Second)
	checkEqual(t, "deliveries", formatPayloads(messages[topic]), "1* 2")
}
