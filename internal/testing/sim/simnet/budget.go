package simnet

import "time"

const (
	// packetPayloadBytes is the TCP payload of one packet at an MTU of 1,500 bytes.
	packetPayloadBytes = 1448
	// maxInterfaceDelay is the length of a network interface's queue. Above it, each connection keeps only one write in
	// transit and merges the later ones, as TCP's congestion control does.
	maxInterfaceDelay = 100 * time.Millisecond
	// The client reads of one iteration end at Budget.MaxReadBytes divided by clientReadDivisor.
	clientReadDivisor = 4
)

// Budget is the capacity of one host. A field that is 0 sets no limit.
type Budget struct {
	// PacketsPerSecond and BytesPerSecond limit each direction of the host's network interface, which all its
	// processes and their clients share. Each write takes at least one packet.
	PacketsPerSecond, BytesPerSecond int
	// Each process has one core. A read takes KibibyteCost of its time per KiB, and one from a socket also ReadCost.
	ReadCost, KibibyteCost time.Duration
	// MaxReadBytes limits the new bytes of one read, and so the length of a loop iteration. As in the event loop,
	// peers have priority: all clients together get a fraction of that per iteration.
	MaxReadBytes int
}

// Traffic counts what has passed the network interfaces of the hosts with a Budget, once per packet.
type Traffic struct{ PacketCount, ByteCount int }

// hostResources is the state of a host with a Budget.
type hostResources struct {
	Budget
	// outputIdleAt and inputIdleAt are the times at which the queues of the network interface are empty.
	outputIdleAt, inputIdleAt time.Duration
}

// SetBudget limits a host that SetHost has named. The caller may change it at any time.
func (w *World) SetBudget(host string, budget Budget) {
	if w.resources[host] == nil {
		w.resources[host] = new(hostResources)
	}
	w.resources[host].Budget = budget
	for address, p := range w.processes {
		p.resources = w.resources[w.hosts[address]]
	}
}

// ChargeCPU lengthens the current loop iteration by duration, for work whose cost no Budget describes.
func (p *Process) ChargeCPU(duration time.Duration) { p.spendTime(duration) }

// GetTraffic returns the totals so far.
func (w *World) GetTraffic() Traffic { return w.traffic }

func (b *Budget) computeTransmissionTime(packetCount, byteCount int) (duration time.Duration) {
	if b.PacketsPerSecond > 0 {
		duration = time.Duration(packetCount) * time.Second / time.Duration(b.PacketsPerSecond)
	}
	if b.BytesPerSecond > 0 {
		duration = max(duration, time.Duration(byteCount)*time.Second/time.Duration(b.BytesPerSecond))
	}
	return duration
}

// passInterfaces returns the time at which a segment has passed the network interfaces of both hosts. It enters both
// queues at once, so that a sender's backlog does not reserve the receiver's interface in advance.
func (c *conn) passInterfaces(sentAt time.Duration, byteCount int) time.Duration {
	sender, receiver := c.process.resources, c.peer.process.resources
	if sender == nil && receiver == nil {
		return sentAt
	}
	packetCount := (byteCount + packetPayloadBytes - 1) / packetPayloadBytes
	c.process.world.traffic.PacketCount += packetCount
	c.process.world.traffic.ByteCount += byteCount
	now := c.process.world.now
	passedAt := now
	if sender != nil {
		sender.outputIdleAt = max(sender.outputIdleAt, now) + sender.computeTransmissionTime(packetCount, byteCount)
		passedAt = sender.outputIdleAt
	}
	if receiver != nil {
		receiver.inputIdleAt = max(receiver.inputIdleAt, now) + receiver.computeTransmissionTime(packetCount, byteCount)
		passedAt = max(passedAt, receiver.inputIdleAt)
	}
	return sentAt + passedAt - now
}

// isCongested reports whether c must wait for the arrival of its previous write.
func (c *conn) isCongested() bool {
	if c.isRing || len(c.peer.segments) == 0 {
		return false
	}
	sender, receiver := c.process.resources, c.peer.process.resources
	fullAt := c.process.world.now + maxInterfaceDelay
	return sender != nil && sender.outputIdleAt > fullAt || receiver != nil && receiver.inputIdleAt > fullAt
}

// mustDeferRead reports whether the clients have used up their reads of this iteration.
func (c *conn) mustDeferRead() bool {
	p := c.process
	if !c.isFromClient || c.mustOfferAgain || p.resources == nil || p.resources.MaxReadBytes == 0 {
		return false
	}
	return p.clientReadBytes >= p.resources.MaxReadBytes/clientReadDivisor
}

// chargeRead spends the CPU time of the next read, and returns the number of bytes of c.input that it offers.
func (c *conn) chargeRead() int {
	resources := c.process.resources
	newBytes := c.arrivedBytes - c.offeredBytes
	if resources == nil || newBytes == 0 {
		return c.arrivedBytes
	}
	if c.mustOfferAgain && c.offeredBytes > 0 {
		return c.offeredBytes
	}
	if resources.MaxReadBytes > 0 {
		newBytes = min(newBytes, resources.MaxReadBytes)
	}
	if c.isFromClient {
		c.process.clientReadBytes += newBytes
	}
	c.process.spendTime(resources.KibibyteCost * time.Duration(newBytes) >> 10)
	if !c.isRing {
		c.process.spendTime(resources.ReadCost)
	}
	return c.offeredBytes + newBytes
}
