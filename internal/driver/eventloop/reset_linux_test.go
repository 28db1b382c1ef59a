package eventloop

import (
	"crypto/tls"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func resetConnection(t *testing.T, client net.Conn) {
	switch layer := client.(type) {
	case *websocketClient:
		resetConnection(t, layer.Conn)
	case *tls.Conn:
		resetConnection(t, layer.NetConn())
	case *net.TCPConn:
		requireNoError(t, layer.SetLinger(0))
		requireNoError(t, layer.Close())
	}
}

func TestInputBeforeAResetIsReadAfterAFailedWrite(t *testing.T) {
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		var server *conn
		var received []byte
		closed := make(chan error, 1)
		client := stack.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			server = accepted.(*conn)
			server.SetReadPaused(true)
			return &testHandler{
				onData:  func(data []byte) int { received = append(received, data...); return len(data) },
				onClose: func(err error) { closed <- err },
			}
		})
		waitUntil(t, loop, func() bool { return server != nil })
		sendBytes(t, client, "last request")
		resetConnection(t, client)
		committedBytes := 0
		waitUntil(t, loop, func() bool {
			queueBytes(server, []byte("x"), stream.Immediate)
			committedBytes++
			return server.isReset || server.closing
		})
		callOnLoop(t, loop, func() { server.SetReadPaused(false) })
		if err := receiveValue(t, closed); err == nil || string(received) != "last request" {
			t.Errorf("received %q and then the error %v, expected the last request and an error", received, err)
		}
		if byteCount := server.CountUnacknowledgedBytes(); byteCount < committedBytes {
			t.Errorf("CountUnacknowledgedBytes() = %d, expected at least %d", byteCount, committedBytes)
		}
	})
}

func TestClientSocketHasKeepAlive(t *testing.T) {
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		options := make(chan [2]int, 1)
		stack.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			isEnabled, _ := unix.GetsockoptInt(accepted.(*conn).descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE)
			idleSeconds, _ := unix.GetsockoptInt(accepted.(*conn).descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
			options <- [2]int{isEnabled, idleSeconds}
			return &testHandler{}
		})
		if actual, expected := receiveValue(t, options), [2]int{1, keepAliveIdleSeconds}; actual != expected {
			t.Errorf("SO_KEEPALIVE and TCP_KEEPIDLE = %v, expected %v", actual, expected)
		}
	})
}

func TestResetOnCloseOvertakesTheUnsentBytes(t *testing.T) {
	loop := startLoop(t, Config{})
	var server stream.Conn
	client := dialTCP(t, serveClients(t, loop, ListenerConfig{}, func(accepted stream.Conn) stream.Handler {
		server = accepted
		queueBytes(server, make([]byte, 16<<20), stream.Normal)
		return &testHandler{}
	}))
	waitUntil(t, loop, func() bool { return server != nil && server.(*conn).flow.IsBlocked })
	callOnLoop(t, loop, func() {
		stream.ResetOnClose(server)
		server.Close()
	})
	rawClient, err := client.(*net.TCPConn).SyscallConn()
	requireNoError(t, err)
	// The client reads nothing, so an orderly end would never reach it.
	waitUntil(t, loop, func() (isReset bool) {
		_ = rawClient.Control(func(descriptor uintptr) {
			errno, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_ERROR)
			isReset = unix.Errno(errno) == unix.ECONNRESET
		})
		return isReset
	})
}
