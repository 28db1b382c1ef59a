package broker

import (
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxProxyBacklogBytes bounds the queue to a leader. Above it, a proposal for that leader is answered StatusBusy.
const maxProxyBacklogBytes = 4 << 20

func (b *Broker) handleUnlinkedBrokers(gateway link.Session, body []byte) error {
	var unlinked wire.UnlinkedBrokers
	if err := unlinked.Decode(body); err != nil {
		return err
	}
	b.setUnlinkedBrokers(gateway, unlinked.Nodes)
	b.sendOffers(gateway, unlinked.Nodes)
	return nil
}

func (b *Broker) sendOffers(gateway link.Session, leaders []wire.NodeID) {
	if len(leaders) == 0 {
		return
	}
	for _, s := range b.shards {
		if s != nil && slices.Contains(leaders, s.offer.Leader) {
			s.sendOffer(gateway)
		}
	}
}

func (s *shard) sendOffer(gateway link.Session) {
	switch {
	case s.offerHolders == nil:
		s.offerHolders = make(map[link.Session]bool)
	case len(s.offerHolders) > 2*len(s.broker.gateways):
		maps.DeleteFunc(s.offerHolders, func(holder link.Session, _ bool) bool { return holder.IsClosed() })
	}
	s.offerHolders[gateway] = true
	gateway.Send(&wire.ProxyRoute{Route: s.offer.Route})
}

func (b *Broker) needsProxy(gateway link.Session, leader wire.NodeID) bool {
	return slices.Contains(b.unlinkedBrokers[gateway], leader) || slices.Contains(b.slowReports.byGateway[gateway], leader)
}

// updateOffer tells the gateways that need a proxy for the shard's leader whether this replica can be one.
func (s *shard) updateOffer() {
	previous := s.offer
	s.offer = wire.ProxyRoute{Route: wire.Route{Shard: s.id}}
	withdrawal := s.offer
	if leader := s.group.GetLeader().Node; leader != 0 && !s.group.IsLeader() {
		s.offer.Route = wire.Route{Shard: s.id, Generation: s.generation, Term: s.group.GetTerm(), Leader: leader}
		s.setSources(&s.offer.Route)
	}
	if s.offer.Term == previous.Term && s.offer.Leader == previous.Leader && s.offer.HasSameSources(&previous.Route) {
		return
	}
	// A gateway keeps an offer while it lists the leader as neither slow nor unlinked, as it does between the two.
	// So the lists do not say which gateways need the withdrawal.
	holders := s.offerHolders
	s.offerHolders = nil
	for _, gateway := range s.broker.gateways {
		switch {
		case s.broker.needsProxy(gateway, s.offer.Leader):
			s.sendOffer(gateway)
		case holders[gateway]:
			gateway.Send(&withdrawal)
		}
	}
}

// isProxyFor reports whether gateway may have chosen this follower. Any other gateway has addressed it as the previous
// leader, and repeats those proposals in the new term, so forwarding them would replicate each twice.
func (s *shard) isProxyFor(gateway link.Session) bool {
	return gateway.IsLocal() || s.offerHolders[gateway]
}

// forwardProposal passes a gateway's proposal to the leader, and returns StatusAcknowledged if it did.
func (b *Broker) forwardProposal(gateway link.Session, propose *wire.Propose) wire.Status {
	s := b.findShard(propose.Shard, propose.Generation)
	if s == nil || s.group.IsLeader() || !s.isProxyFor(gateway) {
		return wire.StatusNotLeader
	}
	leader := b.links.GetPeer(s.group.GetLeader().Node)
	switch {
	case leader == nil:
		return wire.StatusNotLeader
	case leader.CountQueuedBytes() > maxProxyBacklogBytes:
		return wire.StatusBusy
	}
	proxied := wire.ProxiedPropose{Origin: gateway.GetInfo().ID, Age: gateway.GetMaxFrameAge(), Propose: *propose}
	leader.Commit(proxied.Append(leader.Buffer(len(propose.Command))), stream.Immediate)
	return wire.StatusAcknowledged
}

func (b *Broker) handleProxiedPropose(proxy link.Session, body []byte) error {
	var proxied wire.ProxiedPropose
	if err := proxied.Decode(body); err != nil {
		return err
	}
	kind, err := checkProposal(&proxied.Propose)
	if err != nil {
		return err
	}
	status, detail := wire.StatusTooOld, []byte(nil)
	if proxied.Age <= wire.MaxLinkAge-proxy.GetMaxFrameAge() {
		b.addLinkAge(&proxied.Propose, proxied.Age+proxy.GetMaxFrameAge())
		status, detail = b.appendProposal(proxied.Origin, &proxied.Propose, kind)
	}
	if status != wire.StatusAcknowledged {
		proxy.Send(&wire.RelayedResult{Origin: proxied.Origin, Result: wire.Result{Cookie: proxied.Propose.Cookie, Status: status, Value: detail}})
	}
	return nil
}

// relayResult asks all other members to pass on a result, since it is not known which has a link to origin.
func (s *shard) relayResult(origin wire.NodeID, result *wire.Result) {
	for _, member := range s.group.GetRecord().Members {
		if peer := s.broker.links.GetPeer(member.Node); peer != nil && member.Node != s.broker.self {
			relayed := wire.RelayedResult{Origin: origin, Result: *s.broker.limitResult(peer, result)}
			peer.Commit(relayed.Append(peer.Buffer(len(relayed.Result.Value))), stream.Immediate)
		}
	}
}
