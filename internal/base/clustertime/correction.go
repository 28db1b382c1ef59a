package clustertime

import (
	"maps"
	"slices"
	"time"
)

// Only wall clocks measure the time since an event of an earlier epoch, and the one that has set Time.Epoch may be
// wrong. So each machine votes with the offset of its wall clock from the cluster time. With f tolerated faults, the
// correction is the (f+1)th highest vote, and it is final once 2f+1 machines have voted.
//
// Invariants within an epoch:
//
//   - While at most f clocks are wrong, a known correction never exceeds the vote of a correct clock, and a final one
//     is between two such votes.
//   - A known correction never falls, but to a final one, which takes over f wrong clocks. So an age only rises, and a
//     message that one gateway has dropped does not arrive through another.
//   - No vote changes a final correction, so later steps of the clocks have no effect.

// voteResolution keeps the delays of readings out of the votes. An offset up to it counts as 0.
const voteResolution = time.Second

// CorrectionState says how many machines a Correction is based on.
type CorrectionState uint8

// The states, in the order in which a node passes them.
const (
	// CorrectionUnknown has at most f votes, and the offset 0.
	CorrectionUnknown CorrectionState = iota
	// CorrectionProvisional has more, as any shard with a leader does.
	CorrectionProvisional
	// CorrectionFinal has 2f+1.
	CorrectionFinal
)

// Correction is what the machines' wall clocks add to the cluster time.
type Correction struct {
	State  CorrectionState
	Offset time.Duration
}

// ballot is one node's knowledge of the votes in its epoch.
type ballot struct {
	correction     Correction
	votesByMachine map[string]time.Duration
	// isDisputed is set once a clock is known to differ from the cluster time. Until then, each node's offset is 0
	// without any exchange.
	isDisputed bool
}

// GetCorrection returns what the node must tell its peers, which is the zero Correction while all clocks agree.
func (c *Clock) GetCorrection() Correction {
	if !c.ballot.isDisputed {
		return Correction{}
	}
	return c.ballot.correction
}

// MergeCorrection takes the GetCorrection of a peer in the same epoch.
func (c *Clock) MergeCorrection(next Correction) {
	if next.State != CorrectionUnknown {
		c.ballot.isDisputed = true
		c.ballot.raiseCorrection(next)
	}
}

// AddVote takes a machine's wall clock minus the cluster time of this epoch. faultCount is f.
func (c *Clock) AddVote(machine string, offset time.Duration, faultCount int) {
	b := &c.ballot
	vote := b.roundVote(offset)
	previous, found := b.votesByMachine[machine]
	isCounted := found && previous == vote && b.correction.State != CorrectionUnknown
	if isCounted || b.correction.State == CorrectionFinal {
		return
	}
	if b.votesByMachine == nil {
		b.votesByMachine = make(map[string]time.Duration)
	}
	b.votesByMachine[machine] = vote
	if votes := slices.Sorted(maps.Values(b.votesByMachine)); len(votes) > faultCount {
		next := Correction{State: CorrectionProvisional, Offset: votes[len(votes)-1-faultCount]}
		if len(votes) > 2*faultCount {
			next.State = CorrectionFinal
		}
		b.raiseCorrection(next)
	}
}

// roundVote also records a dispute.
func (b *ballot) roundVote(offset time.Duration) time.Duration {
	if offset.Abs() <= voteResolution {
		return 0
	}
	b.isDisputed = true
	return offset.Round(voteResolution)
}

// shiftVotes converts the votes to another epoch. The next AddVote counts them, unless that epoch has a final
// correction.
func (b *ballot) shiftVotes(shift time.Duration) {
	b.correction, b.isDisputed = Correction{}, false
	for machine, vote := range b.votesByMachine {
		b.votesByMachine[machine] = b.roundVote(vote + shift)
	}
}

func (b *ballot) raiseCorrection(next Correction) {
	if next.State > b.correction.State || (next.State == b.correction.State && next.Offset > b.correction.Offset) {
		b.correction = next
	}
}
