package mqtt

import (
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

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
func (c *connection) disconnect(err *packet.Error) {
	status := wire.StatusInvalid
	if isTransientReason(err.Reason) || err.Reason == packet.ReasonSessionTakenOver {
		status = wire.StatusRetry // These do not count as the client's fault.
	}
	c.closeReason = err.Reason
	c.Disconnect(status, err.Detail)
}

// SendFailure implements gateway.Protocol.
func (c *connection) SendFailure(status wire.Status, detail string) {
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
