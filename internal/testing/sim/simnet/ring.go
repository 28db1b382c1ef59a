package simnet

import "time"

const (
	// ringLatency is the time in which bytes in shared memory become visible. A wake-up adds up to maxWakeDelay.
	ringLatency = time.Microsecond
	// ringBytes is less than a real ring holds, so that small workloads fill it. A smaller Conditions.WindowBytes limits it further.
	ringBytes = 64 << 10
)

// SetHost puts the processes with an address on a host. Connections within a host are rings: they have
// ringLatency, and no partition, bottleneck or reset affects them.
func (w *World) SetHost(address, host string) { w.hosts[address] = host }

func (w *World) shareHost(first, second string) bool {
	return w.hosts[first] != "" && w.hosts[first] == w.hosts[second]
}

// CountBytesBetweenHosts returns the bytes that the hosts of SetHost have sent to each other.
func (w *World) CountBytesBetweenHosts() int { return w.bytesBetweenHosts }

func (w *World) recordHostTraffic(from, to string, byteCount int) {
	if w.hosts[from] != "" && w.hosts[to] != "" {
		w.bytesBetweenHosts += byteCount
	}
}

// IsLocal implements stream.LocalityReporter.
func (c *conn) IsLocal() bool { return c.isRing }

// InterruptRingWrite makes the process's next write to a ring publish only a random prefix, and then
// calls stop, which pauses or kills the process. The rest of that iteration writes nothing.
func (p *Process) InterruptRingWrite(stop func()) { p.stopInRingWrite = stop }

// limitWrite returns how many of byteCount bytes a write to c may pass on.
func (c *conn) limitWrite(byteCount int) int {
	p := c.process
	if p.isInterrupted {
		return 0
	}
	if !c.isRing || p.stopInRingWrite == nil || byteCount <= 0 {
		return byteCount
	}
	stop := p.stopInRingWrite
	p.stopInRingWrite, p.isInterrupted = nil, true
	p.world.Schedule(0, func() {
		p.isInterrupted = false
		for _, interrupted := range p.conns {
			if interrupted.flow.IsBlocked {
				p.scheduler.Unblock(&interrupted.flow)
			}
		}
		stop()
		p.wake(0)
	})
	return p.world.random.IntN(byteCount)
}
