package simnet

import "time"

// Bottleneck slows one direction of a process's traffic with other servers. The zero value has no effect.
type Bottleneck struct {
	// Delay is added to each segment.
	Delay time.Duration
	// BytesPerSecond is shared by all connections, in one queue; 0 is no limit.
	BytesPerSecond int
	// PeerAddress, if set, limits the bottleneck to the traffic with that process.
	PeerAddress string

	idleAt time.Duration
}

// pass returns the time at which a segment that enters at enteredAt leaves.
func (b *Bottleneck) pass(enteredAt time.Duration, byteCount int, peer *Process) time.Duration {
	if b.PeerAddress != "" && b.PeerAddress != peer.Address {
		return enteredAt
	}
	if b.BytesPerSecond == 0 {
		return enteredAt + b.Delay
	}
	b.idleAt = max(b.idleAt, enteredAt) + time.Duration(byteCount)*time.Second/time.Duration(b.BytesPerSecond)
	return b.idleAt + b.Delay
}

// passBottlenecks spares the connections of clients, which choose their gateway themselves.
func (c *conn) passBottlenecks(sentAt time.Duration, byteCount int) time.Duration {
	sender, receiver := c.process, c.peer.process
	if sender.AcceptPeer == nil || receiver.AcceptPeer == nil {
		return sentAt
	}
	return receiver.Input.pass(sender.Output.pass(sentAt, byteCount, receiver), byteCount, sender)
}
