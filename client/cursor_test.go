package client

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"testing"

	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestCursorKeepsGapReceipts(t *testing.T) {
	var expected wire.Spans
	for shard, receipt := range []wire.GapReceipt{wire.MakeGapReceipt(7), 0, wire.MakeGapReceipt(8), 0} {
		expected = expected.Add(wire.MakeCursorSpan(wire.ShardID(shard), wire.ShardCursor{Generation: 2, Offset: 100}, receipt))
	}
	spans, err := decodeCursor("trip/+", encodeCursor("trip/+", expected))
	decoded := subscription.NewFilterCursor(wire.AllShards)
	decoded.AdvanceAll(spans)
	if cursors := decoded.ListCursors(nil); err != nil || !bytes.Equal(cursors, expected) {
		t.Errorf("decoded cursors = %x with the error %v, expected %x", cursors, err, expected)
	}
}

// FuzzCursor adds the checksum to body. A cursor that is accepted must survive another encoding.
func FuzzCursor(f *testing.F) {
	f.Add([]byte{cursorVersion, 0, 2, 100, 1, 0, 100})
	f.Add(binary.AppendUvarint([]byte{cursorVersion, 0, 2, 100, 0, 0xfe, 0xff, 0xff, 0xff, 0x0f}, uint64(wire.MakeGapReceipt(7))))
	f.Fuzz(func(t *testing.T, body []byte) {
		listCursors := func(cursor Cursor) (wire.Spans, error) {
			spans, err := decodeCursor("#", cursor)
			decoded := subscription.NewFilterCursor(wire.AllShards)
			decoded.AdvanceAll(spans)
			return decoded.ListCursors(nil), err
		}
		encoded := wire.AppendUint32(bytes.Clone(body), computeCursorChecksum("#", body))
		expected, err := listCursors(Cursor(base64.RawURLEncoding.EncodeToString(encoded)))
		if err != nil {
			return
		}
		if cursors, err := listCursors(encodeCursor("#", expected)); err != nil || !bytes.Equal(cursors, expected) {
			t.Errorf("decoded cursors = %x with the error %v, expected %x", cursors, err, expected)
		}
	})
}
