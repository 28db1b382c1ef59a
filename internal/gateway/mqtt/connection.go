package mqtt

import (
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// maxConnectBytes admits the largest will and a token, and keeps a connection that has not
// authenticated from holding more.
const maxConnectBytes = 128 << 10

// phase is the progress of a connection, whether or not it is still open.
type phase uint8

const (
	phaseNew phase = iota
	// phaseConnecting lasts from the CONNECT to the CONNACK.
	phaseConnecting
	phaseConnected
	// phaseRefused follows a handshake that did not end with a successful CONNACK.
	phaseRefused
)

// connection is one MQTT client. The fields that each delivery uses come first.
type connection struct {
	subscriber egress.Subscriber
	server     *Server
	version    packet.Version
	phase      phase
	// sendsPositions is the client's user property "positions", and sendsDetails its Request Problem Information.
	sendsPositions, sendsDetails bool
	// maxPacketBytes is the client's Maximum Packet Size.
	maxPacketBytes uint32
	outbox         outbox
	subscriptions  subscriptionSet
	aliases        aliasTable
	gateway.Client

	session session
	inbox   inbox
	will    will
	// requests holds the SUBSCRIBE and UNSUBSCRIBE packets that are not answered yet, if there are any.
	requests *requestQueue
	// expiredToken is nil unless the token has expired while packets waited.
	expiredToken *expiredToken

	// closeReason replaces the reason code that SendFailure derives from a status.
	closeReason packet.Reason
	// isMoving is set once the gateway drains or is isolated, and isTakenOver once another connection claims the session.
	isMoving, isTakenOver bool
	// awaitsDisconnect delays the close of a moving connection, and hasBufferedDisconnect leaves it to that packet.
	awaitsDisconnect, hasBufferedDisconnect bool
	// hasUnreadPacket is set while a packet waits. isSkippingPackets is set by DelayClose, and hasSkippedData by input since the last check.
	hasUnreadPacket, isSkippingPackets, hasSkippedData bool
	// isCompletingDeliveries precedes isMoving. No further QoS 2 delivery starts, and in a drain none at QoS 1.
	isCompletingDeliveries bool
	// isClosing is set from HandleClose until the release of the session begins.
	isClosing bool
	// hasDisconnectedNormally is set by a DISCONNECT without a failure code.
	hasDisconnectedNormally bool
	hasPublished            bool
	memberLimits            memberLimits
}

// HandleData implements stream.Handler.
func (c *connection) HandleData(data []byte) (consumedBytes int) {
	if c.isSkippingPackets {
		return c.skipPackets(data)
	}
	c.NoteData(c.subscriber.CountSubscriptions())
	c.checkSessionLease()
	c.hasUnreadPacket = false
	if c.expiredToken == nil {
		consumedBytes = c.handlePackets(data)
	} else {
		consumedBytes = c.handleArrivedInput(data)
	}
	c.inbox.hasUnhandledInput = consumedBytes < len(data) || c.inbox.oversizedBytes > 0
	c.inbox.isSaveBatchOpen, c.hasUnreadPacket = false, c.hasUnreadPacket || !c.CanRead()
	c.limitPipelinedInput()
	c.expediteAcknowledgments()
	c.releaseDeliveries()
	c.resumeDeliveries()
	c.closeIfDeliveriesAreComplete()
	if c.isSkippingPackets {
		return consumedBytes + c.skipPackets(data[consumedBytes:])
	}
	if c.IsClosed() {
		return len(data)
	}
	return consumedBytes
}

// handlePackets stops at a packet that is incomplete or has to wait.
func (c *connection) handlePackets(data []byte) (consumedBytes int) {
	consumedBytes = c.inbox.discardOversizedBytes(data)
	for c.CanRead() && consumedBytes < len(data) {
		if c.isMoving && c.isSearchingDisconnect(data[consumedBytes:]) {
			c.hasUnreadPacket = true
			break
		}
		packetBytes, err := c.handleNextPacket(data[consumedBytes:])
		if err != nil {
			c.disconnect(err)
		}
		if packetBytes == 0 {
			break
		}
		consumedBytes += packetBytes
	}
	return consumedBytes
}

// handleNextPacket returns packetBytes = 0 if the packet is incomplete or has to wait. Whatever ends
// the wait calls ResumeProposals, and the packet is then offered again.
func (c *connection) handleNextPacket(data []byte) (packetBytes int, err *packet.Error) {
	if c.phase == phaseConnecting {
		c.session.confirmation.pipelinedUntil = stream.Never
		c.PauseProposals()
		return 0, nil
	}
	limitBytes := c.server.maxPacketBytes
	if c.phase == phaseNew {
		limitBytes = maxConnectBytes
		if packet.Type(data[0]>>4) != packet.TypeConnect {
			return 0, packet.NewError(packet.ReasonProtocolError, "the connection starts with %.16q, expected an MQTT CONNECT", data)
		}
	}
	request, packetBytes, err := packet.Split(data, limitBytes)
	if err != nil && err.Reason == packet.ReasonPacketTooLarge && request.Type == packet.TypePublish {
		return c.refuseOversizedPublish(data, err)
	}
	if packetBytes == 0 {
		return 0, err
	}
	isHandled, err := c.handlePacket(request)
	if err == nil && c.phase == phaseConnected {
		c.recordConfirmingPacket(request.Type)
	}
	if !isHandled {
		c.PauseProposals()
		return 0, nil
	}
	return packetBytes, err
}

func (c *connection) handlePacket(request packet.Packet) (isHandled bool, err *packet.Error) {
	if err := request.CheckFlags(c.version); err != nil {
		return true, err
	}
	switch request.Type {
	case packet.TypePublish:
		c.recordPublishing()
		return c.handlePublish(request)
	case packet.TypePuback, packet.TypePubrec, packet.TypePubcomp:
		return true, c.handleAcknowledgment(request)
	case packet.TypePubrel:
		return c.handlePubrel(request.Body)
	case packet.TypeSubscribe, packet.TypeUnsubscribe:
		return c.handleSubscribe(request)
	case packet.TypePingreq:
		if len(request.Body) > 0 {
			return true, packet.NewError(packet.ReasonMalformed, "PINGREQ has a body of %d bytes, expected none", len(request.Body))
		}
		c.handlePing()
		return true, nil
	case packet.TypeDisconnect:
		return c.handleDisconnect(request.Body)
	case packet.TypeConnect:
		if c.phase == phaseNew {
			return true, c.handleConnect(request.Body)
		}
	default:
	}
	return true, packet.NewError(packet.ReasonProtocolError, "a packet of type %d is not allowed here", request.Type)
}

func (c *connection) handleDisconnect(body []byte) (isHandled bool, err *packet.Error) {
	reason, properties, err := packet.DecodeDisconnect(body, c.version)
	if err != nil {
		return true, err
	}
	expiry, hasExpiry := properties.Find(packet.SessionExpiry)
	if expiry.Integer > 0 && !c.session.wasPersistent {
		return true, packet.NewError(packet.ReasonProtocolError, "DISCONNECT has a session expiry of %d s, but that of the CONNECT was 0", expiry.Integer)
	}
	c.hasDisconnectedNormally = !reason.IsFailure()
	if reason == packet.ReasonSuccess && !c.will.replacesPublish {
		c.discardWill()
	}
	// The session must include the subscriptions that the client asked for before.
	if c.requests != nil && !c.isSkippingPackets {
		return false, nil
	}
	if hasExpiry {
		c.setSessionExpiry(expiry.Integer)
		c.session.hasFinalExpiry = true
		// The release can wait for another shard, behind a publish or the will, and the next connection does not.
		c.server.schedule(slowCancellationDelay, func() {
			if !c.session.isReleased {
				c.saveDisconnect(func() {})
			}
		})
	}
	c.Release()
	c.closeAfterWillCancellation()
	return true, nil
}

// sendAnswer adds detail as the Reason String if the client allows it. Properties that would exceed the
// client's packet size are left out.
func (c *connection) sendAnswer(answer *packet.Answer, detail string, urgency stream.Urgency) {
	if c.IsClosed() {
		return // DelayClose keeps the socket open, but no packet may follow a DISCONNECT (MQTT-3.14.4-1).
	}
	const maxDetailBytes = 2 << 10
	if detail != "" && (c.sendsDetails || answer.Type == packet.TypeConnack || answer.Type == packet.TypeDisconnect) {
		answer.Properties = answer.Properties.AddBytes(packet.ReasonString, sanitizeString(detail[:min(len(detail), maxDetailBytes)]))
	}
	buffer := c.Conn.Buffer(len(answer.Properties) + len(answer.Reasons))
	extended := answer.Append(buffer, c.version)
	if len(extended)-len(buffer) > int(c.maxPacketBytes) {
		answer.Properties = nil
		extended = answer.Append(buffer, c.version)
	}
	c.outbox.writtenBytes += uint64(len(extended) - len(buffer))
	c.Conn.Commit(extended, urgency)
}

// SendGoAway implements gateway.Protocol. MQTT has no such packet, so the connection closes as soon as
// no PUBLISH or PUBREL awaits its answer.
func (c *connection) SendGoAway() {
	c.HandOverMembers(c.listMembers(), c.closeAfterExactlyOnceDeliveries)
}

func (c *connection) closeAfterAnswers() {
	if !c.isMoving && c.will.isPending {
		c.awaitDisconnect()
	}
	c.isMoving = true
	c.sendDueAcks()
}

// SendHeartbeat implements gateway.Protocol. An MQTT server only answers pings.
func (c *connection) SendHeartbeat() {}

// HandleDrain implements stream.Handler.
func (c *connection) HandleDrain() {
	c.NoteDrain()
	c.resumeDeliveries()
}

// HandleClose implements stream.Handler.
func (c *connection) HandleClose(error) {
	c.Release()
	c.stopSubscriptions()
	c.dropPendingRequests()
	c.releaseAllCopies()
	statistics := &c.server.statistics
	if c.phase == phaseConnected {
		statistics.ConnectionCount--
		if c.session.wasPersistent {
			statistics.PersistentSessionCount--
		}
		if !c.hasDisconnectedNormally && c.getAge() >= stormWindow {
			c.server.countConnectionLoss()
		}
	}
	statistics.ClosingCount++
	// A handshake may wait for its will's shard for longer than a takeover waits for the session's release.
	isStoringWill := c.phase == phaseConnecting && c.session.isOwned && !c.will.replacesEarlier
	if isStoringWill || c.session.token != 0 && c.IsBanned() {
		c.discardWill()
	}
	c.isClosing = true
	c.continueClosing()
}

// continueClosing settles the will and releases the session, once the handshake and all accepted
// publishes, except late ones, have ended. The will therefore follows the client's last message.
func (c *connection) continueClosing() {
	c.endResolvedLatePublishes()
	if !c.isClosing || c.phase == phaseConnecting || c.inbox.hasUnresolved() && c.inbox.late == nil || c.will.isCancelling {
		return
	}
	c.isClosing = false
	c.settleWill(func() {
		c.will.hold.release()
		c.releaseSession(func() {
			c.awaitLatePublishes(func() {
				delete(c.server.connections, c.session.token)
				c.server.statistics.ClosingCount--
			})
		})
	})
}
