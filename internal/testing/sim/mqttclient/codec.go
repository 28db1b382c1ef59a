package mqttclient

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"
	v3 "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/wire"
)

// The codecs are those of Eclipse Paho, so that they share no fault with the server's.

const gapTopic = "$hivelane/gap"

// countPacketBytes returns the size of the first packet of data, or 0 if it is incomplete.
func countPacketBytes(data []byte) int {
	if len(data) < 2 {
		return 0
	}
	bodyBytes, lengthBytes := binary.Uvarint(data[1:])
	if packetBytes := 1 + lengthBytes + int(bodyBytes); lengthBytes > 0 && packetBytes <= len(data) {
		return packetBytes
	}
	return 0
}

// codec translates the packets of one connection.
type codec struct {
	*Options
	// sentAliases has the topic of each alias from 1 on.
	sentAliases     []string
	receivedAliases map[uint16]string
}

func (c *codec) encode(packet mqttmodel.Packet) ([]byte, error) {
	var buffer bytes.Buffer
	if !c.IsVersion5 {
		err := buildVersion3(c.ID, &packet).Write(&buffer)
		return buffer.Bytes(), err
	}
	switch index := slices.Index(c.sentAliases, packet.Topic); {
	case index >= 0:
		packet.Topic, packet.TopicAlias = "", uint16(index+1)
	case packet.Type == mqttmodel.Publish && len(c.sentAliases) < int(c.TopicAliasMaximum):
		c.sentAliases = append(c.sentAliases, packet.Topic)
		packet.TopicAlias = uint16(len(c.sentAliases))
	}
	_, err := buildVersion5(c.ID, &packet).WriteTo(&buffer)
	return buffer.Bytes(), err
}

func (c *codec) decode(data []byte) (*mqttmodel.Packet, error) {
	packet, decodeVersion := &mqttmodel.Packet{Type: mqttmodel.Type(data[0] >> 4)}, decodeVersion3
	if c.IsVersion5 {
		decodeVersion = decodeVersion5
	}
	if err := decodeVersion(bytes.NewReader(data), packet); err != nil {
		return nil, fmt.Errorf("decode %x: %w", data, err)
	}
	if packet.TopicAlias > c.TopicAliasMaximum {
		return nil, fmt.Errorf("topic alias %d exceeds the maximum of %d", packet.TopicAlias, c.TopicAliasMaximum)
	}
	if packet.TopicAlias != 0 {
		packet.Topic = cmp.Or(packet.Topic, c.receivedAliases[packet.TopicAlias])
		c.receivedAliases[packet.TopicAlias] = packet.Topic
	}
	if packet.Topic == gapTopic {
		return packet, json.Unmarshal([]byte(packet.Payload), &packet.Notice)
	}
	return packet, nil
}

func buildVersion3(clientID string, p *mqttmodel.Packet) v3.ControlPacket {
	built := v3.NewControlPacket(byte(p.Type))
	switch built := built.(type) {
	case *v3.ConnectPacket:
		built.ProtocolName, built.ProtocolVersion, built.ClientIdentifier = "MQTT", 4, clientID
		built.CleanSession, built.Keepalive = p.CleanStart, uint16(p.KeepAlive/time.Second)
		if will := p.Will; will != nil {
			built.WillFlag, built.WillQos, built.WillRetain = true, will.QoS, will.Retain
			built.WillTopic, built.WillMessage = will.Topic, []byte(will.Payload)
		}
	case *v3.PublishPacket:
		built.MessageID, built.TopicName, built.Payload = p.ID, p.Topic, []byte(p.Payload)
		built.Qos, built.Retain, built.Dup = p.QoS, p.Retain, p.Duplicate
	case *v3.PubackPacket:
		built.MessageID = p.ID
	case *v3.PubrecPacket:
		built.MessageID = p.ID
	case *v3.PubrelPacket:
		built.MessageID = p.ID
	case *v3.PubcompPacket:
		built.MessageID = p.ID
	case *v3.SubscribePacket:
		built.MessageID = p.ID
		for _, filter := range p.Filters {
			built.Topics, built.Qoss = append(built.Topics, filter.Text), append(built.Qoss, filter.QoS)
		}
	case *v3.UnsubscribePacket:
		built.MessageID, built.Topics = p.ID, listFilterTexts(p)
	}
	return built
}

func listFilterTexts(p *mqttmodel.Packet) (texts []string) {
	for _, filter := range p.Filters {
		texts = append(texts, filter.Text)
	}
	return texts
}

func decodeVersion3(input io.Reader, p *mqttmodel.Packet) error {
	decoded, err := v3.ReadPacket(input)
	if err != nil {
		return err
	}
	p.ID = decoded.Details().MessageID
	switch decoded := decoded.(type) {
	case *v3.ConnackPacket:
		if p.SessionPresent = decoded.SessionPresent; decoded.ReturnCode != 0 {
			p.Reason = 0x80
		}
	case *v3.PublishPacket:
		p.Topic, p.Payload = decoded.TopicName, string(decoded.Payload)
		p.QoS, p.Retain, p.Duplicate = decoded.Qos, decoded.Retain, decoded.Dup
	case *v3.SubackPacket:
		p.Reason = slices.Max(decoded.ReturnCodes)
	}
	return nil
}

func buildVersion5(clientID string, p *mqttmodel.Packet) io.WriterTo {
	properties := &v5.Properties{}
	switch p.Type {
	case mqttmodel.Connect:
		return buildVersion5Connect(clientID, p)
	case mqttmodel.Publish:
		if p.HasCounter {
			properties.User = []v5.User{{Key: "producer_id", Value: clientID}, {Key: "counter", Value: strconv.Itoa(p.Serial)}}
		}
		if p.Expiry > 0 {
			properties.MessageExpiry = new(uint32(p.Expiry / time.Second))
		}
		if p.TopicAlias != 0 {
			properties.TopicAlias = &p.TopicAlias
		}
		return &v5.Publish{
			PacketID: p.ID, Topic: p.Topic, Payload: []byte(p.Payload), QoS: p.QoS, Retain: p.Retain, Duplicate: p.Duplicate,
			Properties: properties,
		}
	case mqttmodel.Puback:
		return &v5.Puback{PacketID: p.ID, Properties: properties}
	case mqttmodel.Pubrec:
		return &v5.Pubrec{PacketID: p.ID, Properties: properties}
	case mqttmodel.Pubrel:
		return &v5.Pubrel{PacketID: p.ID, Properties: properties}
	case mqttmodel.Pubcomp:
		return &v5.Pubcomp{PacketID: p.ID, Properties: properties}
	case mqttmodel.Subscribe:
		return buildVersion5Subscribe(p)
	case mqttmodel.Unsubscribe:
		return &v5.Unsubscribe{PacketID: p.ID, Topics: listFilterTexts(p), Properties: properties}
	case mqttmodel.Disconnect:
		if p.EndsSession {
			properties.SessionExpiryInterval = new(uint32(0))
		}
		return &v5.Disconnect{ReasonCode: p.Reason, Properties: properties}
	default:
		return &v5.Pingreq{}
	}
}

func buildVersion5Connect(clientID string, p *mqttmodel.Packet) *v5.Connect {
	built := &v5.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: clientID, CleanStart: p.CleanStart,
		KeepAlive:  uint16(p.KeepAlive / time.Second),
		Properties: &v5.Properties{SessionExpiryInterval: new(uint32(p.SessionExpiry / time.Second))},
	}
	if p.ReceiveMaximum > 0 {
		built.Properties.ReceiveMaximum = &p.ReceiveMaximum
	}
	if p.MaximumPacketSize > 0 {
		built.Properties.MaximumPacketSize = &p.MaximumPacketSize
	}
	built.Properties.TopicAliasMaximum = &p.TopicAliasMaximum
	if p.HasPositions {
		built.Properties.User = []v5.User{{Key: "positions", Value: "true"}}
	}
	if will := p.Will; will != nil {
		built.WillFlag, built.WillQOS, built.WillRetain = true, will.QoS, will.Retain
		built.WillTopic, built.WillMessage = will.Topic, []byte(will.Payload)
		built.WillProperties = &v5.Properties{WillDelayInterval: new(uint32(p.WillDelay / time.Second))}
	}
	return built
}

func buildVersion5Subscribe(p *mqttmodel.Packet) *v5.Subscribe {
	built := &v5.Subscribe{PacketID: p.ID, Properties: &v5.Properties{}}
	if p.SubscriptionID != 0 {
		built.Properties.SubscriptionIdentifier = &p.SubscriptionID
	}
	hasAfter := slices.ContainsFunc(p.Filters, func(filter mqttmodel.Filter) bool { return !filter.After.IsZero() })
	hasDelivery := slices.ContainsFunc(p.Filters, func(filter mqttmodel.Filter) bool { return filter.IsLatestRequested })
	for _, filter := range p.Filters {
		options := v5.SubOptions{
			Topic: filter.Text, QoS: filter.QoS, RetainHandling: filter.RetainHandling, NoLocal: filter.NoLocal,
		}
		built.Subscriptions = append(built.Subscriptions, options)
		after := v5.User{Key: "after"}
		if !filter.After.IsZero() {
			after.Value = filter.After.String()
		}
		if hasAfter {
			built.Properties.User = append(built.Properties.User, after)
		}
		delivery := v5.User{Key: "delivery", Value: "all"}
		if filter.IsLatestRequested {
			delivery.Value = "latest"
		}
		if hasDelivery {
			built.Properties.User = append(built.Properties.User, delivery)
		}
	}
	return built
}

func decodeVersion5(input io.Reader, p *mqttmodel.Packet) error {
	decoded, err := v5.ReadPacket(input)
	if err != nil {
		return err
	}
	p.ID = decoded.PacketID()
	properties := &v5.Properties{}
	switch content := decoded.Content.(type) {
	case *v5.Connack:
		p.SessionPresent, p.Reason = content.SessionPresent, content.ReasonCode
	case *v5.Publish:
		p.Topic, p.Payload, properties = content.Topic, string(content.Payload), content.Properties
		p.QoS, p.Retain, p.Duplicate = content.QoS, content.Retain, content.Duplicate
	case *v5.Puback:
		p.Reason, properties = content.ReasonCode, content.Properties
	case *v5.Pubrec:
		p.Reason, properties = content.ReasonCode, content.Properties
	case *v5.Suback:
		p.Reason, properties = slices.Max(content.Reasons), content.Properties
	case *v5.Unsuback:
		p.Reason = slices.Max(content.Reasons)
	case *v5.Disconnect:
		p.Reason = content.ReasonCode
	}
	if properties.TopicAlias != nil {
		p.TopicAlias = *properties.TopicAlias
	}
	if properties.SubscriptionIdentifier != nil {
		p.SubscriptionID = *properties.SubscriptionIdentifier
	}
	for _, property := range properties.User {
		if property.Key != "position" {
			continue
		}
		position, err := wire.ParsePosition(property.Value)
		if err != nil && property.Value != "" {
			return err
		}
		p.Positions = append(p.Positions, position)
	}
	return nil
}
