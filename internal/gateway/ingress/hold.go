package ingress

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// On overflow of either limit, a proposal is answered StatusBusy.
	maxHeldBytes      = 128 << 20
	maxShardHeldBytes = 16 << 20
	// heldOverheadBytes accounts for a heldProposal and the spare capacity of its queue.
	heldOverheadBytes = 144
)

// heldProposal waits for its shard to have a leader whose link has room.
type heldProposal struct {
	sink       Sink
	tag        Tag
	command    []byte
	heldAt     time.Duration
	transitAge time.Duration
	expiryAge  time.Duration
	hasExpiry  bool
}

// correctExpiryStart repeats the stamp of a publish. A new node that had no link yet did not know the cluster time.
func (i *Ingress) correctExpiryStart(p *heldProposal) {
	var publish wire.PublishCommand
	var content wire.Content
	if !p.hasExpiry || publish.Decode(p.command) != nil || content.Decode(publish.Content) != nil {
		return
	}
	start, ageMillis := i.computeExpiryStart(publish.Flags, publish.IsConditional(), p.expiryAge+i.clock.Now-p.heldAt)
	content.Headers.OverwriteExpiryStart(start)
	wire.OverwriteTimestamp(publish.Content, i.clock.GetMedianUnixMicro()-(i.clock.Now-p.heldAt).Microseconds())
	if ageMillis != publish.RetainedAgeMillis {
		publish.RetainedAgeMillis = ageMillis
		p.command = publish.Append(nil)
	}
}

func (p *heldProposal) countBytes() int { return len(p.command) + heldOverheadBytes }

type holdQueue struct {
	proposals fifo.Queue[heldProposal]
	byteCount int
}

// LimitHeldBytes lowers the limit of the proposals that wait for a leader to limitBytes.
func (i *Ingress) LimitHeldBytes(limitBytes int64) {
	i.heldLimitBytes = int(min(limitBytes, maxHeldBytes))
}

func (i *Ingress) holdProposal(shard wire.ShardID, proposal heldProposal) {
	state, byteCount := &i.shards[shard], proposal.countBytes()
	switch {
	case state.leader == nil && i.clock.Now-state.leaderlessSince >= failover.HoldTimeout:
		i.answer(proposal.sink, proposal.tag, wire.StatusUnavailable, wire.Position{}, nil)
		return
	case i.statistics.HeldBytes+byteCount > i.heldLimitBytes, state.held != nil && state.held.byteCount+byteCount > maxShardHeldBytes:
		i.answer(proposal.sink, proposal.tag, wire.StatusBusy, wire.Position{}, nil)
		return
	case state.held == nil:
		state.held = new(holdQueue)
		i.holding = append(i.holding, shard)
	}
	proposal.heldAt = i.clock.Now
	state.held.proposals.Push(proposal)
	state.held.byteCount += byteCount
	i.statistics.HeldBytes += byteCount
}

// releaseHeldProposals gives each holding shard an equal share of one Poll, and returns the next deadline.
func (i *Ingress) releaseHeldProposals() time.Duration {
	deadline := stream.Never
	if len(i.holding) == 0 {
		return deadline
	}
	// An isolated node holds nothing: its clients are about to move, and a proposal that is unanswered
	// then would have an unknown outcome.
	shardCount, isIsolated := len(i.holding), i.routes.IsIsolated()
	for index := range shardCount {
		// Twice the usual budget keeps ahead of the proposals that join the queue meanwhile.
		deadline = min(deadline, i.releaseShard(i.holding[index], 2*proposalsPerPoll/shardCount+1, isIsolated))
	}
	if len(i.holding) > shardCount {
		deadline = i.clock.Now
	}
	i.holding = slices.DeleteFunc(i.holding, func(shard wire.ShardID) bool {
		if i.shards[shard].held.proposals.Len() == 0 {
			i.shards[shard].held = nil
		}
		return i.shards[shard].held == nil
	})
	return deadline
}

func (i *Ingress) releaseShard(shard wire.ShardID, budget int, isIsolated bool) (deadline time.Duration) {
	state, leader, now := &i.shards[shard], i.shards[shard].leader, i.clock.Now
	isUnavailable := leader == nil && now >= state.leaderlessSince+failover.HoldTimeout
	for ; state.held.proposals.Len() > 0; budget-- {
		proposal := state.held.proposals.Get(0)
		canForward := leader != nil && hasCapacity(leader) && i.pending.count < maxPendingCount
		switch {
		case leader == nil && !isUnavailable && !isIsolated:
			return state.leaderlessSince + failover.HoldTimeout
		case leader != nil && !canForward && now < proposal.heldAt+failover.HoldTimeout:
			return now + congestionCheckInterval
		case budget == 0:
			return now
		}
		state.held.proposals.Pop()
		state.held.byteCount -= proposal.countBytes()
		i.statistics.HeldBytes -= proposal.countBytes()
		switch heldFor := now - proposal.heldAt; {
		case isUnavailable:
			i.answer(proposal.sink, proposal.tag, wire.StatusUnavailable, wire.Position{}, nil)
		case !canForward:
			i.answer(proposal.sink, proposal.tag, wire.StatusBusy, wire.Position{}, nil)
		case i.isTooOld(shard, proposal.transitAge+heldFor):
			i.answer(proposal.sink, proposal.tag, wire.StatusTooOld, wire.Position{}, nil)
		default:
			i.correctExpiryStart(&proposal)
			i.forwardCommand(leader, shard, proposal.sink, proposal.tag, wire.AddRetryAge(proposal.command, heldFor))
		}
	}
	return stream.Never
}
