package packet

import "encoding/binary"

// Answer is any packet of a server but PUBLISH. MQTT 3.1.1 receives what it can express of it.
type Answer struct {
	Type Type
	// PacketID is not used by CONNACK, PINGRESP and DISCONNECT.
	PacketID uint16
	// SessionPresent is for CONNACK.
	SessionPresent bool
	// Reason is for all but PINGRESP, SUBACK and UNSUBACK; the last two have Reasons, one per filter.
	Reason     Reason
	Reasons    []Reason
	Properties Properties
}

// connectReturnCodes are the refusals of MQTT 3.1.1, which closes without a CONNACK for any other.
var connectReturnCodes = map[Reason]byte{
	ReasonSuccess: 0, ReasonUnsupportedVersion: 1, ReasonInvalidClientID: 2, ReasonQuotaExceeded: 3,
	ReasonBadPassword: 4, ReasonNotAuthorized: 5,
}

// Append appends the packet, or nothing if the version does not have it.
func (a *Answer) Append(buffer []byte, version Version) []byte {
	propertyBytes := a.Properties.countBytes(version)
	switch a.Type {
	case TypePingresp:
		return appendHeader(buffer, a.Type, 0, 0)
	case TypeConnack:
		return a.appendConnack(buffer, version)
	case TypeDisconnect:
		if version < Version5 {
			return buffer
		}
		return a.Properties.append(append(appendHeader(buffer, a.Type, 0, 1+propertyBytes), byte(a.Reason)), version)
	case TypeSuback, TypeUnsuback:
		return a.appendReasonList(buffer, version)
	}
	if version < Version5 || a.Reason == ReasonSuccess && len(a.Properties) == 0 {
		return binary.BigEndian.AppendUint16(appendHeader(buffer, a.Type, getFixedFlags(a.Type), 2), a.PacketID)
	}
	buffer = binary.BigEndian.AppendUint16(appendHeader(buffer, a.Type, getFixedFlags(a.Type), 3+propertyBytes), a.PacketID)
	return a.Properties.append(append(buffer, byte(a.Reason)), version)
}

func (a *Answer) appendConnack(buffer []byte, version Version) []byte {
	flags, code := byte(0), byte(a.Reason)
	if a.SessionPresent {
		flags = 1
	}
	if version < Version5 {
		var found bool
		if code, found = connectReturnCodes[a.Reason]; !found {
			return buffer
		}
	}
	return a.Properties.append(append(appendHeader(buffer, a.Type, 0, 2+a.Properties.countBytes(version)), flags, code), version)
}

func (a *Answer) appendReasonList(buffer []byte, version Version) []byte {
	reasons := a.Reasons
	if version < Version5 && a.Type == TypeUnsuback {
		reasons = nil
	}
	buffer = appendHeader(buffer, a.Type, 0, 2+a.Properties.countBytes(version)+len(reasons))
	buffer = a.Properties.append(binary.BigEndian.AppendUint16(buffer, a.PacketID), version)
	for _, reason := range reasons {
		if version < Version5 {
			reason = min(reason, ReasonUnspecified)
		}
		buffer = append(buffer, byte(reason))
	}
	return buffer
}
