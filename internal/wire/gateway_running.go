package wire

// TypeGatewayRunning is a frame between brokers. It needs Version7.
const TypeGatewayRunning Type = 196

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
