package eventloop

import (
	"bytes"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"runtime"
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestIdleTLSConnectionHoldsNoBuffer(t *testing.T) {
	const connectionCount, maxBytes = 100, 3600
	if defaultIOModel != IOModelEpoll {
		t.Skip("each connection has goroutines")
	}
	credentials, clientTLS := generateCredentials(t)
	loop := startLoop(t, Config{})
	address := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, acceptEcho)
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second collection empties the pools.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	clientTLS.DynamicRecordSizingDisabled = true
	fullRecord := generateBytes(1, 16<<10)
	for range connectionCount {
		client := tls.Client(dialTCP(t, address), clientTLS)
		sendBytes(t, client, fullRecord)
		expectBytes(t, client, fullRecord)
	}
	withConnections := measureHeap()
	callOnLoop(t, loop, func() {
		for _, owner := range loop.watchers {
			if server, ok := owner.(*conn); ok {
				server.Close()
			}
		}
	})
	waitUntil(t, loop, func() bool { return loop.statistics.ClientConnectionCount == 0 })
	byteCount := (withConnections - measureHeap()) / connectionCount
	t.Logf("an idle connection holds %d bytes", byteCount)
	if byteCount > maxBytes {
		t.Errorf("an idle connection holds %d bytes, expected at most %d", byteCount, maxBytes)
	}
}

// recordingConn keeps what is written to it in output, once that is set.
type recordingConn struct {
	net.Conn
	output *bytes.Buffer
}

func (c *recordingConn) Write(data []byte) (int, error) {
	if c.output == nil {
		return c.Conn.Write(data)
	}
	return c.output.Write(data)
}

// All connections decrypt in one buffer, so each read ends at a random offset while the others have partial records.
func TestInterleavedPartialRecordsStayWithTheirConnections(t *testing.T) {
	const clientCount, messageBytes = 4, 40_000
	credentials, clientTLS := generateCredentials(t)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		clientTLS.MaxVersion = version
		loop := startLoop(t, Config{})
		address := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, acceptEcho)
		var sockets [clientCount]recordingConn
		var clients [clientCount]*tls.Conn
		for index := range clients {
			sockets[index].Conn = dialTCP(t, address)
			clients[index] = tls.Client(&sockets[index], clientTLS)
			sendBytes(t, clients[index], "a")
			expectBytes(t, clients[index], "a")
			sockets[index].output = new(bytes.Buffer)
			sendBytes(t, clients[index], generateBytes(uint8(index), messageBytes))
		}
		var expectedBytes uint64
		callOnLoop(t, loop, func() { expectedBytes = loop.statistics.ReadBytes })
		random := rand.New(rand.NewPCG(1, uint64(version)))
		for hasSent := true; hasSent; {
			hasSent = false
			for _, socket := range sockets {
				piece := socket.output.Next(1 + random.IntN(1<<random.IntN(14)))
				hasSent = hasSent || len(piece) > 0
				sendBytes(t, socket.Conn, string(piece))
				expectedBytes += uint64(len(piece))
				waitUntil(t, loop, func() bool { return loop.statistics.ReadBytes >= expectedBytes })
			}
		}
		for index, client := range clients {
			expectBytes(t, client, generateBytes(uint8(index), messageBytes))
		}
	}
}

func TestPartialRecordIsChargedUntilTheClose(t *testing.T) {
	const partialBytes = 10_000
	credentials, clientTLS := generateCredentials(t)
	clientTLS.DynamicRecordSizingDisabled = true
	loop := startLoop(t, Config{})
	var total struct{ heldBytes, allocatedBytes int }
	address := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, func(stream.Conn) stream.Handler {
		return &chargedHandler{total: &total}
	})
	socket := &recordingConn{Conn: dialTCP(t, address)}
	client := tls.Client(socket, clientTLS)
	requireNoError(t, client.Handshake())
	socket.output = new(bytes.Buffer)
	sendBytes(t, client, generateBytes(1, partialBytes+1))
	sendBytes(t, socket.Conn, string(socket.output.Next(partialBytes)))
	waitUntil(t, loop, func() bool { return total.heldBytes >= partialBytes && total.allocatedBytes >= partialBytes })
	requireNoError(t, socket.Close())
	waitUntil(t, loop, func() bool { return total.heldBytes == 0 && total.allocatedBytes == 0 })
}
