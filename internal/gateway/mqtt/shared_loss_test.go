package mqtt_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/wire"
)

func (c *cluster) recreateShardsWithoutState(shards ...wire.ShardID) {
	c.changeShards(c.brokers, fenceShard, shards...)
	c.changeShards(c.brokers, func(shard *assignment.Shard) {
		shard.Generation++
		shard.Fenced, shard.Recreated = false, true
	}, shards...)
}

// receiveGroupPayloads acknowledges the deliveries up to the one with lastPayload, and concatenates their payloads.
func (c *cluster) receiveGroupPayloads(worker *client, lastPayload string) (payloads string) {
	c.waitUntil("receive "+lastPayload, func() bool {
		for len(worker.received) > 0 {
			message := expect[*packets.Publish](worker)
			payloads += string(message.Payload)
			worker.send(&packets.Puback{PacketID: message.PacketID})
		}
		return strings.Contains(payloads, lastPayload)
	})
	return payloads
}

func TestLostGroupSkipsNoLaterMessage(t *testing.T) {
	homeShard := wire.HashToShard([]byte(wire.GroupMembersPrefix+group.ComputeID("trip", "g")), testShardCount)
	topicShard := wire.HashToShard([]byte("trip"), testShardCount)
	var allShards []wire.ShardID
	for shard := range wire.ShardID(testShardCount) {
		allShards = append(allShards, shard)
	}
	for name, lostShards := range map[string][]wire.ShardID{
		"topic":          {topicShard},
		"topic and home": slices.Compact([]wire.ShardID{topicShard, homeShard}),
		"all shards":     allShards,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			worker := c.connect(0, "worker")
			worker.subscribe("$share/g/trip")
			worker.expectPayloads()
			worker.closeSocket()
			c.run(time.Second)
			c.recreateShardsWithoutState(lostShards...)
			c.connect(1, "driver").publish("trip", "after the recovery")

			worker = c.connect(0, "worker", withPositions)
			worker.subscribe("$share/g/trip")
			payloads := c.receiveGroupPayloads(worker, "after the recovery")
			notice, _, _ := strings.Cut(payloads, "after the recovery")
			checkEqual(t, "a notice precedes it", strings.Contains(notice, "no_checkpoint"), true)
			if len(lostShards) == testShardCount {
				return
			}
			// An intact shard shows that a group is new, whichever shard is its home.
			for name := range strings.FieldsSeq("a b c d e f h i") {
				fresh := c.connect(1, name, withPositions)
				fresh.subscribe("$share/" + name + "/trip")
				fresh.expectPayloads()
			}
		})
	}
}

// ignoredResults is an ingress.Sink.
type ignoredResults struct{}

func (ignoredResults) HandleResult(ingress.Tag, wire.Status, wire.Position, []byte) {}
func (ignoredResults) ResumeProposals()                                             {}

func TestResumedMemberIsToldThatItsGroupHasExpiredUnlessItWasDeleted(t *testing.T) {
	groupID := group.ComputeID("trip", "g")
	for name, test := range map[string]struct {
		endGroup       func(e *engine.Engine)
		expectsBacklog bool
	}{
		"deleted": {func(e *engine.Engine) { e.Groups.Delete(groupID, func(error) {}) }, false},
		// An expiry takes seven days, and leaves less proof than an eviction. Package group tests that case.
		"evicted": {func(e *engine.Engine) {
			eviction := wire.GroupCommand{Operation: wire.GroupEvict, GroupID: groupID}
			homeShard := wire.HashToShard([]byte(wire.GroupMembersPrefix+groupID), testShardCount)
			e.Ingress.Propose(ignoredResults{}, ingress.Tag{}, homeShard, eviction.Append(nil))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			worker, driver := c.connect(0, "worker", withSession(300), withPositions), c.connect(1, "driver")
			worker.subscribe("$share/g/trip")
			worker.closeSocket()
			c.run(time.Second)
			driver.publish("trip", "backlog")
			c.gateways[1].Call(func() { test.endGroup(c.gateways[1].engine) })
			c.run(time.Second)
			worker = c.resume(0, "worker", withSession(300), withPositions)
			c.run(time.Second)
			driver.publish("trip", "live")
			payloads := c.receiveGroupPayloads(worker, "live")
			checkEqual(t, "has a notice", strings.Contains(payloads, "no_checkpoint"), test.expectsBacklog)
			checkEqual(t, "has the backlog", strings.Contains(payloads, "backlog"), test.expectsBacklog)
		})
	}
}
