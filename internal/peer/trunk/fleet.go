package trunk

import (
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// This file decides how many trunks two hosts have.

const (
	// Automatic is the Config.TrunkCount that follows the size of the fleet.
	Automatic = -1

	// maxDirectLinkCount is the most links from a broker to other hosts for which Automatic uses no trunk.
	// Forwarding costs two hops and CPU time, which only a larger fleet gains back.
	maxDirectLinkCount = 16
)

// machine is the known nodes with one machine label.
type machine struct {
	brokers, gateways []*wire.NodeInfo
}

func (m *machine) countNodes() int { return len(m.brokers) + len(m.gateways) }

// countOwners returns the number of nodes that own trunks while all are healthy.
func (m *machine) countOwners() int {
	if len(m.brokers) > 0 {
		return len(m.brokers)
	}
	return len(m.gateways)
}

// fleet is the brokers of the directory, this node, and the gateways that it has sessions with.
type fleet struct {
	directory wire.Directory
	machines  map[string]*machine
	brokers   map[wire.NodeID]*wire.NodeInfo
	// brokerMachines is sorted.
	brokerMachines []string
	nodeCount      int
	// listsSelf is set if this node is a broker of the directory.
	listsSelf bool
}

func isBroker(node *wire.NodeInfo) bool { return node.Roles.Has(wire.RoleBroker) }

func (f *fleet) addNode(node *wire.NodeInfo) {
	m := f.machines[node.Machine]
	if m == nil {
		m = &machine{}
		f.machines[node.Machine] = m
	}
	f.nodeCount++
	if isBroker(node) {
		m.brokers = append(m.brokers, node)
		f.brokers[node.ID] = node
	} else {
		m.gateways = append(m.gateways, node)
	}
}

// getFleet has the current directory, and the gateways of the last plan.
func (t *Trunks) getFleet() *fleet {
	if f := t.planner.fleet; f == nil || !f.directory.IsCopyOf(t.links.GetDirectory()) {
		t.updateFleet()
	}
	return t.planner.fleet
}

func (t *Trunks) updateFleet() {
	directory := t.links.GetDirectory()
	f := &fleet{directory: directory, machines: map[string]*machine{}, brokers: map[wire.NodeID]*wire.NodeInfo{}}
	for index := range directory.Brokers {
		f.addNode(&directory.Brokers[index])
	}
	f.brokerMachines = slices.Sorted(maps.Keys(f.machines))
	if f.listsSelf = f.brokers[t.self.ID] != nil; !f.listsSelf {
		f.addNode(&t.self)
	}
	for peer := range t.links.ListPeers() {
		if !isBroker(&peer.Info) {
			f.addNode(&peer.Info)
		}
	}
	t.planner.fleet, t.planner.hasNewGateways, t.planner.isAdviceStale = f, false, true
}

// countTrunks returns the number of trunks between a machine with brokers and another one (journal/trunks.md).
func (t *Trunks) countTrunks(withBrokers, other *machine) int {
	f := t.planner.fleet
	machineCount, ownerCount := len(f.machines), min(withBrokers.countOwners(), other.countOwners())
	switch {
	case withBrokers == other, withBrokers.countNodes()*other.countNodes() == 1 && !t.config.ExpectsSiblings:
		return 0
	case t.config.TrunkCount != Automatic:
		return min(t.config.TrunkCount, ownerCount)
	case t.planner.advisedTrunkCount > 0:
		return min(t.planner.advisedTrunkCount, ownerCount)
	case f.nodeCount-withBrokers.countNodes() <= maxDirectLinkCount:
		return 0
	case machineCount <= t.config.Cluster.ReplicaCount:
		return 0 // Each host has a replica of every shard, so only the lanes' links are busy.
	}
	// The fewest that give each owner a trunk, so that they share the forwarding.
	return (ownerCount + machineCount - 2) / (machineCount - 1)
}

// countTrunksTo returns 0 unless node is a broker of the directory.
func (t *Trunks) countTrunksTo(node wire.NodeID) int {
	f := t.getFleet()
	broker := f.brokers[node]
	if broker == nil {
		return 0
	}
	return t.countTrunks(f.machines[broker.Machine], f.machines[t.self.Machine])
}

// adviseGateways runs on brokers.
func (t *Trunks) adviseGateways() {
	if !t.planner.isAdviceStale {
		return
	}
	t.planner.isAdviceStale = false
	f, advised := t.planner.fleet, map[*link.Peer]int{}
	for peer := range t.links.ListPeers() {
		if isBroker(&peer.Info) {
			continue
		}
		remote := f.machines[peer.Info.Machine]
		advised[peer] = t.countTrunks(f.machines[t.self.Machine], remote)
		// A gateway that starts later gets its own advice, and dials the earlier ones.
		if advised[peer] != t.planner.advised[peer] {
			peer.Send(&wire.TrunkAdvice{TrunkCount: uint16(advised[peer]), Gateways: remote.gateways})
		}
	}
	t.planner.advised = advised
}

func (t *Trunks) handleAdvice(_ link.Session, body []byte) error {
	var advice wire.TrunkAdvice
	if err := advice.Decode(body); err != nil {
		return err
	}
	t.planner.advisedTrunkCount = int(advice.TrunkCount)
	// Gateways beside a broker share its trunks, and need no rings with each other.
	if slices.ContainsFunc(t.owner.siblings, func(s sibling) bool { return isBroker(&s.peer.Info) }) {
		return nil
	}
	for _, gateway := range advice.Gateways {
		if gateway.Address != t.self.Address {
			t.links.Connect(gateway.ID, gateway.Address)
		}
	}
	return nil
}

// keepSiblingRings renews the links between the gateways of a host, which exist only on demand.
func (t *Trunks) keepSiblingRings() {
	for _, s := range t.owner.siblings {
		if !isBroker(&s.peer.Info) && len(t.table.routes) > 0 {
			t.links.Connect(s.peer.Info.ID, s.peer.Info.Address)
		}
	}
}
