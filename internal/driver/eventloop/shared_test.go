package eventloop

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// chargedHandler consumes nothing and adds its charges to a total.
type chargedHandler struct {
	testHandler
	total *struct{ heldBytes, allocatedBytes int }
}

func (h *chargedHandler) HandleData([]byte) int { return 0 }

func (h *chargedHandler) ChargeBuffers(heldBytes, allocatedBytes int) {
	h.total.heldBytes += heldBytes
	h.total.allocatedBytes += allocatedBytes
}

func TestEqualPayloadsAreStoredOnceAndEveryBufferIsReleased(t *testing.T) {
	const clientCount, payloadBytes, uploadBytes = 8, 1 << 20, 100_000
	credentials, clientTLS := generateCredentials(t)
	payload := generateBytes(1, payloadBytes)
	// It has the key of payload, since only its middle differs.
	similar := payload[:payloadBytes/2] + "different" + payload[payloadBytes/2+len("different"):]
	for _, serverTLS := range []*tls.Config{nil, credentials.ClientTLS} {
		loop := startLoop(t, Config{})
		var total struct{ heldBytes, allocatedBytes int }
		var conns []stream.PayloadSharer
		address := serveClients(t, loop, ListenerConfig{TLS: serverTLS}, func(conn stream.Conn) stream.Handler {
			conns = append(conns, conn.(stream.PayloadSharer))
			return &chargedHandler{total: &total}
		})
		var clients []net.Conn
		for range clientCount {
			client := dialTCP(t, address)
			if serverTLS != nil {
				client = tls.Client(client, clientTLS)
			}
			sendBytes(t, client, generateBytes(2, uploadBytes))
			clients = append(clients, client)
		}
		waitUntil(t, loop, func() bool { return len(conns) == clientCount && total.allocatedBytes >= clientCount*uploadBytes })
		var heldBytes, allocatedBytes int
		callOnLoop(t, loop, func() {
			before := total
			for _, content := range []string{payload, similar} {
				for _, conn := range conns {
					conn.CommitShared([]byte("header"), []byte(content), stream.Normal)
				}
			}
			heldBytes, allocatedBytes = total.heldBytes-before.heldBytes, total.allocatedBytes-before.allocatedBytes
		})
		if heldBytes < 2*clientCount*payloadBytes || allocatedBytes < 2*payloadBytes || allocatedBytes > 3*payloadBytes {
			t.Errorf("heldBytes=%d, allocatedBytes=%d, expected two payloads per client and two in all", heldBytes, allocatedBytes)
		}
		expectBytes(t, clients[0], "header"+payload+"header"+similar)
		_, err := io.ReadFull(clients[1], make([]byte, 1000))
		requireNoError(t, err)
		for _, client := range clients {
			_ = client.Close()
		}
		waitUntil(t, loop, func() bool { return total.heldBytes == 0 && total.allocatedBytes == 0 && len(loop.payloads) == 0 })
	}
}
