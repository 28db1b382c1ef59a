package packet

import "encoding/binary"

// The flags of a PUBLISH (3.3.1).
const (
	publishRetain    = 1 << 0
	publishQoS       = 3 << 1
	publishDuplicate = 1 << 3
)

// Publish is a PUBLISH (3.3).
type Publish struct {
	QoS    uint8
	Retain bool
	// Duplicate is the DUP flag.
	Duplicate bool
	// PacketID is 0 at QoS 0.
	PacketID   uint16
	Topic      []byte
	Properties Properties
	Payload    []byte
}

// Decode parses a client's packet. The caller validates Topic and a topic alias. After an error, a PacketID other
// than 0 is valid, and so are the flags.
func (p *Publish) Decode(request Packet, version Version) *Error {
	r := reader{data: request.Body}
	p.readPrefix(&r, request.Flags)
	p.Properties = r.readProperties(version, messageProperties|1<<TopicAlias)
	p.Payload = r.readBytes(len(r.data))
	return r.finish("PUBLISH")
}

// DecodePrefix parses the fields up to PacketID of the PUBLISH at the start of data, which Split has refused for its
// size. It returns that size and the body's, or 0 while data lacks those fields. PacketID is 0 unless it and the flags
// are valid.
func (p *Publish) DecodePrefix(data []byte) (packetBytes, bodyBytes int) {
	length, lengthBytes := binary.Uvarint(data[1:])
	r, flags := reader{data: data[1+lengthBytes:]}, data[0]&0x0f
	if flags&publishQoS != 0 && (len(r.data) < 2 || len(r.data) < 4+int(binary.BigEndian.Uint16(r.data))) {
		return 0, 0
	}
	p.readPrefix(&r, flags)
	return 1 + lengthBytes + int(length), int(length)
}

func (p *Publish) readPrefix(r *reader, flags uint8) {
	p.QoS, p.Retain, p.Duplicate = flags&publishQoS>>1, flags&publishRetain != 0, flags&publishDuplicate != 0
	p.PacketID, p.Topic = 0, r.readBinary()
	if p.QoS > 2 || (p.QoS == 0 && p.Duplicate) {
		r.fail(ReasonMalformed, "flags %#x are an invalid combination", flags)
	}
	if p.QoS > 0 {
		p.PacketID = r.readPacketID()
	}
}

func (p *Publish) countBodyBytes(version Version) int {
	return 2 + len(p.Topic) + 2*int(min(p.QoS, 1)) + p.Properties.countBytes(version) + len(p.Payload)
}

// CountBytes returns the size of the encoded packet.
func (p *Publish) CountBytes(version Version) int {
	bodyBytes := p.countBodyBytes(version)
	return 1 + countVarintBytes(bodyBytes) + bodyBytes
}

// Append appends the packet.
func (p *Publish) Append(buffer []byte, version Version) []byte {
	return append(p.AppendWithoutPayload(buffer, version), p.Payload...)
}

// AppendWithoutPayload appends the packet up to its payload, which must follow.
func (p *Publish) AppendWithoutPayload(buffer []byte, version Version) []byte {
	flags := p.QoS << 1
	if p.Retain {
		flags |= publishRetain
	}
	if p.Duplicate {
		flags |= publishDuplicate
	}
	buffer = appendBinary(appendHeader(buffer, TypePublish, flags, p.countBodyBytes(version)), p.Topic)
	if p.QoS > 0 {
		buffer = binary.BigEndian.AppendUint16(buffer, p.PacketID)
	}
	return p.Properties.append(buffer, version)
}
