package engine

import "time"

// memoryShareInterval is short enough that neither tier can grow by much before the other learns of it.
const memoryShareInterval = 5 * time.Millisecond

// ComputeGatewayLimit returns the gateway's part of the limitBytes of a node whose broker holds brokerBytes.
// The gateway yields as the broker grows, because its buffers can be dropped and stored messages cannot.
func ComputeGatewayLimit(limitBytes, brokerBytes int64) int64 {
	return max(limitBytes-brokerBytes, limitBytes/4) / 2
}

// shareMemory makes one budget of the broker's and the gateway's, on a node with both.
func (e *Engine) shareMemory() {
	if e.Broker == nil || e.Gateway == nil || e.memoryLimitBytes == 0 || e.clock.Now-e.memorySharedAt < memoryShareInterval {
		return
	}
	e.memorySharedAt = e.clock.Now
	e.Gateway.SetMemoryLimit(ComputeGatewayLimit(e.memoryLimitBytes, e.Broker.GetOwnMemoryBytes()))
	e.Broker.SetForeignMemoryBytes(e.Gateway.GetMemoryBytes(), e.Gateway.GetBufferBytes())
}
