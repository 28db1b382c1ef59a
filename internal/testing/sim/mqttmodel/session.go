package mqttmodel

import (
	"slices"
	"time"
)

// The rules of sessions.
const (
	// RuleSessionEnded says that Session Present is 0 after a clean start, the session's expiry or a gap without notice.
	RuleSessionEnded Rule = "session-ended"
	// RuleSessionKept says that it is 1 otherwise, once the client has subscribed after the last Session Present = 0.
	RuleSessionKept Rule = "session-kept"
	// RuleConnectionKept says that the server closes no connection without a fault, a takeover or a gap.
	RuleConnectionKept Rule = "connection-kept"
)

// session replays the connections of one client in order.
type session struct {
	*checker
	// current is being replayed, and accepted is the latest connection before it that got a CONNACK, or nil. An unread
	// one counts only if it may have begun the session (findConfirmedConnack).
	current, accepted *connection
	// startedAt precedes the CONNECT that began the session.
	startedAt time.Duration
	// isConfirmed means that the server knows that the client has handled the last Session Present = 0.
	isConfirmed bool
	// mayBeInherited means that the session has been resumed after a loss.
	mayBeInherited bool
	subscriptions  []*subscription
	// requests has the current connection's unanswered SUBSCRIBE and UNSUBSCRIBE packets.
	requests map[uint16]Transfer
	// unreleased has the client's QoS 2 deliveries from their PUBLISH to their PUBREL, by identifier.
	unreleased map[uint16]*Packet
	// payloadsByID has the latest message that each identifier has delivered.
	payloadsByID map[uint16]string
	// unanswered has the current connection's deliveries that the client has yet to acknowledge, in order.
	unanswered []*delivery
	// advancedAt is the time of the last transfer that advancesDeliveries.
	advancedAt time.Duration
	// untoldGap describes a message that the session has skipped without a gap notice, or is nil.
	untoldGap *Violation
}

// checkSession takes the connections of one client.
func (k *checker) checkSession(connections []*connection) {
	s := &session{checker: k, unreleased: map[uint16]*Packet{}, payloadsByID: map[uint16]string{}}
	for _, c := range connections {
		s.beginConnection(c)
		for _, transfer := range c.Transfers {
			if advancesDeliveries(transfer) {
				s.checkDeliveryDelay(transfer.Time)
				s.advancedAt = transfer.Time
			}
			s.handleTransfer(transfer)
		}
		s.checkDeliveryDelay(c.getLeftAt())
		s.checkClose()
		s.checkProgress()
		if c.isAccepted() {
			s.accepted = c
		}
	}
	if s.current != nil && s.current.isAccepted() && s.current.getLeftAt() == Never {
		s.checkCompleteness()
	}
}

// beginConnection applies the CONNACK first, since the server handles pipelined requests after it.
func (s *session) beginConnection(c *connection) {
	s.current, s.requests, s.unanswered = c, map[uint16]Transfer{}, nil
	for _, sub := range s.subscriptions {
		if sub.state == stateUncertain {
			sub.resetStreams()
		}
	}
	switch {
	case !c.isAccepted():
		s.handleBrokenHandshake()
	case c.isSessionPresent:
		s.checkPresentSession()
		s.isConfirmed = true
		s.handleLoss()
	default:
		s.checkAbsentSession(c.acceptedAt)
		s.restartSession()
	}
}

func (s *session) handleTransfer(transfer Transfer) {
	switch isSent := transfer.Direction == Sent; {
	case transfer.Type == Subscribe || transfer.Type == Unsubscribe:
		s.handleRequest(transfer)
	case transfer.Type == Publish && !isSent:
		s.handleDelivery(transfer)
	case transfer.Direction == Discarded:
	case transfer.Type == Suback || transfer.Type == Unsuback:
		s.handleRequestAnswer(transfer)
	case (transfer.Type == Puback || transfer.Type == Pubrec) && isSent:
		s.handleAcknowledgment(transfer)
	case transfer.Type == Pubrel && !isSent:
		delete(s.unreleased, transfer.ID)
	}
}

// listAttempts returns the connections from the last accepted one up to the current one, which is not included.
func (s *session) listAttempts() (attempts []*connection) {
	for c := s.accepted; c != nil && c != s.current; c = c.next {
		attempts = append(attempts, c)
	}
	return attempts
}

func (s *session) checkPresentSession() {
	c, previous := s.current, s.accepted
	if c.connect.CleanStart || c.isFirst {
		s.report(RuleSessionEnded, c, c.acceptedAt, "Session Present is 1 after a clean start or without a session")
	}
	if previous == nil {
		return
	}
	var expiresAt time.Duration
	for _, attempt := range s.listAttempts() {
		expiresAt = max(expiresAt, attempt.latestEnd+attempt.connect.SessionExpiry+timerTimeout)
	}
	isFaultFree := s.isFaultFree(previous.DialedAt, c.acceptedAt)
	switch {
	case s.hasReadDisconnect(previous, c.acceptedAt) && previous.disconnect.EndsSession &&
		!s.hasLoss(0, c.acceptedAt):
		s.report(RuleSessionEnded, c, c.acceptedAt, "Session Present is 1 after a DISCONNECT with an expiry of 0")
	case isFaultFree && c.DialedAt > expiresAt:
		s.report(RuleSessionEnded, c, c.acceptedAt, "Session Present is 1, but the session expired before %s", expiresAt)
	case isFaultFree && s.untoldGap != nil && s.haveFinalDeliveriesEnded():
		s.report(RuleSessionEnded, c, c.acceptedAt, "Session Present is 1 after a gap: %s", s.untoldGap.Detail)
	}
}

// haveFinalDeliveriesEnded reports whether a session with an untoldGap had to end before the current connection: the
// server has closed the previous one without a fault, or the documented minute has passed.
func (s *session) haveFinalDeliveriesEnded() bool {
	previous, dialedAt := s.accepted, s.current.DialedAt
	isClosedByServer := previous.disconnect == nil &&
		previous.ClosedByServerAt < min(previous.BrokenAt, previous.ClosedAt, dialedAt) &&
		s.mustServe(previous.ClosedByServerAt, previous.ClosedByServerAt)
	knownAt := s.untoldGap.Time + s.getStepTimeout()
	return (isClosedByServer && knownAt < dialedAt) || knownAt+time.Minute < dialedAt
}

func (s *session) checkAbsentSession(connackAt time.Duration) {
	c, previous := s.current, s.accepted
	if !s.isConfirmed || c.connect.CleanStart || slices.ContainsFunc(s.listAttempts(), (*connection).mayEndSession) {
		return
	}
	expiresAt := previous.earliestEnd + previous.connect.SessionExpiry
	if connackAt < expiresAt && !s.mayEndByGap(connackAt) && !s.hasLoss(s.startedAt, connackAt) {
		s.report(RuleSessionKept, c, connackAt, "Session Present is 0 without a gap, and the expiry is at %s", expiresAt)
	}
}

// restartSession follows Session Present = 0, which always means an empty session.
func (s *session) restartSession() {
	c := s.current
	s.subscriptions, s.startedAt, s.untoldGap = nil, c.DialedAt, nil
	s.isConfirmed, s.mayBeInherited = c.connect.CleanStart, false
	clear(s.unreleased)
}

// handleBrokenHandshake takes a connection whose CONNACK the client has not read. Its pipelined packets can confirm a
// new session. If the shard remembers that a persistent one with subscriptions has ended, only those that
// findConfirmedConnack describes can.
func (s *session) handleBrokenHandshake() {
	if connackAt := s.findConfirmedConnack(); connackAt != Never {
		s.checkAbsentSession(connackAt)
		s.restartSession()
		s.accepted = s.current
		return
	}
	isSent := func(transfer Transfer) bool { return transfer.Direction == Sent }
	if s.accepted == nil || !slices.ContainsFunc(s.current.Transfers[1:], isSent) {
		return
	}
	isActive := func(sub *subscription) bool { return sub.state == stateActive }
	isRemembered := s.accepted.connect.SessionExpiry > 0 && slices.ContainsFunc(s.subscriptions, isActive)
	if (isRemembered || !s.accepted.mayEndSession()) && !s.hasLoss(s.startedAt, min(s.current.latestEnd, s.now)) {
		return
	}
	s.accepted, s.isConfirmed, s.untoldGap = nil, false, nil
	for _, sub := range s.subscriptions {
		sub.state, sub.isNew = stateUncertain, true
		sub.resetStreams()
	}
}

// findConfirmedConnack returns the arrival of an unread Session Present = 0, if the server may have got the same
// packets as from a client that has read it: a SUBSCRIBE, and any packet once that CONNACK was at the client's host.
// A packet that was sent together with the CONNECT never counts as the second. Otherwise it returns Never.
func (s *session) findConfirmedConnack() time.Duration {
	c := s.current
	connackAt, lastSentAt, hasSubscribed := Never, c.Transfers[0].Time, false
	for _, transfer := range c.Transfers {
		switch {
		case transfer.Direction == Sent:
			lastSentAt, hasSubscribed = transfer.Time, hasSubscribed || transfer.Type == Subscribe
		case transfer.Type == Connack && transfer.Reason == 0 && !transfer.SessionPresent:
			connackAt = transfer.Time
		}
	}
	if c.connect.CleanStart || !hasSubscribed || lastSentAt == c.Transfers[0].Time || connackAt == Never {
		return Never
	}
	if max(lastSentAt, c.StalledUntil)+s.MaxDelay < connackAt && s.isFaultFree(c.DialedAt, connackAt) {
		return Never
	}
	return connackAt
}

// handleLoss follows Session Present = 1. Beyond f, a session has only what a surviving replica had, and must end.
func (s *session) handleLoss() {
	if !s.hasLoss(s.startedAt, s.current.acceptedAt) {
		return
	}
	s.mayBeInherited = true
	for _, sub := range s.subscriptions {
		if sub.state == stateAbsent {
			sub.resetStreams()
			sub.state = stateUncertain
		}
	}
}

// reportsGapsByEnding reports whether the end of the session, and no notice, may tell the client of a gap.
func (s *session) reportsGapsByEnding() bool {
	return !s.current.connect.HasPositions || s.mayBeInherited
}

// mayEndByGap reports whether a gap may have ended the session by the given time.
func (s *session) mayEndByGap(at time.Duration) bool {
	mayHaveGap := func(sub *subscription) bool { return s.mayHaveGap(sub, at) }
	return s.mayBeInherited || (s.reportsGapsByEnding() && slices.ContainsFunc(s.subscriptions, mayHaveGap))
}

func (s *session) checkClose() {
	c := s.current
	closedAt := c.ClosedByServerAt
	hasClientEnded := min(c.BrokenAt, c.ClosedAt) <= closedAt || c.disconnect != nil
	if !hasClientEnded && s.mustServe(c.DialedAt, closedAt) && !s.mayEndByGap(closedAt) {
		s.report(RuleConnectionKept, c, closedAt, "the server closed the connection")
	}
}

// checkProgress requires that a connection without traffic has got its messages, which a reconnect would bring anyway.
func (s *session) checkProgress() {
	c := s.current
	leftAt, timeout := c.getLeftAt(), timerTimeout+s.getStepTimeout()
	isRecent := func(transfer Transfer) bool {
		return transfer.Time > leftAt-timeout && transfer.Type != Pingreq && transfer.Type != Pingresp
	}
	isServed := s.mustServe(leftAt-timeout, leftAt) && s.findFault(ScopeGateway, c.Gateway, c.DialedAt, leftAt) == Never
	if leftAt == Never || !isServed || slices.ContainsFunc(c.Transfers, isRecent) {
		return
	}
	for _, sub := range s.subscriptions {
		for _, flow := range sub.streams {
			endIndex := 0
			for endIndex < len(flow.stored) && flow.getStoredAt(endIndex) < leftAt-timeout {
				endIndex++
			}
			if sub.state == stateActive && c.isAccepted() {
				s.checkSkippedEntries(flow, endIndex, leftAt)
			}
		}
	}
}

// checkCompleteness takes a client that is connected at the end of the run.
func (s *session) checkCompleteness() {
	for _, sub := range s.subscriptions {
		for _, flow := range sub.streams {
			if sub.state == stateActive {
				s.checkSkippedEntries(flow, len(flow.stored), s.now)
				s.checkOwedRetained(flow, len(flow.stored), s.now)
			}
		}
	}
	if s.untoldGap != nil {
		s.violations = append(s.violations, *s.untoldGap)
	}
}
