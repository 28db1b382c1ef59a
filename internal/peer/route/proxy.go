package route

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// idleCheckInterval spaces the checks of a node without clients, whose lists only tell the catalog who hears a broker.
const idleCheckInterval = 5 * failover.LinkCheckInterval

// proxyTable finds followers that forward proposals to the leaders to which this node has no link or a slow one.
type proxyTable struct {
	// offers has, by shard, the followers of the route's leader while that leader is unlinked or slow.
	offers [][]link.Session
	// unlinked is the result of the last check, and announced the list that the brokers are told.
	unlinked, announced []wire.NodeID
	// slow is the list of slow brokers, and bypassed the part of it that the brokers are told.
	slow, bypassed      []wire.NodeID
	isAnnouncementStale bool
	// An idle node waits for both times.
	nextCheckAt, nextIdleCheckAt time.Duration
	announcer
}

// Poll announces changes of the missing and the slow links. It needs no wake-up besides the link's ticks.
func (t *Table) Poll(now time.Duration) {
	t.updateLanes()
	p := &t.proxies
	if now < p.nextCheckAt || now < p.nextIdleCheckAt && t.links.IsIdle() {
		return
	}
	p.nextCheckAt, p.nextIdleCheckAt = now+failover.LinkCheckInterval, now+idleCheckInterval
	t.announceUnlinkedBrokers()
	t.announceSlowBrokers()
	t.sendAnnouncements()
}

// announceUnlinkedBrokers lists a broker that two searches in a row find unlinked, which is after the elections
// that follow its crash. An idle node waits for two equal searches, so that it announces nothing while it starts.
func (t *Table) announceUnlinkedBrokers() {
	p, unlinked := &t.proxies, t.links.ListUnlinkedBrokers()
	confirmed := unlinked
	if !slices.Equal(unlinked, p.unlinked) {
		if t.links.IsIdle() {
			p.unlinked = unlinked
			return
		}
		previous := slices.Sorted(slices.Values(p.unlinked))
		confirmed = slices.DeleteFunc(slices.Clone(unlinked), func(id wire.NodeID) bool {
			_, wasUnlinked := slices.BinarySearch(previous, id)
			return !wasUnlinked
		})
	}
	p.unlinked = unlinked
	if !p.isAnnouncementStale && slices.Equal(confirmed, p.announced) {
		return
	}
	p.announced, p.isAnnouncementStale = confirmed, false
	p.unlinkedVersion, p.hasStaleReceivers = p.unlinkedVersion+1, true
}

func (t *Table) handleProxyRoute(follower link.Session, body []byte) error {
	if err := t.decodeRoute(body); err != nil {
		return err
	}
	next := &t.spare
	shard, current := next.Shard, &t.routes[next.Shard]
	order := compareTerms(next, current)
	hasLeadersRoute := order == 0 && t.links.GetPeer(current.Leader) != nil
	if next.Leader == 0 || order < 0 || hasLeadersRoute && !slices.Contains(t.proxies.bypassed, current.Leader) {
		if slices.Contains(t.proxies.offers[shard], follower) {
			t.publishChange(Change{Shard: shard, IsInterruption: t.removeOffer(shard, follower)})
		}
		return nil
	}
	if order == 0 {
		next.CommitPoints = append(next.CommitPoints, current.CommitPoints...)
	}
	change := Change{Shard: shard}
	if !hasLeadersRoute {
		// The route's Version is 0, so the leader's next announcement replaces it.
		change = t.adoptRoute()
	}
	if !slices.Contains(t.proxies.offers[shard], follower) {
		t.proxies.offers[shard] = append(t.proxies.offers[shard], follower)
	}
	t.publishChange(change)
	return nil
}

// GetProxyOffers returns the followers that have a link to the shard's leader while this node has none. The
// caller must not modify the list.
func (t *Table) GetProxyOffers(shard wire.ShardID) []link.Session {
	if t.links.GetPeer(t.routes[shard].Leader) != nil {
		return nil
	}
	return t.proxies.offers[shard]
}

// SharesBypassedLink reports whether peer is on this host, while the shard's proposals bypass this host's link to a
// leader that is unlinked or quarantined. Peer's own session uses that link too, and can last for seconds of backlog.
func (t *Table) SharesBypassedLink(shard wire.ShardID, peer link.Session) bool {
	if !peer.IsLocal() || !t.hasRemoteProxy(shard) {
		return false
	}
	leader := t.links.GetPeer(t.routes[shard].Leader)
	return leader == nil || leader.IsQuarantined()
}

func (t *Table) hasRemoteProxy(shard wire.ShardID) bool {
	offers := t.proxies.offers[shard]
	return len(offers) > 0 && offers[0] == t.leaders[shard] && !offers[0].IsLocal()
}

// removeOffer reports whether follower was the shard's proxy.
func (t *Table) removeOffer(shard wire.ShardID, follower link.Session) (wasProxy bool) {
	offers := t.proxies.offers[shard]
	wasProxy = len(offers) > 0 && offers[0] == follower
	t.proxies.offers[shard] = slices.DeleteFunc(offers, func(peer link.Session) bool { return peer == follower })
	return wasProxy
}

// resolveLeader returns the session with the route's leader or with a proxy, or nil. A proxy from the offers
// becomes the first of them. A slow leader gets no proxy if its shard has no fast majority: each commit waits for a
// slow replica anyway, and the proxy would receive every entry twice.
func (t *Table) resolveLeader(shard wire.ShardID) link.Session {
	p, leader := &t.proxies, t.links.GetPeer(t.routes[shard].Leader)
	if leader != nil && !slices.Contains(p.bypassed, t.routes[shard].Leader) {
		p.offers[shard] = nil
	}
	offers := p.offers[shard]
	isFast := func(follower link.Session) bool { return !p.isSlow(follower) }
	// A follower on this host reaches the leader over the same link between the two hosts.
	isDetour := func(follower link.Session) bool { return isFast(follower) && !follower.IsLocal() }
	index := slices.IndexFunc(offers, isDetour)
	if index < 0 && leader == nil {
		index = slices.IndexFunc(offers, isFast)
	}
	switch {
	case index >= 0 && (leader == nil || !t.needsSlowReplica(shard)):
		offers[0], offers[index] = offers[index], offers[0]
		return offers[0]
	case leader != nil:
		if proxy := t.findLocalProxy(shard); proxy != nil {
			return proxy
		}
	case len(offers) > 0:
		return offers[0]
	}
	return leader
}
