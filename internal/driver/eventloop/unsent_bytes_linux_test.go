package eventloop

import (
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestUnsentBytesIncludeThoseInTheKernel(t *testing.T) {
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		var server *conn
		client := stack.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			server = accepted.(*conn)
			return &testHandler{}
		})
		waitUntil(t, loop, func() bool { return server != nil })
		// The client's receive window is smaller than payload.
		payload := make([]byte, 8<<20)
		callOnLoop(t, loop, func() { queueBytes(server, payload, stream.Normal) })
		waitUntil(t, loop, func() bool { return server.CountUnsentBytes() > server.CountQueuedBytes() })
		expectBytes(t, client, string(payload))
		waitUntil(t, loop, func() bool { return server.CountUnsentBytes() == 0 })
	})
}
