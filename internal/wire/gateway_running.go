package wire

// The frames with which brokers agree on the end of a shutdown's downtime. They need Version7.
const (
	TypeGatewayRunning Type = 196 + iota
	TypeGatewayAwaited
)

// GatewayRunning says that the sender has a session with a gateway. It has no body.
type GatewayRunning struct{}

// Append appends the frame.
func (*GatewayRunning) Append(buffer []byte) []byte {
	return EndFrame(BeginFrame(buffer, TypeGatewayRunning))
}

// Decode parses the frame's body.
func (*GatewayRunning) Decode(body []byte) error {
	r := NewReader(body)
	return r.Finish("gateway running frame")
}

// GatewayAwaited says that the cluster has started after a shutdown, and that the sender knows of no gateway since. It
// has no body.
type GatewayAwaited struct{}

// Append appends the frame.
func (*GatewayAwaited) Append(buffer []byte) []byte {
	return EndFrame(BeginFrame(buffer, TypeGatewayAwaited))
}

// Decode parses the frame's body.
func (*GatewayAwaited) Decode(body []byte) error {
	r := NewReader(body)
	return r.Finish("gateway awaited frame")
}
