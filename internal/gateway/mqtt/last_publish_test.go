package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

func TestQoS0PublishBeforeADisconnectOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasWill     bool
		startOutage func(c *willCluster)
	}{
		"the gateway is cut off": {startOutage: func(c *willCluster) {
			setGatewayLinks(c.gateways[0], c.brokers, c.world.Block)
			c.world.Schedule(6*time.Second, func() { setGatewayLinks(c.gateways[0], c.brokers, c.world.Unblock) })
		}},
		"the will's shard is unavailable": {hasWill: true, startOutage: func(c *willCluster) {
			c.interruptWillShard(20 * time.Second)
			c.run(5 * time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newWillCluster(t)
			driver := c.connect(0, c.clientID, withWill(c.topic, 0),
				func(request *packets.Connect) { request.WillFlag = test.hasWill })
			test.startOutage(c)
			_, _ = driver.Write(encodePackets(
				&packets.Publish{Topic: c.topic, Payload: []byte("last")}, new(packets.Disconnect)))
			c.run(40 * time.Second)
			c.dispatch.expectPayloads("last")
			checkEqual(t, "closing connections", c.gateways[0].engine.MQTT.GetStatistics().ClosingCount, 0)
		})
	}
}

func TestWillReplacesALastPublishThatItsTopicRefuses(t *testing.T) {
	c := newWillCluster(t)
	driver, filler := c.connect(0, c.clientID, withWill(c.topic, 0)), c.connect(1, "filler")
	payloads := c.dispatch.recordPayloads()
	filler.fillUntilRefused(500_000, func() string { return c.topic })
	_, _ = driver.Write(encodePackets(
		&packets.Publish{Topic: c.topic, Payload: make([]byte, 500_000)}, new(packets.Disconnect)))
	c.run(5 * time.Second)
	checkEqual(t, "the last message is the will", (*payloads)[len(*payloads)-1] == "offline", true)
	checkEqual(t, "the connection is closed", driver.isClosed, true)
}
