package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// Until wire.Version6 is finalized, the catalog records no purge (recorded_purges.go). So a replica that is not live
// asks the other members for theirs, and leaves the reads that one affects to them. Survivors add theirs to their
// wire.ArchiveSummary. wire.PurgeList and topic.Shard's ListPurges, LacksPurge and MergePurges serve only this file.

// purgeExchange is the zero value while the replica is live.
type purgeExchange struct {
	askedPeers []link.Session
	rules      []wire.PurgeRule
}

// requestPurges asks each member once per session.
func (s *shard) requestPurges() {
	if s.isLive() || !s.group.HasState() || s.broker.recordsPurges() {
		s.purgeExchange = purgeExchange{}
		return
	}
	m := &s.purgeExchange
	m.askedPeers = slices.DeleteFunc(m.askedPeers, link.Session.IsClosed)
	for _, member := range s.group.GetRecord().Members {
		peer := s.broker.links.GetPeer(member.Node)
		if member.Node != s.broker.self && peer != nil && !slices.Contains(m.askedPeers, peer) {
			m.askedPeers = append(m.askedPeers, peer)
			peer.Send(&wire.PurgeList{Shard: s.id, Generation: s.generation, IsRequest: true})
		}
	}
}

func (b *Broker) handlePurgeList(peer link.Session, body []byte) error {
	var list wire.PurgeList
	if err := list.Decode(body); err != nil || int(list.Shard) >= len(b.shards) {
		return err
	}
	if state := b.findState(list.Shard, list.Generation); state != nil && list.IsRequest {
		sendPurges(list.Shard, state, peer)
	}
	s := b.findShard(list.Shard, list.Generation)
	if s != nil && list.IsRequest {
		s.purgeRequesters = append(slices.DeleteFunc(s.purgeRequesters, func(other link.Session) bool { return other == peer || other.IsClosed() }), peer)
	}
	if s != nil && !s.isLive() {
		for _, purge := range list.Purges {
			if s.state.LacksPurge(purge) && !slices.Contains(s.purgeExchange.rules, purge) {
				s.purgeExchange.rules = append(s.purgeExchange.rules, purge)
			}
		}
	}
	return nil
}

func sendPurges(id wire.ShardID, state *topic.Shard, peers ...link.Session) {
	for _, peer := range peers {
		if purges := state.ListPurges(); len(purges) > 0 && !peer.IsClosed() {
			peer.Send(&wire.PurgeList{Shard: id, Generation: state.GetGeneration(), Purges: purges})
		}
	}
}

func (m *purgeExchange) matchesTopic(name []byte) bool {
	return slices.ContainsFunc(m.rules, func(purge wire.PurgeRule) bool { return filter.Match([]byte(purge.Filter), name) })
}

func (b *Broker) recordsPurges() bool { return b.links.GetFinalizedVersion() >= wire.Version6 }

// listExchangedPurges returns wire.ArchiveSummary.Purges.
func (a *archive) listExchangedPurges() []wire.PurgeRule {
	if a.broker.recordsPurges() {
		return nil
	}
	return a.state.ListPurges()
}
