package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/wire"
)

// readPausePerEntry spaces a gateway's reads of the membership record by its size: 100 ms at maxMemberCount. Each
// change makes every gateway read, so without a pause the bytes of a deploy would grow with the cube of the members.
const readPausePerEntry = 200 * time.Microsecond

// membership is one group on this gateway: its view of the membership record, and the local members.
type membership struct {
	localGroup

	record  membershipRecord
	version wire.RecordVersion
	// assignment has the member ID for each shard, or is nil.
	assignment []uint64
	// observations has each entry of record, by member ID.
	observations map[uint64]observation
	heartbeats   [heartbeatsPerGroup]*heartbeat
	// confirmedHeartbeats has each heartbeat's firstVersion when the last acknowledged write was sent.
	confirmedHeartbeats [heartbeatsPerGroup]wire.RecordVersion
	// validUntil is the time up to which no other gateway can have removed the members for a missing heartbeat.
	validUntil time.Duration
	// readAt is when the last read was sent, and writtenAt the last acknowledged write.
	readAt, writtenAt time.Duration
	// nameRenewalAt is the time from which a write also stores the name record.
	nameRenewalAt time.Duration
	// conflictCount counts the writes that ended in a conflict since the last acknowledged one.
	conflictCount int
	// creatorID is the last local member that has created all lease records, or 0.
	creatorID uint64
	notices   egress.Subscriber
	// joinDeadlines has the end of fullGroupTimeout for each member that waits, by member ID.
	joinDeadlines map[uint64]time.Duration
	joinRetryAt   time.Duration

	// One read, write or backoff is under way while isBusy.
	isBusy, needsRead, needsWrite, needsNotice bool
	// hasLostRecord is set from the loss of an initialized record with its shard until its replacement is initialized.
	hasLostRecord bool
	isClosed      bool
}

func (t *Groups) findOrCreateMembership(filter, name string) *membership {
	id := ComputeID(filter, name)
	if g := t.memberships[id]; g != nil {
		return g
	}
	g := &membership{localGroup: localGroup{tier: t, groupKeys: t.makeGroupKeys(id), filter: filter, name: name}}
	g.notices.Sink = g
	t.memberships[id] = g
	t.attachHeartbeat(g)
	t.schedule(0, g.subscribeToNotices)
	return g
}

func (g *membership) close() {
	g.isClosed = true
	g.tier.config.Egress.RemoveSubscriber(&g.notices)
	delete(g.tier.memberships, g.id)
}

func (g *membership) requestWrite() {
	g.needsWrite = true
	g.tier.schedule(0, g.synchronize)
}

func (g *membership) requestRead() {
	if !g.needsRead {
		g.needsRead = true
		g.tier.schedule(g.getReadDelay(), g.synchronize)
	}
}

func (g *membership) getReadDelay() time.Duration {
	return max(g.readAt+time.Duration(len(g.record.entries))*readPausePerEntry-g.tier.getTime(), 0)
}

// synchronize starts the requested write or read. A write also reads, by its result or by its conflict.
func (g *membership) synchronize() {
	// The other gateways would at once remove an entry that has no heartbeat record.
	canWrite := g.hasHeartbeatRecord() || len(g.members) == 0
	switch {
	case g.isBusy || g.isClosed:
	case g.needsWrite && canWrite:
		g.writeRecord()
	case g.needsRead && g.getReadDelay() > 0:
		g.tier.schedule(g.getReadDelay(), g.synchronize)
	case g.needsRead:
		g.readRecord()
	}
}

func (g *membership) finishRequest() {
	g.isBusy = false
	g.synchronize()
}

func (g *membership) readRecord() {
	g.isBusy = true
	g.needsRead = false
	g.readAt = g.tier.getTime()
	g.tier.propose(g.shard, buildRead(wire.RecordGet, g.key), &g.isClosed, func(answer result) {
		if answer.status == wire.StatusAcknowledged && answer.getVersion() != g.version {
			g.adoptRecord(decodeMembership(answer.value), answer.getVersion())
		}
		g.finishRequest()
	})
}

func (g *membership) writeRecord() {
	g.isBusy = true
	g.needsRead, g.needsWrite = false, false
	var heartbeatVersions [heartbeatsPerGroup]wire.RecordVersion
	for index, h := range g.heartbeats {
		heartbeatVersions[index] = h.firstVersion
	}
	t, next, sentAt := g.tier, g.buildNextRecord(), g.tier.getTime()
	if g.version.IsZero() && len(next.entries) == 0 && !g.hasLostRecord {
		// Only a join creates a group. The members that remain belong to a deleted one.
		g.isBusy = false
		if len(g.members) == 0 {
			g.close()
		}
		return
	}
	// A write that ends in a conflict may have been applied by an earlier attempt, so needsNotice stays set.
	g.needsNotice = g.needsNotice || !next.hasSameMembers(&g.record)
	t.propose(g.shard, t.buildSwap(g.key, g.principal, g.version, next.encode()), &g.isClosed, func(answer result) {
		switch answer.status {
		case wire.StatusAcknowledged:
			g.writtenAt = sentAt
			g.confirmedHeartbeats = heartbeatVersions
			g.completeWrite(next, answer.getVersion())
		case wire.StatusConflict:
			g.adoptRecord(decodeMembership(answer.value), answer.getVersion())
			g.needsWrite = true
			g.conflictCount++
			// The first conflict is with an earlier write. Later ones are with gateways that write now, so the
			// version is out of date after the backoff.
			if g.conflictCount > 1 {
				t.schedule(t.computeBackoff(leaseHeartbeatInterval, g.conflictCount-2), g.readRecord)
				return
			}
		default:
			g.refuseJoins(answer)
		}
		g.finishRequest()
	})
}

func (g *membership) completeWrite(written membershipRecord, version wire.RecordVersion) {
	g.conflictCount = 0
	g.adoptRecord(written, version)
	if len(g.members) > 0 {
		g.extendValidity()
	}
	g.publishNotice()
	g.renewName()
	if len(g.members) == 0 && !g.needsWrite {
		g.close()
	}
}

// renewName stores the record by which operators find the group. It outlives the group's other records.
func (g *membership) renewName() {
	t := g.tier
	if t.getTime() < g.nameRenewalAt {
		return
	}
	g.nameRenewalAt = t.getTime() + recordRenewalInterval/2
	command := wire.RecordCommand{
		Operation: wire.RecordPut, Key: g.nameKey,
		TimeToLiveMillis: uint64((wire.GroupRecordLifetime + recordRenewalInterval).Milliseconds()),
		Value:            (&wire.ConsumerName{Name: g.name, Filter: g.filter}).Append(nil),
	}
	setOwner(&command, g.principal)
	command.Expected = g.version.ConvertToFence()
	done := func(answer result) {
		if answer.status != wire.StatusAcknowledged {
			g.nameRenewalAt = 0
		}
		if answer.status == wire.StatusConflict {
			// The next write gives a new fence if the group still exists.
			g.requestWrite()
		}
	}
	(&proposal{tier: t, shard: g.shard, command: command.Append(nil), isAbandoned: &g.isClosed, canSend: g.isKnownToExist, done: done}).send()
}

func (g *membership) refuseJoins(answer result) {
	for _, m := range slices.Clone(g.members) {
		if !m.isAdmitted {
			m.failForRefusal(answer)
		}
	}
	// Other groups may keep the heartbeat alive, so no other gateway would remove an entry of this one.
	hasEntry := slices.ContainsFunc(g.record.entries, func(entry memberEntry) bool { return entry.node == g.tier.config.Self })
	if len(g.members) == 0 && !hasEntry {
		g.close()
	}
}

// buildNextRecord applies this gateway's joins and leaves, and removes the members whose heartbeat has expired.
func (g *membership) buildNextRecord() membershipRecord {
	self := g.tier.config.Self
	next := membershipRecord{startsAtEnd: g.record.startsAtEnd}
	// A record without the creator may be that of a later group, whose lease records are still being created.
	next.isInitialized = g.record.isInitialized || g.hasLostRecord || g.record.hasMember(g.creatorID)
	if g.version.IsZero() && len(g.members) > 0 {
		next.startsAtEnd = g.members[0].request.StartsAtEnd
	}
	for _, entry := range g.record.entries {
		index := slices.IndexFunc(g.members, func(m *Member) bool { return m.id == entry.id })
		switch {
		case index >= 0:
			entry.writeCount++
			entry.isLeaving = g.members[index].isLeaving()
		case entry.node == self, g.observations[entry.id].hasExpired():
			continue
		}
		next.entries = append(next.entries, entry)
	}
	var waiting []*Member
	for _, m := range g.members {
		if m.isAdmitted {
			continue
		}
		// The worker has given up its earlier connection, whose gateway may be dead.
		next.entries = slices.DeleteFunc(next.entries, func(entry memberEntry) bool { return entry.client == m.request.Client && !entry.isLeaving })
		if len(next.entries) >= maxMemberCount {
			waiting = append(waiting, m)
		} else {
			// An interrupted creation has confirmed no start, so it must not make this member skip the stored messages.
			next.startsAtEnd = next.startsAtEnd && (next.isInitialized || m.request.StartsAtEnd)
			next.entries = append(next.entries, memberEntry{id: m.id, client: m.request.Client, node: self})
		}
	}
	g.deferJoins(waiting)
	return next
}

// deferJoins takes all members for which the record has no space.
func (g *membership) deferJoins(waiting []*Member) {
	now, deadlines := g.tier.getTime(), make(map[uint64]time.Duration)
	for _, m := range waiting {
		if deadline := cmp.Or(g.joinDeadlines[m.id], now+fullGroupTimeout); now < deadline {
			deadlines[m.id] = deadline
		} else {
			m.failForFullGroup()
		}
	}
	g.joinDeadlines = deadlines
	if len(deadlines) > 0 && now >= g.joinRetryAt {
		g.joinRetryAt = now + fullGroupRetryDelay
		g.tier.schedule(fullGroupRetryDelay, g.requestWrite)
	}
}

func (g *membership) adoptRecord(record membershipRecord, version wire.RecordVersion) {
	g.observeEntries(record.entries)
	hasChanged := !record.hasSameMembers(&g.record)
	g.hasLostRecord = !record.isInitialized && (g.hasLostRecord || g.record.isInitialized && g.tier.wasRecreatedSince(g.shard, g.version))
	if version.IsZero() {
		g.nameRenewalAt = 0
	}
	g.record, g.version = record, version
	if !hasChanged {
		return
	}
	g.assignment = record.assignShards(g.tier.shardCount)
	for _, m := range slices.Clone(g.members) {
		m.applyMembership()
		m.Resume()
	}
}
