package mqtt

import (
	"cmp"
	"math"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// connection is one MQTT client. It passes each packet and each event to the part that has the job, and does only what
// takes several parts: the session's record (record_source.go), a move (move.go) and the close (closing.go).
//
//	Part             Job                                                        Uses
//	client           the socket, and the terms of the CONNECT
//	decoder          splits the input into packets, and pauses it               client
//	session          owns and saves the session's record                        client
//	will             stores, schedules or cancels the will                      session
//	handshake        claims the session, from the CONNECT to the CONNACK        session, will
//	inbox            stores and answers the client's publishes                  decoder, session, will
//	window           tracks each delivery until the client has acknowledged it  session
//	outbox           chooses and writes the next delivery                       window
//	subscriptionSet  reads the messages of each subscription                    outbox
//	pinner           keeps the cursors valid while the client is away           subscriptionSet
//	requestQueue     answers SUBSCRIBE and UNSUBSCRIBE                          pinner
//
// A part refers only to parts above it in this table. What it needs from the others is a small interface next to its
// type, and the outbox advances each subscription through its resumeReads.
// The parts are values, so that an idle client costs one allocation, and those of a delivery come first.
type connection struct {
	outbox        outbox
	subscriptions subscriptionSet
	client        client
	session       session
	decoder       decoder
	inbox         inbox
	will          will
	pins          pinner
	requests      requestQueue
}

func newConnection(s *Server, conn stream.Conn) *connection {
	c := &connection{client: client{server: s, openedAt: s.clock.Now - stream.GetRequestAge(conn)}}
	c.decoder = decoder{client: &c.client}
	c.session = session{client: &c.client, source: c}
	c.will = will{session: &c.session}
	c.inbox = inbox{client: &c.client, decoder: &c.decoder, session: &c.session, will: &c.will, closer: c}
	c.resetDeliveries()
	c.pins = pinner{set: &c.subscriptions}
	c.requests = requestQueue{set: &c.subscriptions, pins: &c.pins}
	c.client.subscriber.Sink = &c.subscriptions
	s.gateway.Register(&c.client.Client, conn, c)
	return c
}

// resetDeliveries leaves the connection without a subscription or a delivery.
func (c *connection) resetDeliveries() {
	c.outbox = outbox{client: &c.client, session: &c.session}
	c.outbox.window = window{client: &c.client, session: &c.session, sink: &c.outbox}
	c.subscriptions = subscriptionSet{client: &c.client, session: &c.session, outbox: &c.outbox}
	c.client.usesNoLocal = false
}

// HandleData implements stream.Handler.
func (c *connection) HandleData(data []byte) (consumedBytes int) {
	if c.decoder.state != inputSkipped {
		c.client.NoteData(c.client.subscriber.CountSubscriptions())
		c.session.checkLease()
		consumedBytes = c.decoder.decode(data, c)
		c.watchWaitingInput()
		c.inbox.closeSaveBatch()
		c.outbox.expediteAcknowledgments()
		c.outbox.window.releaseDeliveries()
		c.outbox.resumeDeliveries()
		c.closeIfDeliveriesAreComplete()
		if c.decoder.state != inputSkipped && c.client.IsClosed() {
			return len(data)
		}
	}
	if c.decoder.state == inputSkipped {
		consumedBytes += c.decoder.skipPackets(data[consumedBytes:], c)
	}
	return consumedBytes
}

// handlePacket implements packetHandler.
func (c *connection) handlePacket(request packet.Packet) (isHandled bool, err *packet.Error) {
	isHandled = true
	switch {
	case request.Type == packet.TypePublish:
		isHandled, err = c.handlePublish(request)
	case request.Type == packet.TypePuback || request.Type == packet.TypePubrec || request.Type == packet.TypePubcomp:
		err = c.outbox.handleAcknowledgment(request, c.inbox.isAnswered())
	case request.Type == packet.TypePubrel:
		isHandled, err = c.inbox.handlePubrel(request.Body)
	case request.Type == packet.TypeSubscribe || request.Type == packet.TypeUnsubscribe:
		isHandled, err = c.requests.handleSubscribe(request)
	case request.Type == packet.TypePingreq:
		// This ends the replay of an idle client that has got no probe, or has ignored it.
		c.subscriptions.endReplay()
		err = c.decoder.handlePing(request.Body)
	case request.Type == packet.TypeDisconnect:
		isHandled, err = c.handleDisconnect(request.Body)
	case request.Type == packet.TypeConnect && c.client.phase == phaseNew:
		err = c.handleConnect(request.Body)
	default:
		err = packet.NewError(packet.ReasonProtocolError, "a packet of type %d is not allowed here", request.Type)
	}
	if c.inbox.hasCounterGap {
		c.inbox.recordQueueEnd(request.Type)
	}
	if err == nil && c.client.phase == phaseConnected && c.session.confirmation.isPending() {
		c.session.recordConfirmingPacket(request.Type, c.decoder.mayBePipelined(), c.inbox.isAnswered())
	}
	return isHandled, err
}

func (c *connection) handleConnect(body []byte) *packet.Error {
	var request packet.Connect
	err := request.Decode(body)
	c.client.phase, c.client.version = phaseAuthenticating, request.Version
	c.client.hasCleanStart = request.CleanStart
	c.client.setupMillis = uint16(min(c.client.getAge(), maxQueueTimeout).Milliseconds())
	c.client.maxPacketBytes = request.Properties.GetInteger(packet.MaximumPacketSize, math.MaxInt32)
	if err != nil {
		return err
	}
	if name, found := request.Properties.FindUser(propertyProducerID); found {
		c.inbox.producerHash = hashProducerName(name)
	}
	c.pins.resetPins()
	h := &handshake{client: &c.client, session: &c.session, will: &c.will, owner: c}
	return h.authenticate(&request)
}

// register implements handshakeOwner.
func (c *connection) register() { c.client.server.connections[c.client.token] = c }

// start implements handshakeOwner.
func (c *connection) start(cause *lossCause, savedAtUnixMicro int64) {
	if cause != nil {
		c.outbox.endSessionAfterBacklog(*cause)
	}
	c.decoder.measurePipelinedInput()
	c.inbox.startSorting()
	c.outbox.window.repeatReleases()
	c.subscriptions.startResumedSubscriptions()
	c.requests.resumePendingEntries()
	c.outbox.resumeDeliveries()
	if c.outbox.window.isSentUntilEstimated {
		c.outbox.window.awaitRepetitions(false)
	}
	c.pins.start(min(c.outbox.window.sentUntilUnixMicro, cmp.Or(savedAtUnixMicro, c.client.server.clock.UnixMicro)))
	stream.SetInputPostponable(c.client.Conn, !c.client.hasPublished)
	c.scheduleMaintenance()
	c.client.ResumeProposals()
}

func (c *connection) scheduleMaintenance() {
	s := c.client.server
	saveAt := s.findPeriodEnd(c.session.shard, s.getSaveInterval(), s.clock.Now)
	s.timers.Add(saveAt, c.client.bindWeakly(func(c *connection) {
		if c.session.checkLease(); !c.client.IsClosed() {
			c.outbox.window.trimInFlight()
			c.session.savePeriodically()
			c.scheduleMaintenance()
		}
	}))
}

// canAcceptPublish lets a publish follow the client's earlier subscribes, so that it receives its own message.
func (c *connection) canAcceptPublish() bool {
	isLeftToNextGateway := c.client.move == moveAwaitsDisconnect || c.client.move == moveAwaitsAnswers
	return c.requests.isIdle() && !isLeftToNextGateway && c.inbox.hasCapacity()
}

func (c *connection) handlePublish(raw packet.Packet) (isHandled bool, err *packet.Error) {
	if !c.client.hasPublished {
		c.client.hasPublished = true
		stream.SetInputPostponable(c.client.Conn, false)
		c.outbox.window.updateCrashReset()
	}
	if !c.canAcceptPublish() {
		return false, nil
	}
	var request packet.Publish
	if err = request.Decode(raw, c.client.version); err == nil {
		err = c.client.resolveAlias(&request)
	}
	if err != nil && len(request.Topic) > 0 {
		c.client.forgetInboundAliases()
	}
	if err == nil && c.client.memberLimits.hasJoined {
		c.subscriptions.recordPublish(&request)
	}
	switch {
	case err == errAliasZero || err == errAliasForgotten:
		c.inbox.closeAfterOutcomes(err)
		return true, nil
	case err != nil:
		return true, c.inbox.refuseFaultyPublish(&request, err, 0)
	case string(request.Topic) == retryTopic:
		err = c.subscriptions.handleRetryRequest(string(request.Payload))
		c.inbox.answerRetryRequest(&request, err)
		return true, err
	case string(request.Topic) == tokenTopic:
		c.refreshToken(&request)
		return true, nil
	}
	return c.inbox.handlePublish(&request, len(raw.Body))
}

// handleOversizedPublish implements packetHandler.
func (c *connection) handleOversizedPublish(oversized *oversizedPublish) (isHandled bool, err *packet.Error) {
	if !c.canAcceptPublish() {
		return false, nil
	}
	c.client.forgetInboundAliases()
	return true, c.inbox.refuseOversizedPublish(oversized)
}

// SendFailure implements gateway.Protocol.
func (c *connection) SendFailure(status wire.Status, detail string) {
	c.client.sendFailure(status, detail)
}

// SendHeartbeat implements gateway.Protocol. An MQTT server only answers pings.
func (c *connection) SendHeartbeat() {}

// HandleDrain implements stream.Handler.
func (c *connection) HandleDrain() {
	if c.client.NoteDrain() {
		c.outbox.resumeDeliveries()
	}
}
