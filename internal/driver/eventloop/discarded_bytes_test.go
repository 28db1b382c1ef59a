package eventloop

import (
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestBytesAfterACloseStayUnacknowledged(t *testing.T) {
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		var server *conn
		stack.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			server = accepted.(*conn)
			return &testHandler{}
		})
		waitUntil(t, loop, func() bool { return server != nil })
		callOnLoop(t, loop, server.Close)
		waitUntil(t, loop, func() bool { return server.closed })
		callOnLoop(t, loop, func() {
			previousBytes := server.CountUnacknowledgedBytes()
			server.Commit(append(server.Buffer(3), "abc"...), stream.Normal)
			server.CommitShared([]byte("d"), []byte("ef"), stream.Normal)
			if addedBytes := server.CountUnacknowledgedBytes() - previousBytes; addedBytes != 6 {
				t.Errorf("CountUnacknowledgedBytes has grown by %d, expected 6", addedBytes)
			}
		})
	})
}
