package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestCounterIsRememberedForTheWindow(t *testing.T) {
	t.Parallel()
	const retention = 10 * time.Minute
	for name, options := range map[string][]connectOption{"persistent": {withSession(7200)}, "clean": nil} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithRetention(t, 1, gateway.Config{}, 3, retention)
			rider, phone := c.connect(1, "rider"), c.connect(0, "phone", options...)
			rider.subscribe("trip/+")
			publish := func(topic, counter string, isDuplicate bool) (reason byte) {
				return phone.tryPublish(packets.Publish{
					Topic: topic, Payload: []byte(counter), Duplicate: isDuplicate,
					Properties: makeUser("producer_id", "phone", "counter", counter),
				}).ReasonCode
			}
			publish("trip/1", "1", false)
			publish("trip/2", "2", false)
			rider.expectPayloads("1", "2")
			phone.closeSocket()
			c.run(retention - 10*time.Second)

			phone, _ = c.tryConnect(1, "phone", options...)
			checkEqual(t, "reason of the topic's last counter", publish("trip/1", "1", true), 0)
			publish("trip/2", "4", false)
			checkEqual(t, "reason of an earlier counter", publish("trip/2", "2", true), 0)
			rider.expectPayloads("4")

			c.run(time.Minute)
			publish("trip/2", "5", false)
			checkEqual(t, "reason after the window", publish("trip/2", "2", true), packets.PubackUnspecifiedError)
		})
	}
}

func TestQoS2PublishWhoseRetryMeetsAQuotaIsStoredOnce(t *testing.T) {
	t.Parallel()
	for _, isQuotaFreed := range []bool{true, false} {
		c := newCluster(t, 1, gateway.Config{})
		topic := findTopic("orders/", 0)
		filler := c.connect(1, "filler")
		for _, payloadBytes := range []int{500_000, 20_000, 1000} {
			filler.fillUntilRefused(payloadBytes, func() string { return topic })
		}
		rider, till := c.connect(1, "rider"), c.connect(0, findClientID(1, "till"), withSession(600))
		rider.subscribe(topic)
		till.subscribe("offers")
		c.run(time.Second)

		// The first attempt waits on the link to the leader, and its retry takes another broker's.
		c.world.Block(c.gateways[0].Address, c.brokers[0].Address)
		order := &packets.Publish{Topic: topic, Payload: make([]byte, 2000), QoS: 2, PacketID: 9}
		till.send(order)
		c.waitUntil("close", func() bool { return till.isClosed })
		if isQuotaFreed {
			c.brokers[0].Call(func() {
				c.brokers[0].engine.Broker.ProposePurge(0, &wire.PurgeCommand{Filter: []byte(topic)},
					func(wire.Status, wire.PurgeResult) {})
			})
		}
		c.run(100 * time.Millisecond)
		c.world.Unblock(c.gateways[0].Address, c.brokers[0].Address)
		c.run(2 * time.Second)

		order.Duplicate = true
		reason, isAnswered := byte(0), false
		for attemptCount := 0; !isAnswered; attemptCount++ {
			checkEqual(t, "the repetitions end", attemptCount < 2, true)
			till = c.resume(1, findClientID(1, "till"), withSession(600))
			till.send(order)
			if c.run(time.Second); !till.isClosed {
				reason, isAnswered = expect[*packets.Pubrec](till).ReasonCode, true
			}
		}
		checkEqual(t, "the repetition succeeds", reason == 0, isQuotaFreed)
		checkEqual(t, "stored copies", len(rider.received), map[bool]int{true: 1}[isQuotaFreed])
	}
}
