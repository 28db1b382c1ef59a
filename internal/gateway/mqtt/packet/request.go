package packet

// Connect is a decoded CONNECT (3.1).
type Connect struct {
	Version          Version
	CleanStart       bool
	KeepAliveSeconds uint16
	Properties       Properties
	ClientID         []byte
	// Will has its Topic, Payload, QoS, Retain and Properties set if HasWill.
	HasWill  bool
	Will     Publish
	Password []byte
}

// The flags of a CONNECT (3.1.2.3).
const (
	connectReserved   = 1 << 0
	connectCleanStart = 1 << 1
	connectWill       = 1 << 2
	connectWillQoS    = 3 << 3
	connectWillRetain = 1 << 5
	connectPassword   = 1 << 6
	connectUserName   = 1 << 7
)

var protocolNames = map[Version]string{Version31: "MQIsdp", Version311: "MQTT", Version5: "MQTT"}

// Decode parses a body. Even after an error, Version is the one in which to answer.
func (c *Connect) Decode(body []byte) *Error {
	r := reader{data: body}
	*c = Connect{Version: Version311}
	name, version := r.readBinary(), Version(r.readInteger(1))
	if expected, found := protocolNames[version]; found && string(name) == expected {
		c.Version = version
	} else {
		r.fail(ReasonUnsupportedVersion, "protocol is %.16q at level %d, expected MQTT 3.1, 3.1.1 or 5", name, version)
	}
	flags := r.readInteger(1)
	c.CleanStart, c.HasWill = flags&connectCleanStart != 0, flags&connectWill != 0
	c.Will.QoS, c.Will.Retain = uint8(flags&connectWillQoS>>3), flags&connectWillRetain != 0
	if flags&connectReserved != 0 || c.Will.QoS > 2 || !c.HasWill && flags&(connectWillQoS|connectWillRetain) != 0 ||
		(c.Version < Version5 && flags&(connectUserName|connectPassword) == connectPassword) {
		r.fail(ReasonMalformed, "flags %#x are an invalid combination", flags)
	}
	c.KeepAliveSeconds, c.Properties, c.ClientID = uint16(r.readInteger(2)), r.readProperties(c.Version, connectProperties), r.readString()
	if c.HasWill {
		c.Will.Properties = r.readProperties(c.Version, messageProperties|1<<WillDelay)
		c.Will.Topic, c.Will.Payload = r.readString(), r.readBinary()
	}
	if flags&connectUserName != 0 {
		r.readString()
	}
	if flags&connectPassword != 0 {
		c.Password = r.readBinary()
	}
	return r.finish("CONNECT")
}

// maxFilterCount bounds the time for which one packet occupies the server.
const maxFilterCount = 16 << 10

// Filter is one entry of a SUBSCRIBE or an UNSUBSCRIBE.
type Filter struct {
	Text    string
	Options Options
}

// Options are the Subscription Options (3.8.3.1).
type Options uint8

// The fields of Options.
const (
	OptionQoSMask           Options = 3
	OptionNoLocal           Options = 1 << 2
	OptionRetainAsPublished Options = 1 << 3
	// The two bits of Retain Handling exclude each other.
	OptionRetainedIfNew Options = 1 << 4
	OptionNoRetained    Options = 1 << 5
)

// GetQoS returns the maximum QoS.
func (o Options) GetQoS() uint8 { return uint8(o & OptionQoSMask) }

// LimitQoS returns the options with a maximum QoS of at most limit.
func (o Options) LimitQoS(limit uint8) Options {
	return o&^OptionQoSMask | Options(min(o.GetQoS(), limit))
}

// Subscribe is a decoded SUBSCRIBE (3.8) or UNSUBSCRIBE (3.10). Its Filters are copies.
type Subscribe struct {
	PacketID   uint16
	Properties Properties
	Filters    []Filter
}

// Decode parses a packet of either type.
func (s *Subscribe) Decode(request Packet, version Version) *Error {
	r := reader{data: request.Body}
	name, allowed := "UNSUBSCRIBE", uint64(1<<UserProperty)
	if request.Type == TypeSubscribe {
		name, allowed = "SUBSCRIBE", allowed|1<<SubscriptionID
	}
	*s = Subscribe{PacketID: r.readPacketID(), Properties: r.readProperties(version, allowed)}
	for len(r.data) > 0 {
		next := Filter{Text: string(r.readString())}
		if request.Type == TypeSubscribe {
			next.Options = Options(r.readInteger(1))
		}
		isUndefined := next.Options.GetQoS() > 2 || next.Options >= OptionRetainedIfNew|OptionNoRetained
		if isUndefined || (version < Version5 && next.Options > OptionQoSMask) {
			r.fail(ReasonMalformed, "filter %.64q has the invalid options %#x", next.Text, next.Options)
		}
		s.Filters = append(s.Filters, next)
		if len(s.Filters) > maxFilterCount {
			r.fail(ReasonQuotaExceeded, "there are more than %d filters", maxFilterCount)
		}
	}
	if len(s.Filters) == 0 {
		r.fail(ReasonProtocolError, "there is no filter")
	}
	return r.finish(name)
}

// DecodeAcknowledgment parses the body of a PUBACK, PUBREC, PUBREL or PUBCOMP (3.4 to 3.7).
func DecodeAcknowledgment(body []byte, version Version) (packetID uint16, reason Reason, err *Error) {
	r := reader{data: body}
	packetID = r.readPacketID()
	reason, _ = r.readOptionalReason(version, answerProperties)
	return packetID, reason, r.finish("acknowledgment")
}

// DecodeDisconnect parses the body of a DISCONNECT (3.14).
func DecodeDisconnect(body []byte, version Version) (reason Reason, properties Properties, err *Error) {
	r := reader{data: body}
	reason, properties = r.readOptionalReason(version, answerProperties|1<<SessionExpiry|1<<ServerReference)
	return reason, properties, r.finish("DISCONNECT")
}

func (r *reader) readOptionalReason(version Version, allowed uint64) (reason Reason, properties Properties) {
	if version == Version5 && len(r.data) > 0 {
		reason = Reason(r.readInteger(1))
		if len(r.data) > 0 {
			properties = r.readProperties(version, allowed)
		}
	}
	return reason, properties
}
