package eventloop

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// protocolStack is one combination of the protocols beneath a client's stream.
type protocolStack struct {
	listener  ListenerConfig
	clientTLS *tls.Config
}

// runWithEachStack runs test for each I/O model and each protocol stack: a tier must not be able to
// tell them apart.
func runWithEachStack(t *testing.T, test func(t *testing.T, loop *Loop, stack protocolStack)) {
	credentials, clientTLS := generateCredentials(t)
	tls12 := clientTLS.Clone()
	tls12.MaxVersion = tls.VersionTLS12
	stacks := map[string]protocolStack{
		"tcp":                 {},
		"proxy":               {listener: ListenerConfig{ProxyProtocol: true}},
		"tls":                 {ListenerConfig{TLS: credentials.ClientTLS}, clientTLS},
		"tls12":               {ListenerConfig{TLS: credentials.ClientTLS}, tls12},
		"websocket":           {listener: ListenerConfig{WebSocket: &WebSocketConfig{}}},
		"proxy-tls-websocket": {ListenerConfig{ProxyProtocol: true, TLS: credentials.ClientTLS, WebSocket: &WebSocketConfig{}}, clientTLS},
	}
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		for name, stack := range stacks {
			t.Run(name, func(t *testing.T) { test(t, startLoop(t, config), stack) })
		}
	})
}

func (s protocolStack) dial(t testing.TB, address string) net.Conn {
	t.Helper()
	client := dialTCP(t, address)
	if s.listener.ProxyProtocol {
		sendBytes(t, client, "PROXY TCP4 192.0.2.1 192.0.2.2 5000 443\r\n")
	}
	if s.listener.TLS != nil {
		secure := tls.Client(client, s.clientTLS)
		requireNoError(t, secure.Handshake())
		client = secure
	}
	if s.listener.WebSocket != nil {
		client = upgradeClient(t, client)
	}
	return client
}

func (s protocolStack) connect(t testing.TB, loop *Loop, accept stream.Acceptor) net.Conn {
	t.Helper()
	return s.dial(t, serveClients(t, loop, s.listener, accept))
}

func TestEchoPreservesFramesOfEverySize(t *testing.T) {
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		for index, frameBytes := range []int{1, 777, 1<<20 + 13} {
			client := stack.connect(t, loop, newEchoAcceptor(frameBytes, stream.Urgency(index)))
			data := generateBytes(1, (1_100_000/frameBytes+1)*frameBytes)
			sendBytes(t, client, data)
			expectBytes(t, client, data)
		}
	})
}

func TestDrainFollowsBlockedWrite(t *testing.T) {
	data := generateBytes(2, 6<<20)
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		var server *conn
		drained := make(chan int, 2)
		client := stack.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			server = accepted.(*conn)
			for offset := 0; offset < len(data); offset += 4096 {
				queueBytes(server, []byte(data[offset:offset+4096]), stream.Normal)
			}
			server.NotifyWhenDrained()
			return &testHandler{onDrain: func() { drained <- server.CountQueuedBytes() }}
		})
		waitUntil(t, loop, func() bool { return server != nil && server.flow.IsBlocked && !server.flow.IsQueued() })
		if len(drained) > 0 {
			t.Fatal("HandleDrain was called before the client read")
		}
		expectBytes(t, client, data)
		if queuedBytes := receiveValue(t, drained); queuedBytes != 0 {
			t.Errorf("CountQueuedBytes() = %d in HandleDrain, expected 0", queuedBytes)
		}
		callOnLoop(t, loop, func() {
			if server.queue.head != nil || len(drained) > 0 {
				t.Errorf("after the drain: head=%p, further drains=%d, expected none", server.queue.head, len(drained))
			}
		})
	})
}

func TestPausedHandlerReceivesEveryByteBeforeClose(t *testing.T) {
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		var received []byte
		closed := make(chan error, 1)
		client := stack.connect(t, loop, func(conn stream.Conn) stream.Handler {
			paused := false
			return &testHandler{onClose: func(err error) { closed <- err }, onData: func(data []byte) int {
				if paused {
					t.Error("HandleData was called during a pause")
				}
				paused = true
				conn.SetReadPaused(true)
				loop.Post(func() {
					paused = false
					conn.SetReadPaused(false)
				})
				received = append(received, data[0])
				return 1
			}}
		})
		data := generateBytes(3, 300)
		sendBytes(t, client, data)
		requireNoError(t, client.(interface{ CloseWrite() error }).CloseWrite())
		if err := receiveValue(t, closed); !errors.Is(err, io.EOF) || string(received) != data {
			t.Errorf("closed with %v after %d bytes, expected EOF after %d", err, len(received), len(data))
		}
	})
}

func TestCloseSendsQueuedBytesAndDiscardsLaterOnes(t *testing.T) {
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		closed := make(chan error, 2)
		client := stack.connect(t, loop, func(conn stream.Conn) stream.Handler {
			return &testHandler{
				onData: func(data []byte) int {
					queueBytes(conn, []byte("last"), stream.Deferred)
					conn.Close()
					conn.Close()
					queueBytes(conn, []byte("discarded"), stream.Immediate)
					return len(data)
				},
				onClose: func(err error) {
					queueBytes(conn, []byte("discarded"), stream.Normal)
					conn.NotifyWhenDrained()
					closed <- err
				},
			}
		})
		sendBytes(t, client, "x")
		if received := expectClose(t, client); received != "last" {
			t.Errorf("received %q, expected %q", received, "last")
		}
		requireNoError(t, receiveValue(t, closed))
		waitUntil(t, loop, func() bool { return loop.statistics.ClientConnectionCount == 0 && loop.notified.Len() == 0 })
		if len(closed) > 0 {
			t.Error("HandleClose was called twice")
		}
	})
}

func TestResetOfBlockedConnectionClosesIt(t *testing.T) {
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		loop := startLoop(t, config)
		var server *conn
		closed := make(chan error, 1)
		client := protocolStack{}.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			server = accepted.(*conn)
			server.SetReadPaused(true)
			queueBytes(server, make([]byte, 16<<20), stream.Normal)
			return &testHandler{onClose: func(err error) { closed <- err }}
		})
		waitUntil(t, loop, func() bool { return server != nil && server.flow.IsBlocked })
		requireNoError(t, client.Close())
		if err := receiveValue(t, closed); err == nil {
			t.Error("HandleClose(nil), expected the write error")
		}
	})
}

func TestCommitsOfOneIterationShareOneWrite(t *testing.T) {
	loop := startLoop(t, Config{})
	client := protocolStack{}.connect(t, loop, func(conn stream.Conn) stream.Handler {
		for index := range 999 {
			queueBytes(conn, []byte("0123456789"), stream.Urgency(index%3))
		}
		return &testHandler{}
	})
	expectBytes(t, client, string(bytes.Repeat([]byte("0123456789"), 999)))
	callOnLoop(t, loop, func() {
		if statistics := loop.GetStatistics(); statistics.WriteCount != 1 || statistics.WrittenBytes != 9990 {
			t.Errorf("%d writes of %d bytes, expected 1 of 9990", statistics.WriteCount, statistics.WrittenBytes)
		}
	})
}

func TestSteadyTrafficAllocatesNothing(t *testing.T) {
	if isRaceDetectorEnabled {
		t.Skip("sync.Pool drops items under the race detector")
	}
	loop := startLoop(t, Config{})
	client := protocolStack{}.connect(t, loop, newEchoAcceptor(300, stream.Normal))
	buffer := make([]byte, 100_200)
	if allocationCount := testing.AllocsPerRun(200, func() {
		_, writeErr := client.Write(buffer)
		_, readErr := io.ReadFull(client, buffer)
		requireNoError(t, errors.Join(writeErr, readErr))
	}); allocationCount != 0 {
		t.Errorf("%v allocations per round trip, expected 0", allocationCount)
	}
}

func TestIdleConnectionHoldsNoBuffer(t *testing.T) {
	// The heap varies by a few kilobytes, which must be negligible per connection.
	const connectionCount, maxBytes = 1500, 300
	if defaultIOModel != IOModelEpoll {
		t.Skip("each connection has goroutines")
	}
	loop := startLoop(t, Config{})
	address := serveClients(t, loop, ListenerConfig{}, newEchoAcceptor(2, stream.Normal))
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second collection empties the pools.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	for range connectionCount {
		client := dialTCP(t, address)
		sendBytes(t, client, "abc")
		expectBytes(t, client, "ab")
		sendBytes(t, client, "d")
		expectBytes(t, client, "cd")
	}
	// The loop releases its last chunk after the client has read it. During the collections, that would keep the pool's table.
	callOnLoop(t, loop, func() {})
	withConnections := measureHeap()
	callOnLoop(t, loop, func() {
		for _, owner := range loop.watchers {
			if server, ok := owner.(*conn); ok {
				server.Close()
			}
		}
	})
	waitUntil(t, loop, func() bool { return loop.statistics.ClientConnectionCount == 0 })
	if byteCount := (withConnections - measureHeap()) / connectionCount; byteCount > maxBytes {
		t.Errorf("an idle connection holds %d bytes, expected at most %d", byteCount, maxBytes)
	}
}

func TestUnacknowledgedBytesOutliveAReset(t *testing.T) {
	const totalBytes = 4 << 20
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		loop, conns := startLoop(t, config), make(chan stream.Conn, 1)
		client := protocolStack{}.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			conns <- accepted
			return &testHandler{}
		})
		server, data := receiveValue(t, conns).(*conn), generateBytes(1, totalBytes)
		callOnLoop(t, loop, func() { queueBytes(server, []byte(data), stream.Normal) })
		expectBytes(t, client, data)
		waitUntil(t, loop, func() bool { return server.CountUnacknowledgedBytes() == 0 })

		// The client's receive buffer fills, and the server's kernel keeps the rest.
		waitUntil(t, loop, func() bool {
			if server.CountQueuedBytes() == 0 {
				queueBytes(server, []byte(data), stream.Normal)
			}
			return server.flow.IsBlocked
		})
		callOnLoop(t, loop, server.queue.clear)
		requireNoError(t, client.Close())
		waitUntil(t, loop, func() bool { return server.closed })
		callOnLoop(t, loop, func() {
			if server.CountUnacknowledgedBytes() == 0 {
				t.Error("CountUnacknowledgedBytes() = 0 after a reset, expected the bytes that the kernel held")
			}
		})
	})
}
