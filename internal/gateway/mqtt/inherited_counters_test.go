package mqtt_test

import (
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// Two generations inherit the same session records, while the topic's shard remembers the counters used between them.
func TestSessionThatIsInheritedTwiceTakesNoNewPublishForADuplicate(t *testing.T) {
	for name, test := range map[string]struct {
		recordAge       time.Duration
		connectionCount int
	}{
		"one connection":      {0, 1},
		"several connections": {0, 10},
		"exhausted counters":  {30 * 24 * time.Hour, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			observer := c.connect(1, "observer")
			observer.subscribe("trip")
			otherShards := slices.DeleteFunc([]wire.ShardID{0, 1, 2, 3}, func(id wire.ShardID) bool {
				return id == wire.HashToShard([]byte("trip"), testShardCount)
			})
			publishOnNewConnections := func(payload string) {
				for _, clientID := range []string{"a", "b", "c", "d"} {
					publisher, _ := c.tryConnect(0, clientID, withSession(600))
					publisher.publish("trip", payload)
					observer.expectPayloads(payload)
					publisher.send(&packets.Disconnect{})
				}
				c.run(100 * time.Millisecond)
			}
			// The survivor misses all writes after each inheritance.
			recreateSessionShards := func() {
				c.changeShards(c.brokers, fenceShard, otherShards...)
				generation := wire.Generation(time.UnixMicro(c.world.GetUnixMicro()).Add(test.recordAge).Unix())
				c.changeShards(c.brokers, func(shard *assignment.Shard) {
					shard.Generation = generation
					shard.Fenced, shard.Recreated, shard.Inherits, shard.Survivors = false, true, true, []wire.NodeID{1}
				}, otherShards...)
				c.changeShards(c.brokers[:1], fenceShard, otherShards...)
			}
			publishOnNewConnections("first")
			recreateSessionShards()
			for range test.connectionCount {
				publishOnNewConnections("second")
			}
			recreateSessionShards()
			publishOnNewConnections("third")
		})
	}
}

func TestSessionWithExhaustedCountersKeepsItsBacklogAtAnInheritance(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	sleeper := c.connect(0, "sleeper", withSession(600))
	sleeper.subscribe("trip")
	sleeper.send(&packets.Disconnect{})
	c.connect(0, "driver").publish("trip", "survived")
	c.run(time.Second)
	c.changeShards(c.brokers, fenceShard, 0, 1, 2, 3)
	generation := wire.Generation(time.UnixMicro(c.world.GetUnixMicro()).Add(30 * 24 * time.Hour).Unix())
	c.changeShards(c.brokers, func(shard *assignment.Shard) {
		shard.Generation = generation
		shard.Fenced, shard.Recreated, shard.Inherits, shard.Survivors = false, true, true, []wire.NodeID{1}
	}, 0, 1, 2, 3)
	first := expect[*packets.Publish](c.resume(1, "sleeper", withSession(600)))
	checkEqual(t, "first payload", string(first.Payload), "survived")
}
