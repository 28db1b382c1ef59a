package group

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	tickInterval = 250 * time.Millisecond
	// releaseTimeout ends the wait of a closed member for a shard that does not answer.
	releaseTimeout = 10 * time.Second
)

// A join of a full group is repeated for fullGroupTimeout before it is refused, since another member may be leaving.
const fullGroupTimeout = time.Second

// Outcome is what a Sink did with a delivery.
type Outcome uint8

const (
	// Refused means that the sink is full. It calls Member.Resume once it has room.
	Refused Outcome = iota
	// Sent means that an acknowledgment follows.
	Sent
	// Completed means that the delivery needs no acknowledgment.
	Completed
	// Expired is Completed for a message that the sink has dropped, so that no worker has handled it.
	Expired
	// Withheld is Expired, but the message stays pending until the worker has acknowledged a notice of it (expiry.go).
	Withheld
	// TooLarge means that the client cannot receive the message. It does not apply to a gap notice.
	TooLarge
)

// CloseReason decides what becomes of a closed member's unacknowledged messages.
type CloseReason uint8

const (
	// Left repeats them at once, and counts no attempt.
	Left CloseReason = iota
	// Disconnected counts no attempt either, but delays the shard of the oldest: a client library may disconnect
	// normally after its handler has crashed.
	Disconnected
	// Failed counts a failed attempt for each.
	Failed
	// Moved counts no attempt. Its shards wait for the calls that the worker announces through its next gateway.
	Moved
	// ClosedInDrain is Moved for a client that was not yet asked to reconnect, so that nothing waits for its reconnect.
	ClosedInDrain
	// ClosedByGateway is Moved, unless the member's timeout has passed.
	ClosedByGateway
	// TokenExpired is ClosedByGateway with a timeout of at most half the member's lifetime, unless its worker announces
	// its calls. Otherwise a call that hangs would count no attempt if each token expires before the timeout.
	TokenExpired
	// Evicted is ClosedByGateway if the worker announces its calls or has none, and otherwise Failed. A gateway at its
	// memory limit prefers a connection whose call hangs, and can evict it before each timeout.
	Evicted
	// interrupted counts no attempt, and delays the shards whose calls may still be running.
	interrupted
	// timedOut counts an attempt only for the overdue delivery, unless the worker may have others in its call.
	timedOut
)

// memberState only increases.
type memberState uint8

const (
	// memberJoining waits for the group to admit it, and for the creation of a new group.
	memberJoining memberState = iota
	// memberActive is the only state that takes shards and starts deliveries.
	memberActive
	// memberDraining gives up its shards, and waits for the results of its deliveries.
	memberDraining
	// memberClosed has no sink and no pending delivery, and stores its last progress.
	memberClosed
	memberRemoved
)

// Sink is the client protocol's side of a member. No method is called during Join, and only
// HandleGroupFailure may call the Member, except for its RecordExpiredMessage.
type Sink interface {
	// ConfirmJoin precedes the deliveries. The group gets every message that is acknowledged after it.
	ConfirmJoin()
	// DeliverGroupMessage sets the message's ID, and does not retain it.
	DeliverGroupMessage(message *wire.GroupMessage) Outcome
	// RecallShards asks the worker to return the deliveries of shards that it has not started, if its protocol can.
	RecallShards(shards wire.ShardList)
	// ReportOversizeMessage follows the dead letter of a message that was TooLarge for the members.
	ReportOversizeMessage(topic string, position wire.Position)
	// HandleGroupFailure ends the member. After a status that is not a refusal, the client may join again.
	HandleGroupFailure(status wire.Status, detail string)
	// UpdateUsage is called periodically while the member has messages, since CountBufferedBytes changes with each.
	UpdateUsage()
}

// JoinRequest describes a member. The caller has validated Filter and Name, and checked the permissions.
type JoinRequest struct {
	Filter, Name string
	// Principal is an encoded fairshare.Principal. Label describes the connection to operators.
	Principal, Label string
	// Client identifies the worker across connections. A join replaces the member with the same value.
	Client uint64
	// Timeout limits the time without an acknowledgment while deliveries are in flight.
	Timeout         time.Duration
	MaxAttemptCount uint16
	// MinFailureDuration is the time for which a message must have failed to become a dead letter, besides its
	// attempts.
	MinFailureDuration time.Duration
	// ListRetentionRules may be nil.
	ListRetentionRules func() []wire.RetentionRule
	// SetBatchLimit sends a wire.GroupBatchLimit. It is nil unless the worker obeys those.
	SetBatchLimit func(limit uint32)
	// TimesCalls means that the worker applies Timeout to its calls, from its first Member.GrantCredit on.
	TimesCalls bool
	// FindQueueProgress may be nil. It returns the last time at which the worker finished a delivery of another
	// subscription that it had to handle before this member's. Timeout counts from then.
	FindQueueProgress func() time.Duration
	// ListKeptMessages may be nil. It is an iterator over the results of Member.GetKeptMessage that the sink still has.
	ListKeptMessages func(yield func(*KeptMessage) bool)
	// FollowsIsolation means that this gateway is isolated, or was a moment ago.
	FollowsIsolation bool
	// StartsAtEnd makes a new group skip the messages that precede it.
	StartsAtEnd bool
	// IsResumed means that the worker has joined the group before, so the group is new only if it was deleted.
	IsResumed bool
	// LacksRecall means that Sink.RecallShards has no effect, so the worker runs every delivery that it has received.
	LacksRecall bool
	// Concurrency, unless it is 0, is the number of calls that such a worker runs at a time.
	Concurrency int
	// NeedsNoticePerShard means that the worker would take a gap notice for that of its first shard alone.
	NeedsNoticePerShard bool
	// TopicWorker is nil unless the worker orders its calls by topic. RunningCalls are then those of its earlier joins.
	TopicWorker  TopicWorker
	RunningCalls []wire.GroupCall
	// isPlaceholder means that the member has no worker (vacancy.go).
	isPlaceholder bool
}

// TopicWorker is the further part of a Sink whose worker orders its calls by topic, keeps sending while it lives, and
// reports the calls that outlast a join.
type TopicWorker interface {
	// RecallTopics replaces Sink.RecallShards.
	RecallTopics(keys []wire.TopicKey)
	// ChangeAssignment precedes the first delivery of a gained shard.
	ChangeAssignment(change *wire.GroupAssignment)
	// ConfirmResults counts the calls of HandleResult and HandleLateAcknowledgment whose effects are stored.
	ConfirmResults(frameCount uint64)
	// MeasureSilence returns the time for which the gateway has been reading the worker in vain.
	MeasureSilence() time.Duration
}

// coordination decides which shards a member has, and stores its progress. It is an attachment.
type coordination interface {
	// isValid reports whether no other member can have taken the shards. isListed adds that the group has admitted it.
	isValid() bool
	isListed() bool
	// countOtherMembers counts those that can borrow a shard.
	countOtherMembers() int
	countShards() int
	// hasDeclaredCalls reports whether the worker still runs a call of an earlier join.
	hasDeclaredCalls() bool
	// mayFindGap reports whether a shard that waits for no other member has yet to be read.
	mayFindGap() bool
	// findReader returns nil unless the shard's feed is open.
	findReader(shard wire.ShardID) shardReader
	// prefetchReader is filterfeed.ShardPrefetcher.PrefetchShard.
	prefetchReader(stage int, shard wire.ShardID)
	// listStrands and listCursors are iterators. A cursor precedes a shard's unfinished messages.
	listStrands(yield func(*strand) bool)
	listCursors(yield func(wire.ShardID, wire.ShardCursor) bool)

	handleLateAcknowledgment(report *wire.GroupLateAcknowledgment)
	// handleRecall follows Sink.RecallShards, and handleFullQueues the stop of the feed by hasQueueRoom.
	handleRecall(shard wire.ShardID)
	handleFullQueues()
	// prepareClose sees the pending deliveries of a closed member, and returns the reason that applies to them.
	prepareClose(reason CloseReason) CloseReason
	// announceLeave follows the entry into memberDraining or memberClosed, and leads to Member.remove.
	announceLeave()
	handleRemoval()
}

// Member is one worker of a group.
type Member struct {
	tier         *Groups
	group        *localGroup
	coordination coordination
	request      JoinRequest
	state        memberState
	joinedAt     time.Duration
	// sink is nil from memberClosed on.
	sink            Sink
	subscription    *filterfeed.Subscription
	deadLetterTopic []byte
	dispatcher
	deliveries
	notices
	rereads
	// resultFrameCount counts the calls of HandleResult and HandleLateAcknowledgment.
	resultFrameCount uint64
	// membershipStart is set before Sink.ConfirmJoin.
	membershipStart wire.Position
	// removalHandlers are called in memberRemoved.
	removalHandlers []func()
	// idleHandler is the argument of FinishDeliveries, until it is called.
	idleHandler func()

	// isRemoved is set in memberRemoved. The member's proposals refer to it.
	isRemoved                            bool
	hasStoredDeadLetter, isTickScheduled bool
}

func (m *Member) setState(next memberState) {
	if next <= m.state {
		invariant.Panicf("member of group %q: state %d cannot follow state %d", m.request.Name, next, m.state)
	}
	m.state = next
	if next >= memberClosed {
		m.sink = nil
		m.subscription.Close()
		m.setStalledBytes(0)
		m.chargeReadAhead()
	}
}

func (m *Member) isLeaving() bool { return m.state >= memberDraining }

// GetMembershipStart returns wire.GroupEvent.MembershipStart.
func (m *Member) GetMembershipStart() wire.Position { return m.membershipStart }

// Join adds a member.
func (t *Groups) Join(sink Sink, request JoinRequest) (*Member, *filterfeed.RequestError) {
	if err := wire.ValidateGroupLimits(request.Timeout, int(request.MaxAttemptCount)); err != nil {
		return nil, &filterfeed.RequestError{Status: wire.StatusInvalid, Detail: err.Error()}
	}
	m := &Member{tier: t, request: request, sink: sink, joinedAt: t.getTime()}
	m.shortestRetention = t.retention
	m.credit, m.deadLetterTopic = newCredit(&request), []byte(wire.FormatDeadLetterTopic(request.Name))
	subscription, err := t.config.Filters.SubscribeSelected((*feedSink)(m), request.Principal, request.Filter)
	if err != nil {
		return nil, err
	}
	m.subscription = subscription
	m.attachToCoordinator()
	subscription.AcceptRedeliveries(m.group.id)
	subscription.SendGapReceipts()
	if !request.isPlaceholder {
		m.warnIfCallsOutlastADrain()
	}
	return m, nil
}

// warnIfCallsOutlastADrain logs once while the group has members on this gateway.
func (m *Member) warnIfCallsOutlastADrain() {
	config := &m.tier.config
	if config.MaxDrainDuration == 0 || m.request.Timeout <= config.MaxDrainDuration || m.group.hasWarnedOfLongCalls {
		return
	}
	m.group.hasWarnedOfLongCalls = true
	config.Logger.Warn("a restart can repeat a call, since a group's timeout is longer; raise --shutdown-timeout",
		"group", m.request.Name, "member", m.request.Label,
		"timeout", m.request.Timeout, "max_drain_duration", config.MaxDrainDuration)
}

// Drain starts no further delivery. Each topic moves once its deliveries have results. done may be nil, and is called
// once the last has.
func (m *Member) Drain(done func()) {
	m.addRemovalHandler(done)
	if !m.isLeaving() {
		m.setState(memberDraining)
		m.coordination.announceLeave()
	}
}

// FinishDeliveries is Drain, but calls done as soon as every delivery has a result. It may be called once.
func (m *Member) FinishDeliveries(done func()) {
	m.idleHandler = done
	m.Drain(nil)
	m.notifyIfIdle()
}

func (m *Member) notifyIfIdle() {
	if m.idleHandler != nil && m.pendingCount == 0 {
		m.tier.schedule(0, m.idleHandler)
		m.idleHandler = nil
	}
}

// CanAnnounceCalls is false for an MQTT worker, whose calls are known only to the connection that has started them.
func (m *Member) CanAnnounceCalls() bool { return !m.request.LacksRecall }

// Close gives the unacknowledged messages to other members. The sink gets no further call. done is as in Drain.
func (m *Member) Close(reason CloseReason, done func()) {
	m.addRemovalHandler(done)
	if m.state >= memberClosed {
		return
	}
	if reason == ClosedByGateway || reason == TokenExpired || reason == Evicted {
		reason = m.resolveGatewayClose(reason)
	}
	m.setState(memberClosed)
	m.abandonDeliveries(m.coordination.prepareClose(reason))
	m.coordination.announceLeave()
	// These are of the shards that it keeps for its worker, which may never return.
	for s := range m.coordination.listStrands {
		s.scheduleVacancyCheck()
	}
}

// resolveGatewayClose returns Moved, timedOut or Failed.
func (m *Member) resolveGatewayClose(reason CloseReason) CloseReason {
	if reason == Evicted && !m.CanAnnounceCalls() && m.isAwaitingWorker() {
		return Failed
	}
	now := m.tier.getTime()
	isCallTooLong := reason == TokenExpired && !m.CanAnnounceCalls() && m.isAwaitingWorker() &&
		now-m.findProgressTime() > (now-m.joinedAt)/2
	if isCallTooLong || m.checkTimeout() {
		return timedOut
	}
	return Moved
}

func (m *Member) findProgressTime() time.Duration {
	if m.request.FindQueueProgress == nil {
		return m.progressedAt
	}
	return max(m.progressedAt, m.request.FindQueueProgress())
}

// checkTimeout reports whether the worker has acknowledged nothing for JoinRequest.Timeout.
func (m *Member) checkTimeout() bool {
	if m.tier.getTime() >= m.getAcknowledgmentDeadline() {
		m.progressedAt = m.findProgressTime()
	}
	return m.tier.getTime() >= m.getAcknowledgmentDeadline()
}

// InterruptMembers ends the members that still have deliveries when a drain runs out of time. A plain exit would
// leave their shards to the heartbeat's expiry, after which other members would overlap the running calls.
func (t *Groups) InterruptMembers() {
	for _, m := range t.listMembers() {
		if !m.hasRunningCalls() {
			continue
		}
		t.config.Logger.Warn("a group member did not finish its deliveries within --shutdown-timeout",
			"group", m.request.Name, "member", m.request.Label, "in_flight_count", m.pendingCount)
		m.fail(interrupted, wire.StatusRetry, "the gateway is shutting down")
	}
}

func (m *Member) addRemovalHandler(handler func()) {
	switch {
	case handler == nil:
	case m.state == memberRemoved:
		m.tier.schedule(0, handler)
	default:
		m.removalHandlers = append(m.removalHandlers, handler)
	}
}

func (m *Member) fail(reason CloseReason, status wire.Status, detail string) {
	if sink := m.sink; m.state < memberClosed {
		m.Close(reason, nil)
		sink.HandleGroupFailure(status, detail)
	}
}

func (m *Member) failForRefusal(answer result) {
	detail := fmt.Sprintf("store the state of group %q", m.request.Name)
	if len(answer.value) > 0 {
		detail += ": " + string(answer.value)
	}
	m.fail(Left, answer.status, detail)
}

func (m *Member) failForFullGroup() {
	detail := fmt.Sprintf("group %q is at its limit of %d members", m.request.Name, wire.MaxGroupMemberCount)
	m.fail(Left, wire.StatusRateLimit, detail)
}

func (m *Member) failForRemoval() {
	m.fail(Moved, wire.StatusRetry, fmt.Sprintf(
		"group %q has removed the member, because it or its gateway was silent, or the worker joined again", m.request.Name))
}

// activate confirms the join.
func (m *Member) activate() {
	m.setState(memberActive)
	m.retriesStartAt = m.tier.getTime() + initialRetryPause
	m.updateRetentionRules()
	m.sink.ConfirmJoin()
}

// proposeWhileListed is propose for a write that no version fences. Each attempt waits for coordination.isListed.
func (m *Member) proposeWhileListed(shard wire.ShardID, command []byte, done func(answer result)) {
	write := &proposal{tier: m.tier, shard: shard, command: command, isAbandoned: &m.isRemoved, done: done}
	write.canSend = m.coordination.isListed
	write.send()
}

func (m *Member) remove() {
	if m.state == memberRemoved {
		return
	}
	m.setState(memberRemoved)
	m.isRemoved = true
	m.group.members = slices.DeleteFunc(m.group.members, func(other *Member) bool { return other == m })
	m.coordination.handleRemoval()
	for _, handler := range m.removalHandlers {
		m.tier.schedule(0, handler)
	}
}

func (m *Member) scheduleTick() {
	if !m.isTickScheduled {
		m.isTickScheduled = true
		remaining := m.getAcknowledgmentDeadline() - m.tier.getTime()
		m.tier.schedule(min(remaining, tickInterval, m.request.Timeout), m.runTick)
	}
}

func (m *Member) logTimeout() {
	m.tier.config.Logger.Warn("a group member timed out",
		"group", m.request.Name, "member", m.request.Label, "timeout", m.request.Timeout)
}

// runTick ends a member that has stopped acknowledging. It runs only while the member has messages.
func (m *Member) runTick() {
	m.isTickScheduled = false
	if m.state >= memberClosed {
		return
	}
	if m.checkTimeout() {
		m.logTimeout()
		m.fail(timedOut, wire.StatusRetry,
			fmt.Sprintf("the member of group %q acknowledged nothing for %s", m.request.Name, m.request.Timeout))
		return
	}
	m.excludeStalledQueues()
	m.giveUpExpiringRetries()
	m.startReserveRereads()
	if m.turns[laneExclusive].count > 0 || m.isFeedBlocked {
		// The passing of time can end its hold on the other deliveries, and other members can free the budget.
		m.scheduleResume()
	}
	if m.queuedBytes > 0 || m.isAwaitingWorker() || m.isFeedBlocked {
		m.scheduleTick()
	} else {
		// This frees the buffers of an earlier backlog.
		m.sent, m.spareQueues, m.spareStrands = fifo.Queue[delivery]{}, queuePool{}, nil
	}
	m.chargeReadAhead()
	m.sink.UpdateUsage()
}
