package wire

import "time"

// These frames enforce a token's limits across gateways.
const (
	// TypeQuotaReport is a QuotaUsage from a gateway to the subject's coordinator, about that gateway.
	TypeQuotaReport Type = 176 + iota
	// TypeQuotaUpdate is a QuotaUsage from the coordinator to a gateway, about all other gateways.
	TypeQuotaUpdate
)

// QuotaUsage is what some gateways have used of one subject's limits.
type QuotaUsage struct {
	// Request asks for an immediate update unless it is 0, and that update repeats it.
	Request uint64
	// GatewayCount is 0 in a gateway's last report, and in an update if no other gateway has the subject.
	GatewayCount    uint32
	ConnectionCount uint32
	// PublishTime and ByteTime were taken from the two token buckets since the previous frame.
	PublishTime, ByteTime time.Duration
	Subject               []byte
}

// Append appends the usage as a frame of frameType.
func (f *QuotaUsage) Append(buffer []byte, frameType Type) []byte {
	buffer, start := BeginFrame(buffer, frameType)
	buffer = AppendUint32(AppendUint32(AppendUint64(buffer, f.Request), f.GatewayCount), f.ConnectionCount)
	buffer = AppendUint64(AppendUint64(buffer, uint64(f.PublishTime)), uint64(f.ByteTime))
	return EndFrame(AppendBytes16(buffer, f.Subject), start)
}

// Decode parses the frame's body.
func (f *QuotaUsage) Decode(body []byte) error {
	r := NewReader(body)
	f.Request, f.GatewayCount, f.ConnectionCount = r.ReadUint64(), r.ReadUint32(), r.ReadUint32()
	f.PublishTime, f.ByteTime, f.Subject = time.Duration(r.ReadUint64()), time.Duration(r.ReadUint64()), r.ReadBytes16()
	return r.Finish("quota usage frame")
}
