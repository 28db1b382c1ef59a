package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// leaseRecord is a group's state on one shard.
type leaseRecord struct {
	// holder is a member ID, or 0. The membership record at revision lists it.
	holder   uint64
	revision wire.Position
	// cursor follows the last acknowledged message.
	cursor wire.ShardCursor
	// gapReceipt is that of the last notice that cursor has passed.
	gapReceipt wire.GapReceipt
	// heldDuration is wire.LeaseUsage.HeldDuration.
	heldDuration time.Duration
	// failure is nil unless the first message after cursor was delivered without success.
	failure *failure
	// isUnused is wire.LeaseUsage.IsUnused.
	isUnused bool
	// isGapPending means that an earlier record was lost, and that no member has acknowledged the notice.
	isGapPending bool
	// isOffered means that another member has named holder, which has not acquired the lease yet. It needs a failure.
	isOffered bool
}

// encode ends with the fields that the previous release ignores, and omits those that are zero.
func (r *leaseRecord) encode() []byte {
	var f failure
	if r.failure != nil {
		f = *r.failure
	}
	buffer := wire.AppendPosition(wire.AppendUint64(nil, r.holder), r.revision)
	buffer = wire.AppendPosition(wire.AppendPosition(buffer, r.cursor.ConvertToPosition()), f.retryEnd.ConvertToPosition())
	// The previous release makes a dead letter from this count alone, so the true one is in a later field.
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
	buffer = wire.AppendUint64(wire.AppendUint16(buffer, f.count), uint64(f.messageUnixMicro))
	buffer = wire.AppendUint64(wire.AppendUint64(buffer, uint64(f.lastUnixMicro)), uint64(f.delay))
	buffer = wire.AppendPosition(wire.AppendUint64(buffer, uint64(f.duration)), f.deadLetterEnd.ConvertToPosition())
	buffer = wire.AppendUint16(wire.AppendUint16(buffer, f.countAtOffer), f.sizeRefusalCount)
	buffer = append(buffer, byte(f.evidence), byte(f.kind), f.kindChangeCount)
	buffer = wire.AppendBool(wire.AppendBool(buffer, f.wasReportedSingly), r.isOffered)
	buffer = wire.AppendUint16(wire.AppendUint16(buffer, f.crashCount), f.reportedCount)
	buffer = wire.AppendBool(wire.AppendPosition(buffer, f.failedEnd.ConvertToPosition()), f.hasBorrowerFailed)
	buffer = wire.AppendUint64(buffer, uint64(f.startUnixMicro))
	if call := f.interrupted; !call.token.IsZero() {
		buffer = wire.AppendUint64(wire.AppendPosition(wire.AppendPosition(buffer, call.token), call.end.ConvertToPosition()), call.digestSum)
		buffer = wire.AppendUint64(wire.AppendUint64(buffer, call.worker.client), call.worker.memberID)
	}
	return buffer
}

// decodeLease leaves absent fields zero.
func decodeLease(value []byte) leaseRecord {
	r := wire.NewReader(value)
	record := leaseRecord{holder: r.ReadUint64(), revision: r.ReadPosition(), cursor: wire.ConvertToShardCursor(r.ReadPosition())}
	f := failure{retryEnd: wire.ConvertToShardCursor(r.ReadPosition()), count: r.ReadUint16()}
	record.isGapPending = r.ReadBool()
	record.heldDuration, record.isUnused = time.Duration(r.ReadUint64()), r.ReadBool()
	record.gapReceipt = wire.GapReceipt(r.ReadUint64())
	if f.count == 0 && !r.HasMore() {
		return record
	}
	f.count = max(f.count, r.ReadUint16())
	f.messageUnixMicro = int64(r.ReadUint64())
	f.lastUnixMicro, f.delay = int64(r.ReadUint64()), time.Duration(r.ReadUint64())
	f.duration, f.deadLetterEnd = time.Duration(r.ReadUint64()), wire.ConvertToShardCursor(r.ReadPosition())
	f.countAtOffer, f.sizeRefusalCount = r.ReadUint16(), r.ReadUint16()
	f.evidence, f.kind = evidence(r.ReadUint8()), failureKind(r.ReadUint8())
	f.kindChangeCount, f.wasReportedSingly = r.ReadUint8(), r.ReadBool()
	record.isOffered = r.ReadBool()
	f.crashCount, f.reportedCount = r.ReadUint16(), r.ReadUint16()
	f.failedEnd, f.hasBorrowerFailed = wire.ConvertToShardCursor(r.ReadPosition()), r.ReadBool()
	f.startUnixMicro = int64(r.ReadUint64())
	f.interrupted = interruptedCall{token: r.ReadPosition(), end: wire.ConvertToShardCursor(r.ReadPosition()), digestSum: r.ReadUint64()}
	f.interrupted.worker = movedWorker{client: r.ReadUint64(), memberID: r.ReadUint64()}
	record.failure = new(f)
	return record
}
