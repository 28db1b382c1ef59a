package clientcore

import "github.com/hivelane/hivelane/internal/wire"

// A group's cursors are lost with its cluster, and a cluster that was created anew knows of no earlier messages.
// So only a member that has outlived the old cluster can report the gap.

// recordCluster follows the confirmation of a member's join.
func (c *Core) recordCluster(s *Subscription) {
	g, clusterID := s.group, c.egress.server.clusterID
	if g.clusterID != 0 && g.clusterID != clusterID {
		g.needsClusterNotice = true
		c.config.HandleEvent(Event{Kind: EventGroupMessage, Context: s.context})
	}
	g.clusterID = clusterID
}

// takeClusterNotice fills batch with a gap notice for all shards, once no other batch is running.
func (c *Core) takeClusterNotice(s *Subscription, batch *GroupBatch) bool {
	if len(s.group.running) > 0 {
		return false
	}
	var shards wire.ShardList
	for shard := range c.shardCount {
		shards = shards.Add(wire.ShardID(shard))
	}
	notice := wire.GroupMessage{Gap: wire.GapNoCheckpoint, Attempt: 1, Content: shards}
	batch.Messages, batch.noticeClusterID = append(batch.Messages, notice), s.group.clusterID
	return true
}

func (s *Subscription) finishClusterNotice(batch *GroupBatch, outcome wire.GroupOutcome) {
	if outcome == wire.GroupAcknowledged && batch.noticeClusterID == s.group.clusterID {
		s.group.needsClusterNotice = false
	}
}
