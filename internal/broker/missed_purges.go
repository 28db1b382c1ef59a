package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A replica that is not live still serves reads, and may have missed a purge. So it asks the other members for theirs.
// It cannot apply one outside the log, and leaves the reads that one affects to them.

// missedPurges is the zero value while the replica is live.
type missedPurges struct {
	askedPeers []link.Session
	rules      []wire.PurgeRule
}

// requestPurges asks each member once per session.
func (s *shard) requestPurges() {
	if s.isLive() || !s.group.HasState() {
		s.missedPurges = missedPurges{}
		return
	}
	m := &s.missedPurges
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
			if s.state.LacksPurge(purge) && !slices.Contains(s.missedPurges.rules, purge) {
				s.missedPurges.rules = append(s.missedPurges.rules, purge)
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

func (m *missedPurges) matchesTopic(name []byte) bool {
	return slices.ContainsFunc(m.rules, func(purge wire.PurgeRule) bool { return filter.Match([]byte(purge.Filter), name) })
}
