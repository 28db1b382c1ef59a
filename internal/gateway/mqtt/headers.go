package mqtt

import (
	"bytes"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// The user properties and topics of Hivelane's extensions.
const (
	propertyPositions  = "positions"
	propertyPosition   = "position"
	propertyPublisher  = "publisher"
	propertyAfter      = "after"
	propertyProducerID = "producer_id"
	propertyCounter    = "counter"
	// propertyExpectedRetained has the condition of a publish (condition.go).
	propertyExpectedRetained = "expected_retained"

	gapTopic   = "$hivelane/gap"
	tokenTopic = "$hivelane/token"
)

const headerOrigin = wire.OriginHeader

// With positions, the server sets these user properties on a delivery, and on one of a shared subscription.
var (
	positionPropertyNames = []string{propertyPosition, propertyPublisher}
	memberPropertyNames   = []string{
		propertyPosition, propertyPublisher, propertyShard, propertyFencingToken, propertyAttempt,
	}
)

// propertyHeaders lists the headers that hold a message's other MQTT 5 properties. Integers are decimal.
var propertyHeaders = [...]struct {
	id   packet.PropertyID
	name string
}{
	{packet.PayloadFormat, "$payload_format"},
	{packet.MessageExpiry, wire.MessageExpiryHeader},
	{packet.ContentType, "$content_type"},
	{packet.ResponseTopic, "$response_topic"},
	{packet.CorrelationData, "$correlation_data"},
}

func getPublishFlags(request *packet.Publish) (flags wire.PublishFlags) {
	if request.Retain {
		flags |= wire.PublishRetain
	}
	switch request.QoS {
	case 0:
		flags |= wire.PublishAtMostOnce
	case 1:
		flags |= wire.PublishAtLeastOnce
	}
	return flags
}

// getPublishedQoS returns 2 for a message of the SDK, which stores each publish once.
func getPublishedQoS(flags wire.PublishFlags) uint8 {
	switch {
	case flags&wire.PublishAtMostOnce != 0:
		return 0
	case flags&wire.PublishAtLeastOnce != 0:
		return 1
	}
	return 2
}

func validateTopic(request *packet.Publish) *packet.Error {
	if err := wire.ValidatePublishedTopic(request.Topic, request.Retain && len(request.Payload) == 0); err != nil {
		return &packet.Error{Reason: packet.ReasonInvalidTopic, Detail: err.Error()}
	}
	return nil
}

// needsEscape reports whether name is that of a reserved header, with any number of further "$" before it.
// A user property with such a name is stored with one more "$", so that it stays a user property.
func needsEscape(name []byte) bool {
	prefixBytes := len(name) - len(bytes.TrimLeft(name, "$"))
	if prefixBytes == 0 {
		return false
	}
	unescaped := name[prefixBytes-1:]
	isAddedByGateway := string(unescaped) == headerOrigin || string(unescaped) == wire.ExpiryStartHeader
	return isAddedByGateway || findPropertyHeader(unescaped) < len(propertyHeaders)
}

// findPropertyHeader returns an index of propertyHeaders, or their count if name is not among them.
func findPropertyHeader(name []byte) (index int) {
	for index < len(propertyHeaders) && propertyHeaders[index].name != string(name) {
		index++
	}
	return index
}

func appendUserHeaderName(headers wire.Headers, name []byte) wire.Headers {
	if !needsEscape(name) {
		return wire.AppendBytes16(headers, name)
	}
	return append(append(wire.AppendUint16(headers, uint16(len(name)+1)), '$'), name...)
}

// appendHeaders converts the properties of a publish. It leaves room for headerOrigin.
func appendHeaders(headers wire.Headers, properties packet.Properties) (wire.Headers, *packet.Error) {
	const limitBytes = wire.MaxHeadersBytes - 32
	for property := range properties.All() {
		if property.ID == packet.UserProperty {
			if string(property.Name) == propertyExpectedRetained {
				continue
			}
			if needsEscape(property.Name) || !wire.IsServerHeader(property.Name) {
				headers = wire.AppendBytes16(appendUserHeaderName(headers, property.Name), property.Value)
			}
			continue
		}
		var digits [10]byte
		value := property.Value
		if property.ID == packet.PayloadFormat || property.ID == packet.MessageExpiry {
			value = strconv.AppendUint(digits[:0], uint64(property.Integer), 10)
		}
		for _, header := range propertyHeaders {
			if header.id == property.ID {
				headers = wire.AppendBytes16(wire.AppendBytes16(headers, header.name), value)
			}
		}
	}
	if len(headers) > limitBytes {
		return nil, packet.NewError(packet.ReasonImplementationError,
			"properties have %d bytes, above the limit of %d bytes", len(headers), limitBytes)
	}
	return headers, nil
}

// headerVerdict is what a message's headers say about its delivery.
type headerVerdict struct {
	isExpired bool
	origin    []byte
}

// appendProperties converts headers to properties. Native publishers can store any bytes, and an invalid
// or repeated property would make every MQTT subscriber disconnect, so such headers are left out.
// So are those with one of serverNames.
func appendProperties(
	properties packet.Properties, content *wire.Content, clock *stream.Clock, serverNames []string,
) (packet.Properties, headerVerdict) {
	var verdict headerVerdict
	var seen [len(propertyHeaders)]bool
	for name, value := range content.Headers.All() {
		switch index := findPropertyHeader(name); {
		case string(name) == headerOrigin:
			verdict.origin = value
		case string(name) == wire.ExpiryStartHeader, string(name) == propertyPossiblyStale:
		case slices.Contains(serverNames, string(name)):
		case index == len(propertyHeaders):
			if needsEscape(name) {
				name = name[1:]
			}
			if isAcceptedProperty(name) && isAcceptedProperty(value) {
				properties = properties.AddUser(name, value)
			}
		case propertyHeaders[index].id == packet.PayloadFormat && string(value) == "1" && !utf8.Valid(content.Payload):
			// A client may validate a payload that is marked as UTF-8 (3.3.2.3.2).
		case seen[index]:
		case propertyHeaders[index].id == packet.MessageExpiry:
			seen[index] = true
			age := content.ComputeExpiryAge(clock.GetClusterTime(), clock.UnixMicro)
			properties, verdict.isExpired = appendRemainingInterval(properties, value, age)
		default:
			seen[index] = true
			properties = appendProperty(properties, propertyHeaders[index].id, value)
		}
	}
	return properties, verdict
}

// appendRemainingInterval adds what is left of a Message Expiry Interval, which is decimal, after age.
func appendRemainingInterval(
	properties packet.Properties, interval []byte, age time.Duration,
) (extended packet.Properties, isExpired bool) {
	seconds, err := strconv.ParseUint(string(interval), 10, 32)
	if err != nil {
		return properties, false
	}
	remaining := int64(seconds) - int64(age/time.Second)
	// An interval of 0 still reaches the subscribers that are connected.
	return properties.AddInteger(packet.MessageExpiry, uint32(max(remaining, 0))), remaining < min(int64(seconds), 1)
}

func appendProperty(properties packet.Properties, id packet.PropertyID, value []byte) packet.Properties {
	switch id {
	case packet.PayloadFormat:
		if string(value) == "0" || string(value) == "1" {
			return properties.AddInteger(id, uint32(value[0]-'0'))
		}
	default:
		isInvalidTopic := id == packet.ResponseTopic && (len(value) == 0 || bytes.ContainsAny(value, "+#"))
		if id == packet.CorrelationData || (isAcceptedProperty(value) && !isInvalidTopic) {
			return properties.AddBytes(id, value)
		}
	}
	return properties
}

// appendPosition adds the user property "position", which is empty for the zero position.
func (s *Server) appendPosition(properties packet.Properties, position wire.Position) packet.Properties {
	s.text = s.text[:0]
	if !position.IsZero() {
		s.text = wire.AppendPositionText(s.text, position)
	}
	return properties.AddUser([]byte(propertyPosition), s.text)
}
