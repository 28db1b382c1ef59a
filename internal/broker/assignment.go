package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/assignment"
	"github.com/hivelane/hivelane/internal/stream"
	"github.com/hivelane/hivelane/internal/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// archive is the state of an earlier generation, kept for subscribers that have not read all of it.
type archive struct {
	generation wire.Generation
	state      *topic.Shard
	expiresAt  time.Duration
}

// ApplyTable creates and destroys replicas to match the catalog. The broker retains table.
func (b *Broker) ApplyTable(table *assignment.Table) {
	// A member is created only once, because a later table never names one that an earlier one deleted.
	if table.Version <= b.tableVersion {
		return
	}
	b.tableVersion = table.Version
	b.links.SetDirectory(table.Directory)
	for id := range min(len(table.Shards), len(b.shards)) {
		b.applyRecord(wire.ShardID(id), &table.Shards[id])
	}
}

func (b *Broker) applyRecord(id wire.ShardID, record *assignment.Shard) {
	var member wire.Member
	if index := slices.IndexFunc(record.Members, func(m wire.Member) bool { return m.Node == b.self }); index >= 0 {
		member = record.Members[index]
	}
	s := b.shards[id]
	if s != nil && (s.generation != record.Generation || s.member != member.ID) {
		b.destroyShard(s, s.generation != record.Generation)
		s = nil
	}
	if member.ID == 0 {
		return
	}
	if s == nil {
		s = b.createShard(id, member, record)
	}
	if s.group.Update(record) {
		s.HandleGroupChange()
	}
}

func (b *Broker) createShard(id wire.ShardID, member wire.Member, record *assignment.Shard) *shard {
	s := &shard{broker: b, id: id, generation: record.Generation, member: member.ID, leaderlessSince: b.clock.Now}
	s.state = *topic.New(topic.Config{
		Generation: record.Generation, Recreated: record.Recreated, Retention: b.cluster.Retention, Pool: b.pool, Observer: s,
	})
	s.group = b.groups.AddGroup(id, member, record, s)
	b.shards[id] = s
	b.statistics.ReplicaCount++
	s.HandleGroupChange()
	return s
}

func (b *Broker) destroyShard(s *shard, isArchived bool) {
	b.groups.RemoveGroup(s.group)
	s.updateOffer()
	s.closeAllFeeds()
	s.failConfirmations(stream.Never)
	b.shards[s.id] = nil
	b.statistics.ReplicaCount--
	b.memory.tableBytes -= s.accountedBytes
	if isArchived {
		b.archives[s.id] = append(b.archives[s.id], &archive{generation: s.generation, state: &s.state, expiresAt: b.clock.Now + b.cluster.Retention})
	} else {
		s.state.Release()
	}
}

func (b *Broker) expireArchives(id int) {
	for len(b.archives[id]) > 0 && b.archives[id][0].expiresAt <= b.clock.Now {
		b.archives[id][0].state.Release()
		b.archives[id] = slices.Delete(b.archives[id], 0, 1)
	}
}

// findState returns the current or archived state of a shard's generation, or nil.
func (b *Broker) findState(id wire.ShardID, generation wire.Generation) *topic.Shard {
	if s := b.findShard(id, generation); s != nil {
		return &s.state
	}
	for _, archived := range b.archives[id] {
		if archived.generation == generation {
			return archived.state
		}
	}
	return nil
}

// BuildReport describes the broker's replicas for the catalog.
func (b *Broker) BuildReport() assignment.Report {
	report := assignment.Report{
		Node: b.self, TableVersion: b.tableVersion, MemoryBytes: b.getMemoryBytes(), MemoryLimitBytes: b.config.MemoryLimitBytes,
		Replicas: make([]assignment.ReplicaReport, 0, b.statistics.ReplicaCount),
	}
	for _, peer := range b.links.GetDirectory().Brokers {
		if peer.ID != b.self && b.links.GetPeer(peer.ID) == nil {
			report.UnlinkedBrokers = append(report.UnlinkedBrokers, peer.ID)
		}
	}
	report.HeardBrokers = b.listHeardBrokers(report.UnlinkedBrokers)
	for _, s := range b.shards {
		if s != nil {
			replica := s.group.BuildReport()
			replica.RetainedBytes, replica.MissingBytes = s.state.RetainedBytes(), s.state.MissingBytes()
			report.Replicas = append(report.Replicas, replica)
		}
	}
	return report
}
