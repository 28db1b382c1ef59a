package broker

import (
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway can keep a consumer group's messages for minutes, so it must learn of a purge. Each replica and each holder
// of an archive announces it, since any of them may have just served one of its messages.

func (b *Broker) announcePurge(purged *wire.Purged, peers ...link.Session) {
	for _, peer := range peers {
		if peer.GetVersion() >= wire.Version7 && peer.GetInfo().Roles.Has(wire.RoleEgress) {
			peer.Send(purged)
		}
	}
}

// announceAppliedPurge follows a wire.PurgeCommand that the replica has accepted.
func (s *shard) announceAppliedPurge(encoded []byte) {
	var command wire.PurgeCommand
	if command.Decode(encoded) == nil && command.FirstSlot == 0 {
		end := wire.ShardCursor{Generation: s.generation, Offset: s.state.GetEndOffset()}
		s.broker.announcePurge(&wire.Purged{Shard: s.id, End: end, Filter: command.Filter}, s.broker.gateways...)
	}
}

// announceStoredPurges tells a new session of those that its gateway may have missed.
func (b *Broker) announceStoredPurges(peer link.Session) {
	for _, s := range b.shards {
		if s == nil {
			continue
		}
		for pattern, endOffset := range s.state.ListPurges {
			end := wire.ShardCursor{Generation: s.generation, Offset: endOffset}
			b.announcePurge(&wire.Purged{Shard: s.id, End: end, Filter: []byte(pattern)}, peer)
		}
	}
}
