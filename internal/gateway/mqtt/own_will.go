package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// No Local applies at the delivery, and a shard knows only the topic of an expired message. So a client's own will, or
// its last publish in the will's place, would become a gap for its session. The closed connection therefore waits for
// the will, reads its shard once more, and saves the cursors after its own messages.
//
// Invariants:
//   - A cursor passes only what No Local would drop. It stops before any other message, and before a gap.
//   - The save is conditional on the released version, so it changes nothing once the client has returned.
//   - The session ends at the same time as without that save.

const (
	// ownWillCheckInterval paces the checks for a returned client and for a postponed will.
	ownWillCheckInterval = willPostponement
	// The read starts ownWillReadDelay after the will is due, and ownWillReadDuration outlasts a failover.
	ownWillReadDelay    = 500 * time.Millisecond
	ownWillReadDuration = failover.MaxPause
	// Nobody is charged for a closed connection, so a gateway keeps at most maxOwnWillCount for this. The session of
	// a further one can get the needless gap.
	maxOwnWillCount = 16 << 10
)

// ownWillWait lasts from the release of a session until its last save.
type ownWillWait struct {
	owner *connection
	// targets are the subscriptions with No Local that match the will's topic.
	targets []*subscription
	dueAt   time.Duration
	// hasPassedMessage is set once a cursor has passed an own message.
	hasPassedMessage bool
}

// awaitOwnWill follows the save that has released the session.
func (c *connection) awaitOwnWill() {
	s, session := c.client.server, &c.session
	isReleased := session.ownership == recordOwned && !session.hasMetOutage && c.client.phase == phaseConnected
	if !c.client.usesNoLocal || len(c.will.topic) == 0 || !isReleased || session.continuity != sessionIntact {
		return
	}
	wait := &ownWillWait{owner: c, dueAt: s.clock.Now + ownWillReadDelay}
	if c.will.isDue() {
		wait.dueAt += c.will.getDelay()
	}
	for _, next := range c.subscriptions.byID {
		hasCursors := next != nil && next.handleConfirmation == nil && !next.hasProvisionalCursor()
		if hasCursors && next.options&packet.OptionNoLocal != 0 && filter.Match([]byte(next.filter), c.will.topic) {
			wait.targets = append(wait.targets, next)
		}
	}
	if len(wait.targets) > 0 && wait.dueAt < s.clock.Now+session.expiry && s.ownWillCount < maxOwnWillCount {
		s.ownWillCount++
		wait.scheduleCheck()
	}
}

func (w *ownWillWait) finish() { w.owner.client.server.ownWillCount-- }

func (w *ownWillWait) scheduleCheck() {
	s, delay := w.owner.client.server, ownWillCheckInterval
	if w.dueAt > s.clock.Now {
		delay = min(delay, w.dueAt-s.clock.Now)
	}
	s.schedule(delay, w.checkSession)
}

// checkSession reads the record's age by log time, in which the session expires.
func (w *ownWillWait) checkSession() {
	s, session := w.owner.client.server, &w.owner.session
	command := wire.RecordCommand{Operation: wire.RecordGetWithAge, Key: session.key}
	s.proposeRecord(session.shard, command, func(answer result) {
		reader := wire.NewReader(answer.value)
		remainingExpiry := session.expiry - time.Duration(reader.ReadUint64())*time.Millisecond - ownWillReadDuration
		switch {
		case !answer.isAcknowledged():
			w.scheduleCheck()
		case answer.getVersion() != session.version || remainingExpiry <= 0:
			w.finish()
		case s.clock.Now < w.dueAt:
			w.scheduleCheck()
		default:
			w.checkWill(remainingExpiry)
		}
	})
}

// checkWill takes the session's expiry at the end of a read that starts now.
func (w *ownWillWait) checkWill(remainingExpiry time.Duration) {
	c := w.owner
	command := wire.RecordCommand{Operation: wire.RecordGet, Key: formatWillKey(c.client.token)}
	c.client.server.proposeRecord(c.will.shard, command, func(answer result) {
		if !answer.isAcknowledged() || len(answer.value) > 0 {
			w.scheduleCheck()
			return
		}
		c.will.record = willAbsent
		readers := make([]ownMessageReader, len(w.targets))
		for index, target := range w.targets {
			readers[index] = ownMessageReader{wait: w, target: target}
			readers[index].open()
		}
		c.client.server.schedule(ownWillReadDuration, func() {
			for index := range readers {
				readers[index].close()
			}
			if w.finish(); w.hasPassedMessage {
				c.session.expiry = remainingExpiry
				c.session.save(func(bool) {})
			}
		})
	})
}

// ownMessageReader moves one cursor of target. It refuses the first other message, and is never resumed.
type ownMessageReader struct {
	wait   *ownWillWait
	target *subscription
	// A wildcard has feed, and a topic uses subscriber.
	feed       *filterfeed.Subscription
	subscriber egress.Subscriber
}

// open ignores a refusal, after which the cursor stays.
func (r *ownMessageReader) open() {
	c, pattern := r.wait.owner, r.target.filter
	host, cursor := c.client.server.gateway, *findCursor(r.target.cursors, c.will.shard)
	if !filter.HasWildcard(pattern) {
		r.subscriber.Sink = r
		_ = host.Egress.Subscribe(&r.subscriber, &wire.Subscribe{Start: wire.StartAfter, After: cursor, Topic: c.will.topic})
	} else if r.feed, _ = host.Filters.SubscribeSelected(r, string(r.AppendPrincipal(nil)), pattern); r.feed != nil {
		r.feed.OpenShard(c.will.shard, wire.ConvertToShardCursor(cursor), 0)
	}
}

func (r *ownMessageReader) close() {
	r.wait.owner.client.server.gateway.Egress.RemoveSubscriber(&r.subscriber)
	if r.feed != nil {
		r.feed.Close()
	}
}

// passMessage reports whether the message is the client's own.
func (r *ownMessageReader) passMessage(encodedContent []byte) bool {
	var content wire.Content
	if content.Decode(encodedContent) != nil {
		return false
	}
	_, verdict := appendProperties(nil, &content, r.wait.owner.client.server.clock, nil)
	isOwn := r.wait.owner.outbox.isOwnMessage(verdict.origin, content.Publisher)
	r.wait.hasPassedMessage = r.wait.hasPassedMessage || isOwn
	return isOwn
}

// HandleFilterMessage implements filterfeed.Sink.
func (r *ownMessageReader) HandleFilterMessage(message wire.FilterMessage) bool {
	isOwn := r.passMessage(message.Content)
	if isOwn {
		r.target.advanceCursor(message.Span)
	}
	return isOwn
}

// HandleFilterProgress implements filterfeed.Sink.
func (r *ownMessageReader) HandleFilterProgress(progress wire.FilterProgress) bool {
	if progress.Kind != wire.ProgressWatermark {
		return progress.Kind == wire.ProgressConfirmation
	}
	for span := range progress.Spans.All() {
		r.target.advanceCursor(span)
	}
	return true
}

// HandleFilterFailure implements filterfeed.Sink.
func (r *ownMessageReader) HandleFilterFailure(*filterfeed.RequestError) {}

// DeliverMessage implements egress.Sink. After a gap, the cursor of source is ahead of the target's.
func (r *ownMessageReader) DeliverMessage(source *egress.Subscription, sequence uint64, content []byte) bool {
	isOwn := source.GetCursor() == r.target.cursors[0] && r.passMessage(content)
	if isOwn {
		r.target.cursors[0].Sequence = sequence
	}
	return isOwn
}

// ConfirmSubscription implements egress.Sink.
func (r *ownMessageReader) ConfirmSubscription(*egress.Subscription) {}

// ReportGap implements egress.Sink.
func (r *ownMessageReader) ReportGap(*egress.Subscription, wire.GapReason) {}

// FailSubscription implements egress.Sink.
func (r *ownMessageReader) FailSubscription(*egress.Subscription, wire.Status, string) {}

// AppendPrincipal implements egress.Sink.
func (r *ownMessageReader) AppendPrincipal(buffer []byte) []byte {
	return r.wait.owner.client.AppendPrincipal(buffer)
}
