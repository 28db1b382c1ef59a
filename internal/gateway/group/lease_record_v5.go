package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// leaseRecord is a group's state on one shard.
type leaseRecord struct {
	progress
	leaseOwnership
}

type leaseOwnership struct {
	// holder is a member ID, or 0. The membership record at revision lists it.
	holder   uint64
	revision wire.Position
	// heldDuration is wire.LeaseUsage.HeldDuration.
	heldDuration time.Duration
	// isUnused is wire.LeaseUsage.IsUnused.
	isUnused bool
	// isGapPending means that an earlier record was lost, and that no member has acknowledged the notice.
	isGapPending bool
	// isOffered means that another member has named holder, which has not acquired the lease yet. It needs a failure.
	isOffered bool
}

// encode ends with the fields that peer protocol 4 lacks, and omits those that are zero.
func (r *leaseRecord) encode() []byte {
	var f failure
	if r.failure != nil {
		f = *r.failure
	}
	buffer := wire.AppendPosition(wire.AppendUint64(nil, r.holder), r.revision)
	buffer = wire.AppendPosition(wire.AppendPosition(buffer, r.cursor.ConvertToPosition()), f.retryEnd.ConvertToPosition())
	// The true count is in a later field.
	buffer = wire.AppendBool(wire.AppendUint16(buffer, min(f.count, 1)), r.isGapPending)
	if r.heldDuration > 0 || r.isUnused || r.gapReceipt != 0 || r.failure != nil {
		buffer = wire.AppendBool(wire.AppendUint64(buffer, uint64(r.heldDuration)), r.isUnused)
	}
	if r.gapReceipt != 0 || r.failure != nil {
		buffer = wire.AppendUint64(buffer, uint64(r.gapReceipt))
	}
	if r.failure == nil {
		return buffer
	}
	return f.appendHistory(buffer, r.isOffered)
}

// decodeLease leaves absent fields zero.
func decodeLease(value []byte) leaseRecord {
	r := wire.NewReader(value)
	var record leaseRecord
	record.holder, record.revision = r.ReadUint64(), r.ReadPosition()
	record.cursor = wire.ConvertToShardCursor(r.ReadPosition())
	f := failure{retryEnd: wire.ConvertToShardCursor(r.ReadPosition()), count: r.ReadUint16()}
	record.isGapPending = r.ReadBool()
	record.heldDuration, record.isUnused = time.Duration(r.ReadUint64()), r.ReadBool()
	record.gapReceipt = wire.GapReceipt(r.ReadUint64())
	if f.count == 0 && !r.HasMore() {
		return record
	}
	record.isOffered = f.readHistory(&r)
	record.failure = new(f)
	return record
}

// DecodeLeaseCursor returns the committed cursor in the value of a lease record, or the zero cursor for no value.
func DecodeLeaseCursor(value []byte) wire.ShardCursor { return decodeLease(value).cursor }

// isUnreadLease reports whether the answer to a read is a lease record as a creation has written it.
func isUnreadLease(answer result) bool {
	stored := decodeLease(answer.value)
	return answer.status == wire.StatusAcknowledged && stored.isUnused && stored.revision.IsZero()
}
