package eventloop

import (
	"bytes"
	"slices"
	"testing"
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
