package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// The gateway dies before it has saved the PUBACK, so the next one cannot know that the purged message has arrived.
func TestUnsavedPubackOfARemovedMessageGivesNoNotice(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver, tracking := c.connect(1, "driver"), c.connect(0, "tracking", withSession(60), withPositions)
	tracking.subscribe("+")
	driver.publish("status", "received")
	tracking.expectPayloads("received")
	c.gateways[0].Kill()
	for _, broker := range c.brokers {
		broker.Call(func() {
			broker.engine.Broker.ProposePurge(wire.HashToShard([]byte("status"), testShardCount),
				&wire.PurgeCommand{Filter: []byte("status")}, func(wire.Status, wire.PurgeResult) {})
		})
	}
	c.run(2 * time.Second)
	_, payloads := c.resume(1, "tracking", withSession(60), withPositions).receiveWithoutPuback()
	knownbug.Expect(t, "RTY-3b", payloads == `{"type":"gap","topic":"+","reason":"purged"}`,
		"the deliveries are %s", payloads)
}

func TestResumedSessionGetsNoSecondNoticeForAPurge(t *testing.T) {
	c, purgedTopic := newCluster(t, 1, gateway.Config{}), "location"
	shard := wire.HashToShard([]byte("status"), testShardCount)
	for wire.HashToShard([]byte(purgedTopic), testShardCount) != shard {
		purgedTopic += "-"
	}
	driver, tracking := c.connect(0, "driver"), c.connect(0, "tracking", withSession(60), withPositions)
	tracking.subscribe("+")
	tracking.closeSocket()
	for _, payload := range []string{"a", "b"} {
		driver.publish(purgedTopic, "purged")
		driver.publish("status", payload)
	}
	for _, broker := range c.brokers {
		broker.Call(func() {
			broker.engine.Broker.ProposePurge(shard, &wire.PurgeCommand{Filter: []byte(purgedTopic)}, func(wire.Status, wire.PurgeResult) {})
		})
	}
	c.run(2 * time.Second)

	const notice = `{"type":"gap","topic":"+","reason":"purged"}`
	tracking = c.resume(1, "tracking", withSession(60), withPositions)
	checkEqual(t, "unacknowledged notice", string(expect[*packets.Publish](tracking).Payload), notice)
	tracking = c.resume(0, "tracking", withSession(60), withPositions)
	for _, expected := range []string{notice, "a"} {
		message := expect[*packets.Publish](tracking)
		checkEqual(t, "payload", string(message.Payload), expected)
		tracking.send(&packets.Puback{PacketID: message.PacketID})
	}
	c.resume(1, "tracking", withSession(60), withPositions).expectPayloads("b")
}
