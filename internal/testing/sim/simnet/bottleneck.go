package simnet

import "time"

// Bottleneck slows one direction of a process's traffic with other servers. The zero value has no effect.
type Bottleneck struct {
	// PacketBytes limits the bytes of an output that arrive at once, unless it is 0.
	PacketBytes int
	// Delay is added to each segment.
	Delay time.Duration
	// BytesPerSecond is shared by all connections; 0 is no limit.
	BytesPerSecond int
	// IsFair gives each connection a queue of its own and an equal share, so only the heaviest ones are slow.
	IsFair bool
	// IncludesClients extends an output bottleneck to the clients, and its Delay to the start and end of connections.
	IncludesClients bool
	// WindowPacketCount, unless it is 0, extends an output's Delay to TCP's acknowledgments. Each connection to the
	// process then sends that many packets per Delay.
	WindowPacketCount int
	// PeerAddress, if set, limits the bottleneck to the traffic with that process.
	PeerAddress string
	// PeerHost, if set, limits it to the traffic with that host's processes.
	PeerHost string

	// idleAt has the time at which each queue is empty, by the peer if IsFair and otherwise under nil.
	idleAt map[*Process]time.Duration
}

// GetQueueDelay returns how long a segment that enters at now waits, unless IsFair.
func (b *Bottleneck) GetQueueDelay(now time.Duration) time.Duration { return max(b.idleAt[nil]-now, 0) }

// pass returns the time at which a segment that enters at enteredAt leaves.
func (b *Bottleneck) pass(enteredAt time.Duration, byteCount int, peer *Process) time.Duration {
	if b.PeerAddress != "" && b.PeerAddress != peer.Address {
		return enteredAt
	}
	if b.PeerHost != "" && b.PeerHost != peer.world.hosts[peer.Address] {
		return enteredAt
	}
	if b.BytesPerSecond == 0 {
		return enteredAt + b.Delay
	}
	if !b.IsFair {
		peer = nil
	}
	if b.idleAt == nil {
		b.idleAt = make(map[*Process]time.Duration)
	}
	// The share is fixed when a segment enters, from the queues that are busy then.
	shareCount := 1
	for other, idleAt := range b.idleAt {
		if other != peer && idleAt > enteredAt {
			shareCount++
		}
	}
	b.idleAt[peer] = max(b.idleAt[peer], enteredAt) + time.Duration(byteCount*shareCount)*time.Second/time.Duration(b.BytesPerSecond)
	return b.idleAt[peer] + b.Delay
}

// getControlDelay returns the delay of a segment that starts or ends a connection.
func (b *Bottleneck) getControlDelay() time.Duration {
	if b.IncludesClients {
		return b.Delay
	}
	return 0
}

// passBottlenecks normally spares the connections of clients, which choose their gateway themselves.
func (c *conn) passBottlenecks(sentAt time.Duration, byteCount int) time.Duration {
	sender, receiver := c.process, c.peer.process
	if (sender.AcceptPeer == nil || receiver.AcceptPeer == nil) && !sender.Output.IncludesClients {
		return sentAt
	}
	return receiver.Input.pass(sender.Output.pass(sentAt, byteCount, receiver), byteCount, sender)
}
