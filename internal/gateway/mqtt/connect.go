package mqtt

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxClientIDBytes keeps a session's key within wire.MaxRecordKeyBytes.
const maxClientIDBytes = 1024

// handshake is the state of a connection between its CONNECT and its CONNACK: it authenticates, claims
// the session (takeover.go), and stores the will.
type handshake struct {
	*connection
	clientID     string
	isIDAssigned bool
	cleanStart   bool
	keepAlive    time.Duration
	// isExpiryCapped means that the CONNACK must state the session expiry.
	isExpiryCapped   bool
	isSessionPresent bool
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
	// savedAtUnixMicro is writtenAtUnixMicro of the resumed record, or 0.
	savedAtUnixMicro int64
}

func (c *connection) handleConnect(body []byte) *packet.Error {
	var request packet.Connect
	err := request.Decode(body)
	c.phase, c.version = phaseRefused, request.Version
	c.maxPacketBytes = request.Properties.GetInteger(packet.MaximumPacketSize, math.MaxInt32)
	if err != nil {
		return err
	}
	h := &handshake{
		connection: c, clientID: string(request.ClientID), cleanStart: request.CleanStart,
		keepAlive: time.Duration(request.KeepAliveSeconds) * time.Second,
	}
	if err := h.applyRequest(&request); err != nil {
		return err
	}
	c.SetName(h.clientID)
	// The phase stays until the token is verified, because nothing follows if the connection closes first.
	c.Authenticate(string(request.Password), func(err error) {
		if err != nil {
			c.disconnect(&packet.Error{Reason: packet.ReasonBadPassword, Detail: err.Error()})
		} else {
			h.begin()
		}
	})
	return nil
}

func (h *handshake) applyRequest(request *packet.Connect) *packet.Error {
	properties := request.Properties
	if method, found := properties.Find(packet.AuthenticationMethod); found {
		return packet.NewError(packet.ReasonBadAuthentication, "authentication method %.64q is not supported: send the token as the password", method.Value)
	}
	switch {
	case len(h.clientID) > maxClientIDBytes:
		return packet.NewError(packet.ReasonInvalidClientID, "client ID has %d bytes, above the limit of %d bytes", len(h.clientID), maxClientIDBytes)
	case h.clientID == "" && h.version < packet.Version5 && !h.cleanStart:
		return packet.NewError(packet.ReasonInvalidClientID, "a persistent session needs a client ID")
	case h.clientID == "":
		h.clientID, h.isIDAssigned = fmt.Sprintf("hivelane-%016x", h.server.drawID()), true
	}
	expirySeconds := properties.GetInteger(packet.SessionExpiry, 0)
	if h.version < packet.Version5 && !h.cleanStart {
		expirySeconds = math.MaxUint32
	}
	h.setSessionExpiry(expirySeconds)
	h.session.wasPersistent, h.isExpiryCapped = expirySeconds > 0, h.session.expiry < time.Duration(expirySeconds)*time.Second

	positions, _ := properties.FindUser(propertyPositions)
	h.sendsPositions, h.sendsDetails = string(positions) == "true", properties.GetInteger(packet.RequestProblemInformation, 1) == 1
	h.outbox.receiveMaximum = uint16(min(properties.GetInteger(packet.ReceiveMaximum, maxInFlightCount), maxInFlightCount))
	h.aliases.maxOutboundCount = uint16(min(properties.GetInteger(packet.TopicAliasMaximum, 0), maxAliasCount))
	limits, limitsErr := parseMemberLimits(properties, h.keepAlive)
	if limitsErr != nil {
		return &packet.Error{Reason: packet.ReasonImplementationError, Detail: limitsErr.Error()}
	}
	h.memberLimits = limits
	if name, found := properties.FindUser(propertyProducerID); found {
		h.inbox.producerHash = hashProducerName(name)
	}
	if !request.HasWill {
		return nil
	}
	var err *packet.Error
	h.willContent, err = h.parseWill(&request.Will, h.keepAlive)
	return err
}

func (h *handshake) begin() {
	s := h.server
	h.changePhase(phaseRefused, phaseConnecting)
	h.session.key = slices.Concat([]byte(SessionKeyPrefix), wire.AppendBytes16(nil, h.GetPublisher()), []byte(h.clientID))
	h.session.shard, h.session.token = wire.HashToShard(h.session.key, s.gateway.Cluster.ShardCount), s.drawID()
	s.connections[h.session.token] = h.connection
	s.subscribeToNotices()
	h.admitWill(0, func() {
		h.awaitAbandonedClose(func() { h.claimSession(result{}, nil) })
	})
}

// changePhase asserts that a handshake begins and ends only once.
func (h *handshake) changePhase(expected, next phase) {
	if h.phase != expected {
		invariant.Panicf("client %q enters phase=%d from phase=%d, expected %d", h.clientID, next, h.phase, expected)
	}
	h.phase = next
}

// abort ends the handshake after a failed proposal, or after the connection has closed.
func (h *handshake) abort(operation string, status wire.Status) {
	reason := packet.ReasonServerUnavailable
	if status == wire.StatusSubjectQuota {
		reason = packet.ReasonQuotaExceeded
	}
	h.disconnect(packet.NewError(reason, "%s of client %q: %s", operation, h.clientID, status))
	h.changePhase(phaseConnecting, phaseRefused)
	h.continueClosing()
}

func (h *handshake) activate() {
	// MQTT allows one and a half times the keepalive.
	if h.IsClosed() || !h.Activate(h.keepAlive*3/2, 0) {
		h.abort("accept the connection", wire.StatusRetry)
		return
	}
	h.cancelEarlierWills(h.accept)
}

func (h *handshake) accept() {
	if h.IsClosed() {
		h.abort("accept the connection", wire.StatusRetry)
		return
	}
	s := h.server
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
	h.sendAnswer(&packet.Answer{Type: packet.TypeConnack, SessionPresent: h.isSessionPresent, Properties: properties}, "", stream.Normal)
	h.session.confirmation.connackBytes = uint16(h.outbox.writtenBytes)
	h.changePhase(phaseConnecting, phaseConnected)
	s.statistics.ConnectionCount++
	if h.session.wasPersistent {
		s.statistics.PersistentSessionCount++
	}
	if h.session.lossCause != nil {
		h.endSessionAfterBacklog(*h.session.lossCause)
	}
	h.repeatReleases()
	h.startResumedSubscriptions()
	h.resumeDeliveries()
	if h.outbox.isSentUntilEstimated {
		h.awaitRepetitions(false)
	}
	h.renewPinsAfterAbsence()
	h.scheduleSessionSave()
	h.scheduleWillRenewal()
	h.ResumeProposals()
}
