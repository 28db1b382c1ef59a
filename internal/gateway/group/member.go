package group

import (
	"fmt"
	"maps"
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

// Outcome is what a Sink did with a delivery.
type Outcome uint8

const (
	// Refused means that the sink is full. It calls Member.Resume once it has room.
	Refused Outcome = iota
	// Sent means that an acknowledgment follows.
	Sent
	// Completed means that the delivery needs no acknowledgment.
	Completed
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
	// interrupted counts no attempt, and delays the shards whose calls may still be running.
	interrupted
)

// memberState only increases.
type memberState uint8

const (
	// memberJoining waits for the membership record, and for the lease records of a new group.
	memberJoining memberState = iota
	// memberActive is the only state that acquires leases and starts deliveries.
	memberActive
	// memberDraining releases each lease once its deliveries have results.
	memberDraining
	// memberClosed has no sink and no pending delivery, and releases its leases.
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
	// FindQueueProgress may be nil. It returns the last time at which the worker finished a delivery of another
	// subscription that it had to handle before this member's. Timeout counts from then.
	FindQueueProgress func() time.Duration
	// StartsAtEnd makes a new group skip the messages that precede it.
	StartsAtEnd bool
	// IsResumed means that the worker has joined the group before, so the group is new only if it was deleted.
	IsResumed bool
	// LacksRecall means that Sink.RecallShards has no effect, so the worker runs every delivery that it has received.
	LacksRecall bool
	// NeedsNoticePerShard means that the worker would take a gap notice for that of its first shard alone.
	NeedsNoticePerShard bool
}

// Member is one worker of a group.
type Member struct {
	tier    *Groups
	group   *membership
	id      uint64
	request JoinRequest
	state   memberState
	// sink is nil from memberClosed on.
	sink            Sink
	subscription    *filterfeed.Subscription
	deadLetterTopic []byte
	// leases is indexed by shard, and has nil for those that the member neither holds nor acquires.
	leases     []*lease
	leaseCount int
	// changedLeases wait for their commit.
	changedLeases []*lease
	cancelRenewal func()
	dispatcher
	deliveries
	notices
	lateAcknowledgments
	// removalHandlers are called in memberRemoved.
	removalHandlers []func()
	// idleHandler is the argument of FinishDeliveries, until it is called.
	idleHandler func()

	// isAdmitted is set once the membership record lists the member, and isInitializing once it creates lease records.
	isAdmitted, isInitializing bool
	// isRemoved is set in memberRemoved. The member's proposals refer to it.
	isRemoved bool
	// isReconciliationQueued is set while a pass of reconcileLeases has not reached its first shard.
	isReconciliationQueued, isTickScheduled bool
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
	}
}

func (m *Member) isLeaving() bool { return m.state >= memberDraining }

// Join adds a member.
func (t *Groups) Join(sink Sink, request JoinRequest) (*Member, *filterfeed.RequestError) {
	if err := wire.ValidateGroupLimits(request.Timeout, int(request.MaxAttemptCount)); err != nil {
		return nil, &filterfeed.RequestError{Status: wire.StatusInvalid, Detail: err.Error()}
	}
	m := &Member{tier: t, id: t.drawID(), request: request, sink: sink, leases: make([]*lease, t.shardCount)}
	m.credit, m.deadLetterTopic = newCredit(request.LacksRecall), []byte(wire.FormatDeadLetterTopic(request.Name))
	subscription, err := t.config.Filters.SubscribeSelected((*feedSink)(m), request.Principal, request.Filter)
	if err != nil {
		return nil, err
	}
	m.subscription, m.group = subscription, t.findOrCreateMembership(request.Filter, request.Name)
	subscription.AcceptRedeliveries(m.group.id)
	subscription.SendGapReceipts()
	m.group.members, m.group.principal = append(m.group.members, m), request.Principal
	m.group.requestWrite()
	m.scheduleRenewal()
	m.warnIfCallsOutlastADrain()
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

// Drain starts no further delivery. Each shard moves once its deliveries have results. done may be nil, and is called
// once the last shard is released.
func (m *Member) Drain(done func()) {
	m.addRemovalHandler(done)
	if !m.isLeaving() {
		m.setState(memberDraining)
		m.announceLeave()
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
	m.setState(memberClosed)
	m.abandonDeliveries(reason)
	m.announceLeave()
	// The timeout starts after the pass that releases the leases, which may wait for those of other members.
	m.tier.visitShards(m.request.Principal, func(wire.ShardID) {}, func() { m.tier.schedule(releaseTimeout, m.remove) })
}

// InterruptMembers ends the members that still have deliveries when a drain runs out of time. A plain exit would
// leave their shards to the heartbeat's expiry, after which other members would overlap the running calls.
func (t *Groups) InterruptMembers() {
	for _, id := range slices.Sorted(maps.Keys(t.memberships)) {
		for _, m := range slices.Clone(t.memberships[id].members) {
			if m.pendingCount == 0 {
				continue
			}
			t.config.Logger.Warn("a group member did not finish its deliveries within --shutdown-timeout",
				"group", m.request.Name, "member", m.request.Label, "in_flight_count", m.pendingCount)
			m.fail(interrupted, wire.StatusRetry, "the gateway is shutting down")
		}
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

func (m *Member) announceLeave() {
	m.group.requestWrite()
	m.reconcileLeases()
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

func (m *Member) remove() {
	if m.state == memberRemoved {
		return
	}
	m.setState(memberRemoved)
	m.isRemoved = true
	m.cancelRenewal()
	m.group.members = slices.DeleteFunc(m.group.members, func(other *Member) bool { return other == m })
	m.group.requestWrite()
	for _, handler := range m.removalHandlers {
		m.tier.schedule(0, handler)
	}
}

// applyMembership follows a change of the members.
func (m *Member) applyMembership() {
	record := &m.group.record
	if !record.hasMember(m.id) {
		if m.isAdmitted {
			m.fail(Moved, wire.StatusRetry, fmt.Sprintf(
				"group %q has removed the member, because its gateway was silent or the worker joined again", m.request.Name))
		}
		return
	}
	m.isAdmitted = true
	switch {
	case m.isLeaving():
	case !record.isInitialized:
		m.createLeaseRecords()
	case m.state == memberJoining:
		m.setState(memberActive)
		m.pauseSerialRetries(initialSerialRetryPause)
		m.sink.ConfirmJoin()
	}
	m.reconcileLeases()
}

func (m *Member) isAssigned(shard wire.ShardID) bool {
	return m.state == memberActive && m.group.assignment != nil && m.group.assignment[shard] == m.id
}

// reconcileLeases acquires and revokes leases until they match the assignment.
func (m *Member) reconcileLeases() {
	m.removeIfReleased()
	if m.isReconciliationQueued || m.state == memberJoining || m.state == memberRemoved {
		return
	}
	m.isReconciliationQueued = true
	m.tier.visitShards(m.request.Principal, func(shard wire.ShardID) {
		if shard == 0 {
			m.isReconciliationQueued = false
		}
		m.reconcileLease(shard)
	}, nil)
}

func (m *Member) reconcileLease(shard wire.ShardID) {
	switch l := m.leases[shard]; {
	case m.isAssigned(shard) && l == nil:
		m.addLease(shard).readRecord()
	case l != nil && l.state != leaseAcquiring && !l.shouldHold():
		l.revoke()
	}
}

func (m *Member) addLease(shard wire.ShardID) *lease {
	l := &lease{member: m, shard: shard, sequenceAtFailure: m.getLastSequence()}
	m.leases[shard] = l
	m.leaseCount++
	return l
}

func (m *Member) removeIfReleased() {
	if m.isLeaving() && m.leaseCount == 0 && m.lateReportBytes == 0 {
		m.remove()
	}
}

func (m *Member) scheduleTick() {
	if !m.isTickScheduled {
		m.isTickScheduled = true
		remaining := m.getAcknowledgmentDeadline() - m.tier.getTime()
		m.tier.schedule(min(remaining, tickInterval, m.request.Timeout), m.runTick)
	}
}

// runTick ends a member that has stopped acknowledging. It runs only while the member has messages.
func (m *Member) runTick() {
	m.isTickScheduled = false
	if m.state >= memberClosed {
		return
	}
	if m.tier.getTime() >= m.getAcknowledgmentDeadline() && m.request.FindQueueProgress != nil {
		m.progressedAt = max(m.progressedAt, m.request.FindQueueProgress())
	}
	if m.tier.getTime() >= m.getAcknowledgmentDeadline() {
		m.tier.config.Logger.Warn("a group member timed out", "group", m.request.Name, "member", m.request.Label, "timeout", m.request.Timeout)
		m.fail(Failed, wire.StatusRetry, fmt.Sprintf("the member of group %q acknowledged nothing for %s", m.request.Name, m.request.Timeout))
		return
	}
	m.excludeStalledQueues()
	if m.queuedBytes > 0 || m.isAwaitingWorker() {
		m.scheduleTick()
	} else {
		// This frees the buffers of an earlier backlog.
		m.sent, m.spareQueues = fifo.Queue[delivery]{}, queuePool{}
	}
	m.sink.UpdateUsage()
}
