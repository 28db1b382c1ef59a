package mqttmodel

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// The rules of publishing.
const (
	// RuleStored says that an acknowledged publish is stored, at the position that its answer names. Without faults, so
	// is any publish that the server has read.
	RuleStored Rule = "stored"
	// RuleStoredOnce says that only a repetition is stored again, and neither one with a counter nor one at QoS 2 within
	// a session.
	RuleStoredOnce Rule = "stored-once"
	// RulePublishOrder says that a client ID's publishes to one topic are stored in order, also across connections, and
	// that a connection's will follows its publishes and precedes those of the next.
	RulePublishOrder Rule = "publish-order"
)

// checkPublishes takes the connections of one client. It sets mayHaveMissedCopy, which the other checks read.
func (k *checker) checkPublishes(connections []*connection) {
	// permittedCounts has the number of copies that each message may have, and sentOrder each topic's transmissions.
	permittedCounts, sentOrder := map[*message]int{}, map[string][]*message{}
	lastSenders := map[*message]*connection{}
	for _, c := range connections {
		for _, transfer := range c.Transfers {
			sent := k.findMessage(transfer.Packet)
			if transfer.Direction != Sent || sent == nil {
				continue
			}
			sentOrder[sent.Topic] = append(sentOrder[sent.Topic], sent)
			if previous := lastSenders[sent]; previous == nil || !k.mustRecognize(sent, previous, c) {
				permittedCounts[sent]++
			}
			lastSenders[sent] = c
			k.checkUnacknowledgedPublish(c, transfer, sent)
		}
		if c.connect.Will != nil {
			will := k.findMessage(c.connect.Will)
			sentOrder[will.Topic], permittedCounts[will] = append(sentOrder[will.Topic], will), 1
		}
		visitAcknowledgments(c, func(publish *Packet, answer Transfer) { k.checkAcknowledgment(c, publish, answer) })
	}
	for sent, permittedCount := range permittedCounts {
		precedesGap := sent.sentAt < k.findTopic(sent.Topic).LastGapAt
		sent.mayHaveMissedCopy = precedesGap && permittedCount > max(len(sent.indexes), 1)
	}
	for _, t := range k.topics {
		k.checkStoredMessages(t, sentOrder[t.Topic], permittedCounts)
	}
}

// mustRecognize reports whether the server must take sent on c for a repetition of its transmission on previous.
func (k *checker) mustRecognize(sent *message, previous, c *connection) bool {
	repeatedAt := min(c.getLeftAt(), k.now)
	if k.hasLoss(sent.sentAt, repeatedAt) {
		return false
	}
	if sent.HasCounter {
		return repeatedAt-sent.sentAt < wire.MaxRetryAge
	}
	for next := previous; next != c; next = next.next {
		if !next.next.isSessionPresent && (next.next.isAccepted() || next.next == c) {
			return false
		}
	}
	return sent.QoS == 2 && previous.isAccepted()
}

func (k *checker) checkAcknowledgment(c *connection, publish *Packet, answer Transfer) {
	sent, t, position := k.findMessage(publish), k.findTopic(publish.Topic), answer.GetPosition(0)
	if sent == nil || t.HasGap || k.hasLoss(sent.sentAt, k.now) {
		return
	}
	hasPosition := func(index int) bool { return t.Entries[index].Position == position }
	switch {
	case len(sent.indexes) == 0:
		k.report(RuleStored, c, answer.Time, "%v is acknowledged and not stored", sent)
	case c.connect.HasPositions && !slices.ContainsFunc(sent.indexes, hasPosition):
		k.report(RuleStored, c, answer.Time, "%v is acknowledged with position %s, expected %s",
			sent, position, t.Entries[sent.indexes[0]].Position)
	}
}

// checkUnacknowledgedPublish covers QoS 0, and a client that leaves without awaiting its acknowledgments.
func (k *checker) checkUnacknowledgedPublish(c *connection, transfer Transfer, sent *message) {
	if len(sent.indexes) > 0 || !c.isAccepted() || k.findTopic(sent.Topic).HasGap || k.hasLoss(sent.sentAt, k.now) {
		return
	}
	// The server may drop it if the connection breaks, is closed or is taken over before then.
	deadline := max(transfer.Time, c.acceptedAt) + k.getStepTimeout()
	isUninterrupted := deadline < c.BrokenAt && (c.next == nil || deadline < c.next.DialedAt) &&
		(deadline < c.getLeftAt() || k.hasReadDisconnect(c, deadline))
	if isUninterrupted && k.mustServe(c.DialedAt, deadline) {
		k.report(RuleStored, c, transfer.Time, "%v is not stored, although nothing failed", sent)
	}
}

// checkStoredMessages requires that one client's entries of t are a subsequence of its transmissions, and that the
// first copies of its program's messages are in order.
func (k *checker) checkStoredMessages(t *topic, sentOrder []*message, permittedCounts map[*message]int) {
	var previous, latest *message
	storedSerials := map[int]bool{}
	for index, stored := range t.stored {
		if permittedCounts[stored] == 0 {
			continue
		}
		observedAt := t.Entries[index].ObservedAt
		if copyIndex := slices.Index(stored.indexes, index); copyIndex >= permittedCounts[stored] {
			// Beyond f, a gateway repeats a QoS 2 publish whose first copy may be lost, and a will may be inherited.
			if mayRepeat := stored.isWill() || stored.QoS == 2; !mayRepeat || !k.hasLoss(stored.sentAt, observedAt) {
				k.report(RuleStoredOnce, stored.sender, observedAt, "%v is stored %d times, expected at most %d",
					stored, len(stored.indexes), permittedCounts[stored])
			}
			continue
		}
		isPromised := !k.hasLoss(stored.sentAt, observedAt)
		if sentIndex := slices.Index(sentOrder, stored); sentIndex >= 0 {
			sentOrder = sentOrder[sentIndex+1:]
		} else if isPromised {
			k.report(RulePublishOrder, stored.sender, observedAt, "%v is stored after the later %v", stored, previous)
		}
		previous = stored
		if stored.isWill() || storedSerials[stored.Serial] {
			continue
		}
		storedSerials[stored.Serial] = true
		if latest == nil || stored.Serial > latest.Serial {
			latest = stored
		} else if isPromised && !t.HasGap {
			k.report(RulePublishOrder, stored.sender, observedAt, "the first copy of %v follows %v", stored, latest)
		}
	}
}
