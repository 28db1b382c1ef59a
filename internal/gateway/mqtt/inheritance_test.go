package mqtt_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// changeShards gives the brokers a table in which change has been applied to the shards.
func (c *cluster) changeShards(brokers []*node, change func(shard *assignment.Shard), shards ...wire.ShardID) {
	table := c.table
	table.Version++
	table.Shards = slices.Clone(table.Shards)
	for _, id := range shards {
		change(&table.Shards[id])
	}
	c.table = table
	for _, n := range brokers {
		n.Call(func() { n.engine.Broker.ApplyTable(&table) })
	}
	c.run(time.Second)
}

func fenceShard(shard *assignment.Shard) { shard.Fenced = true }

// recreateShards starts a generation that inherits from the first broker only.
func (c *cluster) recreateShards(shards ...wire.ShardID) {
	c.changeShards(c.brokers, fenceShard, shards...)
	c.changeShards(c.brokers, func(shard *assignment.Shard) {
		shard.Generation++
		shard.Fenced, shard.Recreated, shard.Inherits, shard.Survivors = false, true, true, []wire.NodeID{1}
	}, shards...)
}

// recreateEmptyShard starts a second generation without a survivor.
func (c *cluster) recreateEmptyShard(id wire.ShardID) {
	c.changeShards(c.brokers, fenceShard, id)
	c.changeShards(c.brokers, func(shard *assignment.Shard) { shard.Generation, shard.Fenced, shard.Recreated = 2, false, true }, id)
}

func TestTakeoverDoesNotWaitForAnUnreachableSurvivor(t *testing.T) {
	for name, test := range map[string]struct{ isSurvivorReachable, hasEarlierSubscription bool }{
		"reachable survivor":   {isSurvivorReachable: true},
		"new subscription":     {},
		"earlier subscription": {hasEarlierSubscription: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithBrokers(t, 1, gateway.Config{}, 4)
			if test.hasEarlierSubscription {
				c.connect(0, "rider")
				c.connect(1, "rider")
				c.run(time.Second)
			}
			c.changeShards(c.brokers, fenceShard, 0, 1, 2, 3)
			c.changeShards(c.brokers, func(shard *assignment.Shard) {
				shard.Generation, shard.Fenced, shard.Recreated, shard.Survivors = 2, false, true, []wire.NodeID{4}
			}, 0, 1, 2, 3)
			if !test.isSurvivorReachable {
				c.brokers[3].Kill()
			}
			c.run(5 * time.Second)
			earlier := c.connect(0, "driver")
			c.connect(1, "driver")
			c.run(time.Second)
			checkEqual(t, "the replaced connection is closed", earlier.isClosed, true)
		})
	}
}

func TestSessionsWillsAndRetainedMessagesOutliveTheirGeneration(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	sleeper := c.connect(0, "sleeper", withSession(60), withPositions)
	sleeper.subscribe("trip")
	sleeper.send(&packets.Disconnect{})
	driver := c.connect(0, "driver", withSession(60), withWill("status", 0))
	driver.publish("trip", "survived")
	driver.tryPublish(packets.Publish{Topic: "state", Payload: []byte("retained"), Retain: true, QoS: 1})
	c.run(time.Second)
	c.recreateShards(0, 1, 2, 3)

	sleeper = c.resume(1, "sleeper", withSession(60), withPositions)
	first, notice := expect[*packets.Publish](sleeper), expect[*packets.Publish](sleeper)
	checkEqual(t, "first payload", string(first.Payload), "survived")
	sleeper.send(&packets.Puback{PacketID: first.PacketID})
	sleeper.send(&packets.Puback{PacketID: notice.PacketID})
	if notice.Topic != "$hivelane/gap" || !strings.Contains(string(notice.Payload), "lost") {
		t.Fatalf("received %s on %q, expected a gap notice", notice.Payload, notice.Topic)
	}
	sleeper.expectPlainClose()
	sleeper = c.connect(1, "sleeper", withSession(60))
	sleeper.subscribe("trip")
	observer := c.connect(1, "observer")
	observer.subscribe("state")
	observer.expectPayloads("retained")
	observer.subscribe("status")
	c.run(30 * time.Second)
	driver.publish("trip", "next")
	sleeper.expectPayloads("next")
	observer.expectPayloads()
	c.gateways[0].Kill()
	c.run(20 * time.Second)
	observer.expectPayloads("offline")
}

// The survivor misses the second connection: its counters, which the topic's shard remembers, and its PUBREL.
func TestStaleSessionTakesNoNewPublishForADuplicate(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	observer := c.connect(1, "observer")
	observer.subscribe("trip")
	otherShards := slices.DeleteFunc([]wire.ShardID{0, 1, 2, 3}, func(id wire.ShardID) bool {
		return id == wire.HashToShard([]byte("trip"), testShardCount)
	})
	publishOnNewConnections := func(payload string, isReleasing bool) {
		for _, clientID := range []string{"a", "b", "c", "d"} {
			publisher, _ := c.tryConnect(0, clientID, withSession(60))
			publisher.publish("trip", payload)
			observer.expectPayloads(payload)
			if isReleasing {
				publisher.send(&packets.Pubrel{PacketID: 100})
				expect[*packets.Pubcomp](publisher)
			} else {
				publisher.send(&packets.Publish{Topic: "trip", Payload: []byte(payload), QoS: 2, PacketID: 100})
				expect[*packets.Pubrec](publisher)
				observer.expectPayloads(payload)
			}
			publisher.send(&packets.Disconnect{})
		}
		c.run(time.Second)
	}
	publishOnNewConnections("first", false)
	c.changeShards(c.brokers[:1], fenceShard, otherShards...)
	publishOnNewConnections("second", true)
	c.recreateShards(otherShards...)
	publishOnNewConnections("third", false)
}
