package mqtt

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// releaseTimeout is how long a client waits for its previous connection to settle its will and save
	// its latest cursors. After it, or at once if that gateway has exited, the client resumes from the last save.
	releaseTimeout      = 250 * time.Millisecond
	releasePollInterval = 5 * time.Millisecond
	// The timeout starts up to maxReleaseExtension later if a failover delays the notice, or delays a read of the
	// record by more than slowReadDuration.
	maxReleaseExtension = time.Second
	slowReadDuration    = releaseTimeout / 2
	unknownAge          = time.Duration(-1)
	// unlinkedReleaseTimeout applies instead if this gateway has lost its link with the previous one. That one is probably
	// hung, and its clients have used up most of failover.MaxPause. If only the link is broken, this still suffices to
	// save.
	unlinkedReleaseTimeout = disconnectReadDelay + 10*time.Millisecond
	// disconnectReadDelay lets a replaced connection with a will read a DISCONNECT that the next CONNECT overtook.
	disconnectReadDelay = 20 * time.Millisecond
	// noticePublisher is charged for all takeover notices, which limits what they take of the brokers' reserve.
	noticePublisher     = "$hivelane"
	noticeRetryInterval = time.Second
	// maxClockOffset is the assumed difference between the wall clocks of two gateways.
	maxClockOffset = time.Second
)

// claimSession takes the session from stored, the decoded record in current, or creates it if stored is nil.
// The first attempt assumes that there is no record; a conflict returns the current one.
func (h *handshake) claimSession(current result, stored *sessionRecord) {
	version := current.getVersion()
	if stored != nil && !stored.isVersion6 {
		stored.convertFromVersion5(h.client.server.gateway.Cluster.ShardCount)
	}
	if stored != nil && version.IsInherited() {
		stored.skipForgottenCounters(h.client.server.gateway.Routes.GetRoute(h.session.shard).Generation)
		// A receipt may have been released, and its message may be lost. So it only lends its counter to a publish with
		// the DUP flag and its digest.
		stored.receipts = slices.DeleteFunc(stored.receipts, func(next *receipt) bool { return next.digest == 0 })
		for _, inherited := range stored.receipts {
			inherited.isInherited, inherited.isOrphaned, inherited.isPublished = true, true, false
		}
	}
	h.adoptSession(stored, version.IsInherited())
	subscriptionBytes := h.owner.adoptRecord(stored, h.kept)
	h.session.version = version
	h.session.capacity = recordCapacity{storedBytes: int32(len(current.value)), subscriptionBytes: subscriptionBytes}
	h.session.swap(false, h.client.server.proposeForHandshake, func(answer result) {
		if answer.status == wire.StatusConflict {
			// Only a mark conflicts with a creation that finds no record.
			h.hasExpiryMark = h.hasExpiryMark || (version.IsZero() && answer.getVersion().IsZero())
			h.prepareTakeover(answer, unknownAge)
			return
		}
		if !answer.isAcknowledged() {
			h.abort("store the session", answer.status)
			return
		}
		h.session.ownership = recordOwned
		if stored == nil && h.client.getAge() > maxConnectAge {
			// The client may have had a later session, whose end its next connection must be told.
			h.session.confirmation.state = confirmationAwaitsSubscribe
			h.abort("claim the session for a late CONNECT", wire.StatusTooOld)
			return
		}
		if stored != nil && stored.owner != h.noticedOwner && !h.hasOwnerExited(stored) {
			h.client.server.sendTakeoverNotice(stored, func() {})
		}
		h.confirmCleanStart(h.storeWill)
	})
}

// confirmCleanStart makes a session resumable that a Clean Start has created, and then calls next. The creation can be
// applied after a later session has expired. This write cannot, because it is conditional on the created version.
func (h *handshake) confirmCleanStart(next func()) {
	if !h.client.hasCleanStart || !h.session.confirmation.isPending() {
		next()
		return
	}
	h.session.confirmation.state = confirmationDone
	h.session.save(func(isSaved bool) {
		if isSaved {
			next()
		} else {
			h.abort("confirm the session", wire.StatusRetry)
		}
	})
}

// prepareTakeover lets the previous owner save its state, and then settles its will. recordAge is unknownAge
// unless current comes from a wire.RecordGetWithAge.
func (h *handshake) prepareTakeover(current result, recordAge time.Duration) {
	stored := decodeSessionRecord(current.value)
	switch {
	case h.client.IsClosed():
		h.abort("claim the session", wire.StatusRetry)
		return
	case h.client.getAge() > maxConnectAge:
		h.abort("claim the session for a late CONNECT", wire.StatusTooOld)
		return
	case stored == nil:
		h.will.earlier = nil
		h.claimSession(current, nil)
		return
	}
	mayBeSuperseded := h.mayBeSuperseded(stored, max(recordAge, 0))
	switch {
	case stored.isExtended && recordAge == unknownAge && (mayBeSuperseded || stored.expiry > 0):
		h.readSession(true)
		return
	case mayBeSuperseded:
		h.abort("claim the session from a later connection", wire.StatusConflict)
		return
	case h.awaitsClockReading(stored):
		h.client.server.schedule(releaseTimeout/2, func() { h.readSession(true) })
		return
	}
	h.predecessor = stored.getConnectionID()
	// The owner may know what the record lacks: its cursors, its late publishes, or that a DISCONNECT has ended its will.
	if stored.owner != 0 && !h.hasOwnerExited(stored) && h.awaitRelease(stored) {
		return
	}
	h.session.shiftProvisionalCursors(stored)
	isExpired := stored.expiry > 0 && recordAge >= stored.expiry
	// A session that the gateway has ended keeps its will's delay.
	isWillDue := h.client.hasCleanStart || (isExpired && !stored.hasFinalDeadline())
	stored.isResumable = stored.isResumable && !isExpired
	if stored.hasFinalDeadline() {
		stored.expiry -= recordAge
	}
	h.settleStoredWills(stored, isWillDue, func() { h.claimSession(current, stored) })
}

// readSession continues with prepareTakeover. Only a cluster with an extended record can read its age.
func (h *handshake) readSession(readsAge bool) {
	s, command := h.client.server, wire.RecordCommand{Operation: wire.RecordGet, Key: h.session.key}
	if readsAge {
		command.Operation = wire.RecordGetWithAge
	}
	startedAt := s.clock.Now
	s.proposeForHandshake(h.session.shard, command, func(answer result) {
		if !answer.isAcknowledged() {
			h.abort("read the session", answer.status)
			return
		}
		if s.clock.Now-startedAt > slowReadDuration {
			// The owner's save has probably met the same failover.
			h.releasableSince = max(h.releasableSince, s.clock.Now)
		}
		recordAge := unknownAge
		if r := wire.NewReader(answer.value); readsAge && r.HasMore() {
			recordAge, answer.value = time.Duration(r.ReadUint64())*time.Millisecond, r.ReadRest()
		}
		h.prepareTakeover(answer, recordAge)
	})
}

// hasOwnerExited reports whether the process of the owner of stored has provably ended. Until that is known, each call
// asks a broker.
func (h *handshake) hasOwnerExited(stored *sessionRecord) bool {
	host := h.client.server.gateway
	return stored.owner != 0 && stored.ownerNode != host.Self.ID && host.Links.HasExited(stored.ownerNode)
}

// awaitRelease reads the record again after a delay, unless its owner has had its time.
func (h *handshake) awaitRelease(stored *sessionRecord) (isWaiting bool) {
	s, owner := h.client.server, stored.owner
	if owner != h.noticedOwner {
		h.noticedOwner, h.noticedAt, h.releasableSince = owner, s.clock.Now, stream.Never
		s.sendTakeoverNotice(stored, func() {
			if h.noticedOwner == owner {
				h.releasableSince = s.clock.Now
			}
		})
		h.sendShardNotice(stored)
	}
	deadline := min(h.releasableSince, h.noticedAt+maxReleaseExtension) + releaseTimeout
	if s.gateway.Routes.IsBrokerUnlinked(stored.ownerNode) {
		deadline = h.noticedAt + unlinkedReleaseTimeout
	}
	if s.clock.Now >= deadline {
		return false
	}
	delay := min(releasePollInterval+s.clock.Now-h.noticedAt, releaseTimeout/2, deadline-s.clock.Now)
	s.schedule(delay, func() { h.readSession(stored.isExtended) })
	return true
}

// adoptSession continues the producer of stored, which may be nil, and decides what else the connection keeps.
func (h *handshake) adoptSession(stored *sessionRecord, isInherited bool) {
	s := h.session
	s.producer, s.lastCounter = h.client.server.drawID(), 0
	if stored != nil && stored.lastCounter < maxInheritedCounter {
		s.producer, s.lastCounter = stored.producer, stored.lastCounter|(countersPerConnection-1)
		s.lastCounter += computeRangeOffset(h.client.server.gateway.Routes.GetRoute(s.shard).Generation)
		h.inheritFence(stored)
	}
	s.lastCounter++

	hasEnded := h.hasExpiryMark
	if stored != nil {
		hasEnded = stored.needsSubscribe || isInherited || stored.hasSubscriptions()
	}
	h.kept, h.lossCause, s.continuity, s.confirmation = continueNothing, nil, sessionIntact, confirmation{}
	if stored != nil && !h.client.hasCleanStart && s.producer == stored.producer {
		h.kept, h.lossCause = h.checkResumedSession(stored, isInherited)
	}
	if h.lossCause != nil {
		s.continuity = sessionIncomplete
	}
	s.finalDeadlineSeconds = 0
	if h.kept == continueSession && stored.hasFinalDeadline() {
		s.setFinalTimeout(stored.expiry)
	}
	if h.kept == continueSession {
		s.confirmation.entries, h.savedAtUnixMicro = stored.pendingEntries, stored.writtenAtUnixMicro
	}
	switch {
	case h.client.hasCleanStart && stored == nil && s.isPersistent():
		s.confirmation.state = confirmationAwaitsSubscribe // Until confirmCleanStart.
	case h.client.hasCleanStart:
	case !s.isPersistent() && hasEnded:
		s.confirmation.state = confirmationLeftToSuccessor
	case !s.isPersistent() || h.kept == continueSession:
	case hasEnded:
		s.confirmation.state = confirmationAwaitsSubscribe
	default:
		s.confirmation.state = confirmationAwaitsPacket
	}
}

// checkResumedSession removes the subscriptions of stored that the token does not permit. cause is set if the session
// must end after its backlog. Its reason code is a transient one, after which stock clients reconnect.
func (h *handshake) checkResumedSession(stored *sessionRecord, isInherited bool) (kept continuation, cause *lossCause) {
	if !stored.isResumable {
		return continueReceipts, nil
	}
	var refusal *packet.Error
	isForbidden := func(filter string) bool {
		next := h.client.checkFilter(filter)
		refusal = cmp.Or(refusal, next)
		return next != nil
	}
	stored.subscriptions = slices.DeleteFunc(stored.subscriptions, func(saved *subscription) bool {
		return isForbidden(saved.filter)
	})
	stored.pendingEntries = slices.DeleteFunc(stored.pendingEntries, func(saved *entry) bool {
		return !saved.isUnsubscribe && isForbidden(saved.Text)
	})
	var detail string
	switch {
	case (stored.isUnconfirmed || refusal != nil) && len(stored.subscriptions) == 0:
		return continueReceipts, nil
	case isInherited:
		detail = "its shard was re-created, and may lack its last changes"
	case stored.isUnconfirmed:
		detail = "an earlier connection found it incomplete"
	case refusal != nil:
		detail = refusal.Detail
	default:
		return continueSession, nil
	}
	err := packet.NewError(packet.ReasonUnspecified, "the session has ended: %s", detail)
	return continueSession, &lossCause{err: err, isRefusal: refusal != nil && !isInherited}
}
