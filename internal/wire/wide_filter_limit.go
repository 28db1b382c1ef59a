package wire

// TypeWideFilterLimit is a frame from a broker to egress.
const TypeWideFilterLimit Type = 166

// WideFilterLimit tells a gateway which of a broker's limits on wide filters are reached. A session starts with none,
// and the broker sends each change. The gateway then refuses new subscriptions; the broker itself refuses nothing.
type WideFilterLimit struct {
	// HasMaxFeeds concerns the feeds that the broker serves, and HasMaxSessions the MQTT sessions that it stores.
	HasMaxFeeds, HasMaxSessions bool
	// HasLostGateway is set for some minutes after the broker's session with an egress node has ended, or has brought a
	// GatewayDrain. The previous release ignores it.
	HasLostGateway bool
}

// Append appends the frame.
func (f *WideFilterLimit) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeWideFilterLimit)
	buffer = AppendBool(AppendBool(buffer, f.HasMaxFeeds), f.HasMaxSessions)
	return EndFrame(AppendBool(buffer, f.HasLostGateway), start)
}

// Decode parses the frame's body.
func (f *WideFilterLimit) Decode(body []byte) error {
	r := NewReader(body)
	f.HasMaxFeeds, f.HasMaxSessions = r.ReadBool(), r.ReadBool()
	f.HasLostGateway = r.HasMore() && r.ReadBool()
	return r.Finish("wide filter limit frame")
}

// TypeGatewayDrain is a frame from a gateway to a broker. It needs Version7.
const TypeGatewayDrain Type = 168

// GatewayDrain says that the sender has begun to move its clients to other gateways. It has no body.
type GatewayDrain struct{}

// Append appends the frame.
func (*GatewayDrain) Append(buffer []byte) []byte {
	return EndFrame(BeginFrame(buffer, TypeGatewayDrain))
}

// Decode parses the frame's body.
func (*GatewayDrain) Decode(body []byte) error {
	r := NewReader(body)
	return r.Finish("gateway drain frame")
}

// RecordHasWideFilter is a flag of the RecordCommand.WillFlags of an MQTT session that has a cursor for every shard.
// Apply only stores it, and a broker sums the sizes of such records for WideFilterLimit.HasMaxSessions.
const RecordHasWideFilter PublishFlags = 1 << 3
