package client

import (
	"bytes"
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
