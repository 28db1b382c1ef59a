package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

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
