package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// localProposerLifetime is how long after its host's last proposal a replica still learns of commits at once.
const localProposerLifetime = 10 * time.Second

func isAnsweredLocally(cookie uint64) bool { return cookie&wire.CookieAnswerLocally != 0 }

// noteLocalProposal runs before this replica appends or forwards a proposal that it is to answer. The
// result then waits for this replica as a delivery does, so its entries must not come in batches.
func (b *Broker) noteLocalProposal(propose *wire.Propose) {
	s := b.findShard(propose.Shard, propose.Generation)
	if s == nil {
		return
	}
	s.localProposalAt = b.clock.Now
	if !s.hasLocalProposers {
		s.hasLocalProposers = true
		s.updateReaders()
	}
}

func (s *shard) expireLocalProposers() {
	if s.hasLocalProposers && s.broker.clock.Now-s.localProposalAt >= localProposerLifetime {
		s.hasLocalProposers = false
		s.updateReaders()
	}
}

// mustAnswer reports whether this replica sends the entry's result. isAcknowledger is the group's choice.
func (s *shard) mustAnswer(entry *wire.Entry, isAcknowledger bool) bool {
	if !isAnsweredLocally(entry.Cookie) {
		return isAcknowledger
	}
	return s.broker.isOnThisHost(entry.Origin)
}

func (b *Broker) isOnThisHost(node wire.NodeID) bool {
	peer := b.links.GetPeer(node)
	return peer != nil && peer.IsLocal()
}
