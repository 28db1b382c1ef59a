package diversion

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// Brokers choose the routes, because only they link with every node. Each derives the same owners from
// the same nodes. While their views differ, two hosts merely have more trunks.

const (
	// Automatic is the Config.TrunkCount that follows the size of the fleet.
	Automatic = -1

	// maxDirectLinkCount is the most links to other hosts for which Automatic uses no trunk. Forwarding costs
	// two hops and CPU time, which only a larger fleet gains back.
	maxDirectLinkCount = 16

	planInterval = 500 * time.Millisecond
	// The wait for another offer doubles from minRetryDelay with each tunnel that fails within maxRetryDelay.
	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Second
)

type retry struct {
	failureCount int
	dueAt        time.Duration
}

type planner struct {
	nextPlanAt time.Duration
	// retries has the sessions whose last tunnel failed.
	retries map[link.Session]retry
}

// host is the nodes with one machine label.
type host struct {
	// rank is the host's index among those with brokers, which the hosts without follow.
	rank int
	// owners are the host's brokers, or all of its nodes if it has none, in the order of their lanes.
	owners    []*wire.NodeInfo
	nodeCount int
}

func isBroker(node *wire.NodeInfo) bool { return node.Roles.Has(wire.RoleBroker) }

// listHosts returns the hosts by their labels. A broker that is down keeps its index, so that only its trunks move.
func (t *Trunks) listHosts() map[string]*host {
	var brokers, gateways []*wire.NodeInfo
	directory := t.links.GetDirectory()
	for index := range directory.Brokers {
		brokers = append(brokers, &directory.Brokers[index])
	}
	for peer := range t.links.ListPeers() {
		if !isBroker(&peer.Info) {
			gateways = append(gateways, &peer.Info)
		}
	}
	hosts := map[string]*host{}
	for _, nodes := range [][]*wire.NodeInfo{brokers, gateways} {
		slices.SortFunc(nodes, func(a, b *wire.NodeInfo) int {
			return cmp.Or(cmp.Compare(a.Machine, b.Machine), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
		})
		for _, node := range nodes {
			h := hosts[node.Machine]
			if h == nil {
				h = &host{rank: len(hosts)}
				hosts[node.Machine] = h
			}
			h.nodeCount++
			if len(h.owners) == 0 || isBroker(node) == isBroker(h.owners[0]) {
				h.owners = append(h.owners, node)
			}
		}
	}
	return hosts
}

// findOwner returns the first node from index on that can forward chunks, or nil.
func (t *Trunks) findOwner(h *host, index int, isLocal bool) *wire.NodeInfo {
	for step := range h.owners {
		node := h.owners[(index+step)%len(h.owners)]
		if peer := t.links.FindPeer(node.ID); peer != nil && peer.IsLocal() == isLocal {
			return node
		}
	}
	return nil
}

// selectOwners returns the owners of the trunk for the session with peer, or nil. It prefers the trunk with
// the fewest forwarders. The sum of the ranks gives a host's trunks to other hosts different owners.
func (t *Trunks) selectOwners(peer *link.Peer, local, remote *host, trunkCount int) (localOwner, remoteOwner *wire.NodeInfo) {
	trunkCount = min(trunkCount, len(local.owners), len(remote.owners))
	fewestForwarders := 3
	for step := range trunkCount {
		// Sessions that no owner takes part in spread over the trunks.
		trunkIndex := (int((t.self^peer.Info.ID)%wire.NodeID(trunkCount)) + step) % trunkCount
		lane := (local.rank+remote.rank)*trunkCount + trunkIndex
		first, second := t.findOwner(local, lane, true), t.findOwner(remote, lane, false)
		if first == nil || second == nil {
			continue
		}
		forwarderCount := 0
		for _, isEnd := range [...]bool{first.ID == t.self, second.ID == peer.Info.ID} {
			if !isEnd {
				forwarderCount++
			}
		}
		if forwarderCount < fewestForwarders {
			fewestForwarders, localOwner, remoteOwner = forwarderCount, first, second
		}
	}
	if fewestForwarders == 0 {
		return nil, nil
	}
	return localOwner, remoteOwner
}

// selectTrunkCount resolves Automatic (journal/trunks.md).
func (t *Trunks) selectTrunkCount(hostCount int, local, remote *host, remoteLinkCount int) int {
	ownerCount := min(len(local.owners), len(remote.owners))
	switch {
	case t.config.TrunkCount != Automatic:
		return t.config.TrunkCount
	case remoteLinkCount <= maxDirectLinkCount:
		return 0
	case hostCount <= t.config.ReplicaCount:
		return 0 // Each host has a replica of every shard, so only the lanes' links are busy.
	}
	// The fewest that give each owner a trunk, so that they share the forwarding.
	return (ownerCount + hostCount - 2) / (hostCount - 1)
}

// planTunnels offers the missing tunnels, and ends those whose route is out of date.
func (t *Trunks) planTunnels() {
	self := t.links.GetSelf()
	if t.clock.Now < t.planner.nextPlanAt || !isBroker(&self) || t.config.TrunkCount == 0 ||
		t.links.GetFinalizedVersion() >= wire.VersionTrunkConnections {
		return
	}
	t.planner.nextPlanAt = t.clock.Now + planInterval
	hosts := t.listHosts()
	local, remoteLinkCount := hosts[self.Machine], 0
	for machine, h := range hosts {
		if machine != self.Machine {
			remoteLinkCount += h.nodeCount
		}
	}
	for peer := range t.links.ListPeers() {
		remote := hosts[peer.Info.Machine]
		isOfferer := !isBroker(&peer.Info) || t.self < peer.Info.ID
		if !isOfferer || local == nil || remote == nil || remote == local || peer.GetVersion() >= wire.VersionTrunkConnections {
			continue
		}
		localOwner, remoteOwner := t.selectOwners(peer, local, remote, t.selectTrunkCount(len(hosts), local, remote, remoteLinkCount))
		switch existing := t.tunnelsByPeer[peer]; {
		case existing == nil:
			if localOwner != nil && t.clock.Now >= t.planner.retries[peer].dueAt {
				t.offerTunnel(peer, localOwner, remoteOwner)
			}
		case existing.state == tunnelEnded:
		case localOwner == nil || existing.route != route{localOwner.ID, remoteOwner.ID}:
			existing.isRerouted = true
			existing.end()
		}
	}
}

func (t *Trunks) offerTunnel(peer *link.Peer, localOwner, remoteOwner *wire.NodeInfo) {
	offer := wire.TunnelOffer{Tunnel: wire.TunnelID(t.config.Random.Uint64()), SenderOwner: localOwner.ID, ReceiverOwner: remoteOwner.ID}
	if !isBroker(remoteOwner) {
		offer.ReceiverOwnerAddress = remoteOwner.Address
	}
	t.addTunnel(peer, offer.Tunnel, route{localOwner.ID, remoteOwner.ID}).isOfferer = true
	sendControlFrame(peer, offer.Append)
}

// recordEnd sets the time of the next offer, once both ends have ended a tunnel.
func (p *planner) recordEnd(ended *tunnel) {
	if !ended.isOfferer || ended.isRerouted {
		return
	}
	clock, failureCount := ended.trunks.clock, p.retries[ended.peer].failureCount
	if clock.GetRunningTime()-ended.createdAt > maxRetryDelay {
		failureCount = 0
	}
	delay := timer.ComputeBackoff(minRetryDelay, maxRetryDelay, failureCount, uint64(ended.id))
	p.retries[ended.peer] = retry{failureCount: failureCount + 1, dueAt: clock.Now + delay}
}
