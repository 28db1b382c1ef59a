package target

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// Flags of the packets that package packet, as a server's codec, does not encode.
const (
	connectCleanStart    = 0x02
	connectHasWillAtQoS1 = 0x0c
	connectHasPassword   = 0x40
	subscribeFlags       = 0x02
)

func appendPacket(buffer []byte, packetType packet.Type, flags byte, body []byte) []byte {
	buffer = append(buffer, byte(packetType)<<4|flags)
	return append(binary.AppendUvarint(buffer, uint64(len(body))), body...)
}

func appendString(buffer []byte, text string) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, uint16(len(text))), text...)
}

// appendProperties appends nothing for MQTT 3.1.1.
func (c *mqttClient) appendProperties(buffer []byte, properties packet.Properties) []byte {
	if c.version != packet.Version5 {
		return buffer
	}
	return append(binary.AppendUvarint(buffer, uint64(len(properties))), properties...)
}

func (m *mqttConnection) appendConnect(buffer []byte) []byte {
	settings, phone, flags := m.settings, m.options.RealPhone, byte(connectCleanStart)
	var properties packet.Properties
	if phone != nil {
		flags, properties = connectHasWillAtQoS1, properties.AddInteger(packet.SessionExpiry, phone.SessionExpirySeconds)
	}
	if m.token != "" {
		flags |= connectHasPassword
	}
	if settings.hasPositions {
		properties = properties.AddUser([]byte("positions"), []byte("true"))
	}
	body := append(appendString(nil, "MQTT"), byte(settings.version), flags)
	body = binary.BigEndian.AppendUint16(body, uint16(m.options.Keepalive/time.Second))
	body = appendString(settings.appendProperties(body, properties), m.clientID)
	if phone != nil {
		body = m.appendWill(body)
	}
	if m.token != "" {
		body = appendString(body, m.token)
	}
	return appendPacket(buffer, packet.TypeConnect, 0, body)
}

func (m *mqttConnection) queueSubscribe(s *mqttSubscription) {
	packetID, options := m.allocatePacketID(), packet.Options(m.settings.qos)
	m.subscribes[packetID] = s
	if m.settings.version == packet.Version5 {
		options |= packet.OptionNoRetained
	}
	var properties packet.Properties
	if s.cursor != (Position{}) && s.filter == "" {
		properties = properties.AddUser([]byte("after"), []byte(client.Position(s.cursor).String()))
	}
	body := m.settings.appendProperties(binary.BigEndian.AppendUint16(nil, packetID), properties)
	body = append(appendString(body, cmp.Or(s.filter, s.topic)), byte(options))
	m.output = appendPacket(m.output, packet.TypeSubscribe, subscribeFlags, body)
}

func (m *mqttConnection) queueUnsubscribe(s *mqttSubscription) (packetID uint16) {
	packetID = m.allocatePacketID()
	body := m.settings.appendProperties(binary.BigEndian.AppendUint16(nil, packetID), nil)
	body = appendString(body, cmp.Or(s.filter, s.topic))
	m.output = appendPacket(m.output, packet.TypeUnsubscribe, subscribeFlags, body)
	return packetID
}

// queueAcknowledgment lets the other phones read before this one writes its PUBACK. Real phones do both at
// once, and the write costs more than a read.
func (m *mqttConnection) queueAcknowledgment(packetID uint16) {
	canDefer := m.options.IsPhone && m.options.DialPolled != nil && len(m.output) == m.deferredBytes
	m.output = (&packet.Answer{Type: packet.TypePuback, PacketID: packetID}).Append(m.output, m.settings.version)
	if canDefer {
		m.deferredBytes = len(m.output)
		m.deferPoll()
	}
}
