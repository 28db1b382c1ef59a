package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// The catalog has minVoterCount voters, or maxVoterCount when there are enough machines. It has four
// after the loss of one of five without a spare machine, and one while it has fewer than three machines. A drain can leave two.
const (
	minVoterCount = 3
	maxVoterCount = 5
)

// VoterChange adds or removes one catalog voter.
type VoterChange struct {
	DirectoryID uint64
	IsRemoval   bool
}

// SetVoters tells the controller the catalog's Raft configuration, as data directory IDs.
func (c *Controller) SetVoters(leader uint64, voters []uint64) {
	c.leader, c.voters = leader, voters
}

// DigestVoters identifies a set of voters. Their IDs are random, so a sum suffices.
func DigestVoters(voters []uint64) (digest uint64) {
	for _, voter := range voters {
		digest += voter
	}
	return digest
}

// HandleVoterDigest records the DigestVoters of the Raft configuration that a reporting broker has stored.
func (c *Controller) HandleVoterDigest(node wire.NodeID, digest uint64) {
	if o := c.observations[node]; o != nil {
		o.voterDigest = digest
	}
}

// PlanVoterChange returns the next step toward voters that are live, on distinct machines and fast disks,
// and spread over the zones. A voter that is dead or has a failed disk is removed before its replacement is added, so
// that no step depends on the new voter for its quorum. Directories in unusable are not added.
func (c *Controller) PlanVoterChange(now time.Duration, state *State, unusable []uint64) (VoterChange, bool) {
	var kept []*Broker
	var dead, surplus []uint64
	machines, zoneCounts := map[string]bool{}, map[string]int{}
	areAllLive := true
	for _, voter := range c.voters {
		broker := state.FindBrokerByDirectory(voter)
		switch {
		case voter == c.leader && (broker == nil || broker.Down && !c.isLive(now, broker.Info.ID)):
			return VoterChange{}, false // The leader's own registration comes first.
		case broker == nil || voter != c.leader && (broker.Down || c.hasFailedDisk(now, broker.Info.ID)):
			dead = append(dead, voter)
			continue
		// A partitioned leader goes on replacing dead voters, and then transfers leadership to a voter that removes it.
		case broker.isExcluded() || machines[broker.Info.Machine]:
			surplus = append(surplus, voter)
		default:
			kept = append(kept, broker)
			machines[broker.Info.Machine] = true
			zoneCounts[broker.Info.Zone]++
		}
		areAllLive = areAllLive && c.isLive(now, broker.Info.ID)
	}

	var best *Broker
	candidateCount := 0
	for index := range state.Brokers {
		broker := &state.Brokers[index]
		isUsable := c.isLive(now, broker.Info.ID) && c.CanLead(now, broker.Info.ID) && !slices.Contains(unusable, broker.DirectoryID)
		if broker.isExcluded() || machines[broker.Info.Machine] || !isUsable {
			continue
		}
		machines[broker.Info.Machine] = true
		candidateCount++
		if best == nil || cmp.Or(
			countIf(c.hasSlowDisk(broker))-countIf(c.hasSlowDisk(best)), zoneCounts[broker.Info.Zone]-zoneCounts[best.Info.Zone],
		) < 0 {
			best = broker
		}
	}

	switch {
	case len(kept)+candidateCount < minVoterCount:
		if areAllLive {
			return c.planDrainedVoterChange(state, len(kept), dead, best)
		}
	case len(dead) > 0:
		return VoterChange{DirectoryID: dead[0], IsRemoval: true}, true
	case len(surplus) > 0 && len(kept) > 0 && areAllLive:
		return VoterChange{DirectoryID: surplus[0], IsRemoval: true}, true
	case best == nil || !areAllLive:
	case len(kept) < maxVoterCount && (len(kept)%2 == 0 || candidateCount > 1):
		return VoterChange{DirectoryID: best.DirectoryID}, true
	case c.hasSlowDisk(best):
	case c.findSlowVoter(kept) != nil:
		return VoterChange{DirectoryID: c.findSlowVoter(kept).DirectoryID, IsRemoval: true}, true
	default:
		// Make room for a voter in a zone that has too few.
		for _, broker := range kept {
			if broker.DirectoryID != c.leader && zoneCounts[broker.Info.Zone] >= zoneCounts[best.Info.Zone]+2 {
				return VoterChange{DirectoryID: broker.DirectoryID, IsRemoval: true}, true
			}
		}
	}
	return VoterChange{}, false
}

// planDrainedVoterChange takes the votes from drained brokers although fewer than minVoterCount others can have one, because
// their machines are about to be discarded. best is the next candidate, or nil. All voters but dead are live.
func (c *Controller) planDrainedVoterChange(state *State, keptCount int, dead []uint64, best *Broker) (VoterChange, bool) {
	index := slices.IndexFunc(c.voters, func(voter uint64) bool {
		broker := state.FindBrokerByDirectory(voter)
		// One whose replicas cannot move yet keeps running, and two voters would tolerate no failure.
		return broker != nil && broker.Draining && !state.collectMemberNodes()[broker.Info.ID]
	})
	if index < 0 || keptCount == 0 && best == nil {
		return VoterChange{}, false
	}
	drained := VoterChange{DirectoryID: c.voters[index], IsRemoval: true}
	keepsMajority := isMajority(len(c.voters)-len(dead)-1, len(c.voters)-1)
	switch {
	case slices.Contains(dead, drained.DirectoryID):
		return drained, true
	case len(dead) > 0 && (best != nil || !keepsMajority):
		return VoterChange{DirectoryID: dead[0], IsRemoval: true}, true
	case best != nil:
		return VoterChange{DirectoryID: best.DirectoryID}, true
	}
	return drained, true
}

// CanLead reports whether the broker process, if it is a voter, may be given the catalog's leadership.
func (c *Controller) CanLead(now time.Duration, node wire.NodeID) bool {
	return !c.hasFailedDisk(now, node) && !c.isStopping(node)
}

// FindBrokerByDirectory returns the broker that uses the data directory, or nil.
func (s *State) FindBrokerByDirectory(directoryID uint64) *Broker {
	for index := range s.Brokers {
		if s.Brokers[index].DirectoryID == directoryID {
			return &s.Brokers[index]
		}
	}
	return nil
}

// HasCatalogQuorum reports whether most voters can vote. A Raft leader outlasts its majority by a lease.
func (v *View) HasCatalogQuorum() bool {
	return len(v.voters) == 0 || isMajority(countMatches(v.voters, func(voter uint64) bool {
		return voter == v.leader || v.canVote(v.state.FindBrokerByDirectory(voter))
	}), len(v.voters))
}

// countLiveVoters returns the number of live catalog voters that do not satisfy isStopped. A voter with
// an older configuration does not count: the Raft library makes it refuse a candidate that it does not know.
func (v *View) countLiveVoters(isStopped func(*Broker) bool) int {
	digest := DigestVoters(v.voters)
	return countMatches(v.voters, func(voter uint64) bool {
		broker := v.state.FindBrokerByDirectory(voter)
		return v.canVote(broker) && v.nodes[broker.Info.ID].voterDigest == digest && !isStopped(broker)
	})
}
