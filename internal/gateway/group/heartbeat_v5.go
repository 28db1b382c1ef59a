package group

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway shows that its members are alive by renewing a heartbeat record, which expires after leaseHeartbeatTimeout
// of log time. Only that gateway writes the record, so renewals never conflict. The gateways of a group form a ring
// in order of node ID. Each probes the record of its successor, and removes that gateway's members if it is absent.
//
// A gateway whose record has expired creates it again, and delivers only after it has then written the membership
// record. That write changes its entries' write counts, which cancels any removal that an earlier probe has started.
//
// A group uses the records on two shards, so that it outlasts the outage of one. Either lets a gateway deliver, and a
// removal needs the absence of both.
const (
	leaseHeartbeatInterval = 500 * time.Millisecond
	// A gateway delivers for leaseHeartbeatTimeout after it sent its last acknowledged heartbeat. The others remove
	// its members no sooner. The time outlasts a failover of the record's shard.
	leaseHeartbeatTimeout = failover.MaxPause + 2*leaseHeartbeatInterval
	// heartbeatShardCount is the number of shards that have heartbeat records, and so a format. Groups share the
	// records, so that an idle group costs no renewal. With a single shard, its outage would pause every group.
	heartbeatShardCount = 16
	heartbeatsPerGroup  = 2
	// At every heartbeatsPerRead heartbeats, a gateway reads the membership records in case it has missed a notice.
	heartbeatsPerRead = 4
	// recordRenewalInterval keeps the membership record and the name record of a group with members from expiring.
	recordRenewalInterval = time.Hour
)

// heartbeat is this gateway's heartbeat record on one shard, and the groups that rely on it.
type heartbeat struct {
	tier        *Groups
	shard       wire.ShardID
	memberships []*membership
	tickCount   int
	version     wire.RecordVersion
	// firstVersion names the record's current lifetime. It is zero while the record may be absent.
	firstVersion wire.RecordVersion
	// renewedAt is when the last acknowledged renewal was sent, and answeredAt when the last answer arrived.
	renewedAt, answeredAt time.Duration
	// No probe counts before probeAt.
	probeAt           time.Duration
	pendingProbeCount int
	// hasFoundExpiry repeats the probes at once, since the next gateway of a ring may have died too.
	hasFoundExpiry       bool
	isRenewing, isClosed bool
}

// observation is what a gateway knows of the liveness of one entry of a membership record.
type observation struct {
	writeCount uint32
	// wasAbsent says, for each of the group's heartbeats, that the member's gateway had no record at this writeCount.
	wasAbsent [heartbeatsPerGroup]bool
}

func (o observation) hasExpired() bool { return !slices.Contains(o.wasAbsent[:], false) }

func makeHeartbeatKey(node wire.NodeID) []byte {
	return wire.AppendUint64([]byte(wire.GroupHeartbeatPrefix), uint64(node))
}

// listHeartbeatShards repeats the shard of a cluster that has only one.
func (t *Groups) listHeartbeatShards(keys *groupKeys) (shards [heartbeatsPerGroup]wire.ShardID) {
	for index := range shards {
		shards[index] = wire.ShardID((int(keys.shard) + index) % min(heartbeatShardCount, t.shardCount))
	}
	return shards
}

func (t *Groups) attachHeartbeat(g *membership) {
	for index, shard := range t.listHeartbeatShards(&g.groupKeys) {
		if t.heartbeats[shard] == nil {
			t.heartbeats[shard] = &heartbeat{tier: t, shard: shard, answeredAt: t.getTime()}
			t.schedule(0, t.heartbeats[shard].runTick)
		}
		h := t.heartbeats[shard]
		if !slices.Contains(g.heartbeats[:], h) {
			h.memberships = append(h.memberships, g)
		}
		g.heartbeats[index] = h
	}
}

// hasHeartbeatRecord waits up to one tick for a new heartbeat, so that one write of the membership record confirms
// both.
func (g *membership) hasHeartbeatRecord() bool {
	hasRecord := func(h *heartbeat) bool { return !h.firstVersion.IsZero() }
	isStarting := func(h *heartbeat) bool { return !hasRecord(h) && h.tickCount <= 1 }
	return slices.ContainsFunc(g.heartbeats[:], hasRecord) && !slices.ContainsFunc(g.heartbeats[:], isStarting)
}

func (h *heartbeat) runTick() {
	t := h.tier
	h.memberships = slices.DeleteFunc(h.memberships, func(g *membership) bool { return g.isClosed })
	if len(h.memberships) == 0 {
		h.isClosed = true
		t.heartbeats[h.shard] = nil
		return
	}
	t.scheduleAligned(leaseHeartbeatInterval, h.runTick)
	h.tickCount++
	h.renewRecord()
	h.probeSuccessors()
	for _, g := range h.memberships {
		if h != g.heartbeats[0] {
			continue
		}
		g.subscribeToNotices()
		// A membership without members has yet to remove its last entries.
		if len(g.members) == 0 || t.getTime()-g.writtenAt >= recordRenewalInterval {
			g.requestWrite()
		} else if h.tickCount%heartbeatsPerRead == 0 {
			g.requestRead()
		}
	}
}

func (h *heartbeat) renewRecord() {
	if h.isRenewing {
		return
	}
	h.isRenewing = true
	t, sentAt := h.tier, h.tier.getTime()
	// The record has no owner, since a quota must not stop the members that a principal already has.
	command := wire.RecordCommand{
		Operation: wire.RecordSwap, Request: t.drawID(), Expected: h.version, Key: makeHeartbeatKey(t.config.Self),
		TimeToLiveMillis: uint64(leaseHeartbeatTimeout.Milliseconds()),
	}
	t.propose(h.shard, command.Append(nil), &h.isClosed, func(answer result) { h.handleRenewal(sentAt, answer) })
}

func (h *heartbeat) handleRenewal(sentAt time.Duration, answer result) {
	now := h.tier.getTime()
	h.isRenewing = false
	h.version = answer.getVersion()
	if silence := now - h.answeredAt; silence > 2*leaseHeartbeatInterval {
		// The shard may not have answered the other gateways either.
		h.probeAt = now + min(silence-leaseHeartbeatInterval, leaseHeartbeatTimeout)
	}
	h.answeredAt = now
	switch answer.status {
	case wire.StatusAcknowledged:
		h.renewedAt = sentAt
		if h.firstVersion.IsZero() {
			h.firstVersion = answer.getVersion()
		}
		for _, g := range h.memberships {
			g.extendValidity()
		}
	case wire.StatusConflict:
		h.firstVersion = wire.RecordVersion{}
		h.renewRecord()
	default:
		h.firstVersion = wire.RecordVersion{}
		for _, g := range h.memberships {
			for _, m := range slices.Clone(g.members) {
				m.failForRefusal(answer)
			}
		}
	}
}

// extendValidity follows an acknowledged renewal or write.
func (g *membership) extendValidity() {
	hadExpired := g.validUntil <= g.tier.getTime()
	for index, h := range g.heartbeats {
		switch {
		case h.firstVersion.IsZero():
		case h.firstVersion != g.confirmedHeartbeats[index]:
			g.requestWrite()
		default:
			g.validUntil = max(g.validUntil, h.renewedAt+leaseHeartbeatTimeout)
		}
	}
	if hadExpired {
		for _, m := range slices.Clone(g.members) {
			m.Resume()
		}
	}
}

// findSuccessor returns the next gateway of the ring whose record on the shard of h is not known to have expired, or
// this one.
func (g *membership) findSuccessor(h *heartbeat) wire.NodeID {
	self, index := g.tier.config.Self, slices.Index(g.heartbeats[:], h)
	successor := self
	for _, entry := range g.record.entries {
		// The unsigned distances wrap around, so that self is the furthest.
		if entry.node-self-1 < successor-self-1 && !g.observations[entry.id].wasAbsent[index] {
			successor = entry.node
		}
	}
	return successor
}

// probedGroup has the entries that a membership record had before a probe was sent.
type probedGroup struct {
	*membership
	entries []memberEntry
}

// probeSuccessors reads the heartbeat record of each gateway that follows this one in some group's ring.
func (h *heartbeat) probeSuccessors() {
	t := h.tier
	if h.pendingProbeCount > 0 || !h.canJudgeOthers() {
		return
	}
	h.hasFoundExpiry = false
	bySuccessor := make(map[wire.NodeID][]probedGroup)
	for _, g := range h.memberships {
		if successor := g.findSuccessor(h); successor != t.config.Self {
			bySuccessor[successor] = append(bySuccessor[successor], probedGroup{g, g.record.entries})
		}
	}
	h.pendingProbeCount = len(bySuccessor)
	for _, successor := range slices.Sorted(maps.Keys(bySuccessor)) {
		t.propose(h.shard, buildRead(wire.RecordGet, makeHeartbeatKey(successor)), &h.isClosed, func(answer result) {
			h.pendingProbeCount--
			if answer.isAbsent() && h.canJudgeOthers() {
				h.expireGateway(successor, bySuccessor[successor])
			}
			if h.hasFoundExpiry {
				h.probeSuccessors()
			}
		})
	}
}

// canJudgeOthers reports whether the shard has answered this gateway for long enough to have answered the others too.
func (h *heartbeat) canJudgeOthers() bool {
	now := h.tier.getTime()
	return now >= h.probeAt && now-h.answeredAt <= 2*leaseHeartbeatInterval
}

func (h *heartbeat) expireGateway(node wire.NodeID, groups []probedGroup) {
	for _, g := range groups {
		for _, entry := range g.entries {
			if entry.node == node && g.expireEntry(entry, h) {
				h.hasFoundExpiry = true
			}
		}
	}
}

// expireEntry reports whether it has recorded that a member's gateway had no record on the shard of h after it had
// written probed. The last such absence starts the member's removal.
func (g *membership) expireEntry(probed memberEntry, h *heartbeat) bool {
	observed, found := g.observations[probed.id]
	if !found || observed.writeCount != probed.writeCount {
		return false
	}
	for index, candidate := range g.heartbeats {
		observed.wasAbsent[index] = observed.wasAbsent[index] || candidate == h
	}
	g.observations[probed.id] = observed
	if observed.hasExpired() {
		g.requestWrite()
	}
	return true
}

func (g *membership) observeEntries(entries []memberEntry) {
	observations := make(map[uint64]observation, len(entries))
	for _, entry := range entries {
		observed, found := g.observations[entry.id]
		if !found || observed.writeCount != entry.writeCount {
			observed = observation{writeCount: entry.writeCount}
		}
		observations[entry.id] = observed
	}
	g.observations = observations
}
