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

// recordSource has the state that a session saves.
type recordSource interface {
	// buildRecord returns the current state, at the start of each write. It is valid until the next call.
	buildRecord(isReleased bool) *sessionRecord
	// handleStoredRecord follows a successful write of a record with settledCounter.
	handleStoredRecord(settledCounter uint64, isReleased, hasWindowGrown bool)
	// omitNewReceipts follows a write that was too large, and reports whether the next one has fewer receipts.
	omitNewReceipts(status wire.Status) bool
	// reduceSubscriptions follows a write that was too large, and takes back what a SUBSCRIBE has added, if it can.
	reduceSubscriptions(stored recordCapacity) (hasReduced, hasNewSubscriptions bool)
	// abandonPublishes follows a close after which nothing keeps the publishes before those of the next connection.
	abandonPublishes()
}

// ownership is a connection's relation to its session's record. It only increases.
type ownership uint8

const (
	recordUnclaimed ownership = iota
	recordOwned
	// recordTaken means that a later connection has the record, and has settled the will.
	recordTaken
	// recordLost means that the record has expired, or that a re-creation of its shard has lost the claim.
	recordLost
)

// continuity says whether the client can still rely on its session.
type continuity uint8

const (
	sessionIntact continuity = iota
	// sessionIncomplete can be resumed only for its final deliveries (session_loss.go).
	sessionIncomplete
	// sessionEnded cannot be resumed. The client's next connection gets Session Present = 0.
	sessionEnded
)

// session is a connection's side of its session record: it owns the record, and writes it for all other parts.
//
// Invariants:
//   - At most one write is in flight. Each is conditional on version, so a replaced connection changes nothing.
//   - A waiter is called after a write that began after its save, and the waiters keep their order.
//   - The connection stops publishing leaseMargin before its record can expire (checkLease).
type session struct {
	client *client
	// expiry is how long the session outlives the connection; at 0 it cannot be resumed.
	expiry time.Duration
	// endedExpiry is the expiry that an ended session had. Its record stays for that long, to repeat the notice.
	endedExpiry time.Duration
	// changeCount counts the cursor changes since the last write began.
	changeCount int

	source recordSource
	key    []byte
	// lastCounter is that of the producer's latest publish.
	producer, lastCounter uint64
	version               wire.RecordVersion
	// An earlier connection may publish until fencedUntil.
	fencedUntil time.Duration
	// writtenAt is the start of the last successful write. If that had transient state, another is due at followUpAt.
	writtenAt, followUpAt time.Duration
	// hold is nil before the first write.
	hold *hold
	// startUnixMicro is getCursorTime at a monotonic time of 0, or 0 before its first call.
	startUnixMicro int64
	// waiters are called after the next write, which starts once no other is in flight.
	waiters      []func(isSaved bool)
	confirmation confirmation
	capacity     recordCapacity
	// finalDeadlineSeconds is the end of the final deliveries, or 0 before they begin.
	finalDeadlineSeconds uint32

	shard      wire.ShardID
	ownership  ownership
	continuity continuity
	// isWriting is set while a write is scheduled or in flight, and hasMetOutage if the last one had no answer.
	isWriting, hasMetOutage bool
	// wasPersistent means that the CONNECT had an expiry, and hasFinalExpiry that a DISCONNECT has set one.
	wasPersistent, hasFinalExpiry bool
}

func (s *session) isPersistent() bool { return s.expiry > 0 }

// getStateLifetime returns how long the record's state outlives the connection. At 0, nothing waits for a save.
func (s *session) getStateLifetime() time.Duration {
	return max(s.expiry, s.endedExpiry)
}

// setExpiry caps the expiry at the gateway's limit.
func (s *session) setExpiry(seconds uint32) {
	if s.continuity != sessionEnded {
		s.expiry = min(time.Duration(seconds)*time.Second, s.client.server.gateway.GetConfig().MaxSessionExpiry)
	}
}

// getSessionLease returns how long an owned record outlives its hold, besides the session expiry.
func (s *Server) getSessionLease() time.Duration {
	return savesPerLease*s.getSaveInterval() + leaseSlack
}

// getRecordAge returns an upper bound of the time for which the record's time to live has been running.
func (s *session) getRecordAge() time.Duration {
	return s.client.server.clock.Now - max(s.writtenAt, s.hold.getConfirmedAt())
}

// checkLease stops a connection whose record may have expired, as after a pause of the gateway.
// A later connection would not inherit its producer, so nothing would keep their publishes in order.
func (s *session) checkLease() {
	if age := s.getRecordAge(); s.client.phase == phaseConnected && age > s.client.server.getSessionLease()-leaseMargin {
		s.client.disconnect(packet.NewError(packet.ReasonServerUnavailable,
			"the session's shard has not confirmed it for %s", age.Round(time.Second)))
		s.source.abandonPublishes()
	}
}

// countCursorChange notes that the saved cursors are behind.
func (s *session) countCursorChange() {
	s.changeCount++
	if s.changeCount == saveDeliveryCount && s.isPersistent() {
		// The delay keeps a fast subscriber from writing its record continuously.
		s.client.server.schedule(minSaveInterval, s.saveLazily)
	}
}

func (s *session) saveLazily() {
	if !s.client.IsClosed() && len(s.waiters) == 0 {
		s.save(func(bool) {})
	}
}

// requireSave calls next once the record has the current state, if that outlives the connection.
// If it cannot be saved, the connection closes instead. The calls of next keep their order.
func (s *session) requireSave(next func()) { s.requireSaveOrFail(next, nil) }

// requireSaveOrFail is requireSave with a function that follows the close. By default, the publishes are abandoned.
func (s *session) requireSaveOrFail(next, fail func()) {
	if s.getStateLifetime() == 0 {
		next()
		return
	}
	s.save(func(isSaved bool) {
		if isSaved {
			next()
			return
		}
		s.client.disconnect(packet.NewError(packet.ReasonServerUnavailable, "the session could not be saved"))
		if fail != nil {
			fail()
		} else {
			s.source.abandonPublishes()
		}
	})
}

// save starts its write from Poll, so that the requests of one read share it.
func (s *session) save(done func(isSaved bool)) {
	s.waiters = append(s.waiters, done)
	if !s.isWriting {
		s.isWriting = true
		s.client.server.schedule(0, func() { s.write(s.client.server.proposeRecord) })
	}
}

func (s *session) write(propose recordProposer) {
	if !s.isWriting || len(s.waiters) == 0 {
		invariant.Panicf("session %q is written with isWriting=%t and %d waiters", s.key, s.isWriting, len(s.waiters))
	}
	waiters := s.waiters
	s.waiters, s.changeCount = nil, 0
	finish := func(isSaved bool) {
		for _, done := range waiters {
			done(isSaved)
		}
		s.isWriting = len(s.waiters) > 0
		if s.isWriting {
			s.write(s.client.server.proposeRecord)
		}
	}
	if s.ownership != recordOwned {
		finish(false)
		return
	}
	s.swap(s.client.closing == closingSession, propose, func(answer result) {
		s.hasMetOutage = answer.isOutage()
		if answer.status == wire.StatusConflict {
			stored := decodeSessionRecord(answer.value)
			if stored != nil && stored.owner == s.client.token {
				// An earlier write that timed out took effect after all.
				s.version, s.waiters = answer.getVersion(), append(waiters, s.waiters...)
				s.capacity.storedBytes = int32(len(answer.value))
				s.write(s.client.server.proposeRecord)
				return
			}
			isLater := stored != nil && stored.producer == s.producer && stored.lastCounter > s.lastCounter
			if stored == nil || (answer.getVersion().IsInherited() && !isLater) {
				s.ownership = recordLost
				s.client.disconnect(packet.NewError(packet.ReasonServerUnavailable, "the session's record has been lost"))
				s.source.abandonPublishes()
			} else {
				s.ownership = recordTaken
				s.client.server.closeReplacedConnection(s.client.token)
			}
		}
		if !answer.isAcknowledged() {
			s.changeCount++
		}
		finish(answer.isAcknowledged())
	})
}

// swap writes the current state on the condition that the record is at session.version.
func (s *session) swap(isReleased bool, propose recordProposer, done func(answer result)) {
	if !isReleased && s.hold == nil {
		s.hold = s.client.requestHold(s.shard)
	}
	s.swapAtLevel(isReleased, s.capacity.firstLevel, propose, done)
}

func (s *session) swapAtLevel(
	isReleased bool, level growthLevel, propose recordProposer, done func(answer result),
) {
	server := s.client.server
	record, held := s.source.buildRecord(isReleased), s.hold
	if isReleased {
		held = nil
	}
	sized := s.encodeAtCapacity(record, level)
	command := wire.RecordCommand{
		Operation: wire.RecordSwap, Key: s.key, Owner: s.client.getRecordOwner(), Expected: s.version,
		TimeToLiveMillis: uint64(max(record.timeToLive.Milliseconds(), 1)), Hold: held.getID(), Value: sized.value,
	}
	// The client of an expired session has to subscribe again too, and only the shard's mark tells it from a new one.
	switch {
	case record.needsSubscribe || record.hasSubscriptions():
		command.WillFlags = wire.RecordMarksExpiry
	case record.isUnconfirmed && s.version.IsZero():
		command.WillFlags = wire.RecordChecksMark
	}
	if sized.isGrowthOptional {
		command.WillFlags |= wire.RecordGrowsOptionally
	}
	if slices.ContainsFunc(record.subscriptions, func(saved *subscription) bool { return len(saved.cursors) > 1 }) {
		command.WillFlags |= wire.RecordHasWideFilter
	}
	startedAt, settledCounter := server.clock.Now, record.getSettledCounter()
	followUpAt := stream.Never
	if record.hasTransientState() {
		followUpAt = startedAt + server.getFollowUpDelay()
	}
	propose(s.shard, command, func(answer result) {
		switch answer.status {
		case wire.StatusAcknowledged:
			s.version, s.writtenAt, s.followUpAt = answer.getVersion(), startedAt, followUpAt
			held.recordWrite(startedAt)
			hasWindowGrown := s.capacity.recordStoredSize(sized)
			s.source.handleStoredRecord(settledCounter, isReleased, hasWindowGrown)
		case wire.StatusSubjectQuota, wire.StatusMemoryLimit:
			if nextLevel, canRepeat := s.reduceGrowth(sized, answer.status); canRepeat {
				s.swapAtLevel(isReleased, nextLevel, server.proposeRecord, done)
				return
			}
		default:
		}
		done(answer)
	})
}

// buildRecord returns the session's own fields of a record.
func (s *session) buildRecord(isReleased, hasSubscriptions bool) *sessionRecord {
	server := s.client.server
	s.updateConfirmation()
	isPending := s.confirmation.isPending()
	// Subscriptions that the record omits end their session: an unconfirmed one, or one whose DISCONNECT has expiry 0.
	omitsSubscriptions := hasSubscriptions && (isPending || (s.wasPersistent && !s.isPersistent()))
	hasEnded := s.continuity != sessionIntact || omitsSubscriptions
	record := &server.recordScratch.record
	*record = sessionRecord{
		isExtended: true, isVersion6: true, producer: s.producer, lastCounter: s.lastCounter,
		connectionAge: s.client.getAge(), fenceDuration: max(s.fencedUntil-server.clock.Now, 0),
		openedAt: s.readOpeningClock(), writtenAtUnixMicro: server.clock.UnixMicro,
		clusterEpoch: server.clock.GetClusterTime().Epoch, isResumable: s.isPersistent() && !isPending,
		needsSubscribe: s.confirmation.needsSubscribe() || (hasEnded && s.wasPersistent),
		isUnconfirmed:  s.getStateLifetime() > 0 && (isPending || hasEnded),
	}
	if record.isResumable {
		record.pendingEntries = s.confirmation.entries
	}
	if isReleased {
		record.timeToLive = max(s.getStateLifetime(), leaseMargin, record.fenceDuration)
	} else {
		record.owner, record.ownerNode = s.client.token, server.gateway.Self.ID
		record.timeToLive = s.getStateLifetime() + server.getSessionLease()
	}
	return record
}

// lossCause is why a session cannot continue.
type lossCause struct {
	// err closes the connection.
	err *packet.Error
	// isRefusal means that a token or a limit has refused a subscription, and that no message is missing.
	isRefusal bool
}

// endAndDisconnect tells a client at once that its session cannot be continued.
func (s *session) endAndDisconnect(err *packet.Error) {
	if !s.client.IsClosed() {
		s.markIncomplete(lossCause{err: err})
		s.end()
		s.client.disconnect(err)
	}
}

// end saves at once. Until then the stored cursors precede the gap, so a resume meets it again.
func (s *session) end() {
	if s.continuity == sessionEnded {
		return
	}
	s.continuity = sessionEnded
	s.endedExpiry, s.expiry = s.expiry, 0
	s.saveLazily()
}
