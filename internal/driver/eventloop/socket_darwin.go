package eventloop

import (
	"errors"
	"fmt"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const defaultIOModel = IOModelGoroutines

func newEpollPoller(func(int, events), bool) (poller, error) {
	return nil, fmt.Errorf("I/O model %q needs Linux", IOModelEpoll)
}

func readSocket(descriptor int, buffer []byte) (int, error) {
	byteCount, err := unix.Read(descriptor, buffer)
	return max(byteCount, 0), err
}

func writeSocket(descriptor int, vectors [][]byte) (int, error) {
	byteCount, err := unix.Writev(descriptor, vectors)
	return max(byteCount, 0), err
}

func countKernelSendBytes(descriptor int) int {
	byteCount, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
	return byteCount
}

// countKernelUnsentBytes returns the bytes beyond TCP's windows, since macOS does not report the unsent ones.
func countKernelUnsentBytes(descriptor int) int {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return 0
	}
	return max(int(info.Snd_sbbytes)-int(min(info.Snd_cwnd, info.Snd_wnd)), 0)
}

func setLinger(descriptor int, linger *unix.Linger) {
	_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, linger)
}

func closeSocket(descriptor int) { _ = unix.Close(descriptor) }

func acceptSocket(listener int) (int, netip.AddrPort, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, address, err := unix.Accept(listener)
	if err != nil {
		return -1, netip.AddrPort{}, err
	}
	unix.CloseOnExec(descriptor)
	err = errors.Join(
		unix.SetNonblock(descriptor, true),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		enableKeepAlive(descriptor, unix.TCP_KEEPALIVE),
	)
	if err != nil {
		closeSocket(descriptor)
		return -1, netip.AddrPort{}, unix.ECONNABORTED // Options fail on a socket that the client has reset.
	}
	return descriptor, convertAddress(address), nil
}

func countBacklog(int) int { return 0 }

func configureClientListener(int) error { return nil }

// measureRequestAge returns 0, because macOS does not report the time of a socket's last write.
func measureRequestAge(int, time.Duration) time.Duration { return 0 }

func isHandshakeAgeUnknown(int) bool { return false }

func isEstablished(descriptor int) bool {
	const stateEstablished = 4 // TCPS_ESTABLISHED of netinet/tcp_fsm.h
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err != nil || info.State == stateEstablished
}
