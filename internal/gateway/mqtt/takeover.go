package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// releaseTimeout is how long a client waits for its previous connection to settle its will and save
	// its latest cursors. After it, as when that gateway is dead, the client resumes from the last periodic save.
	releaseTimeout      = 250 * time.Millisecond
	releasePollInterval = 5 * time.Millisecond
	// unlinkedReleaseTimeout applies instead if this gateway has lost its link with the previous one. That one is probably
	// hung, and its clients have used up most of failover.MaxPause. If only the link is broken, this still suffices to save.
	unlinkedReleaseTimeout = disconnectReadDelay + 10*time.Millisecond
	// disconnectReadDelay lets a replaced connection with a will read a DISCONNECT that the next CONNECT overtook.
	disconnectReadDelay = 20 * time.Millisecond
	// maxClockOffset is the assumed difference between the wall clocks of two gateways.
	maxClockOffset = time.Second
	// maxForgottenConnectionCount is the number of a session's connections that an inherited record may lack.
	maxForgottenConnectionCount = 1024
)

// claimSession takes the session from stored, its record at version, or creates it if stored is nil.
// The first attempt assumes that there is no record; a conflict returns the current one.
func (h *handshake) claimSession(version wire.RecordVersion, stored *sessionRecord) {
	if stored != nil && version.IsInherited() {
		// Other shards remember the counters of those connections, and would take a reuse for a duplicate.
		stored.lastCounter += maxForgottenConnectionCount * countersPerConnection
		// A receipt may have been released, and would hide the next publish with its packet identifier.
		stored.receipts = nil
	}
	h.adoptSession(stored)
	h.session.version = version
	h.swapSession(false, func(answer result) {
		if answer.status == wire.StatusConflict {
			h.prepareTakeover(answer)
			return
		}
		if !answer.isAcknowledged() {
			h.abort("store the session", answer.status)
			return
		}
		h.session.isOwned = true
		if stored != nil && stored.owner != h.noticedOwner {
			h.server.sendTakeoverNotice(stored)
		}
		h.storeWill()
	})
}

// prepareTakeover lets the previous owner save its state, and then settles its will. The will comes
// before the claim, because the claim overwrites the only reference to it.
func (h *handshake) prepareTakeover(current result) {
	stored := decodeSessionRecord(current.value)
	switch {
	case h.IsClosed():
		h.abort("claim the session", wire.StatusRetry)
	case stored == nil:
		h.claimSession(current.getVersion(), nil)
	case h.needsRelease(stored) && h.awaitRelease(stored):
	case stored.willToken == 0:
		h.claimSession(current.getVersion(), stored)
	default:
		// A delayed will is due when its session ends (MQTT-3.1.2-8).
		isDue := stored.isWillImmediate || stored.isWillDelayed && h.cleanStart
		h.endWill(stored.willShard, stored.willToken, isDue, func(status wire.Status) {
			if status == wire.StatusAcknowledged {
				h.claimSession(current.getVersion(), stored)
			} else {
				h.abort("settle the previous will", status)
			}
		})
	}
}

// needsRelease reports whether the owner of stored knows something that the record may lack: its latest
// cursors, the session's confirmation, or that it has received a DISCONNECT and must not have its will published.
func (h *handshake) needsRelease(stored *sessionRecord) bool {
	return stored.owner != 0 && (stored.willToken != 0 || !h.cleanStart && (stored.isResumable || h.isPersistent()))
}

// awaitRelease reads the record again after a delay, unless its owner has had its time.
func (h *handshake) awaitRelease(stored *sessionRecord) (isWaiting bool) {
	s, timeout := h.server, releaseTimeout
	if s.gateway.Routes.IsBrokerUnlinked(stored.ownerNode) {
		timeout = unlinkedReleaseTimeout
	}
	if stored.owner != h.noticedOwner {
		h.noticedOwner, h.releaseDeadline = stored.owner, s.clock.Now+timeout
		s.sendTakeoverNotice(stored)
	}
	remaining := h.releaseDeadline - s.clock.Now
	if remaining <= 0 {
		return false
	}
	s.schedule(min(remaining, releasePollInterval+max(timeout-remaining, 0)), func() {
		s.proposeRecord(h.session.shard, wire.RecordCommand{Operation: wire.RecordGet, Key: h.session.key}, func(answer result) {
			if answer.isAcknowledged() {
				h.prepareTakeover(answer)
			} else {
				h.abort("read the session", answer.status)
			}
		})
	})
	return true
}

// adoptSession continues the producer of stored, and its state too if the client may resume it.
func (h *handshake) adoptSession(stored *sessionRecord) {
	h.session.producer, h.inbox.lastCounter = h.server.drawID(), 0
	if stored != nil && stored.lastCounter < maxInheritedCounter {
		h.session.producer, h.inbox.lastCounter = stored.producer, stored.lastCounter|(countersPerConnection-1)
	}
	h.inbox.lastCounter++

	h.subscriptions, h.inbox.receipts, h.outbox = subscriptionSet{}, nil, outbox{receiveMaximum: h.outbox.receiveMaximum}
	isContinued := stored != nil && !h.cleanStart && h.session.producer == stored.producer
	isResumed := isContinued && stored.isResumable && h.checkPermissions(stored.subscriptions) == nil
	h.isSessionPresent = isResumed && !stored.isUnconfirmed
	notice := &h.session.confirmation
	notice.isPending = h.isPersistent() && !h.cleanStart && !h.isSessionPresent
	notice.needsSubscribe = notice.isPending && stored != nil && (stored.needsSubscribe || !isResumed && len(stored.subscriptions) > 0)
	if isContinued {
		h.inbox.receipts = stored.receipts
		for _, adopted := range stored.receipts {
			adopted.isOrphaned = !h.isSessionPresent
		}
	}
	if isResumed {
		h.outbox.sentUntilUnixMicro, h.outbox.atMostOnceUntilUnixMicro = stored.sentUntilUnixMicro, stored.atMostOnceUntilUnixMicro
		if stored.owner != 0 {
			// The previous connection made no final save, so it may have sent anything until now.
			h.outbox.sentUntilUnixMicro = max(stored.sentUntilUnixMicro, h.server.clock.UnixMicro+maxClockOffset.Microseconds())
			// The client has read nothing from it since this CONNECT.
			h.outbox.atMostOnceUntilUnixMicro = h.startedAtUnixMicro
		}
		for _, resumed := range stored.subscriptions {
			resumed.sentUntilUnixMicro = h.outbox.sentUntilUnixMicro
			h.addSubscription(resumed)
		}
		h.outbox.reservePacketIDs(h.server.clock.Now, stored)
	}
}

// formatNoticeTopic returns the reserved topic on which a gateway learns of takeovers.
func formatNoticeTopic(node wire.NodeID) []byte { return []byte("$hivelane/takeover/" + node.String()) }

// sendTakeoverNotice asks the owner of a session to close. If the notice is lost, the owner finds out
// at its next save.
func (s *Server) sendTakeoverNotice(stored *sessionRecord) {
	switch {
	case stored.owner == 0:
	case stored.ownerNode == s.gateway.Self.ID:
		s.closeReplacedConnection(stored.owner)
	default:
		content := wire.Content{UnixMicro: s.clock.UnixMicro, Payload: wire.AppendUint64(nil, stored.owner)}
		notice := wire.PublishCommand{
			Producer: s.drawID(), PublishHeader: wire.PublishHeader{Counter: 1, LowestCounter: 1},
			Topic: formatNoticeTopic(stored.ownerNode), Content: content.Append(nil),
		}
		s.propose(s.gateway.Ingress.FindShard(notice.Topic), notice.Append(nil), func(result) {})
	}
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
