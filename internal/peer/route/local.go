package route

import (
	"slices"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// IsLaneReplica reports whether proposals, results and feeds should prefer peer because it is on this host.
//
// The only broker of a host does not prefer itself. Its links to the other brokers are busy anyway, so it would
// save no packet, and every replica would need each entry and each commit at once (journal/cost-per-publish.md).
func (t *Table) IsLaneReplica(peer link.Session) bool { return t.sharesHost && peer.IsLocal() }

// findLocalProxy returns the session with a commit point on this host, or nil. It forwards a proposal on
// its own link to the leader, which is busy with the group's appends, so the proposal adds no packet.
//
// Other followers are not used, because only a commit point's failure is announced: the leader drops it
// from the route, sooner than this node's own link would time out.
func (t *Table) findLocalProxy(shard wire.ShardID) link.Session {
	for _, id := range t.routes[shard].CommitPoints {
		if peer := t.links.GetPeer(id); peer != nil && t.IsLaneReplica(peer) && !peer.IsQuarantined() {
			return peer
		}
	}
	return nil
}

// IsAnsweredLocally reports whether the shard's proposals carry wire.CookieAnswerLocally. An interruption
// follows if the session of GetLeader can no longer answer them.
func (t *Table) IsAnsweredLocally(shard wire.ShardID) bool {
	return t.IsLaneReplica(t.leaders[shard])
}

// updateLanes chooses every shard's sessions again when this host gains or loses its other brokers.
func (t *Table) updateLanes() {
	if t.directory.IsCopyOf(t.links.GetDirectory()) {
		return
	}
	wasSharingHost := t.sharesHost
	t.readLaneState()
	if t.sharesHost == wasSharingHost {
		return
	}
	for shard := range t.routes {
		t.publishChange(Change{Shard: wire.ShardID(shard)})
	}
}

func (t *Table) readLaneState() {
	self, directory := t.links.GetSelf(), t.links.GetDirectory()
	t.directory = directory
	// An earlier incarnation of this node has another ID and the same name.
	t.sharesHost = slices.ContainsFunc(directory.Brokers, func(broker wire.NodeInfo) bool {
		return broker.Machine == self.Machine && broker.Name != self.Name
	})
}
