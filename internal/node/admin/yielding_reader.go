package admin

import (
	"encoding/json"
	"io"
	"runtime"
)

// maxUninterruptedBytes take a JSON decoder about 100 µs.
const maxUninterruptedBytes = 16 << 10

// newYieldingDecoder returns a decoder that lets the event loop run while it scans its input. The two usually share one
// processor, and the progress of a hundred groups is a megabyte.
func newYieldingDecoder(input io.Reader) *json.Decoder { return json.NewDecoder(yieldingReader{input}) }

type yieldingReader struct{ input io.Reader }

func (r yieldingReader) Read(buffer []byte) (int, error) {
	if len(buffer) > maxUninterruptedBytes {
		buffer = buffer[:maxUninterruptedBytes]
		runtime.Gosched()
	}
	return r.input.Read(buffer)
}
