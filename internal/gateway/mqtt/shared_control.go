package mqtt

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// These user properties of a CONNECT apply to all of the connection's shared subscriptions.
	propertyGroupTimeout = "group_timeout"
	propertyMaxAttempts  = "max_attempts"

	// A publish to retryTopic asks for a shared subscription's delivery again. A PUBACK's reason code cannot do that:
	// MQTT 5 requires a server to discard the message after a failure code, and 3.1.1 has no codes.
	retryTopic = "$hivelane/retry"
)

// memberLimits is packed because every connection has one.
type memberLimits struct {
	timeoutMillis   uint32
	maxAttemptCount uint16
	// usesRetries is set by the first publish to retryTopic.
	usesRetries bool
}

// parseMemberLimits extends the default timeout to keepAlive, for which a stock client's handler may block.
func parseMemberLimits(properties packet.Properties, keepAlive time.Duration) (_ memberLimits, err error) {
	timeout, maxAttemptCount := min(max(keepAlive, wire.DefaultGroupTimeout), wire.MaxGroupTimeout), wire.DefaultMaxAttemptCount
	if text, found := properties.FindUser(propertyGroupTimeout); found {
		if timeout, err = time.ParseDuration(string(text)); err != nil {
			return memberLimits{}, fmt.Errorf("user property %s is %.64q, expected a duration such as 90s", propertyGroupTimeout, text)
		}
	}
	if text, found := properties.FindUser(propertyMaxAttempts); found {
		if maxAttemptCount, err = strconv.Atoi(string(text)); err != nil {
			return memberLimits{}, fmt.Errorf("user property %s is %.64q, expected an integer", propertyMaxAttempts, text)
		}
	}
	limits := memberLimits{timeoutMillis: uint32(timeout.Milliseconds()), maxAttemptCount: uint16(maxAttemptCount)}
	return limits, wire.ValidateGroupLimits(timeout, maxAttemptCount)
}

// handleRetryRequest handles a publish to retryTopic. A request that is invalid closes the connection, since the
// PUBACK that follows it would acknowledge the failed message.
func (c *connection) handleRetryRequest(request *packet.Publish) *packet.Error {
	packetID, delay, isValid := parseRetryRequest(string(request.Payload))
	if !isValid {
		return packet.NewError(packet.ReasonImplementationError,
			"the payload of %s is %.64q, expected a packet identifier and an optional delay of up to %s, such as \"17 5s\"",
			retryTopic, request.Payload, wire.MaxGroupRetryDelay)
	}
	if !c.memberLimits.usesRetries {
		c.memberLimits.usesRetries = true
		for _, member := range c.listMembers() {
			member.ExpectRetries()
		}
	}
	// An identifier that is not in flight is from the previous connection, whose deliveries are repeated anyway.
	if sent := c.outbox.inFlight[packetID]; sent.subscription != nil {
		if sent.kind != kindShared {
			return packet.NewError(packet.ReasonImplementationError, "delivery %d cannot be repeated, because its subscription is not shared", packetID)
		}
		sent.subscription.member.requestRetry(&sent.origin, delay)
	}
	if ack := c.server.takeAck(request); ack != nil {
		ack.isDue = true
		c.inbox.acks.Push(ack)
		c.sendDueAcks()
	}
	return nil
}

// parseRetryRequest returns the packetID 0, which no delivery has, for the empty request that announces later ones.
func parseRetryRequest(text string) (packetID uint16, delay time.Duration, isValid bool) {
	if text == "" {
		return 0, 0, true
	}
	idText, delayText, hasDelay := strings.Cut(strings.TrimSpace(text), " ")
	id, err := strconv.ParseUint(idText, 10, 16)
	if err == nil && hasDelay {
		delay, err = time.ParseDuration(delayText)
	}
	return uint16(id), delay, err == nil && id > 0 && 0 <= delay && delay <= wire.MaxGroupRetryDelay
}
