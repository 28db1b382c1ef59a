package mqttmodel

import (
	"fmt"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Type is the kind of a packet, with the value that it has on the wire.
type Type uint8

// The packet types.
const (
	Connect Type = 1 + iota
	Connack
	Publish
	Puback
	Pubrec
	Pubrel
	Pubcomp
	Subscribe
	Suback
	Unsubscribe
	Unsuback
	Pingreq
	Pingresp
	Disconnect
)

var typeNames = strings.Fields("0 CONNECT CONNACK PUBLISH PUBACK PUBREC PUBREL PUBCOMP SUBSCRIBE SUBACK " +
	"UNSUBSCRIBE UNSUBACK PINGREQ PINGRESP DISCONNECT AUTH")

func (t Type) String() string { return typeNames[t] }

// The reason codes that the model tells apart.
const (
	ReasonDisconnectWithWill = 0x04
	reasonFirstFailure       = 0x80
	reasonCounterTooLow      = 0x83
	reasonSessionTakenOver   = 0x8e
)

// The values of Retain Handling.
const (
	RetainedAlways = iota
	RetainedIfNew
	RetainedNever
)

// Packet is a control packet of either version. Each type uses only some of the fields.
type Packet struct {
	Type Type
	ID   uint16
	// Reason is the highest reason code of the packet.
	Reason uint8

	// These belong to CONNECT. A DISCONNECT with EndsSession sets the Session Expiry Interval to 0.
	CleanStart, HasPositions, EndsSession bool
	SessionExpiry, KeepAlive, WillDelay   time.Duration
	ReceiveMaximum                        uint16
	Will                                  *Packet
	MaximumPacketSize                     uint32
	TopicAliasMaximum                     uint16
	// SessionPresent belongs to CONNACK.
	SessionPresent bool

	// These belong to PUBLISH. Serial numbers the messages of a client's program, and is the same in all of their
	// repetitions. It is sent only if HasCounter.
	Topic, Payload                string
	QoS                           uint8
	Retain, Duplicate, HasCounter bool
	Serial                        int
	Expiry                        time.Duration
	// TopicAlias comes with Topic even if the packet omits that.
	TopicAlias uint16
	// Notice is the decoded payload of a gap notice.
	Notice *Notice

	// SUBSCRIBE and UNSUBSCRIBE have Filters. SubscriptionID is in a SUBSCRIBE and its deliveries.
	Filters        []Filter
	SubscriptionID int
	// Positions has the values of the user property "position".
	Positions []wire.Position
}

// Filter is an entry of a SUBSCRIBE or an UNSUBSCRIBE.
type Filter struct {
	Text                string
	QoS, RetainHandling uint8
	NoLocal             bool
	// IsLatestRequested is the property delivery=latest.
	IsLatestRequested bool
	After             wire.Position
}

// Notice is a message on $hivelane/gap.
type Notice struct {
	// Topic is a topic or a filter.
	Topic    string `json:"topic"`
	Reason   string `json:"reason"`
	Position string `json:"position"`
}

// GetPosition returns the value of the user property "position" with the index, or the zero Position.
func (p *Packet) GetPosition(index int) wire.Position {
	if index >= len(p.Positions) {
		return wire.Position{}
	}
	return p.Positions[index]
}

// String lists the fields that are set.
func (p *Packet) String() string {
	text := p.Type.String()
	addField := func(isSet bool, format string, values ...any) {
		if isSet {
			text += " " + fmt.Sprintf(format, values...)
		}
	}
	addField(p.ID != 0, "id=%d", p.ID)
	addField(p.Reason != 0, "reason=%#x", p.Reason)
	addField(p.Type == Connect, "clean_start=%t expiry=%s keepalive=%s positions=%t receive_maximum=%d",
		p.CleanStart, p.SessionExpiry, p.KeepAlive, p.HasPositions, p.ReceiveMaximum)
	addField(p.Will != nil, "will_delay=%s will=(%v)", p.WillDelay, p.Will)
	addField(p.EndsSession, "expiry=0s")
	addField(p.Type == Connack, "session_present=%t", p.SessionPresent)
	addField(p.Type == Publish, "%s %q qos=%d", p.Topic, strings.TrimSpace(p.Payload), p.QoS)
	addField(p.Expiry > 0, "message_expiry=%s", p.Expiry)
	addField(p.Retain, "retain")
	addField(p.Duplicate, "dup")
	addField(p.HasCounter, "counter=%d", p.Serial)
	addField(p.Filters != nil, "%+v", p.Filters)
	addField(p.SubscriptionID != 0, "subscription=%d", p.SubscriptionID)
	addField(p.Positions != nil, "positions=%v", p.Positions)
	return text
}
