package route

import (
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// findLocalProxy returns the session with a commit point on this host, or nil. It forwards a proposal on
// its own link to the leader, which is busy with the group's appends, so the proposal adds no packet.
//
// Other followers are not used, because only a commit point's failure is announced: the leader drops it
// from the route, sooner than this node's own link would time out.
func (t *Table) findLocalProxy(shard wire.ShardID) link.Session {
	if !t.isFinalized {
		return nil
	}
	for _, id := range t.routes[shard].CommitPoints {
		if peer := t.links.GetPeer(id); peer != nil && peer.IsLocal() && !peer.IsQuarantined() {
			return peer
		}
	}
	return nil
}

// IsAnsweredLocally reports whether the shard's proposals carry wire.CookieAnswerLocally. An interruption
// follows if the session of GetLeader can no longer answer them.
func (t *Table) IsAnsweredLocally(shard wire.ShardID) bool {
	return t.isFinalized && t.leaders[shard].IsLocal()
}

// adoptFinalization starts to use the local proxies once every broker answers locally.
func (t *Table) adoptFinalization() {
	if t.isFinalized == t.links.IsFinalized() {
		return
	}
	t.isFinalized = true
	for shard := range t.routes {
		t.publishChange(Change{Shard: wire.ShardID(shard)})
	}
}
