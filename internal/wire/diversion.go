package wire

// Frames of the trunks of peer protocol 3 (package diversion). A tunnel is the path of one session's bytes through a trunk.
// All but TypeDivertedChunk travel on that session's own connection.
const (
	TypeTunnelOffer Type = 72 + iota
	TypeTunnelBegin
	TypeTunnelEnd
	TypeDivertedChunk
)

// TunnelID is random and names one tunnel at both of its ends.
type TunnelID uint64

// TunnelOffer proposes a tunnel. Its owners are the two nodes whose session is the trunk.
type TunnelOffer struct {
	Tunnel TunnelID
	// SenderOwner is on the sender's host, and ReceiverOwner on the receiver's.
	SenderOwner, ReceiverOwner NodeID
	ReceiverOwnerAddress       string
}

// Append appends the frame.
func (f *TunnelOffer) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeTunnelOffer)
	buffer = AppendUint64(AppendUint64(AppendUint64(buffer, uint64(f.Tunnel)), uint64(f.SenderOwner)), uint64(f.ReceiverOwner))
	return EndFrame(AppendBytes16(buffer, f.ReceiverOwnerAddress), start)
}

// Decode parses the frame's body.
func (f *TunnelOffer) Decode(body []byte) error {
	r := NewReader(body)
	f.Tunnel, f.SenderOwner, f.ReceiverOwner = TunnelID(r.ReadUint64()), NodeID(r.ReadUint64()), NodeID(r.ReadUint64())
	f.ReceiverOwnerAddress = r.ReadString()
	return r.Finish("tunnel offer frame")
}

// TunnelEnd says that the session's next frames are on its own connection again. It answers
// TypeTunnelBegin, which has no body and says that they are in the tunnel.
type TunnelEnd struct {
	// Offset is the number of bytes that the sender has put into the tunnel, modulo 2^32.
	Offset uint32
}

// Append appends the frame.
func (f *TunnelEnd) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeTunnelEnd)
	return EndFrame(AppendUint32(buffer, f.Offset), start)
}

// Decode parses the frame's body.
func (f *TunnelEnd) Decode(body []byte) error {
	r := NewReader(body)
	f.Offset = r.ReadUint32()
	return r.Finish("tunnel end frame")
}

// DivertedChunkHeaderBytes is the size of a DivertedChunk frame without its Data.
const DivertedChunkHeaderBytes = HeaderBytes + 3*8 + 2*4 + 2

// DivertedChunk carries a range of a tunnel's bytes, which its forwarders do not parse.
type DivertedChunk struct {
	// Destination is the end of the tunnel, and Owner the trunk's owner on its host.
	Destination, Owner NodeID
	Tunnel             TunnelID
	// Offset is that of Data in the tunnel, and Acknowledged counts the bytes received in the other
	// direction. Both are modulo 2^32.
	Offset, Acknowledged uint32
	// IsDeferred means that no delivery waits for Data, and HasHeartbeat that link pacing must not hold it.
	IsDeferred, HasHeartbeat bool
	Data                     []byte
}

// Append appends the frame.
func (f *DivertedChunk) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeDivertedChunk)
	buffer = AppendUint64(AppendUint64(AppendUint64(buffer, uint64(f.Destination)), uint64(f.Owner)), uint64(f.Tunnel))
	buffer = AppendUint32(AppendUint32(buffer, f.Offset), f.Acknowledged)
	buffer = AppendBool(AppendBool(buffer, f.IsDeferred), f.HasHeartbeat)
	return EndFrame(append(buffer, f.Data...), start)
}

// Decode parses the frame's body.
func (f *DivertedChunk) Decode(body []byte) error {
	r := NewReader(body)
	f.Destination, f.Owner, f.Tunnel = NodeID(r.ReadUint64()), NodeID(r.ReadUint64()), TunnelID(r.ReadUint64())
	f.Offset, f.Acknowledged = r.ReadUint32(), r.ReadUint32()
	f.IsDeferred, f.HasHeartbeat = r.ReadBool(), r.ReadBool()
	f.Data = r.ReadRest()
	return r.Finish("chunk frame")
}
