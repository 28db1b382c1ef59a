package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// phase is the progress of a connection's handshake, whether or not the connection is still open.
type phase uint8

const (
	phaseNew phase = iota
	// phaseAuthenticating follows the CONNECT. Nothing is stored yet, so a close has nothing to wait for.
	phaseAuthenticating
	// phaseConnecting lasts from the verification of the token to the CONNACK.
	phaseConnecting
	phaseConnected
	// phaseRefused follows a phaseConnecting that did not end with a successful CONNACK.
	phaseRefused
)

// client is the other end of a connection: its socket, its account at the gateway, and the terms of its CONNECT.
// Every part of a connection uses it, and it uses none. The fields that each delivery reads come first.
type client struct {
	subscriber egress.Subscriber
	server     *Server
	version    packet.Version
	// Every part may read these three states of the connection.
	phase   phase
	move    moveState
	closing closingStage
	// sendsPositions is the client's user property "positions", and sendsDetails its Request Problem Information.
	sendsPositions, sendsDetails bool
	keepAliveSeconds             uint16
	// receiveMaximum, aliasMaximum and maxPacketBytes are the client's Receive Maximum, Topic Alias Maximum and Maximum
	// Packet Size. The first two are at most maxInFlightCount and maxAliasCount.
	receiveMaximum, aliasMaximum uint16
	maxPacketBytes               uint32
	// writtenBytes counts all packets since the CONNECT.
	writtenBytes uint64
	// expiredToken is nil unless the token has expired while packets waited.
	expiredToken *expiredToken
	gateway.Client

	// token names the connection: in Server.connections, as the owner of its session, and in the key of its will.
	token uint64
	// openedAt precedes the time at which the client sent its CONNECT.
	openedAt time.Duration
	// aliases is nil until the first topic alias.
	aliases      *aliasTable
	memberLimits memberLimits
	// countedCopyBytes is the part of the waiting deliveries that acquireCopy has charged.
	countedCopyBytes int32
	// setupMillis is the age of the connection at its CONNECT, up to maxQueueTimeout.
	setupMillis uint16
	// closeReason replaces the reason code that sendFailure derives from a status.
	closeReason packet.Reason
	// usesNoLocal is set by the first subscription with that option, and hasPublished by the first PUBLISH.
	usesNoLocal, hasPublished bool
	// hasCleanStart is that flag of the CONNECT.
	hasCleanStart bool
	// isTakenOver is set once another connection claims the session.
	isTakenOver bool
	// hasDisconnectedNormally is set by a DISCONNECT without a failure code.
	hasDisconnectedNormally bool
}

// bindWeakly returns a task that calls function unless the session has been released. A long timer needs that, because
// it would otherwise keep the memory of a closed connection, for which nobody is charged.
func (c *client) bindWeakly(function func(*connection)) func() {
	s, token := c.server, c.token
	return func() {
		if target := s.connections[token]; target != nil {
			function(target)
		}
	}
}

// getAge returns an upper bound of the time since the client sent its CONNECT.
func (c *client) getAge() time.Duration { return c.server.clock.Now - c.openedAt }

func (c *client) getKeepAlive() time.Duration { return time.Duration(c.keepAliveSeconds) * time.Second }

// getTopicOwner returns the owner that is charged for the topics and the pins that a subscribe creates.
func (c *client) getTopicOwner() []byte { return c.AppendPrincipal([]byte("mqtt/")) }

// getRecordOwner returns the owner that is charged for the session and the will. Without tokens, a flood of
// sessions has a connection for each, so all of them are charged to the zero principal together.
func (c *client) getRecordOwner() []byte {
	if len(c.GetPublisher()) == 0 {
		return nil
	}
	return c.getTopicOwner()
}

// checkFilter validates a topic or a filter and checks its permission.
func (c *client) checkFilter(text string) *packet.Error {
	var refusal *packet.Error
	switch {
	case isShared(text):
		name, pattern := splitShared(text)
		refusal = translateRefusal(c.CheckGroup(pattern, name, 0, 0))
	case filter.HasWildcard(text):
		refusal = translateRefusal(c.CheckFilter([]byte(text), 0, 0))
	default:
		refusal = translateRefusal(c.CheckSubscribe([]byte(text), 0))
	}
	if refusal != nil && refusal.Reason == translateStatus(wire.StatusInvalid) {
		refusal.Reason = packet.ReasonInvalidFilter
	}
	return refusal
}

// answersRefusals reports whether a publish that the gateway itself refuses gets a PUBACK or a PUBREC.
func (c *client) answersRefusals() bool {
	return c.version == packet.Version5 || c.server.dropsForbiddenPublishes()
}

// sendAnswer adds detail as the Reason String if the client allows it. Properties that would exceed the
// client's packet size are left out.
func (c *client) sendAnswer(answer *packet.Answer, detail string, urgency stream.Urgency) {
	if c.IsClosed() {
		return // DelayClose keeps the socket open, but no packet may follow a DISCONNECT (MQTT-3.14.4-1).
	}
	if answer.Type == packet.TypePuback || answer.Type == packet.TypePubrec || answer.Type == packet.TypePubcomp {
		c.memberLimits.answerCount++
	}
	const maxDetailBytes = 2 << 10
	if detail != "" && (c.sendsDetails || answer.Type == packet.TypeConnack || answer.Type == packet.TypeDisconnect) {
		answer.Properties = answer.Properties.AddBytes(packet.ReasonString,
			sanitizeString(detail[:min(len(detail), maxDetailBytes)]))
	}
	buffer := c.Conn.Buffer(len(answer.Properties) + len(answer.Reasons))
	extended := answer.Append(buffer, c.version)
	if len(extended)-len(buffer) > int(c.maxPacketBytes) {
		answer.Properties = nil
		extended = answer.Append(buffer, c.version)
	}
	c.writtenBytes += uint64(len(extended) - len(buffer))
	c.Conn.Commit(extended, urgency)
}

// Stock clients take every failure code as final. MQTT.js and Mosquitto's clients stop at a refusing
// CONNACK, the latter also at any DISCONNECT, and no client repeats a refused PUBLISH or SUBSCRIBE. All
// of them reconnect after a plain close, so that is the only answer to a failure that a retry can resolve.

// isTransientReason reports whether a client that reconnects and repeats its requests can succeed.
func isTransientReason(reason packet.Reason) bool {
	return reason == packet.ReasonServerUnavailable || reason == packet.ReasonUnspecified
}

// translateStatus returns the reason code of a failed request.
func translateStatus(status wire.Status) packet.Reason {
	switch status {
	case wire.StatusForbidden:
		return packet.ReasonNotAuthorized
	case wire.StatusMemoryLimit, wire.StatusTopicQuota, wire.StatusSubjectQuota, wire.StatusRateLimit:
		return packet.ReasonQuotaExceeded
	case wire.StatusInvalid:
		return packet.ReasonImplementationError
	default:
		return packet.ReasonUnspecified
	}
}

func translateRefusal(refusal *gateway.Refusal) *packet.Error {
	if refusal == nil {
		return nil
	}
	return &packet.Error{Reason: translateStatus(refusal.Status), Detail: refusal.Detail}
}

// disconnect closes the connection. It tells the client why if the reason is final and its version allows it.
func (c *client) disconnect(err *packet.Error) {
	status := wire.StatusInvalid
	if isTransientReason(err.Reason) || err.Reason == packet.ReasonSessionTakenOver {
		status = wire.StatusRetry // These do not count as the client's fault.
	}
	c.closeReason = err.Reason
	c.Disconnect(status, err.Detail)
}

// sendFailure writes the last packet, if there is one.
func (c *client) sendFailure(status wire.Status, detail string) {
	answer := packet.Answer{Type: packet.TypeDisconnect, Reason: c.closeReason}
	if answer.Reason == packet.ReasonSuccess {
		answer.Reason = translateStatus(status)
	}
	if c.phase != phaseConnected {
		answer.Type = packet.TypeConnack
	}
	switch {
	case c.phase == phaseNew || isTransientReason(answer.Reason):
	case answer.Type == packet.TypeConnack && answer.Reason == packet.ReasonSessionTakenOver:
		// A CONNACK has no such code, and the client may be the one whose retry took the session.
	default:
		c.sendAnswer(&answer, detail, stream.Normal)
	}
}
