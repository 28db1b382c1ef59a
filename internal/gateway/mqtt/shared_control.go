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
	propertyGroupTimeout     = "group_timeout"
	propertyMaxAttempts      = "max_attempts"
	propertyGroupConcurrency = "group_concurrency"
	// propertyGroupRetries takes disableRetriesText. Unlike a publish to retryTopic, the previous release ignores it.
	propertyGroupRetries = "group_retries"

	// A publish to retryTopic asks for a shared subscription's delivery again. A PUBACK's reason code cannot do that:
	// MQTT 5 requires a server to discard the message after a failure code, and 3.1.1 has no codes.
	retryTopic = "$hivelane/retry"
	// disableRetriesText gives up the connection's retries for several deliveries in flight per topic.
	disableRetriesText = "off"
)

// memberLimits is packed because every connection has one.
type memberLimits struct {
	timeoutMillis   uint32
	maxAttemptCount uint16
	// concurrency is 0 unless the client has set it.
	concurrency uint16
	// areRetriesDisabled is set by disableRetriesText, and hasJoined by the first shared subscription.
	areRetriesDisabled, hasJoined bool
	// answerCount counts the answers to publishes, and wraps.
	answerCount uint8
	replay      replayState
}

// parseMemberLimits extends the default timeout to keepAlive, for which a stock client's handler may block.
func parseMemberLimits(properties packet.Properties, keepAlive time.Duration) (_ memberLimits, err error) {
	timeout := min(max(keepAlive, wire.DefaultGroupTimeout), wire.MaxGroupTimeout)
	maxAttemptCount := wire.DefaultMaxAttemptCount
	if text, found := properties.FindUser(propertyGroupTimeout); found {
		if timeout, err = time.ParseDuration(string(text)); err != nil {
			return memberLimits{},
				fmt.Errorf("user property %s is %.64q, expected a duration such as 90s", propertyGroupTimeout, text)
		}
	}
	if text, found := properties.FindUser(propertyMaxAttempts); found {
		if maxAttemptCount, err = strconv.Atoi(string(text)); err != nil {
			return memberLimits{}, fmt.Errorf("user property %s is %.64q, expected an integer", propertyMaxAttempts, text)
		}
	}
	var concurrency uint64
	if text, found := properties.FindUser(propertyGroupConcurrency); found {
		concurrency, err = strconv.ParseUint(string(text), 10, 16)
		if err != nil || concurrency < 1 || concurrency > wire.MaxGroupConcurrency {
			return memberLimits{}, fmt.Errorf("user property %s is %.64q, expected 1 to %d",
				propertyGroupConcurrency, text, wire.MaxGroupConcurrency)
		}
	}
	retriesText, areRetriesDisabled := properties.FindUser(propertyGroupRetries)
	if areRetriesDisabled && string(retriesText) != disableRetriesText {
		return memberLimits{},
			fmt.Errorf("user property %s is %.64q, expected %q", propertyGroupRetries, retriesText, disableRetriesText)
	}
	limits := memberLimits{
		timeoutMillis: uint32(timeout.Milliseconds()), maxAttemptCount: uint16(maxAttemptCount),
		areRetriesDisabled: areRetriesDisabled,
	}
	limits.concurrency = uint16(concurrency)
	return limits, wire.ValidateGroupLimits(timeout, maxAttemptCount)
}

// handleRetryRequest takes the payload of a publish to retryTopic.
func (s *subscriptionSet) handleRetryRequest(text string) *packet.Error {
	if text != disableRetriesText {
		return s.retryDelivery(text)
	}
	s.client.memberLimits.areRetriesDisabled = true
	for _, member := range s.listMembers() {
		member.DisableRetries()
	}
	return nil
}

// retryDelivery closes the connection for an invalid request, since the PUBACK that follows it would acknowledge
// the failed message.
func (s *subscriptionSet) retryDelivery(text string) *packet.Error {
	packetID, delay, isValid := parseRetryRequest(text)
	switch sent, isInFlight := s.outbox.window.inFlight[packetID]; {
	case !isValid:
		return packet.NewError(packet.ReasonImplementationError,
			"the payload of %s is %.64q, expected %q, or a packet identifier and an optional delay of up to %s, "+
				"such as \"17 5s\"",
			retryTopic, text, disableRetriesText, wire.MaxGroupRetryDelay)
	case !isInFlight && s.outbox.window.pool.hasDrawn(packetID):
		return s.giveUpAcknowledged(packetID)
	case sent.subscription == nil:
		// The identifier is from the previous connection, whose deliveries are repeated anyway.
	case sent.kind != kindShared:
		return packet.NewError(packet.ReasonImplementationError,
			"delivery %d cannot be repeated, because its subscription is not shared", packetID)
	case s.client.memberLimits.areRetriesDisabled:
		return packet.NewError(packet.ReasonImplementationError,
			"delivery %d cannot be repeated, because the connection has published %q to %s",
			packetID, disableRetriesText, retryTopic)
	default:
		sent.subscription.member.requestRetry(&sent.origin, delay)
	}
	return nil
}

func parseRetryRequest(text string) (packetID uint16, delay time.Duration, isValid bool) {
	idText, delayText, hasDelay := strings.Cut(strings.TrimSpace(text), " ")
	id, err := strconv.ParseUint(idText, 10, 16)
	if err == nil && hasDelay {
		delay, err = time.ParseDuration(delayText)
	}
	return uint16(id), delay, err == nil && id > 0 && 0 <= delay && delay <= wire.MaxGroupRetryDelay
}
