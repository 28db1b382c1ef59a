package route

import (
	"slices"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// A broker can be slow for this gateway alone, and then keeps its leaderships. The gateway announces it, and the
// brokers respond as to a broken link: followers offer to be proxies, and pass on the slow broker's results.
// A suspicion is enough, because a false one costs only a retry of the pending proposals and one more hop.
// A broker that is as slow for the others is not announced, since no follower reaches it sooner.

// announceSlowBrokers lists the suspected brokers, or else the quarantined ones, and announces those with a faster
// detour. A quarantined broker that is no longer suspected is thus a valid proxy and successor for the next slow one.
func (t *Table) announceSlowBrokers() {
	p := &t.proxies
	slow := t.selectBrokers(link.Session.IsSuspected)
	if len(slow) == 0 {
		slow = t.selectBrokers(link.Session.IsQuarantined)
	}
	lacksDetour := func(id wire.NodeID) bool { return !t.links.FindPeer(id).HasFasterDetour() }
	bypassed := slices.DeleteFunc(slices.Clone(slow), lacksDetour)
	if !slices.Equal(bypassed, p.bypassed) {
		p.slowVersion, p.hasStaleReceivers = p.slowVersion+1, true
	} else if slices.Equal(slow, p.slow) {
		return
	}
	p.slow, p.bypassed = slow, bypassed
	for shard, offers := range p.offers {
		if len(offers) > 0 {
			t.publishChange(Change{Shard: wire.ShardID(shard)})
		}
	}
}

// selectBrokers returns the linked brokers that satisfy predicate. An idle node has nothing to route around them.
func (t *Table) selectBrokers(predicate func(link.Session) bool) (ids []wire.NodeID) {
	if t.links.IsIdle() || !t.links.MayHaveSlowPeers() {
		return nil
	}
	brokers := t.links.GetDirectory().Brokers
	for index := range brokers {
		if peer := t.links.GetPeer(brokers[index].ID); peer != nil && predicate(peer) {
			ids = append(ids, brokers[index].ID)
		}
	}
	return ids
}

func (p *proxyTable) sendSlowBrokers(peer link.Session) {
	peer.Send(&wire.SlowBrokers{UnlinkedBrokers: wire.UnlinkedBrokers{Nodes: p.bypassed}})
}

func (p *proxyTable) isSlow(broker link.Session) bool {
	return slices.Contains(p.slow, broker.GetInfo().ID)
}
