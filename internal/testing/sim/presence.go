package sim

import (
	"fmt"
	"strconv"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// presenceInterval is the mean time between two presence commands of a shard. Wills expire in its pauses.
	presenceInterval = 40 * time.Millisecond
	// presenceKeyCount is the number of each shard's wills, retained topics and filter pins.
	presenceKeyCount = 4
)

// startPresenceTraffic proposes what MQTT clients make gateways propose: wills, retained messages with an expiry, and
// filter pins. No simulated client reads those topics, but the replicas are compared.
func (s *Simulation) startPresenceTraffic() {
	for id := range wire.ShardID(s.config.ShardCount) {
		var topics [][]byte
		for index := 0; len(topics) < presenceKeyCount; index++ {
			if name := fmt.Append(nil, "presence/", index); s.findShard(name) == id {
				topics = append(topics, name)
			}
		}
		s.runPresenceAction(id, topics)
	}
}

func (s *Simulation) runPresenceAction(id wire.ShardID, topics [][]byte) {
	if !s.workload.isRunning {
		return
	}
	s.world.Schedule(s.drawInterval(presenceInterval), func() { s.runPresenceAction(id, topics) })
	gateway, leader := chooseOne(s.random, s.selectNodes(wire.RoleIngress)...), s.findLeader(id)
	if gateway.isDead() || leader == nil {
		return
	}
	links, leaderID := gateway.engine.Links, leader.info.ID
	proposal := &wire.Propose{Shard: id, Generation: s.catalog.state.Shards[id].Generation, Command: s.drawPresenceCommand(topics)}
	gateway.process.Call(func() {
		if peer := links.GetPeer(leaderID); peer != nil {
			peer.Send(proposal)
		}
	})
}

func (s *Simulation) drawPresenceCommand(topics [][]byte) []byte {
	s.workload.presenceCount++
	topic, content := chooseOne(s.random, topics...), wire.Content{Payload: make([]byte, 1+s.random.IntN(40))}
	switch s.random.IntN(5) {
	case 0:
		return wire.PinCommand{Filter: fmt.Append(nil, string(topic), "/#"), Lifetime: s.world.DrawDuration(3 * time.Second)}.Append(nil)
	case 1, 2:
		content.Headers = content.Headers.Add(wire.MessageExpiryHeader, strconv.Itoa(1+s.random.IntN(3)))
		header := wire.PublishHeader{Counter: s.workload.presenceCount, LowestCounter: s.workload.presenceCount, Flags: wire.PublishRetain}
		return (&wire.PublishCommand{Producer: 1, PublishHeader: header, Topic: topic, Content: content.Append(nil)}).Append(nil)
	default:
		will := wire.RecordCommand{
			Operation: wire.RecordPut, Key: fmt.Append(nil, "will/", s.workload.presenceCount%(presenceKeyCount*presenceKeyCount)),
			TimeToLiveMillis: 1 + s.random.Uint64N(500), WillTopic: topic, Value: content.Append(nil),
		}
		return will.Append(nil)
	}
}
