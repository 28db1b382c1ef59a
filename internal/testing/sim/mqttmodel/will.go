package mqttmodel

import (
	"slices"
	"time"
)

// The rules of wills. RuleStoredOnce and RulePublishOrder cover them too.
const (
	// RuleWillCancelled says that a will is not published after a normal DISCONNECT, or after a resume within its delay.
	RuleWillCancelled Rule = "will-cancelled"
	// RuleWillEarly says that a will waits for the end of its connection, and then for its delay or its session's end.
	RuleWillEarly Rule = "will-early"
	// RuleWillPublished says that any other will is published, and without faults on time.
	RuleWillPublished Rule = "will-published"
)

// getWillDelay returns the time from the end of c to its will, unless the session ends sooner than it expires.
func (c *connection) getWillDelay() time.Duration {
	return min(c.connect.WillDelay, c.connect.SessionExpiry)
}

func (c *connection) hasNormalDisconnect() bool {
	return c.disconnect != nil && c.disconnect.Reason == 0
}

func (k *checker) checkWill(c *connection) {
	if c.connect.Will == nil {
		return
	}
	publishedAt := k.findWillTime(c)
	if publishedAt != Never {
		k.checkPublishedWill(c, publishedAt)
	}
	switch {
	case !c.isAccepted() || k.findTopic(c.connect.Will.Topic).HasGap:
	case !c.hasNormalDisconnect():
		k.checkDueWill(c, publishedAt)
	case publishedAt == Never:
		k.checkLastState(c)
	}
}

// checkLastState requires that a drain keeps the will or the last publish to its topic, such as "offline".
func (k *checker) checkLastState(c *connection) {
	deadline := c.disconnect.Time + timerTimeout + c.getWillDelay()
	isTakenOver := c.next != nil && c.next.DialedAt < deadline
	if isTakenOver || c.BrokenAt != Never || !k.isFaultFree(c.DialedAt, deadline) || k.hasLoss(c.DialedAt, k.now) {
		return
	}
	for _, transfer := range slices.Backward(c.Transfers) {
		if transfer.Direction == Sent && transfer.Topic == c.connect.Will.Topic {
			if sent := k.findMessage(transfer.Packet); sent != nil && len(sent.indexes) == 0 {
				k.report(RuleWillPublished, c, c.disconnect.Time, "neither the will nor %v is stored", sent)
			}
			return
		}
	}
}

// findWillTime returns a time that follows the publishing of the will of c, or Never.
func (k *checker) findWillTime(c *connection) time.Duration {
	if will := k.findMessage(c.connect.Will); len(will.indexes) > 0 {
		return k.findTopic(will.Topic).Entries[will.indexes[0]].ObservedAt
	}
	return Never
}

func (k *checker) checkPublishedWill(c *connection, publishedAt time.Duration) {
	if k.hasLoss(c.DialedAt, publishedAt) {
		return
	}
	if c.hasNormalDisconnect() && k.hasReadDisconnect(c, publishedAt) && !k.mayHaveDroppedLastState(c) {
		k.report(RuleWillCancelled, c, publishedAt, "the will is published after a DISCONNECT at %s", c.disconnect.Time)
	}
	dueAt, resumedAt := c.earliestEnd+c.getWillDelay(), Never
	for next := c; next != nil && resumedAt == Never; next = next.next {
		if next != c && next.connect.CleanStart {
			dueAt = min(dueAt, next.DialedAt)
		}
		if next != c && next.isAccepted() {
			resumedAt = next.acceptedAt
		} else if next.mayEndSession() {
			dueAt = min(dueAt, next.earliestEnd)
		}
	}
	// A gap ends the session of a client without positions, and a loss that of any client.
	if (!c.connect.HasPositions && publishedAt > k.Retention) || k.hasLoss(0, publishedAt) {
		dueAt = min(dueAt, c.earliestEnd)
	}
	if publishedAt < dueAt {
		k.report(RuleWillEarly, c, publishedAt, "the will is published before %s", dueAt)
	} else if resumedAt < dueAt {
		k.report(RuleWillCancelled, c, publishedAt, "the will is published, although the session resumed at %s", resumedAt)
	}
}

// mayHaveDroppedLastState reports whether the server may have closed c before it read a publish to the will's topic.
// The will then stands in for that publish.
func (k *checker) mayHaveDroppedLastState(c *connection) bool {
	isUnread := func(transfer Transfer) bool {
		if transfer.Direction != Sent || transfer.Topic != c.connect.Will.Topic {
			return false
		}
		// A copy that is stored before the will has been read on this connection, unless it is a repetition.
		sent, will := k.findMessage(transfer.Packet), k.findMessage(c.connect.Will)
		return sent == nil || len(sent.indexes) == 0 || sent.indexes[0] > will.indexes[0] ||
			(transfer.Duplicate && sent.acknowledgedAt > c.ClosedByServerAt)
	}
	return !k.isUninterrupted(c) && slices.ContainsFunc(c.Transfers, isUnread)
}

// checkDueWill takes an accepted connection without a normal DISCONNECT.
func (k *checker) checkDueWill(c *connection, publishedAt time.Duration) {
	if c.getLeftAt() == Never || k.hasLoss(c.DialedAt, k.now) {
		return
	}
	deadline := c.latestEnd + c.getWillDelay() + timerTimeout
	isOnSchedule := k.isFaultFree(c.DialedAt, deadline) && (c.next == nil || c.next.DialedAt > deadline)
	switch {
	case isOnSchedule && publishedAt > deadline && publishedAt != Never:
		k.report(RuleWillPublished, c, publishedAt, "the will is published after %s", deadline)
	case publishedAt != Never:
	case isOnSchedule || c.getWillDelay() == 0 || !k.mayReplaceWill(c):
		k.report(RuleWillPublished, c, min(deadline, k.now), "the will is not published")
	}
}

// mayReplaceWill reports whether a later connection may have cancelled the delayed will of c. One whose handshake
// breaks must leave its own will instead.
func (k *checker) mayReplaceWill(c *connection) bool {
	next := c.next
	for ; next != nil && !next.isAccepted(); next = next.next {
		if next.disconnect != nil || k.findWillTime(next) != Never {
			return true
		}
		deadline := next.latestEnd + next.getWillDelay() + timerTimeout
		if next.next != nil && next.next.DialedAt > deadline && k.isFaultFree(c.DialedAt, deadline) &&
			c.latestEnd <= next.latestEnd {
			return false
		}
	}
	return next != nil && !next.connect.CleanStart
}
