package group

import "github.com/hivelane/hivelane/internal/wire"

// leaseRecord is a group's state on one shard.
type leaseRecord struct {
	// holder is a member ID, or 0. The membership record at revision lists it.
	holder   uint64
	revision wire.Position
	// cursor follows the last acknowledged message.
	cursor wire.ShardCursor
	// The messages from cursor to suspectEnd are suspects: a member failed while it had them. failureCount
	// is the number of such members for the first one.
	suspectEnd   wire.ShardCursor
	failureCount uint16
	// isGapPending means that an earlier record was lost, and that no member has acknowledged the notice.
	isGapPending bool
}

func (r *leaseRecord) encode() []byte {
	buffer := wire.AppendPosition(wire.AppendUint64(nil, r.holder), r.revision)
	buffer = wire.AppendPosition(wire.AppendPosition(buffer, r.cursor.ConvertToPosition()), r.suspectEnd.ConvertToPosition())
	return wire.AppendBool(wire.AppendUint16(buffer, r.failureCount), r.isGapPending)
}

func decodeLease(value []byte) leaseRecord {
	r := wire.NewReader(value)
	return leaseRecord{
		holder: r.ReadUint64(), revision: r.ReadPosition(), cursor: wire.ConvertToShardCursor(r.ReadPosition()),
		suspectEnd: wire.ConvertToShardCursor(r.ReadPosition()), failureCount: r.ReadUint16(), isGapPending: r.ReadBool(),
	}
}
