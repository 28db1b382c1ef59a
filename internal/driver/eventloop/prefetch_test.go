package eventloop

import (
	"testing"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

// A Go release that renames the fields of tls.Conn would otherwise cost speed without a sign.
func TestCiphersOfATLSConnectionAreLocated(t *testing.T) {
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		if stack.listener.TLS == nil {
			return
		}
		located := make(chan coldState, 1)
		stack.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			loop.Post(func() { located <- accepted.(*conn).codec.cold })
			return &testHandler{}
		})
		cold := <-located
		for index, object := range []prefetch.Object{cold.handler, cold.tls, cold.input.keys, cold.output.keys} {
			if object == (prefetch.Object{}) {
				t.Errorf("object %d of %+v is empty", index, cold)
			}
		}
	})
}
