package tcpstate

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Describe returns the state of a socket for which its owner has queued queuedBytes. It derives the byte counts
// from the kernel's, which costs the message path nothing. They include TLS records, and count a SYN or a FIN as one byte.
func Describe(descriptor, queuedBytes int) string {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return os.NewSyscallError("getsockopt", err).Error()
	}
	unreadBytes, _ := unix.IoctlGetUint32(descriptor, unix.SIOCINQ) // These fail only for a listener.
	sendQueueBytes, _ := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
	writtenBytes := info.Bytes_acked + uint64(sendQueueBytes)
	return fmt.Sprintf("committed_bytes=%d written_bytes=%d read_bytes=%d inq=%d outq=%d notsent=%d unacked=%d "+
		"last_data_sent_ms=%d last_data_recv_ms=%d last_ack_recv_ms=%d snd_wnd=%d rcv_wnd=%d cwnd=%d mss=%d pacing_rate=%d "+
		"rtt_us=%d rto_us=%d backoff=%d probes=%d total_retrans=%d rcv_ooopack=%d state=%d ca_state=%d",
		writtenBytes+uint64(queuedBytes), writtenBytes, info.Bytes_received-uint64(unreadBytes), unreadBytes, sendQueueBytes,
		info.Notsent_bytes, info.Unacked, info.Last_data_sent, info.Last_data_recv, info.Last_ack_recv,
		info.Snd_wnd, info.Rcv_wnd, info.Snd_cwnd, info.Snd_mss, info.Pacing_rate,
		info.Rtt, info.Rto, info.Backoff, info.Probes, info.Total_retrans, info.Rcv_ooopack, info.State, info.Ca_state)
}
