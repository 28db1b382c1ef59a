package eventloop

import (
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestUnacknowledgedBytesExcludeTheFraming(t *testing.T) {
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		var server *conn
		client := stack.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			server = accepted.(*conn)
			return &testHandler{}
		})
		waitUntil(t, loop, func() bool { return server != nil })
		const messageCount, message = 100, "message"
		for range messageCount {
			callOnLoop(t, loop, func() { queueBytes(server, []byte(message), stream.Normal) })
			expectBytes(t, client, message)
		}
		waitUntil(t, loop, func() bool { return server.CountUnacknowledgedBytes() == 0 })
		callOnLoop(t, loop, func() {
			if queueBytes(server, []byte(message), stream.Held); server.codec != nil {
				server.codec.encode(server)
			}
			unacknowledgedBytes, committedBytes := server.CountUnacknowledgedBytes(), server.CountCommittedBytes()
			if unacknowledgedBytes != len(message) || committedBytes != uint64((messageCount+1)*len(message)) {
				t.Errorf("%d of %d bytes are unacknowledged, expected only the last message", unacknowledgedBytes, committedBytes)
			}
		})
	})
}
