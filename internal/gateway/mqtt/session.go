package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// Cursors are saved at a twentieth of the retention window, within these limits, and after
	// saveDeliveryCount deliveries. That bounds the repetitions after a gateway's death.
	minSaveInterval   = 200 * time.Millisecond
	maxSaveInterval   = 10 * time.Second
	saveDeliveryCount = 1000
	// A session's lease is savesPerLease save intervals and leaseSlack. A connection stops leaseMargin before its
	// record can expire, so that none of its publishes is still on a link by then.
	savesPerLease = 12
	leaseSlack    = 30 * time.Second
	leaseMargin   = wire.MaxLinkAge + 5*time.Second

	// Each connection of a session has its own range of counters. Above maxInheritedCounter, after
	// 8 million connections, the session starts anew.
	countersPerConnection = 1 << 40
	maxInheritedCounter   = 1 << 63
)

// session is a connection's side of its session record.
type session struct {
	// expiry is how long the session outlives the connection; at 0 it cannot be resumed.
	expiry time.Duration
	// endedExpiry is the expiry that a lost session had. Its record stays for that long, to repeat the notice.
	endedExpiry time.Duration
	// changeCount counts the cursor changes since the last write began.
	changeCount int

	key []byte
	// token names the connection, as the record's owner and in the key of its will.
	token    uint64
	producer uint64
	version  wire.RecordVersion
	// openedAt precedes the time at which the client sent its CONNECT. An earlier connection may publish until fencedUntil.
	openedAt, fencedUntil time.Duration
	// writtenAt is the start of the last successful write. If that had transient state, another is due at followUpAt.
	writtenAt, followUpAt time.Duration
	// hold is nil before the first write, and until the cluster is finalized.
	hold *hold
	// startUnixMicro is getCursorTime at a monotonic time of 0, or 0 before its first call.
	startUnixMicro int64
	// waiters are called after the next write, which starts once no other is in flight.
	waiters []func(isSaved bool)
	// loss is set once a gap has ended the session, and pins while pins are being written.
	loss *sessionLoss
	pins *pinQueue
	// lossCause is set by a handshake that resumes an incomplete session. The loss begins after the CONNACK, so that
	// a handshake that fails leaves the backlog to the next one.
	lossCause *lossCause
	// pinnedAt precedes the pin of each subscription that has isPinned.
	pinnedAt time.Duration
	// rememberedUntil is the time up to which a save needs no renewRememberedTopics.
	rememberedUntil time.Duration

	confirmation confirmation
	capacity     recordCapacity

	shard                          wire.ShardID
	wasPersistent, isLost          bool
	isOwned, isWriting, isReleased bool
	// isRecordLost means that isOwned has ended without a later connection, which would have settled the will.
	isRecordLost bool
	// hasFinalExpiry means that a DISCONNECT has set expiry, and hasMetOutage that the last write had no answer.
	hasFinalExpiry, hasMetOutage bool
	// hasReadVersion6 means that the claimed record had version6SessionFormat.
	hasReadVersion6 bool
}

func (c *connection) isPersistent() bool { return c.session.expiry > 0 }

// getStateLifetime returns how long the record's state outlives the connection. At 0, nothing waits for a save.
func (c *connection) getStateLifetime() time.Duration {
	return max(c.session.expiry, c.session.endedExpiry)
}

// getTopicOwner returns the owner that is charged for the topics and the pins that a subscribe creates.
func (c *connection) getTopicOwner() []byte { return c.AppendPrincipal([]byte("mqtt/")) }

// getRecordOwner returns the owner that is charged for the session and the will. Without tokens, a flood of
// sessions has a connection for each, so all of them are charged to the zero principal together.
func (c *connection) getRecordOwner() []byte {
	if len(c.GetPublisher()) == 0 {
		return nil
	}
	return c.getTopicOwner()
}

// setSessionExpiry caps the expiry at the gateway's limit.
func (c *connection) setSessionExpiry(seconds uint32) {
	if !c.session.isLost {
		c.session.expiry = min(time.Duration(seconds)*time.Second, c.server.gateway.GetConfig().MaxSessionExpiry)
		c.resetPins()
	}
}

// getSessionLease returns how long an owned record outlives its hold, besides the session expiry.
func (s *Server) getSessionLease() time.Duration {
	return savesPerLease*s.getSaveInterval() + leaseSlack
}

// getRecordAge returns an upper bound of the time for which the record's time to live has been running.
func (c *connection) getRecordAge() time.Duration {
	return c.server.clock.Now - max(c.session.writtenAt, c.session.hold.getConfirmedAt())
}

// checkSessionLease stops a connection whose record may have expired, as after a pause of the gateway.
// A later connection would not inherit its producer, so nothing would keep their publishes in order.
func (c *connection) checkSessionLease() {
	if age := c.getRecordAge(); c.phase == phaseConnected && age > c.server.getSessionLease()-leaseMargin {
		c.disconnect(packet.NewError(packet.ReasonServerUnavailable,
			"the session's shard has not confirmed it for %s", age.Round(time.Second)))
		c.abandonPublishes()
	}
}

// countCursorChange notes that the saved cursors are behind.
func (c *connection) countCursorChange() {
	c.session.changeCount++
	if c.session.changeCount == saveDeliveryCount && c.isPersistent() {
		// The delay keeps a fast subscriber from writing its record continuously.
		c.server.schedule(minSaveInterval, c.saveSessionLazily)
	}
}

func (c *connection) saveSessionLazily() {
	if !c.IsClosed() && len(c.session.waiters) == 0 {
		c.saveSession(func(bool) {})
	}
}

// requireSavedSession calls next once the record has the current state, if that outlives the connection.
// If it cannot be saved, the connection closes instead. The calls of next keep their order.
func (c *connection) requireSavedSession(next func()) { c.requireSavedSessionUntil(0, next) }

// requireSavedSessionUntil is requireSavedSession, except that it repeats the save of late publishes until deadline.
func (c *connection) requireSavedSessionUntil(deadline time.Duration, next func()) {
	if c.getStateLifetime() == 0 {
		next()
		return
	}
	canRepeat := func() bool { return c.server.clock.Now < deadline && c.session.isOwned && c.session.hasMetOutage }
	repeatOrAbandon := func() {
		if canRepeat() && c.canAwaitLeader() {
			c.server.schedule(maxRetryDelay, func() { c.requireSavedSessionUntil(deadline, next) })
		} else {
			c.abandonPublishes()
		}
	}
	c.saveSession(func(isSaved bool) {
		if isSaved {
			next()
			return
		}
		c.disconnect(packet.NewError(packet.ReasonServerUnavailable, "the session could not be saved"))
		if c.isSkippingPackets && canRepeat() {
			c.server.schedule(maxSkipDuration, repeatOrAbandon) // A DISCONNECT may still be found.
		} else {
			repeatOrAbandon()
		}
	})
}

// saveSession starts its write from Poll, so that the requests of one read share it.
func (c *connection) saveSession(done func(isSaved bool)) {
	c.session.waiters = append(c.session.waiters, done)
	if !c.session.isWriting {
		c.session.isWriting = true
		c.server.schedule(0, func() { c.writeSession(c.server.proposeRecord) })
	}
}

func (c *connection) writeSession(propose recordProposer) {
	state := &c.session
	if !state.isWriting || len(state.waiters) == 0 {
		invariant.Panicf("session %q is written with isWriting=%t and %d waiters", state.key, state.isWriting, len(state.waiters))
	}
	waiters := state.waiters
	state.waiters, state.changeCount = nil, 0
	finish := func(isSaved bool) {
		for _, done := range waiters {
			done(isSaved)
		}
		state.isWriting = len(state.waiters) > 0
		if state.isWriting {
			c.writeSession(c.server.proposeRecord)
		}
	}
	if !state.isOwned {
		finish(false)
		return
	}
	c.swapSession(state.isReleased, propose, func(answer result) {
		state.hasMetOutage = answer.isOutage()
		if answer.status == wire.StatusConflict {
			stored := decodeSessionRecord(answer.value)
			if stored != nil && stored.owner == state.token {
				// An earlier write that timed out took effect after all.
				state.version, state.waiters = answer.getVersion(), append(waiters, state.waiters...)
				state.capacity.storedBytes = int32(len(answer.value))
				c.writeSession(c.server.proposeRecord)
				return
			}
			isLater := stored != nil && stored.producer == state.producer && stored.lastCounter > c.inbox.lastCounter
			state.isOwned, state.isRecordLost = false, stored == nil || answer.getVersion().IsInherited() && !isLater
			if state.isRecordLost {
				c.disconnect(packet.NewError(packet.ReasonServerUnavailable, "the session's record has been lost"))
				c.abandonPublishes()
			} else {
				c.server.closeReplacedConnection(state.token)
			}
		}
		if !answer.isAcknowledged() {
			state.changeCount++
		}
		finish(answer.isAcknowledged())
	})
}

// swapSession writes the current state on the condition that the record is at session.version.
func (c *connection) swapSession(isReleased bool, propose recordProposer, done func(answer result)) {
	if !isReleased && c.session.hold == nil {
		c.session.hold = c.requestHold(c.session.shard)
	}
	c.swapSessionAtLevel(isReleased, c.session.capacity.firstLevel, propose, done)
}

func (c *connection) swapSessionAtLevel(
	isReleased bool, level growthLevel, propose recordProposer, done func(answer result),
) {
	s, state := c.server, &c.session
	timeToLive, held := c.getStateLifetime()+s.getSessionLease(), state.hold
	if isReleased {
		timeToLive, held = c.getReleasedTimeToLive(), nil
	}
	record := c.buildSessionRecord(isReleased)
	sized := c.encodeAtCapacity(record, level)
	command := wire.RecordCommand{
		Operation: wire.RecordSwap, Key: state.key, Owner: c.getRecordOwner(), Expected: state.version,
		TimeToLiveMillis: uint64(max(timeToLive.Milliseconds(), 1)), Hold: held.getID(), Value: sized.value,
	}
	// The client of an expired session has to subscribe again too, and only the shard's mark tells it from a new one.
	switch {
	case record.needsSubscribe || record.hasSubscriptions():
		command.WillFlags = wire.RecordMarksExpiry
	case record.isUnconfirmed && state.version.IsZero():
		command.WillFlags = wire.RecordChecksMark
	}
	if sized.isGrowthOptional {
		command.WillFlags |= wire.RecordGrowsOptionally
	}
	if slices.ContainsFunc(record.subscriptions, func(saved *subscription) bool { return len(saved.cursors) > 1 }) {
		command.WillFlags |= wire.RecordHasWideFilter
	}
	c.renewRememberedTopics(record)
	startedAt, settledCounter := s.clock.Now, record.getSettledCounter()
	followUpAt := stream.Never
	if record.hasTransientState() {
		followUpAt = startedAt + s.getFollowUpDelay()
	}
	propose(state.shard, command, func(answer result) {
		switch answer.status {
		case wire.StatusAcknowledged:
			state.version, state.writtenAt, state.followUpAt = answer.getVersion(), startedAt, followUpAt
			held.recordWrite(startedAt)
			c.recordStoredSize(sized)
			c.settleRememberedTopics(settledCounter, isReleased)
		case wire.StatusSubjectQuota, wire.StatusMemoryLimit:
			if nextLevel, canRepeat := c.reduceGrowth(sized); canRepeat {
				c.swapSessionAtLevel(isReleased, nextLevel, s.proposeRecord, done)
				return
			}
		default:
		}
		done(answer)
	})
}

// releaseSession saves the final state. If that fails, the record keeps its earlier one until its lease ends.
func (c *connection) releaseSession(done func()) {
	if c.session.isReleased || !c.IsClosed() {
		invariant.Panicf("session %q is released with isReleased=%t and isClosed=%t",
			c.session.key, c.session.isReleased, c.IsClosed())
	}
	c.session.isReleased = true
	if c.phase == phaseConnected && !c.isTakenOver {
		c.renewPins()
	}
	c.saveDisconnect(func() {
		c.session.hold.release()
		done()
	})
}

// saveDisconnect repeats its save through an outage while the record lacks what only a DISCONNECT has told: the expiry, or that
// the will is discarded. That needs no deadline, since an unavailable shard gets no new sessions.
func (c *connection) saveDisconnect(done func()) {
	c.saveSession(func(bool) {
		switch state := &c.session; {
		case !state.isOwned || !state.hasMetOutage:
		case state.hasFinalExpiry || c.will.isDiscarded && c.will.isPending:
			c.server.schedule(maxRetryDelay, func() { c.saveDisconnect(done) })
			return
		case state.isReleased:
			c.saveAfterOutage()
		}
		done()
	})
}
