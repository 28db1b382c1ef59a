package eventloop

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/driver/tcpack"
)

func TestFirstExchangeTakesFourSegments(t *testing.T) {
	address := serveClients(t, startLoop(t, Config{}), ListenerConfig{}, newEchoAcceptor(1, stream.Normal))
	countSegments := func() uint32 {
		dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(descriptor uintptr) { tcpack.DelayAcknowledgments(int(descriptor)) })
		}}
		client, err := dialer.DialContext(t.Context(), "tcp", address)
		requireNoError(t, err)
		sendBytes(t, client, "h")
		expectBytes(t, client, "h")
		descriptor, err := detachDescriptor(client.(*net.TCPConn))
		requireNoError(t, err)
		defer closeSocket(descriptor)
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		requireNoError(t, err)
		return info.Segs_in + info.Segs_out
	}
	// On a busy machine, the kernel's timer can acknowledge before the answer.
	var segmentCount uint32
	for range 100 {
		if segmentCount = countSegments(); segmentCount == 4 {
			return
		}
	}
	t.Errorf("the connection took %d segments, expected 4", segmentCount)
}
