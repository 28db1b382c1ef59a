package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

func TestLostSessionRecordIsNoTakeover(t *testing.T) {
	for name, loseRecord := range map[string]func(c *cluster, connect func()){
		"no survivor": func(c *cluster, connect func()) {
			connect()
			c.changeShards(c.brokers, fenceShard, 0)
			c.changeShards(c.brokers, func(shard *assignment.Shard) { shard.Generation, shard.Fenced, shard.Recreated = 2, false, true }, 0)
		},
		"stale survivor": func(c *cluster, connect func()) {
			connect()
			c.run(time.Second)
			c.changeShards(c.brokers[:1], fenceShard, 0)
			connect()
			c.recreateShards(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			var rider *client
			loseRecord(c, func() { rider, _ = c.tryConnect(0, findClientID(0, ""), withSession(60)) })
			c.run(30 * time.Second)
			rider.expectPlainClose()
		})
	}
}

// storeWithoutAnswer kills the first gateway once its client's publish is stored, before the result reaches it.
func (c *willCluster) storeWithoutAnswer(request *packets.Publish) {
	driver := c.connect(0, c.clientID, withSession(3600))
	driver.subscribe("offers")
	for _, broker := range c.brokers[3:] {
		c.world.Block(broker.Address, c.gateways[0].Address)
	}
	driver.send(request)
	c.waitUntil("store the publish", func() bool { return len(c.dispatch.received) > 0 })
	c.gateways[0].Kill()
	c.dispatch.expectPayloads(string(request.Payload))
	checkEqual(c.t, "answers", len(driver.received), 0)
}

// repeatAndCountCopies returns how many more copies of request the subscriber receives.
func (c *willCluster) repeatAndCountCopies(request *packets.Publish) int {
	driver := c.resume(1, c.clientID, withSession(3600))
	c.dispatch = c.connect(1, "monitor")
	c.dispatch.subscribe(request.Topic)
	request.Duplicate = true
	driver.send(request)
	c.waitUntil("acknowledge the repetition", func() bool { return len(driver.received) > 0 })
	c.run(time.Second)
	return len(c.dispatch.received)
}

func TestQoS2RepetitionIsRecognizedWithinTheRetentionWindow(t *testing.T) {
	c := newWillClusterWithRetention(t, 10*time.Minute)
	fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
	c.storeWithoutAnswer(fare)
	c.run(9 * time.Minute)
	checkEqual(t, "second copies", c.repeatAndCountCopies(fare), 0)
}

func TestAnsweredQoS2PublishIsRecognizedAfterTheRetentionWindow(t *testing.T) {
	c := newWillCluster(t)
	fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
	driver := c.connect(0, c.clientID, withSession(3600))
	driver.send(fare)
	expect[*packets.Pubrec](driver)
	c.run(500 * time.Millisecond)
	c.gateways[0].Kill()
	c.run(10 * time.Minute)
	checkEqual(t, "second copies", c.repeatAndCountCopies(fare), 0)
}

func TestRepeatedPublishIsStoredOnce(t *testing.T) {
	for _, test := range []struct {
		name      string
		qos       byte
		interrupt func(c *willCluster)
	}{
		{"QoS 1", 1, func(*willCluster) {}},
		{"QoS 2 after the window", 2, func(c *willCluster) { c.run(10 * time.Minute) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newWillCluster(t)
			fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: test.qos, PacketID: 1}
			c.storeWithoutAnswer(fare)
			test.interrupt(c)
			copyCount := c.repeatAndCountCopies(fare)
			knownbug.Expect(t, "K13", copyCount == 1, "the repetition was stored %d more times", copyCount)
		})
	}
}

func TestUnreadQoS0MessageFollowsAResume(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(30)), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip"})
	rider.process.Pause()
	driver.publish("trip", "unread")
	c.run(time.Second)
	rider.process.Kill()
	rider = c.resume(1, "rider", withSession(30))
	c.run(time.Second)
	knownbug.Expect(t, "K5b", len(rider.received) == 0, "the resumed session received %d packets", len(rider.received))
}

func TestExpiredSessionIsReportedAfterQueuedPublishes(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver := c.connect(0, "driver", withSession(60))
	driver.subscribe("offers")
	driver.closeSocket()
	c.run(5 * time.Minute)
	// The library sends its offline queue before it passes the CONNACK to its program.
	driver = c.connect(0, "driver", withSession(60))
	driver.publish("location", "queued")
	driver.closeSocket()
	_, answer := c.tryConnect(1, "driver", withSession(60))
	knownbug.Expect(t, "MQTT-2b", answer.SessionPresent, "Session Present = %t", answer.SessionPresent)
}
