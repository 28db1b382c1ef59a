package group

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// A gateway delivers for heartbeatTimeout after it sent its last acknowledged heartbeat. The others remove
	// its members no sooner. The time outlasts a failover of the membership record's shard.
	heartbeatTimeout = failover.MaxPause + 2*heartbeatInterval
	// maxMemberCount bounds the membership record, which each heartbeat rewrites, to 15 KB.
	maxMemberCount = 512
)

// membership is one group on this gateway: its view of the membership record, and the local members.
type membership struct {
	tier         *Groups
	id           string
	filter, name string
	// key names the membership record on shard, and leaseKey the lease record on every shard.
	key, leaseKey []byte
	shard         wire.ShardID
	members       []*Member
	// principal is charged for the membership record. It is that of the latest local member.
	principal string

	record  membershipRecord
	version wire.Position
	// assignment has the member ID for each shard, or is nil.
	assignment []uint64
	// heartbeats has, for each member of another gateway, when its heartbeat last changed.
	heartbeats map[uint64]observedHeartbeat
	// answeredAt is the time of the last answer, and validUntil the end of the last heartbeat's validity.
	answeredAt, validUntil time.Duration
	conflictCount          int
	// notices receives a message from each gateway that has changed the members.
	notices egress.Subscriber

	// One read or write is in flight while isBusy.
	isBusy, needsRead, needsWrite, needsNotice bool
	// hasLeaseRecords is set once this gateway has created them or seen record.isInitialized.
	hasLeaseRecords bool
	isClosed        bool
}

type observedHeartbeat struct {
	value     uint32
	changedAt time.Duration
}

func (t *Groups) findOrCreateMembership(filter, name string) *membership {
	id := computeGroupID(filter, name)
	if g := t.memberships[id]; g != nil {
		return g
	}
	g := &membership{tier: t, id: id, filter: filter, name: name, key: []byte("group/members/" + id), leaseKey: []byte("group/lease/" + id)}
	g.shard, g.notices.Sink = wire.FindShard(g.key, t.shardCount), g
	t.memberships[id] = g
	t.schedule(0, g.sendHeartbeat)
	return g
}

func (g *membership) close() {
	g.isClosed = true
	g.tier.config.Egress.RemoveSubscriber(&g.notices)
	delete(g.tier.memberships, g.id)
}

func (g *membership) sendHeartbeat() {
	if g.isClosed {
		return
	}
	if g.notices.CountSubscriptions() == 0 {
		// Only a malformed request fails.
		_ = g.tier.config.Egress.Subscribe(&g.notices, &wire.Subscribe{Start: wire.StartNext, Topic: g.getNoticeTopic()})
	}
	g.requestWrite()
	g.tier.schedule(heartbeatInterval, g.sendHeartbeat)
}

func (g *membership) requestWrite() {
	g.needsWrite = true
	g.tier.schedule(0, g.synchronize)
}

func (g *membership) requestRead() {
	if !g.needsRead {
		g.needsRead = true
		g.tier.schedule(0, g.synchronize)
	}
}

// synchronize starts the requested write or read. A write also reads, by its result or by its conflict.
func (g *membership) synchronize() {
	if g.isBusy || g.isClosed || !g.needsRead && !g.needsWrite {
		return
	}
	isWrite := g.needsWrite
	g.isBusy, g.needsRead, g.needsWrite = true, false, false
	if isWrite {
		g.writeRecord()
		return
	}
	g.tier.propose(g.shard, buildRead(wire.RecordGet, g.key), &g.isClosed, func(answer result) {
		if answer.status == wire.StatusAcknowledged {
			g.adoptRecord(decodeMembership(answer.value), answer.position)
		}
		g.finishRequest()
	})
}

func (g *membership) finishRequest() {
	g.isBusy = false
	g.synchronize()
}

func (g *membership) writeRecord() {
	t, next, sentAt := g.tier, g.buildNextRecord(), g.tier.getTime()
	// A write that ends in a conflict may have been applied by an earlier attempt, so needsNotice stays set.
	g.needsNotice = g.needsNotice || !next.hasSameMembers(&g.record)
	t.propose(g.shard, t.buildSwap(g.key, g.principal, g.version, next.encode()), &g.isClosed, func(answer result) {
		switch answer.status {
		case wire.StatusAcknowledged:
			g.validUntil, g.conflictCount = sentAt+heartbeatTimeout, 0
			g.adoptRecord(next, answer.position)
			g.publishNotice()
			if len(g.members) == 0 && !g.needsWrite {
				g.close()
			}
		case wire.StatusConflict:
			g.adoptRecord(decodeMembership(answer.value), answer.position)
			g.needsWrite = true
			g.conflictCount++
			// The first conflict is with an earlier heartbeat. Later ones are with gateways that write now.
			if g.conflictCount > 1 {
				t.schedule(t.computeBackoff(maxRetryDelay/4, g.conflictCount-2), g.finishRequest)
				return
			}
		default:
			g.refuseJoins(answer)
		}
		g.finishRequest()
	})
}

func (g *membership) refuseJoins(answer result) {
	for _, m := range slices.Clone(g.members) {
		if !m.isAdmitted {
			m.failForRefusal(answer)
		}
	}
	if len(g.members) == 0 {
		g.close()
	}
}

// buildNextRecord applies this gateway's joins, leaves and heartbeats, and removes the members of silent gateways.
func (g *membership) buildNextRecord() membershipRecord {
	self := g.tier.config.Self
	next := membershipRecord{startsAtEnd: g.record.startsAtEnd, isInitialized: g.hasLeaseRecords}
	if g.version.IsZero() && len(g.members) > 0 {
		next.startsAtEnd = g.members[0].request.StartsAtEnd
	}
	for _, entry := range g.record.entries {
		index := slices.IndexFunc(g.members, func(m *Member) bool { return m.id == entry.id })
		switch {
		case index >= 0:
			entry.heartbeat++
			entry.isLeaving = g.members[index].isLeaving()
		case entry.node == self, g.answeredAt-g.heartbeats[entry.id].changedAt > heartbeatTimeout:
			continue
		}
		next.entries = append(next.entries, entry)
	}
	for _, m := range slices.Clone(g.members) {
		if m.isAdmitted {
			continue
		}
		// The worker has given up its earlier connection, whose gateway may be dead.
		next.entries = slices.DeleteFunc(next.entries, func(entry memberEntry) bool { return entry.client == m.request.Client && !entry.isLeaving })
		if len(next.entries) >= maxMemberCount {
			m.fail(Left, wire.StatusRateLimit, fmt.Sprintf("group %q is at its limit of %d members", g.name, maxMemberCount))
		} else {
			next.entries = append(next.entries, memberEntry{id: m.id, client: m.request.Client, node: self})
		}
	}
	return next
}

func (g *membership) adoptRecord(record membershipRecord, version wire.Position) {
	g.observeHeartbeats(record.entries)
	hasChanged := !record.hasSameMembers(&g.record)
	g.record, g.version = record, version
	g.hasLeaseRecords = g.hasLeaseRecords || record.isInitialized
	if hasChanged {
		g.assignment = record.assignShards(g.tier.shardCount)
	}
	for _, m := range slices.Clone(g.members) {
		if hasChanged {
			m.applyMembership()
		}
		m.Resume()
	}
}

func (g *membership) observeHeartbeats(entries []memberEntry) {
	now := g.tier.getTime()
	// While the shard does not answer, the other gateways cannot write either.
	outage := max(now-g.answeredAt-2*heartbeatInterval, 0)
	heartbeats := make(map[uint64]observedHeartbeat, len(entries))
	for _, entry := range entries {
		observed, found := g.heartbeats[entry.id]
		observed.changedAt += outage
		if !found || observed.value != entry.heartbeat {
			observed = observedHeartbeat{value: entry.heartbeat, changedAt: now}
		}
		heartbeats[entry.id] = observed
	}
	g.heartbeats, g.answeredAt = heartbeats, now
}

func (g *membership) getNoticeTopic() []byte { return []byte("$hivelane/group/" + g.id) }

// publishNotice makes the other gateways read the record. If it is lost, their next heartbeat does.
func (g *membership) publishNotice() {
	if !g.needsNotice {
		return
	}
	g.needsNotice = false
	g.publishOnNoticeTopic(nil)
}

func (g *membership) publishOnNoticeTopic(payload []byte) {
	t := g.tier
	content := wire.Content{UnixMicro: t.config.Clock.UnixMicro, Payload: payload}
	notice := wire.PublishCommand{
		Producer: t.drawID(), PublishHeader: wire.PublishHeader{Counter: 1, LowestCounter: 1}, Topic: g.getNoticeTopic(), Content: content.Append(nil),
	}
	isObsolete := new(false)
	t.schedule(heartbeatInterval, func() { *isObsolete = true })
	t.propose(wire.FindShard(notice.Topic, t.shardCount), notice.Append(nil), isObsolete, func(result) {})
}

// ConfirmSubscription implements egress.Sink. A change may have preceded it.
func (g *membership) ConfirmSubscription(*egress.Subscription) { g.requestRead() }

// DeliverMessage implements egress.Sink.
func (g *membership) DeliverMessage(_ *egress.Subscription, _ uint64, content []byte) bool {
	if !g.handleOffer(content) {
		g.requestRead()
	}
	return true
}

// ReportGap implements egress.Sink.
func (g *membership) ReportGap(*egress.Subscription, wire.GapReason) { g.requestRead() }

// FailSubscription implements egress.Sink. The next heartbeat subscribes again.
func (g *membership) FailSubscription(*egress.Subscription, wire.Status, string) {}

// AppendPrincipal implements egress.Sink.
func (g *membership) AppendPrincipal(buffer []byte) []byte { return append(buffer, g.principal...) }
