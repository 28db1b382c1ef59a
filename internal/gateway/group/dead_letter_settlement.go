package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A redelivered dead letter stays on its shard until the group has acknowledged its copy, and the gateway that gets the
// acknowledgment then settles it. If that gateway dies first, the dead letter stays for an operator.

const (
	// maxSettlementBytes limits the digests of one command, and so the pause of its shard.
	maxSettlementBytes = 256 * wire.MessageDigestBytes
	// maxUnsettledBytes limits a settler. Beyond it digests are dropped, so their dead letters stay.
	maxUnsettledBytes = 1 << 20
	// settlementTimeout ends the attempts for a shard that does not answer.
	settlementTimeout = 2 * time.Minute
)

// settler has the digests that one group's members on this gateway have acknowledged, by shard. A shard has an entry
// while its command is in flight.
type settler struct {
	unsettled      map[wire.ShardID][]byte
	unsettledBytes int
}

// settleRedelivery follows the acknowledgment of a message of s.
func (s *strand) settleRedelivery(digest uint64) {
	if s.hasRedelivery {
		s.member.group.settleDeadLetters(s.shard, wire.AppendUint64(nil, digest))
	}
}

// settleDeadLetters copies digests, which may also have those of other messages. It outlasts the group's members.
func (g *localGroup) settleDeadLetters(shard wire.ShardID, digests []byte) {
	if g.tier.config.Routes.GetFinalizedVersion() < wire.Version7 || g.unsettledBytes+len(digests) > maxUnsettledBytes {
		return
	}
	if g.unsettled == nil {
		g.unsettled = make(map[wire.ShardID][]byte)
	}
	waiting, isSettling := g.unsettled[shard]
	g.unsettled[shard] = append(waiting, digests...)
	g.unsettledBytes += len(digests)
	if !isSettling {
		g.tier.schedule(0, func() { g.proposeSettlement(shard) })
	}
}

func (g *localGroup) proposeSettlement(shard wire.ShardID) {
	waiting := g.unsettled[shard]
	if len(waiting) == 0 {
		delete(g.unsettled, shard)
		return
	}
	batchBytes := min(len(waiting), maxSettlementBytes)
	command := wire.DeadLetterCommand{Operation: wire.DeadLetterSettle, GroupID: g.id, Digests: waiting[:batchBytes]}
	g.unsettled[shard] = waiting[batchBytes:]
	g.unsettledBytes -= batchBytes
	t, isAbandoned, deadline := g.tier, new(false), g.tier.getTime()+settlementTimeout
	p := &proposal{tier: t, shard: shard, command: command.Append(nil), isAbandoned: isAbandoned}
	p.done = func(result) { g.proposeSettlement(shard) }
	p.canSend = func() bool {
		if *isAbandoned = t.getTime() >= deadline; *isAbandoned {
			g.unsettledBytes -= len(g.unsettled[shard])
			delete(g.unsettled, shard)
		}
		return !*isAbandoned
	}
	p.send()
}
