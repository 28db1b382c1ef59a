package host

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// EventsPerWait bounds the time between two turns of the other goroutines to about half a millisecond.
const EventsPerWait = 64

// Poller watches many sockets for one goroutine, with an edge-triggered epoll instance.
type Poller struct {
	descriptor int
	connection syscall.RawConn
	// yield parks until the scheduler has polled the network, which Gosched would not wait for.
	yield      *Timer
	events     [EventsPerWait]unix.EpollEvent
	eventCount int
	takeEvents func(uintptr) bool
}

// NewBusyPoller returns a Poller that supports TakeEvents but not WaitForEvents. The runtime does not watch
// it, so a writer to its sockets never wakes a thread. It lasts as long as the process.
func NewBusyPoller() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &Poller{descriptor: descriptor}
	p.takeEvents = func(uintptr) bool {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&p.events)), EventsPerWait, 0, 0, 0)
		p.eventCount = max(int(count), 0)
		return p.eventCount > 0 || errno == unix.EINTR
	}
	return p, nil
}

// NewPoller returns a Poller that lasts as long as the process.
func NewPoller() (*Poller, error) {
	p, err := NewBusyPoller()
	if err != nil {
		return nil, err
	}
	nonblockErr := unix.SetNonblock(p.descriptor, true) // Makes os.NewFile register it with the runtime.
	var connectionErr, timerErr error
	p.connection, connectionErr = os.NewFile(uintptr(p.descriptor), "epoll").SyscallConn()
	p.yield, timerErr = NewTimer(WaitSpin)
	return p, errors.Join(nonblockErr, connectionErr, timerErr)
}

// WaitForEvents lets the other goroutines run, and returns events that are valid until the next call.
// With mayBlock, it returns at least one.
func (p *Poller) WaitForEvents(mayBlock bool) ([]unix.EpollEvent, error) {
	if err := p.yield.WaitUntil(0); err != nil || !mayBlock {
		return p.TakeEvents(), err
	}
	err := p.connection.Read(p.takeEvents)
	return p.events[:p.eventCount], err
}

// TakeEvents returns the events that are ready, without letting other goroutines run.
func (p *Poller) TakeEvents() []unix.EpollEvent {
	p.takeEvents(0)
	return p.events[:p.eventCount]
}

// PolledSocket is a TCP connection whose calls never wait.
type PolledSocket struct {
	Descriptor int
	// timestamps is nil unless the receive lag is measured.
	timestamps *timestampReader
}

// Connect starts to connect. A failure of the handshake is the error of a later Read or Write.
func (p *Poller) Connect(server netip.AddrPort, options DialOptions) (PolledSocket, error) {
	descriptor, err := startConnect(server, options)
	if err != nil {
		return PolledSocket{}, err
	}
	socket, err := p.watchDescriptor(descriptor)
	if options.RecordReceiveLag != nil {
		socket.timestamps = &timestampReader{transfer: &transfer{}, recordLag: options.RecordReceiveLag}
	}
	return socket, err
}

// Adopt moves a connection from the runtime's poller to p. It closes accepted.
func (p *Poller) Adopt(accepted SyscallSocket) (PolledSocket, error) {
	defer accepted.Close()
	connection, err := accepted.SyscallConn()
	if err != nil {
		return PolledSocket{}, err
	}
	var descriptor int
	var duplicateErr error
	err = connection.Control(func(original uintptr) { descriptor, duplicateErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, duplicateErr); err != nil {
		return PolledSocket{}, err
	}
	return p.watchDescriptor(descriptor)
}

// watchDescriptor closes descriptor if it fails.
func (p *Poller) watchDescriptor(descriptor int) (PolledSocket, error) {
	socket := PolledSocket{Descriptor: descriptor}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		socket.Close()
		return PolledSocket{}, os.NewSyscallError("epoll_ctl", err)
	}
	return socket, nil
}

// Read returns 0 and no error if no bytes are ready.
func (s PolledSocket) Read(buffer []byte) (int, error) {
	read := transfer{trap: unix.SYS_RECVFROM, buffer: buffer}
	if s.timestamps == nil {
		read.callKernel(uintptr(s.Descriptor))
	} else {
		s.timestamps.transfer.buffer = buffer
		s.timestamps.callKernel(uintptr(s.Descriptor))
		read = *s.timestamps.transfer
	}
	if read.count == 0 {
		return 0, io.EOF
	}
	return read.finishWithoutWait("read")
}

// Write returns the number of bytes that the kernel accepted. An event follows when it has room for more.
func (s PolledSocket) Write(buffer []byte) (int, error) {
	write := transfer{trap: unix.SYS_SENDTO, buffer: buffer}
	write.callKernel(uintptr(s.Descriptor))
	return write.finishWithoutWait("write")
}

func (t *transfer) finishWithoutWait(operation string) (int, error) {
	if t.errno == unix.EAGAIN {
		return 0, nil
	}
	return t.finish(operation, nil)
}

// Close also removes the socket from its Poller.
func (s PolledSocket) Close() {
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(s.Descriptor), 0, 0)
}
