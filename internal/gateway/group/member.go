package group

import (
	"fmt"
	"slices"
	"time"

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
)

// Sink is the client protocol's side of a member. No method is called during Join, and only
// HandleGroupFailure may call the Member.
type Sink interface {
	// ConfirmJoin precedes the deliveries. The group gets every message that is acknowledged after it.
	ConfirmJoin()
	// DeliverGroupMessage sets the message's ID, and does not retain it.
	DeliverGroupMessage(message *wire.GroupMessage) Outcome
	// HandleGroupFailure ends the member. After a status that is not a refusal, the client may join again.
	HandleGroupFailure(status wire.Status, detail string)
	// UpdateUsage is called periodically, since CountBufferedBytes changes with each message.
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
	// StartsAtEnd makes a new group skip the messages that precede it.
	StartsAtEnd bool
}

// Member is one worker of a group.
type Member struct {
	tier    *Groups
	group   *membership
	id      uint64
	request JoinRequest
	// sink is nil once the member is closed.
	sink         Sink
	subscription *filterfeed.Subscription
	// leases is indexed by shard, and has nil for those that the member neither holds nor acquires.
	leases     []*lease
	leaseCount int
	deliveries
	// handleRemoval may be nil.
	handleRemoval func()

	// isAdmitted is set once the membership record lists the member, and isRemoved once it need not any more.
	isAdmitted, isInitializing, isConfirmed, isLeaving, isRemoved bool
}

// Join adds a member.
func (t *Groups) Join(sink Sink, request JoinRequest) (*Member, *filterfeed.RequestError) {
	switch {
	case !t.config.Routes.IsFinalized():
		return nil, &filterfeed.RequestError{Status: wire.StatusUnavailable, Detail: "consumer groups need a finalized cluster; see `hivelane upgrade status`"}
	case request.Timeout < wire.MinGroupTimeout || request.Timeout > wire.MaxGroupTimeout || request.MaxAttemptCount < wire.MinMaxAttemptCount:
		return nil, &filterfeed.RequestError{Status: wire.StatusInvalid, Detail: fmt.Sprintf("timeout is %s and attempt limit %d, expected %s to %s and at least %d",
			request.Timeout, request.MaxAttemptCount, wire.MinGroupTimeout, wire.MaxGroupTimeout, wire.MinMaxAttemptCount)}
	}
	m := &Member{tier: t, id: t.drawID(), request: request, sink: sink, leases: make([]*lease, t.shardCount)}
	m.window, m.deadLetterTopic = newWindow(), wire.FormatDeadLetterTopic(request.Name)
	subscription, err := t.config.Filters.SubscribeSelected((*feedSink)(m), request.Principal, request.Filter)
	if err != nil {
		return nil, err
	}
	m.subscription, m.group = subscription, t.findOrCreateMembership(request.Filter, request.Name)
	m.group.members, m.group.principal = append(m.group.members, m), request.Principal
	m.group.requestWrite()
	t.schedule(tickInterval, m.runTick)
	return m, nil
}

// Drain starts no further delivery. Each shard moves once its deliveries are acknowledged; done follows the last.
func (m *Member) Drain(done func()) {
	if done != nil {
		m.handleRemoval = done
	}
	m.isLeaving = true
	m.group.requestWrite()
	m.reconcileLeases()
}

// Close gives the unacknowledged messages to other members; hasFailed counts a failed attempt for them. The sink
// gets no further call. done may be nil, and is called once the acknowledgments are committed.
func (m *Member) Close(hasFailed bool, done func()) {
	if m.sink == nil {
		return
	}
	m.sink = nil
	m.abandonDeliveries(hasFailed)
	m.Drain(done)
	m.subscription.Close()
	m.tier.schedule(releaseTimeout, m.remove)
}

func (m *Member) fail(status wire.Status, detail string) {
	if sink := m.sink; sink != nil {
		m.Close(true, nil)
		sink.HandleGroupFailure(status, detail)
	}
}

func (m *Member) failForRefusal(answer result) {
	detail := fmt.Sprintf("store the state of group %q", m.request.Name)
	if len(answer.value) > 0 {
		detail += ": " + string(answer.value)
	}
	m.fail(answer.status, detail)
}

func (m *Member) remove() {
	if m.isRemoved {
		return
	}
	m.isRemoved, m.sink = true, nil
	m.subscription.Close()
	m.group.members = slices.DeleteFunc(m.group.members, func(other *Member) bool { return other == m })
	m.group.requestWrite()
	if m.handleRemoval != nil {
		m.tier.schedule(0, m.handleRemoval)
	}
}

// applyMembership follows a change of the members.
func (m *Member) applyMembership() {
	record := &m.group.record
	if !record.hasMember(m.id) {
		if m.isAdmitted {
			m.fail(wire.StatusRetry, fmt.Sprintf("group %q has removed the member, because its gateway was silent or the worker joined again", m.request.Name))
		}
		return
	}
	m.isAdmitted = true
	switch {
	case m.isLeaving:
	case !record.isInitialized:
		m.createLeaseRecords()
	case !m.isConfirmed:
		m.isConfirmed = true
		m.sink.ConfirmJoin()
	}
	m.reconcileLeases()
}

func (m *Member) isAssigned(shard wire.ShardID) bool {
	return !m.isLeaving && m.group.assignment != nil && m.group.assignment[shard] == m.id
}

func (m *Member) reconcileLeases() {
	for shard := range m.leases {
		m.reconcileLease(wire.ShardID(shard))
	}
	m.removeIfReleased()
}

func (m *Member) reconcileLease(shard wire.ShardID) {
	switch l := m.leases[shard]; {
	case l == nil && m.isAssigned(shard):
		l = &lease{member: m, shard: shard}
		m.leases[shard] = l
		m.leaseCount++
		m.tier.schedule(0, l.readRecord)
	case l != nil && l.state != leaseAcquiring && !m.isAssigned(shard):
		l.revoke()
	}
}

func (m *Member) removeIfReleased() {
	if m.isLeaving && m.leaseCount == 0 {
		m.remove()
	}
}

// runTick commits cursors, and ends a member that has stopped acknowledging.
func (m *Member) runTick() {
	if m.sink == nil {
		return
	}
	delay := m.getAcknowledgmentDeadline() - m.tier.getTime()
	if delay <= 0 {
		m.tier.config.Logger.Warn("a group member timed out", "group", m.request.Name, "member", m.request.Label, "timeout", m.request.Timeout)
		m.fail(wire.StatusRetry, fmt.Sprintf("the member of group %q acknowledged nothing for %s", m.request.Name, m.request.Timeout))
		return
	}
	for _, l := range m.leases {
		if l != nil {
			l.commitIfDue()
		}
	}
	m.trimQueue()
	m.sink.UpdateUsage()
	m.tier.schedule(min(delay, tickInterval, m.request.Timeout), m.runTick)
}
