package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

func TestRepeatedSubscribeGetsAnArrivedQoS0MessageOnceAcrossReconnects(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"price", "price/#"} {
		for blockedCount := range 3 {
			t.Run(fmt.Sprint(filter, " blockedCount=", blockedCount), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, pricing := c.connect(0, "rider", withSession(300), withReceiveMaximum(2)), c.connect(1, "pricing")
				rider.subscribe("bulk/+")
				rider.subscribe(filter)
				pricing.publish("price", "1", "2")
				pricing.send(&packets.Publish{Topic: "price", Payload: []byte("3"), Retain: true})
				c.run(time.Second)
				checkEqual(t, "deliveries", len(rider.received), 3)
				// The retained message of the next SUBSCRIBE waits behind this one.
				pricing.publish("bulk/1", "queued")
				rider.received = nil
				rider.subscribe(filter)
				rider.expectPayloads()
				rider.closeSocket()
				for range blockedCount {
					rider = c.resume(1, "rider", withSession(300), withReceiveMaximum(1))
					c.run(time.Second)
					checkEqual(t, "deliveries of a blocked connection", len(rider.received), 1)
					rider.closeSocket()
				}
				// Neither connection acknowledges, so the cursor stays before the message.
				for _, expected := range []string{"1 2 3*", "1 2"} {
					rider = c.resume(0, "rider", withSession(300))
					c.run(time.Second)
					var messages []*packets.Publish
					for len(rider.received) > 0 {
						if message := expect[*packets.Publish](rider); message.Topic == "price" {
							messages = append(messages, message)
						}
					}
					checkEqual(t, "deliveries", formatPayloads(messages), expected)
					rider.closeSocket()
				}
			})
		}
	}
}

func TestGapNoticePrecedesTheRetainedMessageThatFollowsTheGap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(600), withPositions), c.connect(1, "driver")
	driver.retain("trip/42", "1")
	rider.subscribe("trip/+")
	rider.closeSocket()
	driver.publish("trip/42", "2")
	driver.retain("trip/42", "3")
	c.run(2 * testRetention)
	rider = c.resume(0, "rider", withSession(600), withPositions)
	const known = "trip/42 $hivelane/gap"
	topics := expect[*packets.Publish](rider).Topic + " " + expect[*packets.Publish](rider).Topic
	if topics != known {
		checkEqual(t, "topics", topics, "$hivelane/gap trip/42")
	}
	knownbug.Expect(t, "ZRE-1", topics == known, "the topics of the deliveries are %s", topics)
}
