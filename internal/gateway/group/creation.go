package group

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// groupCreation reads where a group starts on each shard, and stores all of that with one command. The reads change
// nothing, so a creation can fail at any step, and several gateways can try at once.
//
// A group of peer protocol 5 starts at the cursors of its leases. They are read once it has no members, and the
// home shard accepts the command only if none has joined since. The leases stay until they expire.
type groupCreation struct {
	*operation
	request JoinRequest
	absence wire.GroupAbsence
	command wire.GroupCommand
	// hasLostProgress means that an earlier group may have handled or missed messages of a shard without a lease.
	hasLostProgress bool
}

// createGroup takes the answer to a join of m that has found no group. The members' next joins repeat a failed attempt.
func (g *coordinatorLink) createGroup(m *Member, absence result) {
	if g.isCreating {
		return
	}
	g.isCreating = true
	c := &groupCreation{request: m.request, absence: absence.getAbsence()}
	c.operation = g.tier.startOperation(g.id, func(err error) {
		g.isCreating = false
		switch {
		case err == nil:
			g.wakeAllWorkers()
		case c.refusal.isRefused() && m.state == memberJoining:
			m.failForRefusal(c.refusal)
		}
	})
	c.partition, c.principal = g.findPartition(), m.request.Principal
	c.command = wire.GroupCommand{
		Operation: wire.GroupCreate, GroupID: g.id, Name: g.name, Filter: g.filter, Principal: c.principal,
		Fence: absence.position, Shards: make([]wire.ShardReport, c.partition.CountShards(g.tier.shardCount)),
	}
	if c.absence == wire.GroupWasDeleted && g.tier.config.Routes.GetFinalizedVersion() >= wire.Version7 {
		c.command.Flags, c.command.RedeliveryStart = wire.GroupFollowsDeletion, g.tier.config.Clock.GetMedianUnixMicro()
	}
	c.inspectHistory(func(hasExisted bool) {
		c.command.Version5Membership = c.vacantVersion
		c.readStarts(hasExisted, func() {
			// A member that has left must not create a group that an operator has deleted meanwhile.
			if !slices.ContainsFunc(g.members, func(waiting *Member) bool { return waiting.state == memberJoining }) {
				c.finish(errNoGroup)
				return
			}
			c.propose(c.shard, c.command.Append(nil), func(result) { c.finish(nil) })
		})
	})
}

// inspectHistory passes whether the group is known to have existed, and may refine absence.
func (c *groupCreation) inspectHistory(done func(hasExisted bool)) {
	c.inspectLeaseGroup(func(hasExisted bool) {
		// A later removal can have displaced the tombstone of an unknown group, which matters for a start at the end.
		mayLackTombstone := c.absence == wire.GroupIsUnknown && c.request.StartsAtEnd
		if hasExisted || (c.absence != wire.GroupMayBeLost && !mayLackTombstone) {
			done(hasExisted)
			return
		}
		c.consultWitnesses(func(isNew, hasExisted bool) {
			if isNew {
				c.absence = wire.GroupIsUnknown
			}
			done(hasExisted)
		})
	})
}

// readStarts starts a group at the end only if it is known to be new. An expired, evicted or lost one would otherwise
// skip its backlog silently.
func (c *groupCreation) readStarts(hasExisted bool, done func()) {
	hasExisted = hasExisted || c.absence == wire.GroupWasEvicted
	mayHaveExisted := hasExisted || c.absence == wire.GroupMayBeLost ||
		(c.request.IsResumed && c.absence != wire.GroupWasDeleted)
	c.hasLostProgress = hasExisted || (mayHaveExisted && c.request.StartsAtEnd)
	if mayHaveExisted {
		c.command.Flags |= wire.GroupHasDeadLetters
	}
	c.changeShards(func(shard wire.ShardID, shardDone func()) {
		start := &c.command.Shards[c.partition.GetShardIndex(shard)]
		start.Shard = shard
		if !c.request.StartsAtEnd || mayHaveExisted {
			c.readOldestStart(start, c.leaseKey, shardDone)
			return
		}
		c.propose(shard, wire.FindPastEndCommand{}.Append(nil), func(answer result) {
			start.Cursor = wire.ConvertToShardCursor(answer.position)
			shardDone()
		})
	}, done)
}

// readOldestStart sets start to the lease at key, or else to the oldest stored message. That needs a notice if earlier
// ones are gone, since the cluster cannot tell a new group from one that has expired.
func (c *groupCreation) readOldestStart(start *wire.ShardReport, key []byte, done func()) {
	read := wire.RecordCommand{Operation: wire.RecordGetOrStart, Key: key, Filter: []byte(c.request.Filter)}
	c.propose(start.Shard, read.Append(nil), func(answer result) {
		oldest, isAbsent := c.tier.config.Routes.DecodeOldestCursor(start.Shard, answer.status, answer.position, answer.value)
		if !isAbsent {
			c.convertLease(start, answer, done)
			return
		}
		start.Cursor, start.IsGapPending = oldest.GetEnd(), c.hasLostProgress || answer.status == wire.StatusUnknown
		start.GapReceipt, _ = oldest.GetGapReceipt()
		done()
	})
}
