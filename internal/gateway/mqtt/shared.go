package mqtt

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A shared subscription, $share/NAME/FILTER, is a member of a consumer group. The group has the cursors,
// so a session stores only the subscription, and joins again when it is resumed.

const (
	sharePrefix = "$share/"
	// A client with positions gets these user properties on a shared subscription's deliveries.
	propertyShard        = "shard"
	propertyFencingToken = "fencing_token"
	propertyAttempt      = "attempt"
)

func isShared(text string) bool { return strings.HasPrefix(text, sharePrefix) }

// readsAllShards reports whether the subscription to text costs work on every shard.
func readsAllShards(text string) bool { return isShared(text) || filter.HasWildcard(text) }

func splitShared(text string) (name, pattern string) {
	name, pattern, _ = strings.Cut(strings.TrimPrefix(text, sharePrefix), "/")
	return name, pattern
}

// checkShared refuses the options that a shared subscription cannot have. A message that another member
// may get after a failure cannot be delivered exactly once, so the QoS is 1 at most.
func (c *connection) checkShared(requested *entry) *packet.Error {
	requested.Options = requested.Options.LimitQoS(1)
	requested.reason = packet.Reason(requested.Options.GetQoS())
	switch {
	case !c.server.gateway.Routes.IsFinalized():
		return packet.NewError(packet.ReasonSharedNotSupported, "shared subscription %.256q needs a finalized cluster", requested.Text)
	case requested.Options&packet.OptionNoLocal != 0:
		return packet.NewError(packet.ReasonInvalidFilter, "shared subscription %.256q has the option No Local", requested.Text)
	}
	return nil
}

// sharedMember is the group.Sink of a shared subscription.
type sharedMember struct {
	*group.Member
	subscription *subscription
	connection   *connection
	// bufferedBytes is the member's part of subscriptionSet.memberBytes.
	bufferedBytes int32
	// message is set while it is being delivered.
	message *wire.GroupMessage
}

func (c *connection) joinGroup(joined *subscription) *packet.Error {
	name, pattern := splitShared(joined.filter)
	sink := &sharedMember{subscription: joined, connection: c}
	member, refusal := c.JoinGroup(sink, group.JoinRequest{
		Filter: pattern, Name: name, Client: xxhash.Sum64(c.session.key), StartsAtEnd: true,
		Timeout: wire.DefaultGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
	})
	if refusal == nil {
		sink.Member, joined.member = member, sink
	}
	return translateRefusal(refusal)
}

// ConfirmJoin implements group.Sink.
func (m *sharedMember) ConfirmJoin() {
	if s := m.subscription; s.handleConfirmation != nil {
		m.connection.server.schedule(0, s.handleConfirmation)
		s.handleConfirmation = nil
	}
}

// DeliverGroupMessage implements group.Sink.
func (m *sharedMember) DeliverGroupMessage(message *wire.GroupMessage) group.Outcome {
	c, s := m.connection, m.subscription
	source := origin{subscription: s, kind: kindShared, cursorBefore: wire.Position{Sequence: message.Sequence}}
	next := delivery{origin: source, topic: message.Topic, position: message.Position, content: message.Content}
	switch {
	case s.holdCount > 0 || s.handleConfirmation != nil || c.outbox.hasBacklog() || c.IsClosed():
		return m.block()
	case message.Gap == wire.GapNone:
	case c.sendsPositions:
		next = makeGapNotice(source, s.filter, message.Gap.String(), wire.Position{})
	default:
		c.reportGap(s, message.Gap, wire.Position{})
		return group.Completed
	}
	lastOrder := c.outbox.lastOrder
	m.message = message
	isSent := c.sendDelivery(&next)
	m.message = nil
	switch {
	case !isSent:
		return m.block()
	case c.outbox.lastOrder == lastOrder:
		// The message went out at QoS 0, or was dropped as MQTT requires.
		return group.Completed
	}
	return group.Sent
}

func (m *sharedMember) block() group.Outcome {
	c := m.connection
	if !slices.Contains(c.subscriptions.blockedFilters, m.subscription) {
		c.subscriptions.blockedFilters = append(c.subscriptions.blockedFilters, m.subscription)
	}
	c.outbox.isBlocked = true
	return group.Refused
}

// resume continues a subscription that is in blockedFilters. A member sends at once and may block again,
// so it must not run while that list is being changed.
func (s *subscription) resume() {
	if s.member != nil {
		s.connection.server.schedule(0, s.member.Resume)
	} else {
		s.feed.Resume()
	}
}

// acknowledge follows the PUBACK of a kindShared delivery.
func (m *sharedMember) acknowledge(acknowledged *origin) {
	m.Acknowledge(acknowledged.cursorBefore.Sequence, acknowledged.cursorBefore.Sequence)
	m.Resume()
}

func (m *sharedMember) appendProperties(properties packet.Properties) packet.Properties {
	s := m.connection.server
	s.text = strconv.AppendUint(s.text[:0], uint64(m.message.Shard), 10)
	properties = properties.AddUser([]byte(propertyShard), s.text)
	s.text = wire.AppendPositionText(s.text[:0], m.message.Token)
	properties = properties.AddUser([]byte(propertyFencingToken), s.text)
	s.text = strconv.AppendUint(s.text[:0], uint64(m.message.Attempt), 10)
	return properties.AddUser([]byte(propertyAttempt), s.text)
}

// HandleGroupFailure implements group.Sink. MQTT cannot end one subscription, so the connection closes.
func (m *sharedMember) HandleGroupFailure(status wire.Status, detail string) {
	reason := packet.ReasonServerUnavailable
	if status == wire.StatusSubjectQuota {
		reason = packet.ReasonQuotaExceeded
	}
	m.connection.disconnect(&packet.Error{Reason: reason, Detail: detail})
}

// UpdateUsage implements group.Sink.
func (m *sharedMember) UpdateUsage() {
	if m.connection.IsClosed() {
		// After an UNSUBSCRIBE the connection no longer lists the member, which waits for its last PUBACKs.
		m.connection.server.schedule(0, func() { m.Close(true, nil) })
		return
	}
	m.setBufferedBytes(m.CountBufferedBytes())
}

func (m *sharedMember) setBufferedBytes(byteCount int) {
	m.connection.subscriptions.memberBytes += int32(byteCount) - m.bufferedBytes
	m.bufferedBytes = int32(byteCount)
	m.connection.UpdateUsage()
}

// leave follows an UNSUBSCRIBE. The client still acknowledges what it has received, so nothing is repeated.
func (m *sharedMember) leave() { m.Drain(func() { m.setBufferedBytes(0) }) }
