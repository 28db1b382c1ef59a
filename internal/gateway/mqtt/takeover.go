package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// releaseTimeout is how long a client waits for its previous connection to settle its will and save
	// its latest cursors. After it, as when that gateway is dead, the client resumes from the last periodic save.
	releaseTimeout      = 250 * time.Millisecond
	releasePollInterval = 5 * time.Millisecond
	// The timeout starts up to maxReleaseExtension later if a failover delays the notice, or delays a read of the
	// record by more than slowReadDuration.
	maxReleaseExtension = time.Second
	slowReadDuration    = releaseTimeout / 2
	unknownAge          = time.Duration(-1)
	// unlinkedReleaseTimeout applies instead if this gateway has lost its link with the previous one. That one is probably
	// hung, and its clients have used up most of failover.MaxPause. If only the link is broken, this still suffices to save.
	unlinkedReleaseTimeout = disconnectReadDelay + 10*time.Millisecond
	// disconnectReadDelay lets a replaced connection with a will read a DISCONNECT that the next CONNECT overtook.
	disconnectReadDelay = 20 * time.Millisecond
	// noticePublisher is charged for all takeover notices, which limits what they take of the brokers' reserve.
	noticePublisher     = "$hivelane"
	noticeRetryInterval = time.Second
	// maxClockOffset is the assumed difference between the wall clocks of two gateways.
	maxClockOffset = time.Second
	// maxForgottenConnectionCount is the number of a session's connections that an inherited record may lack.
	maxForgottenConnectionCount = 1024
)

// claimSession takes the session from stored, the decoded record in current, or creates it if stored is nil.
// The first attempt assumes that there is no record; a conflict returns the current one.
func (h *handshake) claimSession(current result, stored *sessionRecord) {
	version := current.getVersion()
	if h.session.hasReadVersion6 = stored != nil && stored.isVersion6; stored != nil && !stored.isVersion6 {
		stored.convertFromVersion5(h.server.gateway.Cluster.ShardCount)
	}
	if stored != nil && version.IsInherited() {
		// Other shards remember the counters of those connections, and would take a reuse for a duplicate.
		stored.lastCounter += maxForgottenConnectionCount * countersPerConnection
		// A receipt may have been released, and its message may be lost. So it only lends its counter to a publish with
		// the DUP flag and its digest.
		stored.receipts = slices.DeleteFunc(stored.receipts, func(next *receipt) bool { return next.digest == 0 })
		for _, inherited := range stored.receipts {
			inherited.isInherited, inherited.isOrphaned, inherited.isPublished = true, true, false
		}
	}
	h.adoptSession(stored, version.IsInherited())
	h.session.version = version
	h.session.capacity = recordCapacity{
		storedBytes: int32(len(current.value)), subscriptionBytes: h.subscriptions.savedBytes,
	}
	h.swapSession(false, h.server.proposeRecord, func(answer result) {
		if answer.status == wire.StatusConflict {
			// Only a mark conflicts with a creation that finds no record.
			h.hasExpiryMark = h.hasExpiryMark || version.IsZero() && answer.getVersion().IsZero()
			h.prepareTakeover(answer, unknownAge)
			return
		}
		if !answer.isAcknowledged() {
			h.abort("store the session", answer.status)
			return
		}
		h.session.isOwned = true
		if stored == nil && h.getAge() > maxConnectAge {
			h.abort("claim the session for a late CONNECT", wire.StatusTooOld)
			return
		}
		if stored != nil && stored.owner != h.noticedOwner {
			h.server.sendTakeoverNotice(stored, func() {})
		}
		h.storeWill()
	})
}

// prepareTakeover lets the previous owner save its state, and then settles its will. recordAge is unknownAge
// unless current comes from a wire.RecordGetWithAge.
func (h *handshake) prepareTakeover(current result, recordAge time.Duration) {
	stored := decodeSessionRecord(current.value)
	switch {
	case h.IsClosed():
		h.abort("claim the session", wire.StatusRetry)
		return
	case h.getAge() > maxConnectAge:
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
		h.server.schedule(releaseTimeout/2, func() { h.readSession(true) })
		return
	}
	h.predecessor = stored.getConnectionID()
	if h.needsRelease(stored) && h.awaitRelease(stored) {
		return
	}
	h.shiftProvisionalCursors(stored)
	isExpired := stored.expiry > 0 && recordAge >= stored.expiry
	stored.isResumable = stored.isResumable && !isExpired
	h.settleStoredWills(stored, h.cleanStart || isExpired, func() { h.claimSession(current, stored) })
}

// readSession continues with prepareTakeover. Only a cluster with an extended record can read its age.
func (h *handshake) readSession(readsAge bool) {
	s, command := h.server, wire.RecordCommand{Operation: wire.RecordGet, Key: h.session.key}
	if readsAge {
		command.Operation = wire.RecordGetWithAge
	}
	startedAt := s.clock.Now
	s.proposeRecord(h.session.shard, command, func(answer result) {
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

// needsRelease reports whether the owner of stored knows something that the record may lack: its latest
// cursors, the session's confirmation, or that it has received a DISCONNECT and must not have its will published.
func (h *handshake) needsRelease(stored *sessionRecord) bool {
	return stored.owner != 0 && (stored.willToken != 0 || !h.cleanStart && (stored.isResumable || h.isPersistent()))
}

// awaitRelease reads the record again after a delay, unless its owner has had its time.
func (h *handshake) awaitRelease(stored *sessionRecord) (isWaiting bool) {
	s, owner := h.server, stored.owner
	if owner != h.noticedOwner {
		h.noticedOwner, h.noticedAt, h.releasableSince = owner, s.clock.Now, stream.Never
		s.sendTakeoverNotice(stored, func() {
			if h.noticedOwner == owner {
				h.releasableSince = s.clock.Now
			}
		})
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

// adoptSession continues the producer of stored, and its state too if the client may resume it.
func (h *handshake) adoptSession(stored *sessionRecord, isInherited bool) {
	h.session.producer, h.inbox.lastCounter = h.server.drawID(), 0
	if stored != nil && stored.lastCounter < maxInheritedCounter {
		h.session.producer, h.inbox.lastCounter = stored.producer, stored.lastCounter|(countersPerConnection-1)
		h.inheritFence(stored)
	}
	h.inbox.lastCounter++

	h.subscriptions, h.inbox.receipts, h.outbox = subscriptionSet{}, nil, outbox{receiveMaximum: h.outbox.receiveMaximum}
	h.outbox.pool = continuePool(stored, h.session.token)
	h.outbox.timestampLeadMicro = h.server.measureTimestampLead(h.server.clock.UnixMicro)
	isContinued := stored != nil && !h.cleanStart && h.session.producer == stored.producer
	hasEnded := h.hasExpiryMark
	if stored != nil {
		hasEnded = stored.needsSubscribe || isInherited || stored.hasSubscriptions()
	}
	h.isSessionPresent, h.session.lossCause = false, nil
	if isContinued && stored.isResumable {
		h.isSessionPresent, h.session.lossCause = h.checkResumedSession(stored, isInherited)
	}
	state := &h.session.confirmation
	state.isPending, state.entries = h.isPersistent() && !h.cleanStart && !h.isSessionPresent, nil
	// A connection without an expiry ends the session that it resumes, and passes that on to the next one.
	state.needsSubscribe = hasEnded && !h.cleanStart && (state.isPending || !h.isPersistent())
	if isContinued {
		h.inbox.receipts = stored.receipts
		for _, adopted := range stored.receipts {
			adopted.isOrphaned = adopted.isOrphaned || !h.isSessionPresent
		}
	}
	if h.isSessionPresent {
		state.entries = stored.pendingEntries
		h.outbox.sentUntilUnixMicro, h.outbox.isSentUntilEstimated = h.server.computeSentUntil(stored)
		h.outbox.lacksFinalSave = stored.owner != 0
		h.savedAtUnixMicro = stored.writtenAtUnixMicro
		for _, resumed := range stored.subscriptions {
			resumed.sentUntilUnixMicro = h.outbox.sentUntilUnixMicro
			resumed.firstShard, _ = h.server.findFirstShard(resumed.filter)
			h.addSubscription(resumed)
		}
		h.outbox.reservePacketIDs(h.server.clock.Now, stored)
	}
}

// formatNoticeTopic returns the reserved topic on which a gateway learns of takeovers.
func formatNoticeTopic(node wire.NodeID) []byte {
	return []byte(wire.TakeoverTopicPrefix + node.String())
}

// sendTakeoverNotice asks the owner of a session to close. If the notice is lost, the owner finds out
// by its keepalives. It calls done once the notice is stored or its first attempt has failed.
func (s *Server) sendTakeoverNotice(stored *sessionRecord, done func()) {
	switch {
	case stored.owner == 0:
		done()
	case stored.ownerNode == s.gateway.Self.ID:
		s.closeReplacedConnection(stored.owner)
		done()
	default:
		content := wire.Content{UnixMicro: s.clock.UnixMicro, Publisher: []byte(noticePublisher), Payload: wire.AppendUint64(nil, stored.owner)}
		notice := wire.PublishCommand{
			Producer: s.drawID(), PublishHeader: wire.PublishHeader{Counter: 1, LowestCounter: 1},
			Topic: formatNoticeTopic(stored.ownerNode), Content: content.Append(nil),
		}
		deadline := s.clock.Now + s.getFollowUpDelay() + s.getSaveInterval()
		s.proposeNotice(s.gateway.Ingress.FindShard(notice.Topic), notice.Append(nil), deadline, done)
	}
}

// proposeNotice repeats a failed notice until deadline, by which the owner has found out otherwise.
func (s *Server) proposeNotice(shard wire.ShardID, command []byte, deadline time.Duration, done func()) {
	s.propose(shard, command, func(answer result) {
		done()
		if !answer.isAcknowledged() && s.clock.Now < deadline {
			s.schedulePeriodic(noticeRetryInterval, func() { s.proposeNotice(shard, command, deadline, func() {}) })
		}
	})
}

func (s *Server) closeReplacedConnection(token uint64) {
	c := s.connections[token]
	if c == nil || c.isTakenOver {
		return
	}
	c.isTakenOver = true
	if c.will.isPending {
		s.schedule(disconnectReadDelay, c.closeAfterTakeover)
	} else {
		c.closeAfterTakeover()
	}
	// Its accepted publishes go on meanwhile: a client that reconnects at once expects none to be dropped.
	s.schedule(releaseTimeout/2, c.abandonPublishes)
}

func (c *connection) closeAfterTakeover() {
	if !c.IsClosed() {
		c.server.statistics.TakeoverCount++
		c.disconnect(packet.NewError(packet.ReasonSessionTakenOver, "another connection uses the same client ID"))
	}
}

// noticeSink receives the takeover notices for this gateway.
type noticeSink struct {
	server     *Server
	subscriber egress.Subscriber
}

func (s *Server) subscribeToNotices() {
	if s.notices.subscriber.CountSubscriptions() == 0 {
		s.notices.server, s.notices.subscriber.Sink = s, &s.notices
		// Only a malformed request fails.
		_ = s.gateway.Egress.Subscribe(&s.notices.subscriber, &wire.Subscribe{Start: wire.StartEarliest, Topic: formatNoticeTopic(s.gateway.Self.ID)})
	}
}

// DeliverMessage implements egress.Sink.
func (n *noticeSink) DeliverMessage(_ *egress.Subscription, _ uint64, encoded []byte) bool {
	var content wire.Content
	if content.Decode(encoded) == nil {
		r := wire.NewReader(content.Payload)
		n.server.closeReplacedConnection(r.ReadUint64())
	}
	return true
}

// ConfirmSubscription implements egress.Sink.
func (*noticeSink) ConfirmSubscription(*egress.Subscription) {}

// ReportGap implements egress.Sink.
func (*noticeSink) ReportGap(*egress.Subscription, wire.GapReason) {}

// FailSubscription implements egress.Sink. The next CONNECT subscribes again.
func (*noticeSink) FailSubscription(*egress.Subscription, wire.Status, string) {}

// AppendPrincipal implements egress.Sink. The gateway's own topic is charged to nobody.
func (*noticeSink) AppendPrincipal(buffer []byte) []byte { return buffer }
