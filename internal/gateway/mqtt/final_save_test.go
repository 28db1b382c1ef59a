package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestFinalSaveFollowsAnOutageOfTheSessionsShard(t *testing.T) {
	const outage = 20 * time.Second
	for _, absence := range []time.Duration{outage - time.Second, outage + 5*time.Second} {
		t.Run(fmt.Sprint(absence), func(t *testing.T) {
			c, clientID, topic := newWillCluster(t), findClientID(3, ""), findTopic("trip/", 0)
			rider := c.connect(0, clientID, withSession(600))
			rider.subscribe("trip/+")
			c.interruptWillShard(outage)
			c.dispatch.send(&packets.Publish{Topic: topic, Payload: []byte("once")})
			rider.expectPayloads("once")
			c.dispatch.publish(topic, "unacknowledged")
			packetID := expect[*packets.Publish](rider).PacketID
			rider.closeSocket()
			c.run(absence)
			for attemptCount := 0; rider.isClosed || attemptCount == 0; attemptCount++ {
				checkEqual(t, "the shard stays unavailable", attemptCount > 1000, false)
				c.run(10 * time.Millisecond)
				rider = c.dial(1)
				rider.send(makeConnect(clientID, withSession(600)))
				c.waitUntil("answer or close", func() bool { return len(rider.received) > 0 || rider.isClosed })
			}
			checkEqual(t, "session present", expect[*packets.Connack](rider).SessionPresent, true)
			checkEqual(t, "packet identifier", rider.expectPayloads("unacknowledged")[0].PacketID, packetID)
		})
	}
}

func TestFinalSaveOfAMovedClientFollowsTheIsolation(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider", withSession(600))
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip"})
	c.connect(1, "driver").publish("trip", "once")
	c.run(10 * time.Millisecond)
	for _, broker := range c.brokers[1:] {
		broker.Pause()
		c.world.Schedule(15*time.Second, broker.Resume)
	}
	rider.expectPayloads("once")
	rider.expectPlainClose()
	c.run(20 * time.Second)
	c.resume(1, "rider", withSession(600)).expectPayloads()
}
