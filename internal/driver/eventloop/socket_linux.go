package eventloop

import (
	"errors"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never block, so they bypass the runtime's system call bookkeeping. recvfrom and sendto
// are cheaper than read and write, which pass through the file layer.

// maxUnsentKernelBytes limits what the kernel queues for a client that does not read, which is
// otherwise 4 MiB. It does not limit the bytes in flight.
const maxUnsentKernelBytes = 256 << 10

func readSocket(descriptor int, buffer []byte) (int, error) {
	return convertResult(unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor),
		uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0))
}

// writeSocket writes 1 to maxVectorCount vectors, none of them empty.
func writeSocket(descriptor int, vectors [][]byte) (int, error) {
	if len(vectors) == 1 {
		return convertResult(unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor),
			uintptr(unsafe.Pointer(&vectors[0][0])), uintptr(len(vectors[0])), unix.MSG_NOSIGNAL, 0, 0))
	}
	var iovecs [maxVectorCount]unix.Iovec
	for index, vector := range vectors {
		iovecs[index].Base = &vector[0]
		iovecs[index].SetLen(len(vector))
	}
	message := unix.Msghdr{Iov: &iovecs[0]}
	message.SetIovlen(len(vectors))
	return convertResult(unix.RawSyscall(unix.SYS_SENDMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL))
}

func convertResult(byteCount, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

// countKernelSendBytes returns the bytes that are unsent or unacknowledged, also after a reset.
func countKernelSendBytes(descriptor int) int {
	byteCount, _ := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ) // It fails only for a listener.
	return int(byteCount)
}

func countKernelUnsentBytes(descriptor int) int {
	byteCount, _ := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQNSD) // It fails only for a listener.
	return int(byteCount)
}

// setLinger is raw too, since an MQTT subscriber calls it twice per delivery.
func setLinger(descriptor int, linger *unix.Linger) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_LINGER,
		uintptr(unsafe.Pointer(linger)), unix.SizeofLinger, 0)
}

func closeSocket(descriptor int) {
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(descriptor), 0, 0)
}

func acceptSocket(listener int) (int, netip.AddrPort, error) {
	descriptor, address, err := unix.Accept4(listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
	return descriptor, convertAddress(address), err
}

// countBacklog returns the connections that wait for an accept, or 0 if that is not known.
func countBacklog(listener int) int {
	info, err := unix.GetsockoptTCPInfo(listener, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int(info.Unacked) // For a listener, Linux puts the length of the accept queue here.
}

// configureClientListener sets the options that accepted sockets inherit.
func configureClientListener(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentKernelBytes),
		enableKeepAlive(descriptor, unix.TCP_KEEPIDLE),
	)
}

// measureRequestAge returns the time since this end sent the last part of the TCP, TLS or WebSocket handshake, which
// a client awaits before its request. For TCP, the kernel's time is that of the client's answer, a round trip later.
func measureRequestAge(descriptor int, handshakeAge time.Duration) time.Duration {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return boundLastSendAge(info, handshakeAge) + boundHandshakeRoundTrip(info)
}

// boundLastSendAge counts from the start of the TLS or WebSocket handshake after a retransmission, which restarts the kernel's time.
func boundLastSendAge(info *unix.TCPInfo, handshakeAge time.Duration) time.Duration {
	age := time.Duration(info.Last_data_sent) * time.Millisecond
	if info.Total_retrans > 0 {
		return max(age, handshakeAge)
	}
	return age
}

// boundHandshakeRoundTrip covers a SYN-ACK that was repeated, after which the kernel has no sample without TCP timestamps.
// It repeats one after 1, 3, 7 and so on seconds, so the client's answer preceded the next of those times.
func boundHandshakeRoundTrip(info *unix.TCPInfo) time.Duration {
	const maxRepetitionCount = 8
	if info.Rtt == 0 && info.Total_retrans > 0 {
		return time.Second<<(min(info.Total_retrans, maxRepetitionCount)+1) - time.Second
	}
	return time.Duration(info.Rtt) * time.Microsecond
}

// isHandshakeAgeUnknown detects a SYN cookie without TCP timestamps, which leaves neither a sample nor a count of
// repetitions. Segs_in is 0 on a kernel that does not report those statistics.
func isHandshakeAgeUnknown(descriptor int) bool {
	const optionTimestamps = 1 // TCPI_OPT_TIMESTAMPS of linux/tcp.h
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Segs_in > 0 && info.Options&optionTimestamps == 0 && boundHandshakeRoundTrip(info) == 0
}

func isEstablished(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || info.State == unix.BPF_TCP_ESTABLISHED
}
