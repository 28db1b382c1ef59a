package group

import "github.com/hivelane/hivelane/internal/wire"

// extraCreationSlotCount lowers the number of new lease records in flight. All shards have about as many records,
// so one group can make each of their hash tables grow, which takes a broker up to 0.4 ms per shard.
const extraCreationSlotCount = 15

// creation gives a new group a lease record on every shard, which fixes where it starts. Several members may
// do so at once: the first write to a shard wins.
type creation struct {
	member *Member
	// starts has the answer to each shard's read.
	starts       []result
	pendingCount int
}

func (m *Member) createLeaseRecords() {
	if m.isInitializing {
		return
	}
	m.isInitializing = true
	m.tier.propose(m.group.shard, buildRead(wire.RecordGet, []byte(wire.GroupTombstonesKey)), &m.isRemoved, func(answer result) {
		if wire.GroupTombstones(answer.value).Contains(m.group.id) {
			// The group is not new, so the acquisition of each evicted lease reports a gap.
			m.finishCreation()
		} else {
			m.readStarts()
		}
	})
}

func (m *Member) finishCreation() {
	m.group.creatorID = m.id
	m.group.requestWrite()
}

func (m *Member) readStarts() {
	c := &creation{member: m, starts: make([]result, m.tier.shardCount), pendingCount: m.tier.shardCount}
	pattern := m.tier.config.Filters.GetRecordFilter(m.request.Filter)
	read := (&wire.RecordCommand{Operation: wire.RecordGetOrStart, Key: m.group.leaseKey, Filter: pattern}).Append(nil)
	if m.group.record.startsAtEnd {
		read = wire.FindPastEndCommand{}.Append(nil)
	}
	m.tier.visitShards(m.request.Principal, func(shard wire.ShardID) {
		m.tier.propose(shard, read, &m.isRemoved, func(answer result) {
			c.starts[shard] = answer
			c.countAnswer(answer, c.writeRecords)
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

// writeRecords stores one gap notice for all the shards that have lost their first messages, since the cluster
// cannot tell a new group from one whose records have expired or been lost.
func (c *creation) writeRecords() {
	m, hasNotice := c.member, false
	c.pendingCount = 1
	m.tier.visitShards(m.request.Principal, func(shard wire.ShardID) {
		read := c.starts[shard]
		start, isAbsent := wire.DecodeStart(shard, read.status, read.position, read.value)
		if !isAbsent || m.isRemoved {
			return
		}
		record := leaseRecord{cursor: start.GetEnd(), isGapPending: read.status == wire.StatusUnknown && !hasNotice}
		record.gapReceipt, _ = start.GetGapReceipt()
		// Any other start is the cursor of an evicted lease.
		record.isUnused = m.group.record.startsAtEnd || read.status == wire.StatusUnknown || record.cursor.Offset == 0
		hasNotice = hasNotice || record.isGapPending
		c.pendingCount++
		write := m.buildLeaseSwap(wire.RecordVersion{}, &record)
		slots := m.tier.pacer.acquireSlots(m.tier.getTime(), extraCreationSlotCount)
		m.proposeWhileListed(shard, write, func(answer result) {
			m.tier.pacer.releaseSlots(slots)
			c.countAnswer(answer, m.finishCreation)
		})
	}, func() { c.countAnswer(result{}, m.finishCreation) })
}
