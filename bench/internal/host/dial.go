package host

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/tcpack"
)

// DialOptions configure a socket. A zero value leaves the choice to the kernel.
type DialOptions struct {
	Source             netip.Addr
	ReceiveBufferBytes int
	// RecordReceiveLag, if set, is called by each read with the time that its newest bytes waited in the kernel.
	RecordReceiveLag func(lag time.Duration)
}

// DialRawSocket connects with raw system calls. Over loopback, connect also runs the server's side of the
// handshake, and takes so long that the runtime would hand the processor to another thread each time.
func DialRawSocket(ctx context.Context, server netip.AddrPort, options DialOptions) (*RawSocket, error) {
	descriptor, err := startConnect(server, options)
	if err != nil {
		return nil, err
	}
	socket, err := NewRawSocket(fileSocket{os.NewFile(uintptr(descriptor), "socket"), server})
	if err != nil {
		return nil, err
	}
	if options.RecordReceiveLag != nil {
		socket.read.attempt = (&timestampReader{transfer: &socket.read, recordLag: options.RecordReceiveLag}).callKernel
	}
	var errno unix.Errno
	stop := context.AfterFunc(ctx, func() { _ = socket.SetWriteDeadline(time.Unix(1, 0)) })
	err = socket.connection.Write(func(uintptr) bool {
		errno = newSocketAddress(server).call(unix.SYS_CONNECT, descriptor)
		return errno != unix.EALREADY
	})
	if !stop() {
		err = context.Cause(ctx)
	} else if err == nil && errno != 0 {
		err = os.NewSyscallError("connect", errno)
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return socket, nil
}

// startConnect returns a non-blocking socket whose handshake has begun.
func startConnect(server netip.AddrPort, options DialOptions) (descriptor int, err error) {
	address := newSocketAddress(server)
	if descriptor, err = unix.Socket(int(address.Family), unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	if err = configureSocket(descriptor, options); err == nil {
		if errno := address.call(unix.SYS_CONNECT, descriptor); errno != 0 && errno != unix.EINPROGRESS {
			err = os.NewSyscallError("connect", errno)
		}
	}
	if err != nil {
		unix.Close(descriptor)
	}
	return descriptor, err
}

func configureSocket(descriptor int, options DialOptions) error {
	tcpack.DelayAcknowledgments(descriptor) // As the SDK does.
	err := setOption(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	if options.ReceiveBufferBytes > 0 {
		err = errors.Join(err, setOption(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, options.ReceiveBufferBytes))
	}
	if options.RecordReceiveLag != nil {
		err = errors.Join(err, setOption(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
	}
	if options.Source.IsValid() {
		// Without this, bind would reserve the port for all destinations.
		err = errors.Join(err, setOption(descriptor, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1))
		if errno := newSocketAddress(netip.AddrPortFrom(options.Source, 0)).call(unix.SYS_BIND, descriptor); errno != 0 {
			err = errors.Join(err, os.NewSyscallError("bind", errno))
		}
	}
	return err
}

func setOption(descriptor, level, name, value int) error {
	return os.NewSyscallError("setsockopt", unix.SetsockoptInt(descriptor, level, name, value))
}

// socketAddress is large enough for both address families.
type socketAddress unix.RawSockaddrInet6

func newSocketAddress(address netip.AddrPort) *socketAddress {
	result := &socketAddress{Family: unix.AF_INET6, Addr: address.Addr().As16()}
	if ip := address.Addr().Unmap(); ip.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(result)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: ip.As4()}
	}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&result.Port))[:], address.Port())
	return result
}

func (a *socketAddress) call(trap uintptr, descriptor int) unix.Errno {
	_, _, errno := unix.RawSyscall(trap, uintptr(descriptor), uintptr(unsafe.Pointer(a)), unsafe.Sizeof(*a))
	return errno
}

// fileSocket is a net.Conn that does not know its local address.
type fileSocket struct {
	*os.File
	server netip.AddrPort
}

func (fileSocket) LocalAddr() net.Addr { return &net.TCPAddr{} }

func (s fileSocket) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.server) }
