package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A member is replaced after workerLiveness without a sign of life. Unless it is a TopicWorker, those are its
	// gateway's.
	workerLiveness = wire.GroupWorkerLiveness
	// gatewayLiveness leaves any other native worker the time to announce its calls through another gateway.
	gatewayLiveness = 3 * time.Second
)

// attachmentState only increases.
type attachmentState uint8

const (
	// attachmentJoining has at most one command in flight, each with a new ID. A repeated join could otherwise follow
	// the member's timeout, and add it again without the shards that the attachment believes to own.
	attachmentJoining attachmentState = iota
	// attachmentCurrent lasts until the coordinator has answered its last command, or has rejected one.
	attachmentCurrent
	attachmentEnded
)

// attachment is the coordination of a member by its group's coordinator.
type attachment struct {
	member *Member
	link   *coordinatorLink
	state  attachmentState
	// worker and id are those of a wire.GroupCommand. id is 0 while the coordinator cannot know of the attachment.
	worker, id uint64
	joinedAt   time.Duration
	// validUntil is the time up to which the coordinator cannot have removed the member.
	validUntil time.Duration
	// knownRevision, otherMemberCount, hasMoreGrants and hasDeadLetters are from the latest wire.GroupUpdate.
	knownRevision                 uint64
	otherMemberCount              int
	hasMoreGrants, hasDeadLetters bool

	// shards is indexed by shard. It keeps a released one, to recognize a grant that preceded the release.
	shards     []*ownedShard
	ownedCount int
	// recentLetterCount is the sum over their recentDeadLetters.
	recentLetterCount int
	// strands has those of the owned shards with isIndexed.
	strands map[wire.GroupCall]*strand
	// dueStarts activate the strands that have no delay left.
	dueStarts []func()
	// assignmentChange waits for sendAssignmentChange.
	assignmentChange      wire.GroupAssignment
	isStallCheckScheduled bool
	outlastingCalls
	heartbeatSender
}

func (m *Member) attachToCoordinator() {
	t, link := m.tier, m.tier.findOrCreateLink(m.request.Filter, m.request.Name)
	a := &attachment{
		member: m, link: link, worker: m.request.Client, joinedAt: t.getTime(),
		shards: make([]*ownedShard, t.shardCount), strands: make(map[wire.GroupCall]*strand),
	}
	// A connection that subscribes again must not replace its own member, which still waits for acknowledgments.
	if previous := link.findAttachment(a.worker); previous != nil && previous.member.state == memberDraining {
		a.worker = t.drawID()
	}
	m.coordination, m.group = a, &link.localGroup
	link.members, link.principal = append(link.members, m), m.request.Principal
	if !m.request.FollowsIsolation {
		a.outageAt = t.getTime() + minHomeOutage
	}
	a.declareCalls()
	a.requestHeartbeat()
	t.scheduleAligned(heartbeatInterval, a.runTick)
}

// computeLiveness returns how much longer the member is to last without a further sign of life.
func (a *attachment) computeLiveness() time.Duration {
	if m := a.member; m.request.TopicWorker != nil && m.state < memberClosed {
		return max(workerLiveness-m.request.TopicWorker.MeasureSilence(), 0)
	}
	return a.member.getFullLiveness()
}

// getFullLiveness returns how long the member lasts after a sign of life.
func (m *Member) getFullLiveness() time.Duration {
	if m.request.TopicWorker == nil && m.CanAnnounceCalls() {
		return gatewayLiveness
	}
	return workerLiveness
}

func (a *attachment) isValid() bool          { return a.member.tier.getTime() < a.validUntil }
func (a *attachment) isListed() bool         { return a.state == attachmentCurrent && a.isValid() }
func (a *attachment) countOtherMembers() int { return a.otherMemberCount }
func (a *attachment) countShards() int       { return a.ownedCount }
func (a *attachment) mayFindGap() bool       { return a.hasMoreGrants || a.member.waitingRereads.Len() > 0 }

func (a *attachment) findReader(shard wire.ShardID) shardReader {
	if o := a.shards[shard]; o != nil && o.isReading {
		return o
	}
	return nil
}

func (a *attachment) listShards(yield func(*ownedShard) bool) {
	for _, o := range a.shards {
		if o != nil && !o.isReleased && !yield(o) {
			return
		}
	}
}

func (a *attachment) listStrands(yield func(*strand) bool) {
	if a.member.topicStrandCount == 0 {
		return // Each shard would cost a cache miss.
	}
	for o := range a.listShards {
		for _, s := range o.strands {
			if !yield(s) {
				return
			}
		}
	}
}

func (a *attachment) listCursors(yield func(wire.ShardID, wire.ShardCursor) bool) {
	for o := range a.listShards {
		if !yield(o.id, o.findOldestCursor()) {
			return
		}
	}
}

// applyUpdate takes the answer from a generation of the home shard. An answer that was overtaken has nothing new.
func (a *attachment) applyUpdate(update *wire.GroupUpdate, generation wire.Generation) {
	m := a.member
	a.otherMemberCount, a.hasDeadLetters = int(update.OtherMemberCount), update.HasDeadLetters
	if m.state == memberJoining {
		m.membershipStart = wire.MakeFencingToken(generation, update.StartRevision+1)
		m.subscription.SkipRedeliveriesBefore(update.RedeliveryStart)
		m.activate()
	}
	if update.Revision <= a.knownRevision || m.state >= memberClosed {
		return
	}
	a.knownRevision, a.hasMoreGrants = update.Revision, update.HasMore
	m.tier.appliedGrantCount += len(update.Grants)
	unused := a.allocateFirstShards(update.Grants)
	for index := range update.Grants {
		grant := &update.Grants[index]
		o, token := a.shards[grant.Shard], wire.MakeFencingToken(generation, grant.Token)
		switch {
		case o == nil:
			o, unused = &unused[0], unused[1:]
			a.addShard(o, grant, token)
		case o.token != token:
			o = new(ownedShard)
			a.addShard(o, grant, token)
		}
		if !o.isReleased {
			o.applyGrant(grant)
		}
		// A task for each shard would take a gateway with hundreds of joins thousands of iterations.
		if !o.hasOpened {
			o.startReading()
		}
	}
	a.sendAssignmentChange()
	if update.HasMore {
		a.requestHeartbeat()
	}
}

// allocateFirstShards makes one allocation for the shards that the attachment has never owned. Those are then adjacent,
// which speeds up each pass over them. A later grant gets its own, so that no shard keeps more than one block alive.
func (a *attachment) allocateFirstShards(grants []wire.ShardGrant) []ownedShard {
	count := 0
	for index := range grants {
		if a.shards[grants[index].Shard] == nil {
			count++
		}
	}
	return make([]ownedShard, count)
}

// recordAssignmentChange takes the zero tenure for a lost shard.
func (a *attachment) recordAssignmentChange(shard wire.ShardID, tenure wire.Position) {
	if a.member.request.TopicWorker == nil {
		return
	}
	if len(a.assignmentChange.Shards) == 0 {
		a.member.tier.schedule(0, a.sendAssignmentChange)
	}
	a.assignmentChange.Shards = append(a.assignmentChange.Shards, wire.ShardTenure{Shard: shard, Tenure: tenure})
}

// sendAssignmentChange also tells the worker once that it has heard of all the shards from before this join.
func (a *attachment) sendAssignmentChange() {
	m, change := a.member, &a.assignmentChange
	// The worker must not start a delivery of a shard after it has been told of its loss.
	m.sendRecalls()
	becomesComplete := !change.IsComplete && !a.hasMoreGrants
	if m.request.TopicWorker != nil && m.state < memberClosed && (len(change.Shards) > 0 || becomesComplete) {
		change.IsComplete = change.IsComplete || becomesComplete
		m.request.TopicWorker.ChangeAssignment(change)
	}
	change.Shards = nil
}

func (a *attachment) announceLeave() {
	m := a.member
	if m.state == memberClosed {
		m.tier.schedule(releaseTimeout, m.remove)
	}
	for o := range a.listShards {
		switch {
		case o.late != nil && a.keepsShards:
			o.markChanged() // Only its last report has all the digests.
		case a.keepsShards:
		case m.state != memberClosed || len(o.strands) > 0 || o.notice != nil || o.late != nil:
			o.release(0)
		case o.front != o.settledEnd:
			// The last heartbeat frees all shards, so an idle one needs no report unless its cursor has moved.
			o.markChanged()
		}
	}
	a.requestHeartbeat()
}

func (a *attachment) handleRemoval() {
	a.state = attachmentEnded
	a.link.closeIfUnused()
}

// end follows an answer after which the coordinator has no use for further commands.
func (a *attachment) end() {
	a.member.failForRemoval()
	a.member.remove()
}

// prepareClose keeps the member for a worker that may return through another gateway, and keeps other members from
// the topics of its calls meanwhile.
func (a *attachment) prepareClose(reason CloseReason) CloseReason {
	m, isTopicWorker := a.member, a.member.request.TopicWorker != nil
	if reason == interrupted && isTopicWorker {
		// Its next join says which calls still run, so no delay has to guess.
		reason = Moved
	}
	if (reason != Moved && reason != ClosedInDrain) || !m.CanAnnounceCalls() {
		return reason
	}
	calls := a.listCalls()
	for o := range a.listShards {
		for _, s := range o.strands {
			if s.inFlightCount > 0 {
				calls = append(calls, s.getCall())
			}
		}
		if o.hasNoticeInFlight() {
			calls = append(calls, wire.GroupCall{Shard: o.id, Key: wire.WholeShardKey})
		}
	}
	// Any other worker joins again only after its calls, so its shards move.
	a.keepsShards = isTopicWorker && !a.wasLeaving
	switch {
	case len(calls) == 0 && !a.keepsShards:
		return reason
	case isTopicWorker:
		a.detachTimeout = workerLiveness
	case reason == Moved:
		a.detachTimeout = gatewayLiveness
	default:
		a.detachTimeout = minInterruptionWait
	}
	a.declaredCalls, a.handedOver = calls, nil
	a.callVersion++
	return reason
}
