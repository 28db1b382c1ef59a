package route

import (
	"slices"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway tells every broker which brokers it has no link or a slow link to. In a large cluster, sending each change
// to all at once would cost the cube of the number of nodes while many links fail, and end further links. So each check
// has a budget, and a broker that waits for its turn gets only the latest lists. Those that can act on them go first.
// On an idle session, the lists wait for the next heartbeat.

const (
	// A frame counts as frameCostBytes plus its size. The budget covers about 200 short lists, or 20 of a lost zone.
	announcementBudgetBytes = 32 << 10
	frameCostBytes          = 128
	nodeIDBytes             = 8
	// Each check serves minRoutineCount of the brokers that need not act, or more to reach all in routineCheckCount.
	minRoutineCount   = 16
	routineCheckCount = 32
)

// receiver is a broker's session, with the versions of the lists that it has.
type receiver struct {
	peer                         link.Session
	unlinkedVersion, slowVersion int
}

type announcer struct {
	// receivers has a restarted broker before the directory lists it.
	receivers          []*receiver
	receiversBySession map[link.Session]*receiver
	// The versions count the changes of proxyTable.announced and proxyTable.bypassed.
	unlinkedVersion, slowVersion int
	hasStaleReceivers            bool
	// nextIndex is the receiver whose turn is next.
	nextIndex int
	// spentBytes is the part of the budget that was used since the last check.
	spentBytes int
}

func (p *proxyTable) isStale(r *receiver) bool {
	return (r.unlinkedVersion != p.unlinkedVersion || r.slowVersion != p.slowVersion) && !r.peer.IsIdle()
}

func (p *proxyTable) handleIdleHeartbeat(peer link.Session) {
	if r := p.receiversBySession[peer]; r != nil {
		p.updateReceiver(r)
	}
}

func (p *proxyTable) updateReceiver(r *receiver) {
	if r.unlinkedVersion != p.unlinkedVersion {
		r.unlinkedVersion, p.spentBytes = p.unlinkedVersion, p.spentBytes+frameCostBytes+nodeIDBytes*len(p.announced)
		r.peer.Send(&wire.UnlinkedBrokers{Nodes: p.announced})
	}
	if r.slowVersion != p.slowVersion {
		r.slowVersion, p.spentBytes = p.slowVersion, p.spentBytes+frameCostBytes+nodeIDBytes*len(p.bypassed)
		p.sendSlowBrokers(r.peer)
	}
}

// updateReceivers serves up to maxCount stale receivers that satisfy isSelected, in turn.
func (p *proxyTable) updateReceivers(maxCount int, isSelected func(broker wire.NodeID) bool) {
	for index, end := p.nextIndex, p.nextIndex+len(p.receivers); index < end; index++ {
		if maxCount == 0 || p.spentBytes >= announcementBudgetBytes {
			p.nextIndex = index % len(p.receivers)
			return
		}
		if r := p.receivers[index%len(p.receivers)]; p.isStale(r) && isSelected(r.peer.GetInfo().ID) {
			p.updateReceiver(r)
			maxCount--
		}
	}
}

// sendAnnouncements runs once per check.
func (t *Table) sendAnnouncements() {
	p := &t.proxies
	if p.spentBytes = 0; !p.hasStaleReceivers {
		return
	}
	if len(p.receivers) > minRoutineCount {
		isAffected := t.findAffectedBrokers()
		p.updateReceivers(len(p.receivers), func(broker wire.NodeID) bool { return isAffected[broker] })
	}
	p.updateReceivers(max(minRoutineCount, len(p.receivers)/routineCheckCount), func(wire.NodeID) bool { return true })
	p.hasStaleReceivers = slices.ContainsFunc(p.receivers, p.isStale)
}

// findAffectedBrokers returns the bypassed brokers, and the replicas of the shards that need a proxy.
func (t *Table) findAffectedBrokers() map[wire.NodeID]bool {
	isSlow, isAffected := map[wire.NodeID]bool{}, map[wire.NodeID]bool{}
	for _, id := range t.proxies.bypassed {
		isSlow[id], isAffected[id] = true, true
	}
	for shard := range t.routes {
		if route := &t.routes[shard]; t.leaders[shard] == nil || len(t.proxies.offers[shard]) > 0 || isSlow[route.Leader] {
			for _, id := range route.Replicas {
				isAffected[id] = true
			}
		}
	}
	return isAffected
}

func (p *proxyTable) handlePeerUp(peer link.Session) {
	if !peer.GetInfo().Roles.Has(wire.RoleBroker) {
		return
	}
	// The broker takes the link for slow until its first report, so that one waits for no budget.
	p.sendSlowBrokers(peer)
	added := &receiver{peer: peer, unlinkedVersion: p.unlinkedVersion, slowVersion: p.slowVersion}
	switch {
	case slices.Contains(p.announced, peer.GetInfo().ID):
		// The link discards the offers, so they must be requested again even if it ends before the next check.
		p.isAnnouncementStale = true
	case len(p.announced) > 0:
		added.unlinkedVersion, p.hasStaleReceivers = 0, true
		if p.spentBytes < announcementBudgetBytes {
			p.updateReceiver(added)
		}
	}
	p.receivers, p.receiversBySession[peer] = append(p.receivers, added), added
}

func (p *proxyTable) handlePeerDown(peer link.Session) {
	p.receivers = slices.DeleteFunc(p.receivers, func(r *receiver) bool { return r.peer == peer })
	delete(p.receiversBySession, peer)
}
