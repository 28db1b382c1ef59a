package eventloop

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxVectorCount limits the chunks of one write.
const maxVectorCount = 16

// IsLoopbackHost reports whether address, a host with or without a port, is "localhost" or a loopback
// IP address. It resolves no name: a foreign name that resolves to loopback is DNS rebinding.
func IsLoopbackHost(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.TrimSuffix(strings.TrimPrefix(address, "["), "]")
	}
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || (err == nil && ip.IsLoopback())
}

func convertAddress(address unix.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return netip.AddrPort{}
}

// useDescriptor calls use with the descriptor of a socket that the runtime owns.
func useDescriptor(raw syscall.RawConn, use func(descriptor int) error) error {
	var useErr error
	err := raw.Control(func(descriptor uintptr) { useErr = use(int(descriptor)) })
	return errors.Join(err, useErr)
}

// runtimeSocket is a socket of the runtime's network poller.
type runtimeSocket interface {
	syscall.Conn
	Close() error
}

// detachDescriptor is detachSocket for a link with a peer.
func detachDescriptor(socket runtimeSocket) (int, error) {
	return detachSocket(socket, duplicateToHighRange)
}

// detachSocket takes a non-blocking socket from the runtime's network poller. It closes socket
// and returns the result of duplicate for its descriptor.
func detachSocket(socket runtimeSocket, duplicate func(descriptor int) (int, error)) (detached int, err error) {
	defer func() { _ = socket.Close() }()
	raw, err := socket.SyscallConn()
	if err != nil {
		return -1, err
	}
	err = useDescriptor(raw, func(descriptor int) (err error) {
		detached, err = duplicate(descriptor)
		return err
	})
	return detached, err
}

// isRetryable reports whether a non-blocking call failed only because the socket was not ready.
func isRetryable(err error) bool { return err != nil && errors.Is(err, unix.EAGAIN) }

// discardInput empties a socket's receive queue before a close. The kernel otherwise answers with a
// reset, which can destroy the last frame before the other end reads it.
func discardInput(descriptor int, buffer []byte) { _, _ = readSocket(descriptor, buffer) }

func getAddrPort(address *net.TCPAddr) netip.AddrPort {
	addrPort := address.AddrPort()
	return netip.AddrPortFrom(addrPort.Addr().Unmap(), addrPort.Port())
}

// listenTCP binds address after configure has set the socket's options.
func listenTCP(ctx context.Context, address string, configure func(descriptor int) error) (*net.TCPListener, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return useDescriptor(raw, configure) }}
	config.SetMultipathTCP(false) // Go's default for listeners; it lacks some of TCP's socket options.
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}
