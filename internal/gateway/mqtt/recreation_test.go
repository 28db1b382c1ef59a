package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// repeatAcrossRecreation repeats a stored QoS 2 publish after the death of its gateway and the re-creation of shards.
// The session is on shard 0, and the topic on shard 1. It returns the number of stored copies.
func repeatAcrossRecreation(t *testing.T, shards ...wire.ShardID) (copyCount int) {
	c := newCluster(t, 1, gateway.Config{})
	clientID, topic := findClientID(0, ""), findTopic("fare/", 1)
	rider, driver := c.connect(1, findClientID(2, ""), withPositions), c.connect(0, clientID, withSession(60))
	rider.subscribe(topic)
	fare := &packets.Publish{Topic: topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
	driver.send(fare)
	expect[*packets.Pubrec](driver)
	c.gateways[0].Kill()
	c.run(time.Second)
	c.recreateShards(shards...)

	fare.Duplicate = true
	for isAnswered := false; !isAnswered; {
		driver = c.resume(1, clientID, withSession(60))
		driver.send(fare)
		c.waitUntil("a PUBREC or a close", func() bool { return len(driver.received) > 0 || driver.isClosed })
		isAnswered = len(driver.received) > 0
	}
	checkEqual(t, "PUBREC reason", expect[*packets.Pubrec](driver).ReasonCode, 0)
	c.run(10 * time.Second)
	for len(rider.received) > 0 {
		if expect[*packets.Publish](rider).Topic == topic {
			copyCount++
		}
	}
	return copyCount
}

func TestQoS2PublishIsStoredOnceAcrossTheRecreationOfItsTopicsShard(t *testing.T) {
	checkEqual(t, "copies", repeatAcrossRecreation(t, 1), 1)
}

func TestQoS2PublishIsStoredOnceAcrossTheRecreationOfItsSessionsShard(t *testing.T) {
	checkEqual(t, "copies", repeatAcrossRecreation(t, 0), 1)
}

func TestQoS2PublishIsStoredOnceAcrossTheRecreationOfBothShards(t *testing.T) {
	checkEqual(t, "copies", repeatAcrossRecreation(t, 0, 1), 1)
}

// The shard's generation is too young to vouch for any retry, and the first attempt arrives after the repetition.
func TestDelayedQoS2AttemptIsStoredOnceInARecreatedShard(t *testing.T) {
	// The session's shard is on the first three brokers, and the topic's on the others.
	c := newClusterWithBrokers(t, 1, gateway.Config{}, 6)
	clientID, topic := findClientID(0, ""), findTopic("fare/", 3)
	c.recreateEmptyShard(3)
	setSaveResults := func(set func(from, to string), gatewayIndex int) {
		for _, broker := range c.brokers[:3] {
			set(broker.Address, c.gateways[gatewayIndex].Address)
		}
	}
	rider, driver := c.connect(1, findClientID(2, "")), c.connect(0, clientID, withSession(60))
	rider.subscribe(topic)
	driver.subscribe("offers")
	fare := &packets.Publish{Topic: topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
	setSaveResults(c.world.Block, 0)
	driver.send(fare)
	c.run(10 * time.Millisecond)
	c.gateways[0].Pause()
	setSaveResults(c.world.Unblock, 0)

	driver, fare.Duplicate = c.resume(1, clientID, withSession(60)), true
	setSaveResults(c.world.Block, 1)
	driver.send(fare)
	c.run(10 * time.Millisecond)
	c.gateways[0].Resume()
	c.run(50 * time.Millisecond)
	setSaveResults(c.world.Unblock, 1)
	checkEqual(t, "PUBREC reason", expect[*packets.Pubrec](driver).ReasonCode, 0)
	rider.expectPayloads("fare")
}

// reconnectAfterSessionEnd returns Session Present after endSession, which acts on shard 0, and a connection that breaks after a publish.
func reconnectAfterSessionEnd(t *testing.T, endSession func(c *cluster)) (isSessionPresent bool) {
	c := newCluster(t, 1, gateway.Config{})
	clientID := findClientID(0, "driver")
	driver := c.connect(0, clientID, withSession(60))
	driver.subscribe("offers")
	driver.closeSocket()
	endSession(c)
	driver = c.connect(0, clientID, withSession(60))
	driver.publish("location", "queued")
	driver.closeSocket()
	_, answer := c.tryConnect(0, clientID, withSession(60))
	checkEqual(t, "CONNACK reason", answer.ReasonCode, 0)
	return answer.SessionPresent
}

func TestExpiredSessionIsReportedAfterTheRecreationOfItsShard(t *testing.T) {
	checkEqual(t, "Session Present", reconnectAfterSessionEnd(t, func(c *cluster) {
		c.run(2 * time.Minute)
		c.recreateShards(0)
		c.recreateShards(0)
	}), false)
}

// Without a mark of the ended session, the client is a new one that only publishes (MQTT-3.2.2-3).
func TestPublishConfirmsASessionThatNoReplicaHasKept(t *testing.T) {
	isSessionPresent := reconnectAfterSessionEnd(t, func(c *cluster) { c.recreateEmptyShard(0) })
	checkEqual(t, "Session Present", isSessionPresent, true)
}
