package mqtt

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// handshakeOwner is the connection that a handshake opens.
type handshakeOwner interface {
	// register makes the connection known by its token.
	register()
	// adoptRecord precedes each attempt to claim the session, and replaces what an earlier call has kept. stored is nil
	// if there is no record. It returns subscriptionSet.savedBytes.
	adoptRecord(stored *sessionRecord, kept continuation) (subscriptionBytes int32)
	// start follows the CONNACK. If cause is set, the session must end after its backlog.
	start(cause *lossCause, savedAtUnixMicro int64)
	// continueClosing follows a failure.
	continueClosing()
}

// continuation is what a connection keeps of its session's record, besides the producer.
type continuation uint8

const (
	continueNothing continuation = iota
	// continueReceipts gets Session Present = 0, but still recognizes the publishes that its client repeats.
	continueReceipts
	continueSession
)

// maxClientIDBytes keeps a session's key within wire.MaxRecordKeyBytes.
const maxClientIDBytes = 1024

// handshake takes a connection from its CONNECT to its CONNACK. Each step calls the next one, or abort:
//
//	authenticate        checks the CONNECT and the token
//	admitWill           checks the will's permission and rate
//	claimSession        swaps the record. A conflict leads to prepareTakeover, which leads back here (takeover.go)
//	confirmCleanStart   makes a session resumable that a Clean Start has created
//	storeWill           creates the will's record, and ends one earlier will with it
//	cancelEarlierWills  cancels the other delayed wills that this connection replaces (earlier_wills.go)
//	accept              sends the CONNACK
//
// Invariants:
//   - A handshake that has entered phaseConnecting ends exactly once, in accept or in abort, even if the socket closes.
//   - The session's record refers to each will that may be pending, so a later connection can settle it.
//   - A connection never takes the session from a later one of its client (connection_order.go).
type handshake struct {
	client  *client
	session *session
	will    *will
	owner   handshakeOwner

	clientID     string
	isIDAssigned bool
	tokenDigest  uint64
	// isExpiryCapped means that the CONNACK must state the session expiry.
	isExpiryCapped bool
	kept           continuation
	// lossCause is set for an incomplete session. The loss begins after the CONNACK, so that a handshake that fails
	// leaves the backlog to the next one.
	lossCause *lossCause
	// willContent is nil without a will.
	willContent *wire.Content

	// hasExpiryMark means that the client's last record had subscriptions, and has expired.
	hasExpiryMark bool
	// mayBeAbandoned means that the CONNECT has an unknown age, and its client has closed the connection.
	mayBeAbandoned bool
	// predecessor is the last connection that the handshake has found to be earlier than its own.
	predecessor connectionID
	// noticedOwner is the last connection that was asked, at noticedAt, to release the session. Its releaseTimeout
	// counts from releasableSince, which is stream.Never while the notice is not stored.
	noticedOwner               uint64
	noticedAt, releasableSince time.Duration
	// dueWillToken is 0, or names the earlier will that storeWill publishes.
	dueWillToken uint64
	// savedAtUnixMicro is writtenAtUnixMicro of the resumed record, or 0.
	savedAtUnixMicro int64
}

func (h *handshake) authenticate(request *packet.Connect) *packet.Error {
	h.clientID, h.tokenDigest = string(request.ClientID), xxhash.Sum64(request.Password)
	h.client.keepAliveSeconds = request.KeepAliveSeconds
	if err := h.applyRequest(request); err != nil {
		return err
	}
	h.client.SetName(h.clientID)
	// Nothing follows if the connection closes before the token is verified.
	h.client.Authenticate(string(request.Password), func(err error) {
		if err != nil {
			h.client.disconnect(&packet.Error{Reason: packet.ReasonBadPassword, Detail: err.Error()})
		} else {
			h.begin()
		}
	})
	return nil
}

func (h *handshake) applyRequest(request *packet.Connect) *packet.Error {
	properties := request.Properties
	if method, found := properties.Find(packet.AuthenticationMethod); found {
		return packet.NewError(packet.ReasonBadAuthentication,
			"authentication method %.64q is not supported: send the token as the password", method.Value)
	}
	switch {
	case len(h.clientID) > maxClientIDBytes:
		return packet.NewError(packet.ReasonInvalidClientID, "client ID has %d bytes, above the limit of %d bytes",
			len(h.clientID), maxClientIDBytes)
	case h.clientID == "" && h.client.version < packet.Version5 && !h.client.hasCleanStart:
		return packet.NewError(packet.ReasonInvalidClientID, "a persistent session needs a client ID")
	case h.clientID == "":
		h.clientID, h.isIDAssigned = fmt.Sprintf("hivelane-%016x", h.client.server.drawID()), true
	}
	expirySeconds := properties.GetInteger(packet.SessionExpiry, 0)
	if h.client.version < packet.Version5 && !h.client.hasCleanStart {
		expirySeconds = math.MaxUint32
	}
	h.session.setExpiry(expirySeconds)
	h.session.wasPersistent = expirySeconds > 0
	h.isExpiryCapped = h.session.expiry < time.Duration(expirySeconds)*time.Second

	positions, _ := properties.FindUser(propertyPositions)
	h.client.sendsPositions = string(positions) == "true"
	h.client.sendsDetails = properties.GetInteger(packet.RequestProblemInformation, 1) == 1
	h.client.receiveMaximum = uint16(min(properties.GetInteger(packet.ReceiveMaximum, maxInFlightCount), maxInFlightCount))
	h.client.aliasMaximum = uint16(min(properties.GetInteger(packet.TopicAliasMaximum, 0), maxAliasCount))
	limits, limitsErr := parseMemberLimits(properties, h.client.getKeepAlive())
	if limitsErr != nil {
		return &packet.Error{Reason: packet.ReasonImplementationError, Detail: limitsErr.Error()}
	}
	h.client.memberLimits = limits
	if !request.HasWill {
		return nil
	}
	var err *packet.Error
	h.willContent, err = h.will.parseWill(&request.Will)
	return err
}

func (h *handshake) begin() {
	s := h.client.server
	h.changePhase(phaseAuthenticating, phaseConnecting)
	h.session.key = slices.Concat([]byte(SessionKeyPrefix), wire.AppendBytes16(nil, h.client.GetPublisher()),
		[]byte(h.clientID))
	h.session.shard, h.client.token = wire.HashToShard(h.session.key, s.gateway.Cluster.ShardCount), s.drawID()
	h.owner.register()
	s.subscribeToNotices()
	if refusal := s.gateway.CheckIsolation(h.session.shard); refusal != nil {
		h.abort("claim the session", refusal.Status)
		return
	}
	// A client without a session, such as a command that publishes once, may not try again.
	if !h.client.hasCleanStart && !h.isIDAssigned && s.gateway.ShouldRefuseResume(xxhash.Sum64(h.session.key)) {
		h.abort("resume the session on a degraded gateway", wire.StatusBusy)
		return
	}
	if refusal := h.checkReconnectLoop(); refusal != nil {
		h.client.disconnect(refusal)
		h.abort("admit the connection", wire.StatusForbidden)
		return
	}
	h.admitWill(0, func() {
		h.awaitAbandonedClose(func() { h.prepareTakeover(result{}, unknownAge) })
	})
}

// changePhase asserts that a handshake begins and ends only once.
func (h *handshake) changePhase(expected, next phase) {
	if h.client.phase != expected {
		invariant.Panicf("client %q enters phase=%d from phase=%d, expected %d", h.clientID, next, h.client.phase, expected)
	}
	h.client.phase = next
}

// abort ends the handshake after a failed proposal, or after the connection has closed.
func (h *handshake) abort(operation string, status wire.Status) {
	reason := packet.ReasonServerUnavailable
	if status == wire.StatusSubjectQuota {
		reason = packet.ReasonQuotaExceeded
	}
	h.client.disconnect(packet.NewError(reason, "%s of client %q: %s", operation, h.clientID, status))
	h.changePhase(phaseConnecting, phaseRefused)
	h.owner.continueClosing()
}

// admitWill calls next if the connection has no will, or its token permits the will and has the rate for it. A will
// gets that rate before any waiting publish. minDelay is the backoff, which bounds the timers of a flood.
func (h *handshake) admitWill(minDelay time.Duration, next func()) {
	if h.willContent == nil {
		next()
		return
	}
	if delay := h.client.GetWillDelay(); delay > 0 && h.client.getAge()+delay < maxWillWait {
		h.client.server.schedule(max(delay, minDelay), func() {
			if h.client.IsClosed() || stream.HasPeerClosed(h.client.Conn) {
				h.abort("admit the will", wire.StatusRetry)
			} else {
				h.admitWill(min(2*minDelay+time.Millisecond, maxRetryDelay), next)
			}
		})
		return
	}
	refusal := h.client.CheckWill(h.will.topic, len(h.willContent.Payload), len(h.willContent.Headers))
	if refusal == nil {
		next()
		return
	}
	failure := translateRefusal(refusal)
	if refusal.Status == wire.StatusRateLimit {
		// The reason is transient, because stock clients stop at a refusing CONNACK.
		failure.Reason = packet.ReasonServerUnavailable
	}
	h.client.disconnect(failure)
	h.abort("admit the will", refusal.Status)
}

// storeWill follows the claim of the session, so a later connection always finds the will. If that one
// has cancelled it already, the creation conflicts.
func (h *handshake) storeWill() {
	s, content := h.client.server, h.willContent
	if content == nil {
		h.finish()
		return
	}
	if s.clock.Now-h.session.writtenAt > leaseSlack {
		// After such a pause the record may have expired, and this will would publish that of the next session.
		h.will.record = willAbsent
		h.abort("store the will", wire.StatusTooOld)
		return
	}
	replaced := h.selectReplacedWill()
	if replaced.token != 0 && !replaced.isUndecided {
		// A connection that the gateway refuses must leave the earlier will pending.
		if !h.activate() {
			h.will.record = willAbsent
			h.abort("accept the connection", wire.StatusRetry)
			return
		}
		h.will.replacesEarlier = true
	}
	if h.client.version == packet.Version5 && (h.session.isPersistent() || h.client.sendsPositions) {
		content.Headers = h.session.appendOriginHeader(content.Headers)
	}
	content.UnixMicro, content.Publisher = s.clock.GetMedianUnixMicro(), h.client.GetPublisher()
	content.StartExpiry(s.clock.GetClusterTime())
	h.will.hold = h.client.requestHold(h.will.shard)
	startedAt := s.clock.Now
	command := wire.RecordCommand{
		Operation: wire.RecordSwap, Key: formatWillKey(h.client.token), Owner: h.client.getRecordOwner(),
		TimeToLiveMillis: uint64(h.will.getPostponedDelay().Milliseconds()), Hold: h.will.hold.getID(),
		WillTopic: h.will.topic, WillFlags: content.Flags, Value: content.Append(nil),
	}
	if replaced.token != 0 {
		command.ReplacedWill = wire.ReplacedWill{Key: formatWillKey(replaced.token), IsDue: replaced.isUndecided}
	}
	// With the last counter of this connection, the will follows even a publish that waits in a paused gateway.
	fence := wire.WillFence{
		Producer: h.session.producer, Counter: h.session.lastCounter | (countersPerConnection - 1),
		Session: h.client.BindProducer(xxhash.Sum64String(h.clientID)),
	}
	command.WillFlags, command.Value = command.WillFlags|wire.WillFenced, fence.Append(command.Value)
	s.proposeForHandshake(h.will.shard, command, func(answer result) {
		h.will.version, h.will.isCreatedOnce = answer.getVersion(), !answer.hasUnansweredCopy
		if answer.isAcknowledged() {
			h.will.hold.recordWrite(startedAt)
			h.adoptListedWills(answer.value, replaced)
			h.finish()
			return
		}
		if !answer.hasUnansweredCopy {
			h.will.record = willAbsent
		}
		h.abort("store the will", answer.status)
	})
}

// activate reports whether the connection is open, and the gateway has admitted it.
func (h *handshake) activate() bool {
	// MQTT allows one and a half times the keepalive.
	return !h.client.IsClosed() && h.client.Activate(h.client.getKeepAlive()*3/2, 0)
}

// finish cancels the earlier wills also if the connection has closed since storeWill activated it, as its will stands.
func (h *handshake) finish() {
	if !h.client.IsActive() && !h.activate() {
		h.abort("accept the connection", wire.StatusRetry)
		return
	}
	h.cancelEarlierWills(h.accept)
}

func (h *handshake) accept() {
	if h.client.IsClosed() {
		h.abort("accept the connection", wire.StatusRetry)
		return
	}
	s := h.client.server
	properties := s.properties[:0].AddInteger(packet.ReceiveMaximum, maxPendingAckCount).
		AddInteger(packet.MaximumPacketSize, uint32(s.maxPacketBytes)).AddInteger(packet.SharedSubscriptionAvailable, 1)
	if s.gateway.GetConfig().OffersTopicAliases {
		properties = properties.AddInteger(packet.TopicAliasMaximum, maxAliasCount)
	}
	if h.isExpiryCapped {
		properties = properties.AddInteger(packet.SessionExpiry, uint32(h.session.expiry/time.Second))
	}
	if h.isIDAssigned {
		properties = properties.AddBytes(packet.AssignedClientID, []byte(h.clientID))
	}
	connack := packet.Answer{Type: packet.TypeConnack, SessionPresent: h.kept == continueSession, Properties: properties}
	h.client.sendAnswer(&connack, "", stream.Normal)
	h.session.confirmation.connackBytes = uint16(h.client.writtenBytes)
	h.changePhase(phaseConnecting, phaseConnected)
	s.statistics.ConnectionCount++
	if h.session.wasPersistent {
		s.statistics.PersistentSessionCount++
	}
	h.owner.start(h.lossCause, h.savedAtUnixMicro)
}
