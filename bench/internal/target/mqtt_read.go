package target

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// splitPacket is a bufio.SplitFunc.
func splitPacket(data []byte, _ bool) (advance int, token []byte, err error) {
	_, packetBytes, failure := packet.Split(data, math.MaxInt32)
	if failure != nil {
		return 0, nil, failure
	}
	if packetBytes == 0 {
		return 0, nil, nil
	}
	return packetBytes, data[:packetBytes], nil
}

// readPacket returns a packet that is valid until the next call.
func readPacket(scanner *bufio.Scanner) (next packet.Packet, isRead bool) {
	if isRead = scanner.Scan(); isRead {
		next, _, _ = packet.Split(scanner.Bytes(), math.MaxInt32) // splitPacket has checked it.
	}
	return next, isRead
}

// splitProperties returns the properties that start at offset, and the bytes after them. A short packet has neither.
func splitProperties(body []byte, offset int) (properties packet.Properties, rest []byte) {
	rest = body[min(offset, len(body)):]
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

// readPackets returns when the socket fails or a packet is malformed.
func (m *mqttConnection) readPackets(scanner *bufio.Scanner) {
	var delivery packet.Publish
	for {
		next, isRead := readPacket(scanner)
		if !isRead {
			return
		}
		m.hasReceived.Store(true)
		switch {
		case next.Type == packet.TypePublish:
			if delivery.Decode(next, packet.Version5) != nil {
				return
			}
			m.handleDelivery(&delivery)
		case len(next.Body) < 2:
		case next.Type == packet.TypePuback:
			m.handleAcknowledgment(next.Body)
		case next.Type == packet.TypeSuback:
			m.handleConfirmation(next.Body)
		}
	}
}

func (m *mqttConnection) handleAcknowledgment(body []byte) {
	packetID, reason := binary.BigEndian.Uint16(body), packet.ReasonSuccess
	if len(body) > 2 {
		reason = packet.Reason(body[2])
	}
	m.mutex.Lock()
	completion := m.publishes[packetID]
	delete(m.publishes, packetID)
	m.canPublish.Signal()
	m.mutex.Unlock()
	switch {
	case completion == nil:
	case !reason.IsFailure():
		properties, _ := splitProperties(body, 3)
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
	properties, reasons := splitProperties(body, 2)
	if len(reasons) != 1 || packet.Reason(reasons[0]).IsFailure() {
		err = fmt.Errorf("SUBACK has reason codes %#x", reasons)
	}
	m.mutex.Lock()
	s := m.subscribes[packetID]
	delete(m.subscribes, packetID)
	if s != nil && s.confirmed != nil {
		s.start = cmp.Or(s.cursor, findPosition(properties))
		s.confirmed <- err
		s.cursor, s.confirmed, err = s.start, nil, nil
	}
	m.mutex.Unlock()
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
	m.mutex.Lock()
	if delivery.QoS > 0 {
		m.output.append(func(buffer []byte) []byte {
			return (&packet.Answer{Type: packet.TypePuback, PacketID: delivery.PacketID}).Append(buffer, packet.Version5)
		})
	}
	s := m.lastDelivered
	if s == nil || s.topic != string(topic) {
		s = m.subscriptions[string(topic)]
		m.lastDelivered = s
	}
	// A message that precedes the SUBACK belongs to an earlier subscription to the topic.
	if s == nil || s.confirmed != nil {
		m.mutex.Unlock()
		return
	}
	previous := s.cursor
	s.cursor = position
	m.mutex.Unlock()
	if isGap {
		s.handler.HandleNotice(previous, Position{Epoch: position.Epoch, Sequence: position.Sequence + 1})
	} else {
		s.handler.HandleMessage(position, delivery.Payload)
	}
}
