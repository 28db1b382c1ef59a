package group

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway shows that its members are alive by renewing a heartbeat record, which expires after heartbeatTimeout
// of log time. Only that gateway writes the record, so renewals never conflict. The gateways of a group form a ring
// in order of node ID. Each probes the record of its successor, and removes that gateway's members if it is absent.
//
// A gateway whose record has expired creates it again, and delivers only after it has then written the membership
// record. That write changes its entries' write counts, which cancels any removal that an earlier probe has started.
//
// Before wire.VersionGroupHeartbeats, gateways of the previous release keep no heartbeat record and watch the write
// counts. So each heartbeat also writes the membership record, and a removal also needs an unchanged write count.
const (
	heartbeatInterval = 500 * time.Millisecond
	// A gateway delivers for heartbeatTimeout after it sent its last acknowledged heartbeat. The others remove
	// its members no sooner. The time outlasts a failover of the membership record's shard.
	heartbeatTimeout = failover.MaxPause + 2*heartbeatInterval
	// A gateway probes its successor at every heartbeatsPerProbe heartbeats, and at each once that has stopped
	// renewing. At every heartbeatsPerRead, it reads the membership record in case it has missed a notice.
	heartbeatsPerProbe = 2
	heartbeatsPerRead  = 4
	// recordRenewalInterval keeps the membership record and the name record of a group with members from expiring.
	recordRenewalInterval = time.Hour
)

type heartbeatState uint8

const (
	// heartbeatAbsent means that the record may not exist.
	heartbeatAbsent heartbeatState = iota
	// heartbeatCreated means that another gateway may have found the record absent before it was created.
	heartbeatCreated
	// heartbeatConfirmed means that the record has existed since before a write of the membership record.
	heartbeatConfirmed
)

// heartbeat is this gateway's heartbeat in one group, and what it knows of the other gateways' heartbeats.
type heartbeat struct {
	state   heartbeatState
	version wire.Position
	count   int
	// renewedAt is when the last acknowledged renewal was sent, and answeredAt when its answer arrived.
	renewedAt, answeredAt time.Duration
	// No probe starts before probeAt.
	probeAt               time.Duration
	isRenewing, isProbing bool
	// probedVersion is the answer to the last probe. isSuccessorSilent means that the one before had the same,
	// or found a dead gateway, with which this successor may have died.
	probedVersion     wire.Position
	isSuccessorSilent bool
	// observations has each entry of the membership record, by member ID.
	observations map[uint64]observation
}

type observation struct {
	writeCount uint32
	changedAt  time.Duration
	// hasExpired means that the heartbeat record of the member's gateway was absent at this writeCount.
	hasExpired bool
}

func (t *Groups) usesOnlyHeartbeatRecords() bool {
	return t.config.Routes.GetFinalizedVersion() >= wire.VersionGroupHeartbeats
}

func (g *membership) runHeartbeat() {
	if g.isClosed {
		return
	}
	t := g.tier
	t.scheduleAligned(heartbeatInterval, g.runHeartbeat)
	g.subscribeToNotices()
	g.renewHeartbeat()
	g.heartbeat.count++
	if g.heartbeat.count%heartbeatsPerProbe == 0 || g.heartbeat.isSuccessorSilent {
		g.probeSuccessor()
	}
	if !t.usesOnlyHeartbeatRecords() || t.getTime()-g.writtenAt >= recordRenewalInterval {
		g.requestWrite()
	} else if g.heartbeat.count%heartbeatsPerRead == 0 {
		g.requestRead()
	}
}

func (g *membership) renewHeartbeat() {
	t, h := g.tier, &g.heartbeat
	if h.isRenewing {
		return
	}
	h.isRenewing = true
	// The record has no owner, since a quota must not stop the members that a principal already has.
	command := wire.RecordCommand{
		Operation: wire.RecordSwap, Request: t.drawID(), Expected: h.version, Key: g.makeHeartbeatKey(t.config.Self),
		TimeToLiveMillis: uint64(heartbeatTimeout.Milliseconds()),
	}
	sentAt := t.getTime()
	t.propose(g.shard, command.Append(nil), &g.isClosed, func(answer result) { g.handleRenewal(sentAt, answer) })
}

func (g *membership) handleRenewal(sentAt time.Duration, answer result) {
	h, now := &g.heartbeat, g.tier.getTime()
	h.isRenewing = false
	h.version = answer.position
	if silence := now - h.answeredAt; silence > 2*heartbeatInterval {
		// The shard may not have answered the other gateways either.
		h.probeAt = now + min(silence-heartbeatInterval, heartbeatTimeout)
	}
	h.answeredAt = now
	switch answer.status {
	case wire.StatusAcknowledged:
		h.renewedAt = sentAt
		if h.state == heartbeatConfirmed {
			g.extendValidity()
			return
		}
		h.state = heartbeatCreated
		g.requestWrite()
	case wire.StatusConflict:
		h.state = heartbeatAbsent
		g.write.confirmsHeartbeat = false
		g.renewHeartbeat()
	default:
		for _, m := range slices.Clone(g.members) {
			m.failForRefusal(answer)
		}
	}
}

// extendValidity follows an acknowledged renewal or write in heartbeatConfirmed.
func (g *membership) extendValidity() {
	hadExpired := g.validUntil <= g.tier.getTime()
	g.validUntil = g.heartbeat.renewedAt + heartbeatTimeout
	if !g.tier.usesOnlyHeartbeatRecords() {
		g.validUntil = min(g.validUntil, g.writtenAt+heartbeatTimeout)
	}
	if hadExpired {
		for _, m := range slices.Clone(g.members) {
			m.Resume()
		}
	}
}

// findSuccessor returns the next gateway of the ring whose heartbeat is not known to have expired, or this one.
func (g *membership) findSuccessor() wire.NodeID {
	self := g.tier.config.Self
	successor := self
	for _, entry := range g.record.entries {
		// The unsigned distances wrap around, so that self is the furthest.
		if entry.node-self-1 < successor-self-1 && !g.heartbeat.observations[entry.id].hasExpired {
			successor = entry.node
		}
	}
	return successor
}

func (g *membership) probeSuccessor() {
	t, h := g.tier, &g.heartbeat
	successor, probedEntries := g.findSuccessor(), g.record.entries
	if h.isProbing || successor == t.config.Self || !h.canJudgeOthers(t.getTime()) {
		return
	}
	h.isProbing = true
	t.propose(g.shard, buildRead(wire.RecordGet, g.makeHeartbeatKey(successor)), &g.isClosed, func(answer result) {
		h.isProbing = false
		h.isSuccessorSilent = answer.position == h.probedVersion || h.probedVersion.IsZero()
		h.probedVersion = answer.position
		if !answer.isAbsent() || !h.canJudgeOthers(t.getTime()) {
			return
		}
		for _, entry := range probedEntries {
			if entry.node == successor {
				g.expireEntry(entry)
			}
		}
	})
}

// canJudgeOthers reports whether the shard has answered this gateway for long enough to have answered the others too.
func (h *heartbeat) canJudgeOthers(now time.Duration) bool {
	return now >= h.probeAt && now-h.answeredAt <= 2*heartbeatInterval
}

// expireEntry starts the removal of a member whose gateway had no heartbeat record after it had written probed.
func (g *membership) expireEntry(probed memberEntry) {
	t := g.tier
	observed, found := g.heartbeat.observations[probed.id]
	if !found || observed.writeCount != probed.writeCount {
		return
	}
	if !t.usesOnlyHeartbeatRecords() && t.getTime()-observed.changedAt <= heartbeatTimeout {
		return
	}
	observed.hasExpired = true
	g.heartbeat.observations[probed.id] = observed
	g.requestWrite()
	// The next gateway of the ring may have died with this one.
	t.schedule(0, g.probeSuccessor)
}

func (h *heartbeat) observeEntries(now time.Duration, entries []memberEntry) {
	observations := make(map[uint64]observation, len(entries))
	for _, entry := range entries {
		observed, found := h.observations[entry.id]
		if !found || observed.writeCount != entry.writeCount {
			observed = observation{writeCount: entry.writeCount, changedAt: now}
		}
		observations[entry.id] = observed
	}
	h.observations = observations
}
