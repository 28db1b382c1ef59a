package host

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RawSocket is a TCP connection whose reads and writes bypass the scheduler's system call accounting, which
// is safe because the socket never blocks. An ordinary call wakes the runtime's monitor thread whenever the
// process has been idle, and that took 30% of a generator's CPU time (journal/benchmark-generator.md).
// One goroutine at a time may read, and one may write.
type RawSocket struct {
	net.Conn
	connection  syscall.RawConn
	read, write transfer
}

// transfer is the state of one read or write. attempt is bound once, so that a call allocates nothing.
type transfer struct {
	trap    uintptr
	buffer  []byte
	count   int
	errno   syscall.Errno
	attempt func(descriptor uintptr) bool
}

// SyscallSocket is a connection that exposes its descriptor.
type SyscallSocket interface {
	net.Conn
	syscall.Conn
}

// NewRawSocket takes ownership of socket.
func NewRawSocket(socket SyscallSocket) (*RawSocket, error) {
	connection, err := socket.SyscallConn()
	if err != nil {
		socket.Close()
		return nil, err
	}
	s := &RawSocket{Conn: socket, connection: connection, read: transfer{trap: unix.SYS_RECVFROM}, write: transfer{trap: unix.SYS_SENDTO}}
	s.read.attempt, s.write.attempt = s.read.callKernel, s.write.callKernel
	return s, nil
}

func (t *transfer) callKernel(descriptor uintptr) bool {
	count, _, errno := unix.RawSyscall6(t.trap, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)), unix.MSG_NOSIGNAL, 0, 0)
	t.count, t.errno = int(count), errno
	return errno != unix.EAGAIN
}

func (t *transfer) finish(operation string, err error) (int, error) {
	t.buffer = nil
	if err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, os.NewSyscallError(operation, t.errno)
	}
	return t.count, nil
}

func (s *RawSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.read.buffer = buffer
	count, err := s.read.finish("read", s.connection.Read(s.read.attempt))
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (s *RawSocket) Write(buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		var count int
		s.write.buffer = buffer[total:]
		count, err = s.write.finish("write", s.connection.Write(s.write.attempt))
		total += count
	}
	return total, err
}
