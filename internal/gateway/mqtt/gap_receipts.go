package mqtt

import (
	"maps"

	"github.com/hivelane/hivelane/internal/wire"
)

// gapReceipts has the latest wire.GapReceipt of each shard of a filter.
type gapReceipts map[wire.ShardID]gapReceipt

// gapReceipt applies to the cursors from that of its notice up to end, at which the shard has caught up. end is
// zero until then. The saved cursors can be anywhere, since they precede the unacknowledged deliveries.
type gapReceipt struct {
	value       wire.GapReceipt
	notice, end wire.ShardCursor
}

// receiptIndexFlag marks a receipt among the arrivals of a session record. No shard number has it.
const receiptIndexFlag = wire.MaxFilterShardCount

// savedArrivalBytes is an index and a position.
const savedArrivalBytes = 2 + 16

func (r *gapReceipts) recordSpan(span wire.Span) {
	value, isCursor := span.GetGapReceipt()
	if value != 0 {
		if *r == nil {
			*r = gapReceipts{}
		}
		(*r)[span.Shard] = gapReceipt{value: value, notice: span.GetEnd()}
	} else if held, found := (*r)[span.Shard]; isCursor && found {
		held.end = span.GetEnd()
		(*r)[span.Shard] = held
	}
}

// selectValid returns the receipts that apply to cursors.
func (r *gapReceipts) selectValid(cursors []wire.Position) gapReceipts {
	valid := maps.Clone(*r)
	maps.DeleteFunc(valid, func(shard wire.ShardID, held gapReceipt) bool {
		cursor := wire.ConvertToShardCursor(*findCursor(cursors, shard))
		return cursor.Compare(held.notice) < 0 || (held.end.Generation != 0 && cursor.Compare(held.end) >= 0)
	})
	return valid
}

// attachTo returns the span of a cursor with its receipt.
func (r *gapReceipts) attachTo(span wire.Span) wire.Span {
	if held, found := (*r)[span.Shard]; found {
		return wire.MakeCursorSpan(span.Shard, span.GetEnd(), held.value)
	}
	return span
}

// appendAsArrivals omits the cursors of the notices, since the saved cursors never move back.
func (r *gapReceipts) appendAsArrivals(buffer []byte) []byte {
	for _, shard := range listSortedShards(*r) {
		buffer = wire.AppendPosition(wire.AppendUint16(buffer, uint16(shard|receiptIndexFlag)),
			wire.Position{Sequence: uint64((*r)[shard].value)})
	}
	return buffer
}

// decodeArrival returns false unless the arrival is a receipt.
func (r *gapReceipts) decodeArrival(index wire.ShardID, value wire.Position) bool {
	if index&receiptIndexFlag == 0 {
		return false
	}
	r.recordSpan(wire.MakeCursorSpan(index&^receiptIndexFlag, wire.ShardCursor{}, wire.GapReceipt(value.Sequence)))
	return true
}
