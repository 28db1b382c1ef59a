package eventloop

import (
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// collectingHandler consumes all bytes.
type collectingHandler struct {
	data     []byte
	isClosed bool
}

func (*collectingHandler) HandleDrain()        {}
func (h *collectingHandler) HandleClose(error) { h.isClosed = true }

func (h *collectingHandler) HandleData(data []byte) int {
	h.data = append(h.data, data...)
	return len(data)
}

func TestReadAheadKeepsTheBytesAndTheCloseForTheResume(t *testing.T) {
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		var server *conn
		handler, request := &collectingHandler{}, generateBytes(1, 30_000)
		client := stack.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			server = accepted.(*conn)
			server.SetReadPaused(true)
			return handler
		})
		waitUntil(t, loop, func() bool { return server != nil })
		sendBytes(t, client, request)
		waitUntil(t, loop, func() bool { return string(server.ReadAhead(1<<20)) == request })
		sendBytes(t, client, request)
		requireNoError(t, client.Close())
		waitUntil(t, loop, server.HasPeerClosed)
		callOnLoop(t, loop, func() {
			if byteCount := len(server.ReadAhead(len(request))); byteCount != len(request) {
				t.Errorf("%d bytes are unconsumed, expected the limit of %d", byteCount, len(request))
			}
		})
		waitUntil(t, loop, func() bool { return string(server.ReadAhead(1<<20)) == request+request })
		callOnLoop(t, loop, func() { server.SetReadPaused(false) })
		waitUntil(t, loop, func() bool { return handler.isClosed && string(handler.data) == request+request })
	})
}
