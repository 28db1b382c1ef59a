package mqtt_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestSessionOutlastsTheWindowWithIdleTopics(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"trip/42", "trip/+"} {
		for name, interrupt := range map[string]func(c *cluster, rider *client){
			"socket closes": func(_ *cluster, rider *client) { rider.closeSocket() },
			"gateway dies":  func(c *cluster, _ *client) { c.run(testRetention / 10); c.gateways[0].Kill() },
			"pins are renewed": func(c *cluster, rider *client) {
				c.run(15 * testRetention)
				rider.closeSocket()
			},
		} {
			t.Run(filter+"/"+name, func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(0, "rider", withSession(300)), c.connect(1, "driver")
				rider.subscribe(filter)
				driver.publish("trip/42", "received")
				rider.expectPayloads("received")
				interrupt(c, rider)
				for shard := range wire.ShardID(testShardCount) {
					driver.publish(findTopic("other/", shard), "unrelated")
				}
				c.run(4 * testRetention)
				driver.publish("trip/42", "offline")
				rider = c.resume(1, "rider", withSession(300))
				rider.expectPayloads("offline")
				c.run(10 * time.Second)
				checkEqual(t, "connection is closed", rider.isClosed, false)
			})
		}
	}
}

func TestGapEndsTheSessionAfterItsRemainingMessages(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"trip/42", "trip/+"} {
		c := newCluster(t, 1, gateway.Config{})
		rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
		rider.subscribe(filter)
		rider.subscribe("chat")
		rider.closeSocket()
		driver.publish("trip/42", "missed")
		c.run(2 * testRetention)
		driver.publish("trip/42", "kept")
		chat := slices.Repeat([]string{"hello"}, 5)
		driver.publish("chat", chat...)

		// The client takes one message at a time, and longer for each than the gateway waits for an idle one.
		rider = c.resume(0, "rider", withSession(600), func(request *packets.Connect) { request.Properties.ReceiveMaximum = new(uint16(1)) })
		var payloads []string
		for range len(chat) + 1 {
			message := expect[*packets.Publish](rider)
			payloads = append(payloads, string(message.Payload))
			c.run(3 * time.Second)
			rider.send(&packets.Puback{PacketID: message.PacketID})
		}
		slices.Sort(payloads)
		checkEqual(t, "payloads", fmt.Sprint(payloads), fmt.Sprint(append(chat, "kept")))
		rider.expectPlainClose()
		c.connect(1, "rider", withSession(600)).expectPayloads()
	}
}

func TestWillDelayOutlastsTheWindow(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	dispatch := c.connect(1, "dispatch")
	dispatch.subscribe("status")
	c.connect(0, "driver", withSession(600), withWill("status", 180)).closeSocket()
	c.run(179 * time.Second)
	checkEqual(t, "early messages", len(dispatch.received), 0)
	dispatch.expectPayloads("offline")
}
