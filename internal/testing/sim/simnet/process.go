package simnet

import (
	"errors"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/scheduler"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// maxWakeDelay is how late a loop iteration may start, so that one iteration sees several events.
	maxWakeDelay = 200 * time.Microsecond
	// stepCost is the time between two of the scheduler's readings of the clock, apart from writes.
	stepCost = time.Microsecond
	// maxBusyPolls is the number of consecutive iterations without input or output, each asking for
	// another at once, that counts as a busy loop.
	maxBusyPolls = 20_000
)

var (
	errDialTimeout = errors.New("dial timed out")
)

// Process is one process start. It implements stream.Network. The caller sets Machine, and the
// acceptors of a server, before the World runs again.
type Process struct {
	Address                              string
	Clock                                stream.Clock
	Machine                              stream.Machine
	AcceptPeer, AcceptClient, AcceptMQTT stream.Acceptor
	// MaxQueueingDelay adds up to that much to each segment from or to the process, as a saturated machine does.
	MaxQueueingDelay time.Duration
	// Output and Input slow the traffic between the process and other servers.
	Output, Input Bottleneck

	world     *World
	scheduler *scheduler.Scheduler
	// resources is nil unless the process's host has a Budget.
	resources *hostResources
	// clientReadBytes belongs to the current iteration.
	clientReadBytes int
	// busyUntil is the World's time at which the writes and steps so far have ended.
	busyUntil time.Duration
	startedAt time.Duration
	// wallClockOffset is the error of the wall clock.
	wallClockOffset time.Duration
	pauseCount      int
	isDead          bool
	// isPoweredOff makes a dead process silent: its machine sends no resets.
	isPoweredOff bool
	wakeAt       time.Duration
	sendableAt   time.Duration
	// pollDeadline is the result of the last Poll.
	pollDeadline time.Duration
	// busyPollCount counts the iterations since the last input or output that asked for another at once.
	busyPollCount int
	// stopInRingWrite is set by InterruptRingWrite, and isInterrupted from that write to the end of its iteration.
	stopInRingWrite func()
	isInterrupted   bool
	calls           []func()
	conns           []*conn
	// iterate is runIteration, bound once.
	iterate func()
}

// StartProcess starts a process, which replaces a dead one at the same address.
func (w *World) StartProcess(address string) *Process {
	p := &Process{Address: address, world: w, startedAt: w.now, wakeAt: stream.Never}
	p.wallClockOffset = w.WallClockErrors[address]
	p.iterate = p.runIteration
	p.resources = w.resources[w.hosts[address]]
	p.scheduler = scheduler.New(&p.Clock, func() time.Duration { return p.spendTime(stepCost) - p.startedAt })
	p.readClock()
	w.processes[address] = p
	p.wake(0)
	return p
}

// IsDead reports whether the process has crashed.
func (p *Process) IsDead() bool { return p.isDead }

// IsRunning reports whether the process is neither dead nor paused.
func (p *Process) IsRunning() bool { return !p.isDead && p.pauseCount == 0 }

// CountClientConnections returns the number of open connections on the client and MQTT ports.
func (p *Process) CountClientConnections() (count int) {
	for _, c := range p.conns {
		if c.isFromClient {
			count++
		}
	}
	return count
}

// Call runs action in the process's next loop iteration, or never if it crashes first.
func (p *Process) Call(action func()) {
	p.calls = append(p.calls, action)
	p.wake(0)
}

// Pause stops the process until a matching call of Resume. Its machine still accepts bytes.
func (p *Process) Pause() { p.pauseCount++ }

// Resume undoes one call of Pause.
func (p *Process) Resume() {
	p.pauseCount--
	p.wake(0)
}

// StepWallClock moves the process's wall clock.
func (p *Process) StepWallClock(step time.Duration) { p.wallClockOffset += step }

// Kill ends the process. Each connection loses a random suffix of its bytes in transit and is reset.
func (p *Process) Kill() { p.crash(false) }

// PowerOff is Kill without resets: peers notice only by a timeout, or once the address is used again.
func (p *Process) PowerOff() { p.crash(true) }

func (p *Process) crash(isSilent bool) {
	p.isDead, p.isPoweredOff = true, isSilent
	for _, c := range p.conns {
		c.peer.dropSegments()
		if !isSilent || c.isRing {
			c.sendEnd()
		}
		c.isClosed, c.handler = true, nil
	}
	p.conns, p.calls, p.Machine = nil, nil, nil
	p.AcceptPeer, p.AcceptClient, p.AcceptMQTT = nil, nil, nil
}

// ResetConnections resets each connection with the given probability, as a middlebox would.
func (p *Process) ResetConnections(probability float64) {
	for _, c := range p.conns {
		if !c.isRing && p.world.random.Float64() < probability {
			for _, end := range [...]*conn{c, c.peer} {
				end.dropSegments()
				end.peer.sendEnd()
			}
		}
	}
}

// DialPeer implements stream.Network.
func (p *Process) DialPeer(address string, accept stream.Acceptor, fail func(error)) {
	p.dial(address, peerPort, accept, fail)
}

// DialClient is DialPeer for the client port.
func (p *Process) DialClient(address string, accept stream.Acceptor, fail func(error)) {
	p.dial(address, clientPort, accept, fail)
}

// DialMQTT is DialPeer for the MQTT port.
func (p *Process) DialMQTT(address string, accept stream.Acceptor, fail func(error)) {
	p.dial(address, mqttPort, accept, fail)
}

// port selects one of a server's acceptors.
type port int

const (
	peerPort port = iota
	clientPort
	mqttPort
)

func (p *Process) getAcceptor(target port) stream.Acceptor {
	return [...]stream.Acceptor{peerPort: p.AcceptPeer, clientPort: p.AcceptClient, mqttPort: p.AcceptMQTT}[target]
}

func (p *Process) dial(address string, target port, accept stream.Acceptor, fail func(error)) {
	w := p.world
	roundTrip := 2 * w.drawDelay()
	if server := w.processes[address]; server != nil && !w.shareHost(p.Address, address) {
		roundTrip += p.Output.getControlDelay() + server.Output.getControlDelay()
	}
	w.Schedule(roundTrip, func() {
		server := w.processes[address]
		switch {
		case p.isDead:
		case w.IsBlocked(p.Address, address) || w.IsBlocked(address, p.Address) || server != nil && server.isPoweredOff:
			w.Schedule(w.Conditions.DialTimeout, func() { p.Call(func() { fail(errDialTimeout) }) })
		case server == nil || server.isDead:
			p.Call(func() { fail(stream.ErrNoListener) })
		case server.getAcceptor(target) == nil:
			p.Call(func() { fail(stream.ErrRefused) })
		default:
			local := &conn{process: p}
			remote := &conn{isFromClient: target != peerPort, process: server, dialedAt: w.now - roundTrip}
			local.peer, remote.peer = remote, local
			local.isRing = w.shareHost(p.Address, address)
			remote.isRing = local.isRing
			local.open(accept)
			remote.open(server.getAcceptor(target))
		}
	})
}

// SetPacing implements stream.Network.
func (p *Process) SetPacing(pacing stream.Pacing) {
	p.scheduler.SetDeliveryInterval(pacing.DeliveryInterval)
}

// Offload implements stream.Network.
func (p *Process) Offload(work, done func()) {
	p.world.Schedule(p.world.DrawDuration(2*time.Millisecond), func() {
		work()
		p.Call(done)
	})
}

// Schedule implements stream.Network.
func (p *Process) Schedule(job *stream.Job) { p.scheduler.Schedule(job) }

// spendTime extends the current iteration, and returns the World's time at its new end.
func (p *Process) spendTime(duration time.Duration) time.Duration {
	p.busyUntil = max(p.busyUntil, p.world.now) + duration
	p.Clock.BusyTime += duration
	return p.busyUntil
}

func (p *Process) readClock() {
	p.Clock.Advance(p.world.now-p.startedAt, p.pollDeadline, p.world.GetUnixMicro()+p.wallClockOffset.Microseconds())
}

// wake schedules a loop iteration after delay, unless an earlier one is scheduled.
func (p *Process) wake(delay time.Duration) {
	w := p.world
	if p.isDead || p.wakeAt <= w.now+delay+maxWakeDelay {
		return
	}
	delay += time.Microsecond + w.DrawDuration(maxWakeDelay-time.Microsecond)
	p.wakeAt = w.now + delay
	w.Schedule(delay, p.iterate)
}

func (p *Process) runIteration() {
	if p.wakeAt != p.world.now {
		return
	}
	p.wakeAt = stream.Never
	if !p.IsRunning() {
		return
	}
	if p.busyUntil > p.world.now {
		p.wake(p.busyUntil - p.world.now)
		return
	}
	p.readClock()
	p.clientReadBytes = 0
	calls := p.calls
	p.calls = nil
	for _, call := range calls {
		call()
	}
	// The order in which a driver reads its sockets is arbitrary.
	for index, offset := 0, p.world.random.IntN(len(p.conns)+1); index < len(p.conns); index++ {
		p.conns[(index+offset)%len(p.conns)].dispatchEvents()
	}
	p.conns = slices.DeleteFunc(p.conns, func(c *conn) bool { return c.isReleased })
	// As the event loop does, read the clock again after the reads, so that Poll notices a long iteration.
	if readTime := p.busyUntil - p.world.now; readTime > 0 {
		p.Clock.Advance(p.Clock.Now+readTime, 0, p.Clock.UnixMicro+readTime.Microseconds())
	}
	deadline := p.Machine.Poll()
	p.pollDeadline = deadline
	deadline = min(deadline, p.scheduler.RunRound(scheduler.Load{IsBusy: p.world.random.IntN(4) == 0}))
	p.busyPollCount++
	if deadline > p.Clock.Now {
		p.busyPollCount = 0
	} else if p.busyPollCount > maxBusyPolls {
		invariant.Panicf("%s asked for %d consecutive polls without input or output", p.Address, p.busyPollCount)
	}
	if deadline != stream.Never {
		p.wake(max(deadline+p.startedAt-p.world.now, 0))
	}
}
