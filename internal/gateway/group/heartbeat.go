package group

import (
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/wire"
)

// A heartbeat carries everything that the coordinator has not confirmed, so none has to be repeated. Only the reports
// and the grants that are in flight are left out (heartbeat_pacing.go), so a loss delays those by two intervals.
const (
	// heartbeatInterval also bounds the acknowledged messages that are repeated after a gateway's death.
	heartbeatInterval = wire.GroupHeartbeatInterval
	// maxPendingHeartbeatCount limits the unanswered ones, which then cover more than any liveness.
	maxPendingHeartbeatCount = 16
	// minHomeOutage is the time without an answer from which a command has wire.GroupFollowsOutage.
	minHomeOutage = 2500 * time.Millisecond
	// shardReportBytes estimates an encoded wire.ShardReport besides its lists.
	shardReportBytes = 50
	// reportPrefetchDistance is the number of reports that take as long as a shard's cache miss.
	reportPrefetchDistance = 4
	// maxCursorAge limits the time between two reports of a shard that has no message for the group.
	maxCursorAge = time.Hour
)

// heartbeatSender is the state of an attachment's commands.
type heartbeatSender struct {
	sequence                   uint64
	pendingCount, failureCount int
	pacing                     pacingState
	// reportSequence is that of the last heartbeat with reports, and grantSequence of the last that asked for grants.
	// Both are in flight while they exceed answeredSequence.
	reportSequence, grantSequence, answeredSequence uint64
	// changedShards have a change that the coordinator has not confirmed.
	changedShards     []*ownedShard
	storedCallVersion uint64
	// storedFrameCount is the last argument of TopicWorker.ConfirmResults.
	storedFrameCount  uint64
	cursorsReportedAt time.Duration
	// outageAt is minHomeOutage after the last answer.
	outageAt time.Duration
	// detachTimeout, unless it is 0, keeps the member after the attachment. keepsShards then leaves it its shards.
	detachTimeout time.Duration
	keepsShards   bool
	// wasLeaving is set once the member has announced its leave.
	wasLeaving bool
	// isHeartbeatDue means that a change must not wait for the next tick.
	isHeartbeatDue, isHeartbeatScheduled bool
	// wasHomeLeaderless is that of the previous tick.
	wasHomeLeaderless, hasRenewed bool
}

// sentHeartbeat is what an answer confirms.
type sentHeartbeat struct {
	operation             wire.GroupOperation
	sequence, callVersion uint64
	resultCount           int
	validUntil            time.Duration
	shards                []reportedShard
	hasRenewed            bool
	requestsGrants        bool
	// frameCount is Member.resultFrameCount if the heartbeat has the effects of all those frames, and otherwise 0.
	frameCount uint64
}

type reportedShard struct {
	*ownedShard
	reportedVersion uint64
}

// requestHeartbeat sends one now, or else after the answer to the one in flight. A closed member does not wait for
// that, since the next join of its worker would overtake its last progress.
func (a *attachment) requestHeartbeat() {
	a.isHeartbeatDue = true
	if !a.isHeartbeatScheduled && (a.pendingCount == 0 || a.member.state == memberClosed) {
		a.scheduleHeartbeat(0)
	}
}

func (a *attachment) scheduleHeartbeat(delay time.Duration) {
	a.isHeartbeatScheduled = true
	a.member.tier.schedule(delay, func() {
		if a.isHeartbeatScheduled = false; a.isHeartbeatDue {
			a.sendInTurn()
		}
	})
}

// StoreProgress precedes a request to move. The worker's next join could otherwise overtake the last acknowledgments.
func (m *Member) StoreProgress() {
	if a, isAttached := m.coordination.(*attachment); isAttached {
		a.sendHeartbeat(true)
	}
}

func (a *attachment) runTick() {
	if a.state == attachmentEnded {
		return
	}
	m, t := a.member, a.member.tier
	t.scheduleAligned(heartbeatInterval, a.runTick)
	a.link.subscribeToNotices()
	m.updateRetentionRules()
	// A cursor also passes other groups' messages. A stale one would cost the next owner a longer scan.
	if t.getTime()-a.cursorsReportedAt >= min(t.config.Routes.GetCluster().Retention/4, maxCursorAge) {
		a.cursorsReportedAt = t.getTime()
		for o := range a.listShards {
			if o.front != o.settledEnd {
				o.markChanged()
			}
		}
	}
	if len(a.declaredCalls) > 0 && t.getTime()-a.joinedAt >= m.request.Timeout {
		m.EndCalls(slices.Clone(a.declaredCalls))
	}
	a.continueWithoutLeader()
	a.sendTickHeartbeat()
}

// continueWithoutLeader keeps the member working while the home shard has no leader, since no shard can move then.
// One tick is no proof, since routes arrive a moment after a link.
func (a *attachment) continueWithoutLeader() {
	t := a.member.tier
	isLeaderless := t.config.Routes.IsKnownLeaderless(a.link.shard)
	if isLeaderless && a.wasHomeLeaderless && a.state == attachmentCurrent {
		a.extendValidity(t.getTime() + min(2*heartbeatInterval, a.computeLiveness()))
	}
	a.wasHomeLeaderless = isLeaderless
}

func (a *attachment) extendValidity(validUntil time.Duration) {
	wasValid := a.isValid()
	if a.validUntil = max(a.validUntil, validUntil); !wasValid {
		a.member.scheduleResume()
	}
}

func (a *attachment) sendHeartbeat(hasReports bool) {
	m, t := a.member, a.member.tier
	switch {
	case a.state == attachmentEnded || a.pendingCount >= maxPendingHeartbeatCount:
		return
	case a.state == attachmentCurrent:
	case a.pendingCount > 0:
		return
	case m.isLeaving() && a.id == 0 && len(a.results) == 0:
		m.remove()
		return
	case !m.isLeaving() || a.id == 0:
		a.id = t.drawID()
	}
	if len(m.lateFailures) > 0 {
		a.returnLateFailures()
	}
	releaseSlots := func() {}
	if hasReports {
		a.isHeartbeatDue, releaseSlots = false, a.acquireSlots()
	}
	command, sent := a.buildHeartbeat(hasReports)
	a.pendingCount++
	encoded := command.Append(make([]byte, 0, (len(command.Shards)+2)*shardReportBytes))
	t.proposeOnce(a.link.shard, encoded, &m.isRemoved, func(answer result) {
		releaseSlots()
		a.handleAnswer(sent, answer)
	})
}

func (a *attachment) buildHeartbeat(hasReports bool) (*wire.GroupCommand, *sentHeartbeat) {
	m := a.member
	a.sequence++
	// Before the releases, a leave would only be answered with the revocation of each shard.
	a.wasLeaving = m.isLeaving() && !a.keepsShards && (hasReports || a.wasLeaving)
	command := &wire.GroupCommand{
		Operation: wire.GroupHeartbeat, GroupID: a.link.id, Worker: a.worker, Attachment: a.id, Sequence: a.sequence,
		Timeout: a.computeLiveness(), KnownRevision: a.knownRevision,
	}
	setFlag := func(flag wire.GroupFlags, isSet bool) {
		if isSet {
			command.Flags |= flag
		}
	}
	setFlag(wire.GroupIsLeaving, a.wasLeaving)
	setFlag(wire.GroupFollowsOutage, m.tier.getTime() >= a.outageAt)
	setFlag(wire.GroupIsPlaceholder, m.request.isPlaceholder)
	setFlag(wire.GroupHasRenewed, a.hasRenewed)
	setFlag(wire.GroupHasDeadLetters, m.hasStoredDeadLetter)
	sent := &sentHeartbeat{sequence: a.sequence, validUntil: m.tier.getTime() + command.Timeout, hasRenewed: a.hasRenewed}
	if hasReports {
		a.reportSequence = a.sequence
	}
	// A closed member has no use for a grant.
	sent.requestsGrants = m.state != memberClosed && (hasReports || a.grantSequence <= a.answeredSequence)
	if sent.requestsGrants {
		a.grantSequence = a.sequence
	} else {
		command.KnownRevision = math.MaxUint64
	}

	// A call must not end before its result, and a shard must not move before its calls are listed.
	isComplete := a.addResults(command, sent)
	if isComplete && a.callVersion > a.storedCallVersion {
		command.Flags |= wire.GroupHasCalls
		command.Calls, sent.callVersion = a.listCalls(), a.callVersion
	}
	isComplete = isComplete && hasReports && a.addShardReports(command, sent)
	// A strand that is handed over reports its progress only after its last delivery.
	if isComplete && len(a.handedOver) == 0 {
		sent.frameCount = m.resultFrameCount
	}
	isFinished := m.state == memberClosed || (m.isLeaving() && m.pendingCount == 0 && len(a.declaredCalls) == 0)
	switch {
	case a.state == attachmentJoining && (!isFinished || len(a.results) > 0):
		command.Operation = wire.GroupJoin
	case !isComplete || !isFinished:
	case a.detachTimeout > 0:
		command.Operation, command.Timeout = wire.GroupDetach, a.detachTimeout
	default:
		command.Operation = wire.GroupLeave
	}
	a.isHeartbeatDue = a.isHeartbeatDue || (m.isLeaving() && (!isComplete || command.Operation == wire.GroupJoin))
	sent.operation = command.Operation
	return command, sent
}

// addResults reports whether all of them fit.
func (a *attachment) addResults(command *wire.GroupCommand, sent *sentHeartbeat) bool {
	count := 0
	for pageBytes := 0; count < len(a.results) && pageBytes < wire.GroupPageBytes; count++ {
		pageBytes += shardReportBytes + a.results[count].CountListBytes()
	}
	command.Results, sent.resultCount = a.results[:count], a.storedResultCount+count
	a.sentResultCount = max(a.sentResultCount, sent.resultCount)
	a.isHeartbeatDue = a.isHeartbeatDue || count < len(a.results)
	return count == len(a.results)
}

// addShardReports reports whether all of them fit. Those that do not come first in the next heartbeat.
func (a *attachment) addShardReports(command *wire.GroupCommand, sent *sentHeartbeat) bool {
	command.Shards = make([]wire.ShardReport, 0, len(a.changedShards))
	sent.shards = make([]reportedShard, 0, len(a.changedShards))
	pageBytes := 0
	for _, o := range a.changedShards[:min(reportPrefetchDistance, len(a.changedShards))] {
		prefetch.Value(o)
	}
	for index, o := range a.changedShards {
		if ahead := index + reportPrefetchDistance; ahead < len(a.changedShards) {
			prefetch.Value(a.changedShards[ahead])
		}
		report := o.buildReport(false)
		pageBytes += shardReportBytes + len(report.Topics) + len(report.Digests)
		if index > 0 && pageBytes > wire.GroupPageBytes {
			omitted := a.changedShards[index:]
			a.isHeartbeatDue = a.isHeartbeatDue || slices.ContainsFunc(omitted, func(o *ownedShard) bool { return o.isReleased })
			a.changedShards = slices.Concat(omitted, a.changedShards[:index])
			return false
		}
		command.Shards, sent.shards = append(command.Shards, report), append(sent.shards, reportedShard{o, o.version})
	}
	return true
}

func (a *attachment) handleAnswer(sent *sentHeartbeat, answer result) {
	m := a.member
	a.pendingCount--
	a.answeredSequence = max(a.answeredSequence, sent.sequence)
	switch {
	case answer.isInconclusive():
		if a.isHeartbeatDue = true; a.pendingCount == 0 && !a.isHeartbeatScheduled {
			a.scheduleHeartbeat(m.tier.computeBackoff(heartbeatInterval, a.failureCount))
			a.failureCount++
		}
		return
	case answer.status == wire.StatusAcknowledged:
		a.failureCount, a.outageAt = 0, m.tier.getTime()+minHomeOutage
		a.handleAcknowledgment(sent, answer)
	case sent.operation == wire.GroupJoin:
		a.handleRejectedJoin(answer)
	case answer.isRefused():
		m.failForRefusal(answer)
		m.remove()
	default:
		a.end()
	}
	if a.isHeartbeatDue && a.state != attachmentEnded {
		a.requestHeartbeat()
	}
}

// handleRejectedJoin leaves the next attempt to the creation or to the next tick.
func (a *attachment) handleRejectedJoin(answer result) {
	m := a.member
	a.id = 0
	switch {
	case m.isLeaving() || m.request.isPlaceholder:
		m.remove()
	case answer.status == wire.StatusUnknown:
		a.link.createGroup(m, answer)
	case answer.status == wire.StatusRateLimit:
		if m.tier.getTime()-a.joinedAt >= fullGroupTimeout {
			m.failForFullGroup()
		}
	case answer.isRefused():
		m.failForRefusal(answer)
	}
}

func (a *attachment) handleAcknowledgment(sent *sentHeartbeat, answer result) {
	m, update := a.member, wire.DecodeGroupUpdateInto(answer.value, a.member.tier.grants)
	m.tier.grants = update.Grants
	defer clear(update.Grants)
	a.link.notifyWorkers(update.ChangedWorkers)
	if sent.operation == wire.GroupDetach || sent.operation == wire.GroupLeave {
		m.remove()
		return
	}
	if a.state == attachmentJoining {
		a.state, a.cursorsReportedAt = attachmentCurrent, m.tier.getTime()
		m.tier.schedule(minInterruptionWait, a.endPreviousCalls)
	}
	if update.Sequence == sent.sequence {
		a.confirmHeartbeat(sent)
	}
	if !sent.requestsGrants {
		a.isHeartbeatDue = a.isHeartbeatDue || (update.Revision > a.knownRevision && m.state < memberClosed)
		update.Revision = a.knownRevision
	}
	a.applyUpdate(&update, wire.Generation(answer.position.Epoch))
	if update.IsRenewalDue {
		a.link.renewGroup(update.HasDeadLetters, func() { a.hasRenewed = true })
	}
}

func (a *attachment) confirmHeartbeat(sent *sentHeartbeat) {
	a.extendValidity(sent.validUntil)
	a.confirmResults(sent.resultCount)
	a.storedCallVersion = max(a.storedCallVersion, sent.callVersion)
	a.hasRenewed = a.hasRenewed && !sent.hasRenewed
	if m := a.member; sent.frameCount > a.storedFrameCount && m.request.TopicWorker != nil && m.state < memberClosed {
		a.storedFrameCount = sent.frameCount
		m.request.TopicWorker.ConfirmResults(sent.frameCount)
	}
	for _, reported := range sent.shards {
		reported.confirmVersion(reported.reportedVersion)
	}
	a.changedShards = slices.DeleteFunc(a.changedShards, func(o *ownedShard) bool {
		if o.storedVersion == o.version {
			o.finalReport = nil
		}
		return o.storedVersion == o.version
	})
}
