package target

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// splitProperties returns the properties that start at offset, and the bytes after them. A short packet has neither.
func (c *mqttClient) splitProperties(body []byte, offset int) (properties packet.Properties, rest []byte) {
	rest = body[min(offset, len(body)):]
	if c.version != packet.Version5 {
		return nil, rest
	}
	length, lengthBytes := binary.Uvarint(rest)
	if lengthBytes <= 0 || length > uint64(len(rest)-lengthBytes) {
		return nil, nil
	}
	return rest[lengthBytes:][:length], rest[lengthBytes:][length:]
}

// findPosition returns the zero position if the property is missing or invalid, which the audit then reports.
func findPosition(properties packet.Properties) (position Position) {
	text, _ := properties.FindUser("position")
	// This is client.ParsePosition without its allocation.
	field := &position.Epoch
	for _, character := range text {
		switch {
		case character == ':':
			field = &position.Sequence
		case character < '0' || character > '9':
			return Position{}
		default:
			*field = *field*10 + uint64(character-'0')
		}
	}
	return position
}

func (m *mqttConnection) appendRoutes(routes []*messageRoute, _ []byte) []*messageRoute {
	prefetch.Value(m.latest)
	prefetch.Slice(m.output[:min(cap(m.output), 1)])
	return append(routes, &m.latestRoute)
}

func (m *mqttConnection) handleData(now time.Duration, data []byte) (consumedBytes int) {
	m.hasReceived = true
	for {
		next, packetBytes, malformed := packet.Split(data[consumedBytes:], math.MaxInt32)
		var err error
		switch {
		case malformed != nil:
			err = malformed
		case packetBytes == 0:
			return consumedBytes
		default:
			err = m.handlePacket(now, next)
		}
		if err != nil {
			m.handleFailure(now, err)
			return len(data)
		}
		consumedBytes += packetBytes
	}
}

func (m *mqttConnection) handlePacket(now time.Duration, next packet.Packet) error {
	switch {
	case !m.isEstablished:
		return m.handleConnack(now, next)
	case next.Type == packet.TypePublish:
		var delivery packet.Publish
		if malformed := delivery.Decode(next, m.settings.version); malformed != nil {
			return malformed
		}
		m.handleDelivery(&delivery)
	case len(next.Body) < 2:
	case next.Type == packet.TypePuback:
		m.handleAcknowledgment(next.Body)
	case next.Type == packet.TypeSuback:
		m.handleConfirmation(next.Body)
	case next.Type == packet.TypeUnsuback:
		m.handleUnsuback(next.Body)
	}
	return nil
}

// handleConnack repeats the subscribes.
func (m *mqttConnection) handleConnack(now time.Duration, reply packet.Packet) error {
	if reply.Type != packet.TypeConnack || len(reply.Body) < 2 || packet.Reason(reply.Body[1]) != packet.ReasonSuccess {
		return fmt.Errorf("CONNECT was answered with packet type %d and body %q", reply.Type, reply.Body)
	}
	properties, _ := m.settings.splitProperties(reply.Body, 2)
	// Half of the packet identifiers stay free for subscribes.
	m.maxInFlight = int(min(properties.GetInteger(packet.ReceiveMaximum, math.MaxUint16), math.MaxUint16/2))
	m.isEstablished, m.timerDeadline = true, now+m.options.Keepalive
	if m.options.RealPhone != nil {
		m.resumeSession(reply.Body[0]&1 != 0)
	} else {
		for _, s := range m.subscriptions {
			m.queueSubscribe(s)
		}
	}
	if m.connected != nil {
		m.connected <- nil
		m.connected = nil
	}
	return nil
}

func (m *mqttConnection) handleAcknowledgment(body []byte) {
	packetID, reason := binary.BigEndian.Uint16(body), packet.ReasonSuccess
	if len(body) > 2 {
		reason = packet.Reason(body[2])
	}
	completion := m.publishes[packetID]
	delete(m.publishes, packetID)
	switch {
	case completion == nil:
	case !reason.IsFailure():
		properties, _ := m.settings.splitProperties(body, 3)
		completion.Complete(Acknowledged, findPosition(properties))
	case reason == packet.ReasonUnspecified:
		completion.Complete(Unknown, Position{})
	default:
		completion.Complete(Refused, Position{})
	}
}

func (m *mqttConnection) handleConfirmation(body []byte) {
	var err error
	packetID := binary.BigEndian.Uint16(body)
	properties, reasons := m.settings.splitProperties(body, 2)
	if len(reasons) != 1 || packet.Reason(reasons[0]).IsFailure() {
		err = fmt.Errorf("SUBACK has reason codes %#x", reasons)
	}
	s := m.subscribes[packetID]
	delete(m.subscribes, packetID)
	if s != nil && s.confirmed != nil {
		m.cancelUnsubscribes(s.topic)
		s.start = cmp.Or(s.cursor, findPosition(properties))
		s.confirmed <- err
		s.cursor, s.confirmed, err = s.start, nil, nil
	}
	if s != nil && err != nil {
		s.handler.HandleFailure(err)
	}
}

// parseGapNotice returns an empty topic for an invalid notice.
func parseGapNotice(payload []byte) (topic []byte, position Position) {
	var gap struct{ Topic, Position string }
	_ = json.Unmarshal(payload, &gap)
	parsed, _ := client.ParsePosition(gap.Position)
	return []byte(gap.Topic), Position(parsed)
}

func (m *mqttConnection) handleDelivery(delivery *packet.Publish) {
	topic, position := delivery.Topic, findPosition(delivery.Properties)
	isGap := string(topic) == mqttGapTopic
	if isGap {
		topic, position = parseGapNotice(delivery.Payload)
	}
	if delivery.QoS > 0 {
		m.queueAcknowledgment(delivery.PacketID)
	}
	s := m.latest
	if s == nil || s.topic != string(topic) {
		s = m.subscriptions[string(topic)]
	}
	if s == nil && m.options.RealPhone != nil {
		m.handleUnknownTopic(string(topic), isGap)
	}
	// A message that precedes the SUBACK belongs to an earlier subscription to the topic.
	if s == nil || s.confirmed != nil {
		return
	}
	previous := s.cursor
	if position.Compare(previous) > 0 {
		s.cursor = position // A persistent session repeats messages.
	}
	if isGap {
		s.handler.HandleNotice(previous, Position{Epoch: position.Epoch, Sequence: position.Sequence + 1})
	} else {
		s.handler.HandleMessage(position, delivery.Payload)
	}
}
