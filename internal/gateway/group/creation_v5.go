package group

import (
	"cmp"

	"github.com/hivelane/hivelane/internal/wire"
)

// extraCreationSlotCount lowers the number of new lease records in flight. All shards have about as many records,
// so one group can make each of their hash tables grow, which takes a broker up to 0.4 ms per shard.
const extraCreationSlotCount = 15

// creation gives a new group a lease record on every shard, which fixes where it starts. Several members may
// do so at once: the first write to a shard wins, except that a start can move back until its lease is acquired.
type creation struct {
	member *Member
	// starts has the answer to each shard's read.
	starts []result
	fences []wire.RecordVersion
	// unread has the answers with a lease record that no member has acquired.
	unread       map[wire.ShardID]result
	pendingCount int
	// isIncomplete means that a write has ended in a conflict although its shard has no lease record.
	isIncomplete bool
}

func (m *Member) createLeaseRecords() {
	if m.isInitializing {
		return
	}
	m.isInitializing = true
	read := buildRead(wire.RecordGet, []byte(wire.GroupTombstonesKey))
	m.tier.propose(m.group.shard, read, &m.isRemoved, func(answer result) {
		switch {
		case wire.GroupTombstones(answer.value).Contains(m.membership.id):
			// The group is not new, so the acquisition of each evicted lease reports a gap.
			m.finishCreation()
		case !m.membership.record.startsAtEnd:
			m.readStarts()
		case m.request.IsResumed:
			m.searchDeletion()
		default:
			m.searchLeaseRecords()
		}
	})
}

// A start at the end is only for a group that is known to be new. Without a membership record, the group may also be
// expired, evicted or lost, and would then skip its backlog silently. So the searches below look for proof. If they
// find none, the creation writes no record, and each absent lease starts at the oldest message with a gap notice.

// searchDeletion is for a member that knows of an earlier group. A new one needs an operator to have deleted that.
func (m *Member) searchDeletion() {
	g := m.membership
	// The fence of a generation's start is valid for a key until that is deleted.
	fence := wire.RecordVersion{Epoch: g.version.Epoch}.ConvertToFence()
	read := wire.RecordCommand{Operation: wire.RecordGetOrFence, Key: g.leaseKey, Expected: fence}
	m.tier.propose(g.shard, read.Append(nil), &m.isRemoved, func(answer result) {
		if answer.getVersion() == fence {
			m.finishCreation()
		} else {
			m.searchLeaseRecords()
		}
	})
}

// searchLeaseRecords finds the group new if no member has acquired a lease on any shard, and at least one of the shards
// cannot have lost its lease. One suffices, since a group has a lease on every shard.
func (m *Member) searchLeaseRecords() {
	read := buildRead(wire.RecordGet, m.group.leaseKey)
	if m.tier.config.Routes.GetFinalizedVersion() >= wire.Version6 {
		read = buildRead(wire.RecordGetOrLoss, m.group.leaseKey)
	}
	c, hasAcquiredLease, hasIntactShard := &creation{member: m, pendingCount: m.tier.shardCount}, false, false
	m.tier.visitShards(m.request.Principal, func(shard wire.ShardID) {
		m.tier.propose(shard, read, &m.isRemoved, func(answer result) {
			if answer.status == wire.StatusAcknowledged {
				hasIntactShard = true
				hasAcquiredLease = hasAcquiredLease || (!answer.isAbsent() && !isUnreadLease(answer))
			}
			c.countAnswer(answer, func() {
				if hasIntactShard && !hasAcquiredLease {
					m.readStarts()
				} else {
					m.finishCreation()
				}
			})
		})
	}, nil)
}

// isUnreadLease reports whether the answer to a read is a lease record as a creation has written it.
func isUnreadLease(answer result) bool {
	stored := decodeLease(answer.value)
	return answer.status == wire.StatusAcknowledged && stored.isUnused && stored.revision.IsZero()
}

func (m *Member) finishCreation() {
	m.membership.creatorID = m.id
	m.membership.requestWrite()
}

func (m *Member) readStarts() {
	c := &creation{member: m, starts: make([]result, m.tier.shardCount), pendingCount: m.tier.shardCount}
	c.unread = make(map[wire.ShardID]result)
	c.fences = make([]wire.RecordVersion, m.tier.shardCount)
	pattern := []byte(m.request.Filter)
	read := (&wire.RecordCommand{Operation: wire.RecordGetOrStart, Key: m.group.leaseKey, Filter: pattern}).Append(nil)
	if m.membership.record.startsAtEnd {
		read = wire.FindPastEndCommand{}.Append(nil)
	}
	m.tier.visitShards(m.request.Principal, func(shard wire.ShardID) {
		setStart := func(answer result) {
			c.starts[shard] = answer
			m.readFence(shard, func(fence wire.RecordVersion) {
				c.fences[shard] = fence
				c.countAnswer(answer, c.writeIfListed)
			})
		}
		m.tier.propose(shard, read, &m.isRemoved, func(answer result) {
			if !isUnreadLease(answer) {
				setStart(answer)
				return
			}
			// An interrupted creation may have started it at the end. No record has the prefix alone as its key.
			c.unread[shard] = answer
			readStart := wire.RecordCommand{
				Operation: wire.RecordGetOrStart, Key: []byte(wire.GroupLeasePrefix), Filter: pattern,
			}
			m.tier.propose(shard, readStart.Append(nil), &m.isRemoved, setStart)
		})
	}, nil)
}

func (c *creation) countAnswer(answer result, handleLast func()) {
	if answer.isRefused() {
		c.member.failForRefusal(answer)
		return
	}
	c.pendingCount--
	if c.pendingCount == 0 {
		handleLast()
	}
}

func (c *creation) writeIfListed() {
	c.member.checkListing(func(isListed bool) {
		if isListed {
			c.writeRecords()
		} else {
			c.member.tier.schedule(maxRetryDelay, c.writeIfListed)
		}
	})
}

func (c *creation) finishWrites() {
	if c.isIncomplete {
		c.member.readStarts()
	} else {
		c.member.finishCreation()
	}
}

// writeRecords stores a gap notice for each shard that has lost its first messages, since the cluster
// cannot tell a new group from one whose records have expired or been lost.
func (c *creation) writeRecords() {
	m := c.member
	c.pendingCount = 1
	m.tier.visitShards(m.request.Principal, func(shard wire.ShardID) {
		read := c.starts[shard]
		start, isAbsent := wire.DecodeStart(shard, read.status, read.position, read.value)
		start = m.tier.config.Routes.FindOldestCursor(read.status, start)
		stored, isReplacement := c.unread[shard]
		if !isAbsent || m.isRemoved || isReplacement && decodeLease(stored.value).cursor.Compare(start.GetEnd()) <= 0 {
			return
		}
		record := leaseRecord{progress: progress{cursor: start.GetEnd()}}
		record.isGapPending = read.status == wire.StatusUnknown
		record.gapReceipt, _ = start.GetGapReceipt()
		// Any other start is the cursor of an evicted lease.
		record.isUnused = m.membership.record.startsAtEnd || read.status == wire.StatusUnknown || record.cursor.Offset == 0
		c.pendingCount++
		write := m.buildLeaseSwap(cmp.Or(stored.getVersion(), c.fences[shard]), &record)
		slots := m.tier.pacer.acquireSlots(m.tier.getTime(), extraCreationSlotCount)
		m.proposeWhileListed(shard, write, func(answer result) {
			m.tier.pacer.releaseSlots(slots)
			c.isIncomplete = c.isIncomplete || answer.status == wire.StatusConflict && answer.position.IsZero()
			c.countAnswer(answer, c.finishWrites)
		})
	}, func() { c.countAnswer(result{}, c.finishWrites) })
}
