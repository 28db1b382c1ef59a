package mqtt

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/group"
)

// A connection's subscriptions share its Receive Maximum and its socket. Free capacity goes to the member that has
// waited longest, and the subscriptions that are not shared count as one more member.

// topicTurnDelay lets egress, which resumes a topic in a later round of the driver, use the capacity first.
const topicTurnDelay = time.Millisecond

// memberTurns is the state of a connection that has had a shared subscription.
type memberTurns struct {
	// waiting has the members that were refused a delivery.
	waiting []*sharedMember
	// lastTurn counts the deliveries. ordinaryTurn is the last one that did not come directly from a member.
	lastTurn, ordinaryTurn uint64
	// acknowledgedOrder is the sentDelivery.order of the last acknowledgment, which arrived at acknowledgedAt.
	acknowledgedOrder uint64
	acknowledgedAt    time.Duration
	// isTopicWaiting is set from a refusal of a topic's message until egress is resumed.
	isTopicWaiting bool
}

// recordTurn follows each delivery to a subscription, whose member may be nil. It accepts a nil receiver.
func (t *memberTurns) recordTurn(member *sharedMember) {
	if t == nil {
		return
	}
	t.lastTurn++
	if member != nil && member.message != nil {
		member.turn = t.lastTurn
	} else {
		t.ordinaryTurn = t.lastTurn
	}
}

// precedesOrdinaryDeliveries reports whether it is the member's turn rather than that of the backlog or a topic.
func (m *sharedMember) precedesOrdinaryDeliveries() bool {
	return m.turn < m.outbox.turns.ordinaryTurn
}

// waitForBacklog keeps the member's next delivery behind what is in the backlog now.
func (m *sharedMember) waitForBacklog() { m.turn = math.MaxUint64 }

// endBacklogWait follows the member's last delivery from the backlog.
func (m *sharedMember) endBacklogWait() { m.turn = m.outbox.turns.lastTurn }

func (m *sharedMember) block() group.Outcome {
	if !m.isWaiting {
		m.isWaiting, m.outbox.turns.waiting = true, append(m.outbox.turns.waiting, m)
	}
	m.outbox.isBlocked = true
	return group.Refused
}

// resumeInTurn follows a result of the member's delivery, and precedes resumeDeliveries.
func (m *sharedMember) resumeInTurn() {
	if m.outbox.isBlocked {
		m.block()
	} else {
		m.Resume()
	}
}

// resumeMembers gives a turn to each waiting member for which isSelected is true, while the client has room.
func (o *outbox) resumeMembers(isSelected func(*sharedMember) bool) {
	t := o.turns
	if t == nil || len(t.waiting) == 0 || o.client.IsClosed() || o.window.isFull() {
		return
	}
	candidates := t.waiting
	t.waiting = nil
	slices.SortStableFunc(candidates, func(a, b *sharedMember) int { return cmp.Compare(a.turn, b.turn) })
	for _, m := range candidates {
		m.isWaiting = false
		if isSelected(m) && !o.window.isFull() {
			m.Resume()
		} else {
			m.block()
		}
	}
}

// resumeRemainingMembers follows the resume of the connection's topics and filters.
func (o *outbox) resumeRemainingMembers() {
	t := o.turns
	if t == nil {
		return
	}
	resumeAll := func() { o.resumeMembers(func(*sharedMember) bool { return true }) }
	if t.isTopicWaiting && len(t.waiting) > 0 {
		o.client.server.schedule(topicTurnDelay, resumeAll)
	} else {
		resumeAll()
	}
	t.isTopicWaiting, o.isBlocked = false, o.isBlocked || len(t.waiting) > 0
}

// findQueueProgress implements group.JoinRequest.FindQueueProgress. A worker that has acknowledged a later delivery
// than the member's oldest has started that one too.
func (m *sharedMember) findQueueProgress() time.Duration {
	for _, sent := range m.outbox.window.inFlight {
		if sent.subscription == m.subscription && sent.order < m.outbox.turns.acknowledgedOrder {
			return 0
		}
	}
	return m.outbox.turns.acknowledgedAt
}

// expediteAcknowledgments follows a read. Paho leaves Nagle's algorithm on, so it holds a PUBACK until TCP has
// acknowledged its previous packet. A delayed acknowledgment would limit a shard to one message per 40 ms.
func (o *outbox) expediteAcknowledgments() {
	if o.client.memberLimits.hasJoined && !o.client.memberLimits.areRetriesDisabled && len(o.window.inFlight) > 0 {
		stream.AcknowledgeInput(o.client.Conn)
	}
}
