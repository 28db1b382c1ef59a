package mqtt_test

import (
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestGroupThatLostItsMembershipRecordSkipsNoLaterMessage(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker := c.connect(0, "worker")
	worker.subscribe("$share/g/trip")
	worker.expectPayloads()
	worker.closeSocket()
	membersKey := wire.GroupMembersPrefix + group.ComputeID("trip", "g")
	lostShards := []wire.ShardID{wire.HashToShard([]byte(membersKey), testShardCount)}
	if shard := wire.HashToShard([]byte("trip"), testShardCount); shard != lostShards[0] {
		lostShards = append(lostShards, shard)
	}
	c.changeShards(c.brokers, fenceShard, lostShards...)
	c.changeShards(c.brokers, func(shard *assignment.Shard) {
		shard.Generation++
		shard.Fenced, shard.Recreated = false, true
	}, lostShards...)
	c.connect(1, "driver").publish("trip", "after the recovery")

	var payloads string
	worker = c.connect(0, "worker", withPositions)
	worker.subscribe("$share/g/trip")
	c.waitUntil("receive the message", func() bool {
		for len(worker.received) > 0 {
			message := expect[*packets.Publish](worker)
			payloads += string(message.Payload)
			worker.send(&packets.Puback{PacketID: message.PacketID})
		}
		return strings.HasSuffix(payloads, "after the recovery")
	})
	checkEqual(t, "a notice precedes it", strings.Contains(payloads, "no_checkpoint"), true)

	// A new group still starts at the end, whichever shard has its membership record.
	for name := range strings.FieldsSeq("a b c d e f h i") {
		fresh := c.connect(1, name, withPositions)
		fresh.subscribe("$share/" + name + "/trip")
		fresh.expectPayloads()
	}
}
