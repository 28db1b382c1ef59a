package mqtt_test

import (
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// oldRecordAge exceeds the time for which a session's ranges of counters would last without a limit on the skip.
const oldRecordAge = 30 * 24 * time.Hour

// makeGeneration returns the generation that a catalog would choose after delay.
func (c *cluster) makeGeneration(delay time.Duration) wire.Generation {
	return wire.Generation(time.UnixMicro(c.world.GetUnixMicro()).Add(delay).Unix())
}

// recreateShardsAs is recreateShards with a given generation.
func (c *cluster) recreateShardsAs(generation wire.Generation, shards ...wire.ShardID) {
	c.changeShards(c.brokers, fenceShard, shards...)
	c.changeShards(c.brokers, func(shard *assignment.Shard) {
		shard.Generation = generation
		shard.Fenced, shard.Recreated, shard.Inherits, shard.Survivors = false, true, true, []wire.NodeID{1}
	}, shards...)
}

// rollBackSessions re-creates all shards but that of the topic "trip". The survivor misses every later write, so the
// next call inherits the same records.
func (c *cluster) rollBackSessions(generation wire.Generation) {
	otherShards := slices.DeleteFunc([]wire.ShardID{0, 1, 2, 3}, func(id wire.ShardID) bool {
		return id == wire.HashToShard([]byte("trip"), testShardCount)
	})
	c.recreateShardsAs(generation, otherShards...)
	c.changeShards(c.brokers[:1], fenceShard, otherShards...)
}

// publishFromFourSessions returns the number of the acknowledged messages that observer receives.
func (c *cluster) publishFromFourSessions(observer *client, payload string) (receivedCount int) {
	for _, clientID := range []string{"a", "b", "c", "d"} {
		publisher, _ := c.tryConnect(0, clientID, withSession(600))
		publisher.publish("trip", payload)
		publisher.send(&packets.Disconnect{})
	}
	c.run(100 * time.Millisecond)
	messages, _ := observer.receiveWithoutPuback()
	return len(messages)
}

// attemptPublishesFromFourSessions is publishFromFourSessions for publishes that may fail.
func (c *cluster) attemptPublishesFromFourSessions(observer *client) (acknowledgedCount, receivedCount int) {
	for _, clientID := range []string{"a", "b", "c", "d"} {
		publisher, _ := c.tryConnect(0, clientID, withSession(600))
		publisher.send(&packets.Publish{Topic: "trip", Payload: []byte("third"), QoS: 1, PacketID: 1})
		c.run(100 * time.Millisecond)
		for _, received := range publisher.received {
			if puback, isPuback := received.(*packets.Puback); isPuback && puback.ReasonCode == 0 {
				acknowledgedCount++
			}
		}
		publisher.closeSocket()
	}
	c.run(100 * time.Millisecond)
	messages, _ := observer.receiveWithoutPuback()
	return acknowledgedCount, len(messages)
}

func TestSessionThatIsInheritedTwiceTakesNoNewPublishForADuplicate(t *testing.T) {
	for name, test := range map[string]struct {
		recordAge       time.Duration
		connectionCount int
	}{
		"one connection":        {0, 1},
		"several connections":   {0, 10},
		"old record":            {oldRecordAge, 1},
		"writer slightly ahead": {-time.Minute, 1},
		"writer far ahead":      {-5 * time.Hour, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			observer := c.connect(1, "observer")
			observer.subscribe("trip")
			c.publishFromFourSessions(observer, "first")
			c.rollBackSessions(c.makeGeneration(test.recordAge))
			for range test.connectionCount {
				checkEqual(t, "messages after one inheritance", c.publishFromFourSessions(observer, "second"), 4)
			}
			c.rollBackSessions(c.makeGeneration(test.recordAge))
			checkEqual(t, "messages after two inheritances", c.publishFromFourSessions(observer, "third"), 4)
		})
	}
}

func TestSessionThatIsInheritedAgainAfterOnePeriodOfTheSkip(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	observer := c.connect(1, "observer")
	observer.subscribe("trip")
	c.publishFromFourSessions(observer, "first")
	generation := c.makeGeneration(time.Second)
	c.rollBackSessions(generation)
	for range 2 {
		c.publishFromFourSessions(observer, "second")
	}
	c.rollBackSessions(generation + wire.Generation(2*time.Hour/time.Second))
	acknowledgedCount, _ := c.attemptPublishesFromFourSessions(observer)
	knownbug.Expect(t, "REC10-2b", acknowledgedCount < 4, "%d of 4 publishes are acknowledged", acknowledgedCount)
}

func TestSessionThatOutrunsTheSkipGetsNoFalsePuback(t *testing.T) {
	for name, delay := range map[string]time.Duration{"frequent connections": time.Second, "one period": 2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			observer := c.connect(1, "observer")
			observer.subscribe("trip")
			c.publishFromFourSessions(observer, "first")
			generation := c.makeGeneration(time.Second)
			c.rollBackSessions(generation)
			for range 20 {
				c.publishFromFourSessions(observer, "second")
			}
			c.rollBackSessions(generation + wire.Generation(delay/time.Second))
			var acknowledgedCount, receivedCount int
			for range 22 {
				acknowledgedCount, receivedCount = c.attemptPublishesFromFourSessions(observer)
				checkEqual(t, "received messages", receivedCount, acknowledgedCount)
			}
			checkEqual(t, "acknowledgments beyond the earlier ranges", acknowledgedCount, 4)
		})
	}
}

func TestReconnectAfterTheInheritanceOfAnOldRecordCancelsADelayedWill(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	c.connect(0, "driver", withSession(600), withWill("status", 120))
	c.run(time.Second)
	c.gateways[0].Kill()
	c.recreateShardsAs(c.makeGeneration(oldRecordAge), 0, 1, 2, 3)
	observer := c.connect(1, "observer")
	observer.subscribe("status")
	for range 2 {
		c.tryConnect(1, "driver", withSession(600), withWill("status", 120))
		c.run(time.Second)
	}
	c.run(5 * time.Minute)
	observer.expectPayloads()
}
