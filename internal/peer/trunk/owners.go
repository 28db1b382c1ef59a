package trunk

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// This file decides which node of a host owns each trunk. For each remote machine, the responsive nodes are ranked,
// and the node of rank n owns slot n. A node takes a trunk over by dialing one of the next generation. While two nodes
// disagree, their hosts merely have another connection.

const (
	// takeoverDelay is how long a node must have run without a pause before it takes a trunk from a stalled sibling.
	takeoverDelay = time.Second
	// rebalanceDelay is how long a node must have run without a pause before it takes a trunk from a healthy sibling.
	rebalanceDelay = 3 * time.Second
	// A node that pauses after it has taken trunks back takes no more until minReturnInterval after that. Each of its
	// stalls would otherwise move them there and back.
	minReturnInterval = time.Minute
	// maxRebalancesPerPlan spreads those dials, for which no session waits. A change of the directory can move most
	// trunks of every host, and a burst of handshakes stalls further owners.
	maxRebalancesPerPlan = 2
)

// sortOwners puts the brokers of one host first, since every sibling has a ring with them.
func sortOwners(nodes []*wire.NodeInfo) {
	slices.SortFunc(nodes, func(a, b *wire.NodeInfo) int {
		return cmp.Or(cmp.Compare(b.Roles&wire.RoleBroker, a.Roles&wire.RoleBroker), cmp.Compare(a.Name, b.Name))
	})
}

// selectFirstOwner returns an index below ownerCount. Each remote machine starts at another node, so that all share the
// forwarding. The result depends only on the directory, so the failure of a host moves no other trunk.
func (f *fleet) selectFirstOwner(ownMachine, remoteMachine string, ownerCount int) int {
	index, hasBrokers := slices.BinarySearch(f.brokerMachines, remoteMachine)
	if !hasBrokers {
		return int(xxhash.Sum64String(remoteMachine) % uint64(ownerCount))
	}
	otherCount := len(f.brokerMachines)
	if ownIndex, isListed := slices.BinarySearch(f.brokerMachines, ownMachine); isListed {
		index = (index - ownIndex - 1 + otherCount) % otherCount
		otherCount--
	}
	return index * ownerCount / max(otherCount, 1)
}

// isStalled reports whether a sibling is stopped or starved. The network cannot delay its ring.
func isStalled(sibling *link.Peer) bool {
	return sibling.GetSilence() > sibling.GetHeartbeatPeriod()+failover.TunnelAllowance
}

// ownerRanking is this node's index in the sorted responsive nodes of its host.
type ownerRanking struct {
	ownIndex, candidateCount int
	// preferredCount is the number of brokers, or candidateCount if there is none.
	preferredCount int
}

func (t *Trunks) rankSiblings() ownerRanking {
	candidates := []*wire.NodeInfo{&t.self}
	for _, s := range t.owner.siblings {
		if !isStalled(s.peer) {
			candidates = append(candidates, &s.peer.Info)
		}
	}
	sortOwners(candidates)
	ranking := ownerRanking{ownIndex: slices.Index(candidates, &t.self), candidateCount: len(candidates), preferredCount: len(candidates)}
	if brokerCount := slices.IndexFunc(candidates, func(node *wire.NodeInfo) bool { return !isBroker(node) }); brokerCount > 0 {
		ranking.preferredCount = brokerCount
	}
	return ranking
}

// computeRank returns this node's rank for the trunks with remoteMachine.
func (t *Trunks) computeRank(ranking ownerRanking, remoteMachine string) int {
	if ranking.ownIndex >= ranking.preferredCount {
		return ranking.ownIndex
	}
	first := t.getFleet().selectFirstOwner(t.self.Machine, remoteMachine, ranking.preferredCount)
	return (ranking.ownIndex - first + ranking.preferredCount) % ranking.preferredCount
}

func (t *Trunks) shouldTakeOver(ranking ownerRanking, r *route) bool {
	if r.owner == nil || t.isReplaced(r) {
		return false
	}
	return t.computeRank(ranking, r.remoteOwner.Machine) == int(r.Slot)%ranking.candidateCount
}

func (t *Trunks) takeOver(r *route) {
	r.nextTakeoverAt, r.misplacedCount = t.clock.Now+dialInterval, 0
	t.dialTrunk(r.remoteOwner, r.Slot, r.Generation+1)
}

// replaceOwner counts takeovers only if hasFailed. While the ring lasts, the owner keeps the trunks for which no
// session waits. On saturated CPUs, each short stall would otherwise cause two dials to every host: there and back.
func (t *Trunks) replaceOwner(owner *link.Peer, hasFailed bool) {
	ranking := t.rankSiblings()
	// This node knows only its own sessions.
	skipsIdleTrunks := !owner.IsClosed() && ranking.candidateCount == 1
	for _, r := range t.table.routes {
		if r.owner != owner || skipsIdleTrunks && r.isIdle() {
			continue
		}
		if t.clock.Now >= r.nextTakeoverAt && t.shouldTakeOver(ranking, r) {
			if hasFailed {
				t.statistics.TakeoverCount++
			}
			t.config.Logger.Debug("trunk taken over", "owner", owner.Info.Name, "machine", r.remoteOwner.Machine)
			t.takeOver(r)
		}
	}
}

// replaceStalledOwners does nothing on a node that was paused itself. It would be no better an owner, and the dials
// would take more of the host's CPU time.
func (t *Trunks) replaceStalledOwners() {
	if t.clock.ResumedAt > 0 && t.clock.Now-t.clock.ResumedAt < takeoverDelay {
		return
	}
	for _, s := range t.owner.siblings {
		if isStalled(s.peer) {
			t.replaceOwner(s.peer, true)
		}
	}
}

// replaceLostOwner does nothing just after this node's own pause, which is then the reason that the ring has ended.
func (t *Trunks) replaceLostOwner(owner *link.Peer, hasFailed bool) {
	if t.clock.Now-t.clock.ResumedAt > checkInterval {
		t.replaceOwner(owner, hasFailed)
	}
}

// isStable reports whether this node has run without a pause for long enough to take trunks from a healthy sibling.
func (t *Trunks) isStable() bool {
	now, resumedAt, rebalancedAt := t.clock.Now, t.clock.ResumedAt, t.planner.rebalancedAt
	hasPausedAgain := rebalancedAt > 0 && resumedAt > rebalancedAt && now-rebalancedAt < minReturnInterval
	return now-resumedAt >= rebalanceDelay && !hasPausedAgain
}

// rebalanceOwner returns a trunk to its preferred owner, so that takeovers do not pile them on a few nodes.
func (t *Trunks) rebalanceOwner(ranking ownerRanking, r *route) {
	r.misplacedCount++
	// Brokers that the directory lacks may have no ring with each other. Their ranks then differ, and they would take
	// each trunk from each other until they have registered.
	isUnlisted := isBroker(&t.self) && !t.getFleet().listsSelf
	if isUnlisted || !t.isStable() || !t.shouldTakeOver(ranking, r) {
		r.misplacedCount = 0
	}
	// One plan may see a sibling's short stall, which shifts the ranks.
	if r.misplacedCount > 1 && t.planner.rebalanceCount < maxRebalancesPerPlan {
		t.planner.rebalanceCount, t.planner.rebalancedAt = t.planner.rebalanceCount+1, t.clock.Now
		t.takeOver(r)
	}
}
