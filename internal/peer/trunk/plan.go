package trunk

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// This file decides when a trunk is dialed, and which sessions use one.

const (
	planInterval = 500 * time.Millisecond
	// dialInterval spaces a node's dials of one machine. A node of rank n waits n of them, and at most maxDialRank,
	// so a host dials once if all goes well, and still connects if its preferred owner cannot.
	dialInterval = 400 * time.Millisecond
	maxDialRank  = 5
	// maxDialsPerTick lets a new gateway learn of its siblings before it has dialed every machine.
	maxDialsPerTick = 4
	// supersededDialInterval spaces the dials for a broker that has restarted, while the directory lists its previous
	// process. Each of them opens a trunk, so at dialInterval they would overload the host before it has registered.
	// They do not stop, because the answer could also have come from an older process at an outdated IP address.
	supersededDialInterval = time.Minute
	// ringWait is how long a node that has started or resumed waits for its rings, which may bring it trunks.
	ringWait = 300 * time.Millisecond
)

var errMovedToTrunk = errors.New("the session moves into a trunk")

// machineDials is the state of a machine on which this node lacks a session.
type machineDials struct {
	// missing has the brokers that the links have asked for since the last Poll.
	missing []*wire.NodeInfo
	// The node has waited for its turn since waitStart, which is the time of its last dial if hasDialed.
	waitStart, requestedAt time.Duration
	hasDialed              bool
}

type planner struct {
	fleet                 *fleet
	startedAt, nextPlanAt time.Duration
	// hasNewGateways is set if a gateway's session has started or ended since fleet was built, and isAdviceStale if
	// fleet is newer than advised.
	hasNewGateways, isAdviceStale bool
	// unplannedRoutes is what the current plan has yet to visit.
	unplannedRoutes []*route
	// rebalanceCount is the number of dials that rebalanceOwner has started in the current plan.
	rebalanceCount int
	// rebalancedAt is the time of the latest of them, or 0.
	rebalancedAt time.Duration
	// dialedSockets has the sessions for which this node has dialed a TCP connection.
	dialedSockets []*link.Peer

	dials map[string]*machineDials
	// requested has the elements of dials that have missing brokers.
	requested []*machineDials
	// isDialing has the addresses from a dial until their Handshake.
	isDialing map[string]bool
	// needsSocket has the brokers that a trunk may not reach.
	needsSocket map[wire.NodeID]bool
	// supersededUntil has the brokers for which another process of the same name has answered.
	supersededUntil map[wire.NodeID]time.Duration
	refusals        map[wire.NodeID]refusalBackoff

	// advised has the last TrunkAdvice.TrunkCount sent on each session, and advisedTrunkCount the last one received.
	advised           map[*link.Peer]int
	advisedTrunkCount int
}

func newPlanner(now time.Duration) planner {
	return planner{
		startedAt: now, dials: map[string]*machineDials{}, isDialing: map[string]bool{},
		needsSocket: map[wire.NodeID]bool{}, supersededUntil: map[wire.NodeID]time.Duration{},
		refusals: map[wire.NodeID]refusalBackoff{},
	}
}

// OpenTunnel implements link.Transport.
func (t *Trunks) OpenTunnel(id wire.NodeID, accept link.TunnelAcceptor) (needsSocket bool) {
	if t.isReachable(id) {
		t.openTunnel(t.table.nodes[id], 0, accept)
		return false
	}
	if t.planner.needsSocket[id] || t.countTrunksTo(id) == 0 {
		return true
	}
	// A node without a broker dials in any case, to learn the new directory: see checkAnswer.
	if _, isSuperseded := t.planner.supersededUntil[id]; !isSuperseded || !t.links.HasBroker() {
		t.requestTrunk(t.getFleet().brokers[id])
	}
	return false
}

func (t *Trunks) isReachable(id wire.NodeID) bool {
	node := t.table.nodes[id]
	return node != nil && len(node.paths) > 0
}

func (t *Trunks) requestTrunk(broker *wire.NodeInfo) {
	p, now := &t.planner, t.clock.GetRunningTime()
	dials := p.dials[broker.Machine]
	if dials == nil {
		dials = &machineDials{waitStart: now}
		p.dials[broker.Machine] = dials
	}
	if len(dials.missing) == 0 {
		p.requested = append(p.requested, dials)
	}
	dials.missing = append(dials.missing, broker)
	dials.requestedAt = now
}

func (t *Trunks) dialMissingTrunks() {
	p, dialCount := &t.planner, 0
	if len(p.requested) == 0 {
		return
	}
	mayDial, ranking := !t.isWaitingForRings(), t.rankSiblings()
	// A fixed order would let unreachable machines use up maxDialsPerTick.
	t.config.Random.Shuffle(len(p.requested), func(i, j int) { p.requested[i], p.requested[j] = p.requested[j], p.requested[i] })
	for _, dials := range p.requested {
		if mayDial && dialCount < maxDialsPerTick && t.dialMachine(ranking, dials) {
			dialCount++
		}
		dials.missing = nil
	}
	p.requested = nil
}

func (t *Trunks) isWaitingForRings() bool {
	if t.clock.Now-max(t.planner.startedAt, t.clock.ResumedAt) > ringWait || len(t.table.routes) > 0 {
		return false
	}
	return slices.ContainsFunc(t.getFleet().machines[t.self.Machine].brokers, func(broker *wire.NodeInfo) bool {
		return t.links.GetPeer(broker.ID) == nil
	})
}

// dialMachine reports whether it was this node's turn.
func (t *Trunks) dialMachine(ranking ownerRanking, dials *machineDials) bool {
	now, label := t.clock.GetRunningTime(), dials.missing[0].Machine
	rank := t.computeRank(ranking, label)
	intervalCount := min(rank, maxDialRank)
	if dials.hasDialed {
		intervalCount = max(intervalCount, 1)
	}
	if now-dials.waitStart < time.Duration(intervalCount)*dialInterval || t.isOpeningTrunk(label) {
		return false
	}
	// Generation 0 replaces no trunk, so a node that its host's trunk does not reach disturbs no other.
	target, generation := dials.missing[t.config.Random.IntN(len(dials.missing))], uint32(0)
	if rank == 0 && !t.hasTrunk(label, 0) {
		generation = 1
		// Connect can request a broker during the reads, before a later frame removes it from the directory.
		if !dials.hasDialed && t.getFleet().brokers[target.ID] != nil {
			target = t.selectRemoteOwner(label, 0)
		}
	}
	dials.waitStart, dials.hasDialed = now, true
	t.dialTrunk(*target, 0, generation)
	return true
}

// isOpeningTrunk reports whether machine has accepted a connection that is not open yet. Another would only add packets.
func (t *Trunks) isOpeningTrunk(machine string) bool {
	return slices.ContainsFunc(t.owner.connections, func(c *connection) bool {
		return c.state != connectionOpen && c.remoteOwner.Machine == machine
	})
}

func (t *Trunks) hasTrunk(machine string, slot int) bool {
	return slices.ContainsFunc(t.table.routes, func(r *route) bool { return int(r.Slot) == slot && r.remoteOwner.Machine == machine })
}

// selectRemoteOwner returns the broker of machine that owns slot while all are healthy.
func (t *Trunks) selectRemoteOwner(machine string, slot int) *wire.NodeInfo {
	brokers := slices.Clone(t.getFleet().machines[machine].brokers)
	sortOwners(brokers)
	return brokers[(t.getFleet().selectFirstOwner(machine, t.self.Machine, len(brokers))+slot)%len(brokers)]
}

// checkAnswer reports whether the node that answered a dial can own a trunk. If not, the links get to dial sockets,
// and so to negotiate with that node or to report why they cannot.
func (t *Trunks) checkAnswer(dialed *wire.NodeInfo, answer *wire.Handshake) bool {
	p := &t.planner
	// Without a session, nothing else would tell this node that its directory is out of date.
	isDirectoryStale := answer.Node.ID != dialed.ID && !t.links.HasBroker()
	isCompatible := answer.ClusterID == t.config.Cluster.ID
	if isCompatible && !isDirectoryStale {
		if answer.Node.ID != dialed.ID && answer.Node.Name == dialed.Name {
			p.supersededUntil[dialed.ID] = t.clock.Now + timer.AddJitter(supersededDialInterval, t.config.Random.Uint64())
		}
		return answer.Node.Machine != t.self.Machine
	}
	if m := t.getFleet().machines[dialed.Machine]; m != nil {
		for _, broker := range m.brokers {
			p.needsSocket[broker.ID] = true
		}
	}
	return false
}

func (t *Trunks) startPlan() {
	p := &t.planner
	if t.clock.Now < p.nextPlanAt || len(p.unplannedRoutes) > 0 {
		return
	}
	p.nextPlanAt = t.clock.Now + planInterval
	if t.getFleet(); p.hasNewGateways {
		t.updateFleet()
	}
	maps.DeleteFunc(p.needsSocket, func(id wire.NodeID, _ bool) bool { return p.fleet.brokers[id] == nil || t.isReachable(id) })
	maps.DeleteFunc(p.supersededUntil, func(_ wire.NodeID, until time.Duration) bool { return t.clock.Now > until })
	maps.DeleteFunc(p.refusals, func(_ wire.NodeID, backoff refusalBackoff) bool {
		return t.clock.Now > backoff.nextDialAt+2*maxDialRank*dialInterval
	})
	maps.DeleteFunc(p.dials, func(_ string, dials *machineDials) bool {
		return t.clock.GetRunningTime()-dials.requestedAt > 2*planInterval
	})
	if isBroker(&t.self) {
		t.adviseGateways()
	} else {
		t.keepSiblingRings()
	}
	p.unplannedRoutes, p.rebalanceCount = slices.Clone(t.table.routes), 0
	t.continuePlan()
	t.moveSessionsIntoTrunks()
}

func (t *Trunks) continuePlan() {
	p := &t.planner
	if len(p.unplannedRoutes) == 0 {
		return
	}
	ranking, routeCount := t.rankSiblings(), min(len(p.unplannedRoutes), maxTrunksPerPoll)
	for _, r := range p.unplannedRoutes[:routeCount] {
		if t.table.routesByID[r.ID] == r {
			t.rebalanceOwner(ranking, r)
			t.fillSlot(ranking, r)
		}
	}
	p.unplannedRoutes = p.unplannedRoutes[routeCount:]
}

// fillSlot dials a further trunk to the machine that r reaches.
func (t *Trunks) fillSlot(ranking ownerRanking, r *route) {
	machine, trunkCount := r.remoteOwner.Machine, t.countTrunksTo(r.remoteOwner.ID)
	if trunkCount < 2 {
		return
	}
	if slot := t.computeRank(ranking, machine); slot < trunkCount && !t.hasTrunk(machine, slot) {
		t.dialTrunk(*t.selectRemoteOwner(machine, slot), uint16(slot), 1)
	}
}

// moveSessionsIntoTrunks redials the sessions that got sockets while the fleet was small. It ends one at a time, since
// the tiers take each for a short failure.
func (t *Trunks) moveSessionsIntoTrunks() {
	var movable *link.Peer
	for _, peer := range t.planner.dialedSockets {
		switch id := peer.Info.ID; {
		case t.countTrunksTo(id) == 0:
		case t.isReachable(id):
			movable = peer
		default:
			t.requestTrunk(t.getFleet().brokers[id])
		}
	}
	t.dialMissingTrunks()
	if movable != nil {
		movable.HandleClose(errMovedToTrunk)
	}
}
