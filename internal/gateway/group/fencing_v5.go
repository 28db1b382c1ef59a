package group

import "github.com/hivelane/hivelane/internal/wire"

// The shard refuses a write whose expected version is out of date, which fences every change of an existing record.
// A write that creates a record has no version to compare, and would undo the deletion of its group. A deletion
// first removes all members, so such a write is sent only while the gateway knows that its members are listed.
// Nothing limits its time in transit, so it also has a fence (wire.RecordVersion.IsFence) from before that knowledge.

// readFence passes the expected version for the creation of a lease record. The caller then calls checkListing.
func (m *Member) readFence(shard wire.ShardID, done func(fence wire.RecordVersion)) {
	// No record has the prefix alone as its key.
	read := buildRead(wire.RecordGetOrFence, []byte(wire.GroupLeasePrefix))
	m.tier.propose(shard, read, &m.isRemoved, func(answer result) { done(answer.getVersion()) })
}

// wasRecreatedSince reports whether a record's absence can be due to a loss of its shard rather than to a deletion.
func (t *Groups) wasRecreatedSince(shard wire.ShardID, version wire.RecordVersion) bool {
	return t.config.Routes.GetRoute(shard).Generation > version.GetGeneration()
}

// isKnownToExist reports whether the group has a membership record that no operator can have deleted yet.
func (g *membership) isKnownToExist() bool {
	return !g.version.IsZero() && g.tier.getTime() < max(g.validUntil, g.writtenAt+leaseHeartbeatTimeout)
}

// checkListing reads the membership record, since this gateway may have missed that the member was replaced.
func (m *Member) checkListing(done func(isListed bool)) {
	g := m.membership
	m.tier.propose(g.shard, buildRead(wire.RecordGet, g.key), &m.isRemoved, func(answer result) {
		record := decodeMembership(answer.value)
		isListed := record.hasMember(m.id)
		if !isListed {
			g.requestRead()
		}
		done(isListed)
	})
}
