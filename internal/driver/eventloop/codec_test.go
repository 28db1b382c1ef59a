package eventloop

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestReadBeneathTLSEndsWithItsRecord(t *testing.T) {
	var records []byte
	var recordEnds []int
	for _, bodyBytes := range []int{3, 0, 16<<10 + 17, 256, 1} {
		records = slices.Concat(records, []byte{23, 3, 3, byte(bodyBytes >> 8), byte(bodyBytes)}, []byte(generateBytes(1, bodyBytes)))
		recordEnds = append(recordEnds, len(records))
	}
	// The handshake's last read can end anywhere.
	for handshakeBytes := 1; handshakeBytes < 30; handshakeBytes++ {
		k, buffer := newCodec(bytes.NewBuffer(records[:handshakeBytes])), make([]byte, len(records))
		readBytes, _ := k.records.Read(buffer)
		k.takeReadAhead()
		k.records.input = records[readBytes:]
		for _, expected := range recordEnds {
			if expected <= handshakeBytes {
				continue
			}
			byteCount, err := k.records.Read(buffer[readBytes:])
			if readBytes += byteCount; err != nil || !bytes.Equal(buffer[:readBytes], records[:expected]) {
				t.Fatalf("handshakeBytes=%d: a read ends at offset %d with error %v, expected the records up to %d", handshakeBytes, readBytes, err, expected)
			}
		}
	}
}

// A TLS or WebSocket client's Read returns at most one record or frame, and only once all of it has arrived.
func TestBacklogIsReadableInSmallPieces(t *testing.T) {
	data := generateBytes(3, 300<<10)
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		if stack.listener.TLS == nil && stack.listener.WebSocket == nil {
			return
		}
		client := stack.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			queueBytes(accepted, []byte(data), stream.Normal)
			return &testHandler{}
		})
		buffer := make([]byte, len(data))
		for offset := 0; offset < len(data); {
			byteCount, err := client.Read(buffer)
			requireNoError(t, err)
			if byteCount > 4<<10 || string(buffer[:byteCount]) != data[offset:offset+byteCount] {
				t.Fatalf("the read at offset %d has %d bytes, expected up to 4 KiB of the data", offset, byteCount)
			}
			offset += byteCount
		}
	})
}

// BenchmarkBacklog measures a fast link: the loop writes a backlog to a client that decodes it.
func BenchmarkBacklog(b *testing.B) {
	credentials, clientTLS := generateCredentials(b)
	for name, stack := range map[string]protocolStack{
		"tls":           {ListenerConfig{TLS: credentials.ClientTLS}, clientTLS},
		"tls-websocket": {ListenerConfig{TLS: credentials.ClientTLS, WebSocket: &WebSocketConfig{}}, clientTLS},
	} {
		b.Run(name, func(b *testing.B) {
			data := make([]byte, 256<<10)
			client := stack.connect(b, startLoop(b, Config{}), func(accepted stream.Conn) stream.Handler {
				refill := func() {
					queueBytes(accepted, data, stream.Normal)
					accepted.NotifyWhenDrained()
				}
				refill()
				return &testHandler{onDrain: refill}
			})
			b.SetBytes(int64(len(data)))
			for buffer := make([]byte, len(data)); b.Loop(); {
				_, err := io.ReadFull(client, buffer)
				requireNoError(b, err)
			}
		})
	}
}
