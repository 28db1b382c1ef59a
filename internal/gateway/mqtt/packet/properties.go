package packet

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// PropertyID names an MQTT 5 property.
type PropertyID uint8

// The properties that a client may send or that this server sends (2.2.2.2).
const (
	PayloadFormat               PropertyID = 0x01
	MessageExpiry               PropertyID = 0x02
	ContentType                 PropertyID = 0x03
	ResponseTopic               PropertyID = 0x08
	CorrelationData             PropertyID = 0x09
	SubscriptionID              PropertyID = 0x0b
	SessionExpiry               PropertyID = 0x11
	AssignedClientID            PropertyID = 0x12
	AuthenticationMethod        PropertyID = 0x15
	AuthenticationData          PropertyID = 0x16
	RequestProblemInformation   PropertyID = 0x17
	WillDelay                   PropertyID = 0x18
	RequestResponseInformation  PropertyID = 0x19
	ServerReference             PropertyID = 0x1c
	ReasonString                PropertyID = 0x1f
	ReceiveMaximum              PropertyID = 0x21
	TopicAliasMaximum           PropertyID = 0x22
	TopicAlias                  PropertyID = 0x23
	UserProperty                PropertyID = 0x26
	MaximumPacketSize           PropertyID = 0x27
	SharedSubscriptionAvailable PropertyID = 0x2a
)

// Sets of properties, with one bit for each ID.
const (
	messageProperties = 1<<PayloadFormat | 1<<MessageExpiry | 1<<ContentType | 1<<ResponseTopic | 1<<CorrelationData | 1<<UserProperty
	connectProperties = 1<<SessionExpiry | 1<<ReceiveMaximum | 1<<MaximumPacketSize | 1<<TopicAliasMaximum | 1<<UserProperty |
		1<<RequestResponseInformation | 1<<RequestProblemInformation | 1<<AuthenticationMethod | 1<<AuthenticationData
	answerProperties = 1<<ReasonString | 1<<UserProperty

	booleanProperties  = 1<<PayloadFormat | 1<<RequestProblemInformation | 1<<RequestResponseInformation | 1<<SharedSubscriptionAvailable
	twoByteProperties  = 1<<ReceiveMaximum | 1<<TopicAliasMaximum | 1<<TopicAlias
	fourByteProperties = 1<<MessageExpiry | 1<<SessionExpiry | 1<<WillDelay | 1<<MaximumPacketSize
	binaryProperties   = 1<<CorrelationData | 1<<AuthenticationData
	nonZeroProperties  = 1<<SubscriptionID | 1<<ReceiveMaximum | 1<<MaximumPacketSize
)

func (id PropertyID) isIn(set uint64) bool { return set>>id&1 != 0 }

// countIntegerBytes returns 0 unless the property is an integer of fixed size.
func (id PropertyID) countIntegerBytes() int {
	switch {
	case id.isIn(booleanProperties):
		return 1
	case id.isIn(twoByteProperties):
		return 2
	case id.isIn(fourByteProperties):
		return 4
	}
	return 0
}

// Property is one decoded property. Only a UserProperty has a Name.
type Property struct {
	ID          PropertyID
	Integer     uint32
	Name, Value []byte
}

// Properties is a valid encoded list of properties, without its length.
type Properties []byte

func (r *reader) readProperty() (property Property) {
	property.ID = PropertyID(r.readInteger(1))
	switch id := property.ID; {
	case id.countIntegerBytes() > 0:
		property.Integer = r.readInteger(id.countIntegerBytes())
	case id == SubscriptionID:
		property.Integer = r.readVarint()
	case id.isIn(binaryProperties):
		property.Value = r.readBinary()
	case id == UserProperty:
		property.Name, property.Value = r.readString(), r.readString()
	default:
		property.Value = r.readString()
	}
	return property
}

// readProperties reads nothing in MQTT 3.1.1.
func (r *reader) readProperties(version Version, allowed uint64) Properties {
	if version < Version5 {
		return nil
	}
	encoded := r.readBytes(int(r.readVarint()))
	list, seen := reader{data: encoded}, uint64(0)
	for len(list.data) > 0 {
		id := PropertyID(list.data[0])
		if !id.isIn(allowed) {
			list.fail(ReasonMalformed, "property %#x is not allowed here", id)
		}
		property := list.readProperty()
		switch value := property.Integer; {
		case id != UserProperty && id.isIn(seen):
			list.fail(ReasonProtocolError, "property %#x is repeated", id)
		case id.isIn(booleanProperties) && value > 1 || id.isIn(nonZeroProperties) && value == 0:
			list.fail(ReasonProtocolError, "property %#x has the invalid value %d", id, value)
		case id == ResponseTopic && bytes.ContainsAny(property.Value, "+#"):
			list.fail(ReasonProtocolError, "response topic %.64q contains a wildcard", string(property.Value))
		}
		seen |= 1 << id
	}
	if list.err != nil {
		r.fail(list.err.Reason, "%s", list.err.Detail)
		return nil
	}
	return encoded
}

// All iterates over the properties in order.
func (p Properties) All() iter.Seq[Property] {
	return func(yield func(Property) bool) {
		for r := (reader{data: p}); len(r.data) > 0; {
			if !yield(r.readProperty()) {
				return
			}
		}
	}
}

// Find returns the first property with the ID.
func (p Properties) Find(id PropertyID) (Property, bool) {
	for property := range p.All() {
		if property.ID == id {
			return property, true
		}
	}
	return Property{}, false
}

// GetInteger returns the value of an integer property, or defaultValue if it is absent.
func (p Properties) GetInteger(id PropertyID, defaultValue uint32) uint32 {
	if property, found := p.Find(id); found {
		return property.Integer
	}
	return defaultValue
}

// FindUser returns the value of the first user property with the name.
func (p Properties) FindUser(name string) (value []byte, found bool) {
	for property := range p.All() {
		if property.ID == UserProperty && string(property.Name) == name {
			return property.Value, true
		}
	}
	return nil, false
}

// AddInteger appends an integer property.
func (p Properties) AddInteger(id PropertyID, value uint32) Properties {
	p = append(p, byte(id))
	if id == SubscriptionID {
		return binary.AppendUvarint(p, uint64(value))
	}
	for shift := 8 * (id.countIntegerBytes() - 1); shift >= 0; shift -= 8 {
		p = append(p, byte(value>>shift))
	}
	return p
}

// AddBytes appends a string or binary property, which the caller has validated.
func (p Properties) AddBytes(id PropertyID, value []byte) Properties {
	return appendBinary(append(p, byte(id)), value)
}

// AddUser appends a user property, whose strings the caller has validated.
func (p Properties) AddUser(name, value []byte) Properties {
	return appendBinary(p.AddBytes(UserProperty, name), value)
}

// countBytes and append cover the length prefix too, and nothing in MQTT 3.1.1.
func (p Properties) countBytes(version Version) int {
	if version < Version5 {
		return 0
	}
	return countVarintBytes(len(p)) + len(p)
}

func (p Properties) append(buffer []byte, version Version) []byte {
	if version < Version5 {
		return buffer
	}
	return append(binary.AppendUvarint(buffer, uint64(len(p))), p...)
}
