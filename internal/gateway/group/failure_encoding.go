package group

import (
	"math"
	"math/bits"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// failure.unreadCount and unusedWorkerBytes follow an interrupted call. With a count, the call's token can be zero, and
// peer protocol 6 then ignores them all. In a lease record, the two together were the call's worker.
const unusedWorkerBytes = 8

// An encoded failure has a history, whose length is a multiple of 8, and then restrictionBytes. Peer protocol 6 omits
// those, and ignores them since they are too short for a further field of the history.
const (
	restrictionBytes = 7
	// The first of them has these flags, and below them the bit length of the batch limit.
	isolatedFlag, seriesFlag = 1 << 6, 1 << 7
	suspectedDurationUnit    = 10 * time.Millisecond
)

// encode returns a wire.BlockedTopic.Failure. It accepts a nil receiver.
func (f *failure) encode() []byte {
	if f == nil {
		return nil
	}
	buffer := f.appendHistory(wire.AppendPosition(nil, f.retryEnd.ConvertToPosition()), false)
	flags := byte(bits.Len32(f.batchLimit))
	if f.isIsolated {
		flags |= isolatedFlag
	}
	if f.hasFailedInSeries {
		flags |= seriesFlag
	}
	buffer = append(buffer, flags)
	buffer = wire.AppendUint16(buffer, uint16(min(f.suspectedDuration/suspectedDurationUnit, math.MaxUint16)))
	return wire.AppendUint32(buffer, uint32(min(f.attemptDuration.Milliseconds(), math.MaxUint32)))
}

// decodeFailure returns nil for an empty input.
func decodeFailure(encoded []byte) *failure {
	if len(encoded) == 0 {
		return nil
	}
	historyBytes := len(encoded) - len(encoded)%8
	r := wire.NewReader(encoded[:historyBytes])
	f := &failure{retryEnd: wire.ConvertToShardCursor(r.ReadPosition())}
	f.readHistory(&r)
	if r = wire.NewReader(encoded[historyBytes:]); !r.HasMore() {
		f.isIsolated = f.count >= repeatedFailureCount && !f.wasReportedSingly
		return f
	}
	flags := r.ReadUint8()
	f.batchLimit = 1 << min(int(flags%isolatedFlag), bits.Len32(maxBatchLimit)) >> 1
	f.isIsolated, f.hasFailedInSeries = flags&isolatedFlag != 0, flags&seriesFlag != 0
	f.suspectedDuration = time.Duration(r.ReadUint16()) * suspectedDurationUnit
	f.attemptDuration = time.Duration(r.ReadUint32()) * time.Millisecond
	return f
}

// appendHistory appends all fields but retryEnd, as they end a lease record. That has isOffered among them.
func (f *failure) appendHistory(buffer []byte, isOffered bool) []byte {
	buffer = wire.AppendUint64(wire.AppendUint16(buffer, f.count), uint64(f.messageUnixMicro))
	buffer = wire.AppendUint64(wire.AppendUint64(buffer, uint64(f.lastUnixMicro)), uint64(f.delay))
	buffer = wire.AppendPosition(wire.AppendUint64(buffer, uint64(f.duration)), f.deadLetterEnd.ConvertToPosition())
	buffer = wire.AppendUint16(wire.AppendUint16(buffer, f.countAtOffer), f.sizeRefusalCount)
	buffer = append(buffer, byte(f.evidence), byte(f.kind), f.kindChangeCount)
	buffer = wire.AppendBool(wire.AppendBool(buffer, f.wasReportedSingly), isOffered)
	buffer = wire.AppendUint16(wire.AppendUint16(buffer, f.crashCount), f.reportedCount)
	buffer = wire.AppendBool(wire.AppendPosition(buffer, f.failedEnd.ConvertToPosition()), f.hasBorrowerFailed)
	buffer = wire.AppendUint64(buffer, uint64(f.startUnixMicro))
	if call := f.interrupted; !call.token.IsZero() || f.unreadCount > 0 {
		buffer = wire.AppendPosition(wire.AppendPosition(buffer, call.token), call.end.ConvertToPosition())
		buffer = wire.AppendUint64(wire.AppendUint64(buffer, call.digestSum), uint64(f.unreadCount))
		buffer = append(buffer, make([]byte, unusedWorkerBytes)...)
	}
	return buffer
}

// readHistory leaves absent fields zero.
func (f *failure) readHistory(r *wire.Reader) (isOffered bool) {
	f.count = max(f.count, r.ReadUint16())
	f.messageUnixMicro = int64(r.ReadUint64())
	f.lastUnixMicro, f.delay = int64(r.ReadUint64()), time.Duration(r.ReadUint64())
	f.duration, f.deadLetterEnd = time.Duration(r.ReadUint64()), wire.ConvertToShardCursor(r.ReadPosition())
	f.countAtOffer, f.sizeRefusalCount = r.ReadUint16(), r.ReadUint16()
	f.evidence, f.kind = evidence(r.ReadUint8()), failureKind(r.ReadUint8())
	f.kindChangeCount, f.wasReportedSingly = r.ReadUint8(), r.ReadBool()
	isOffered = r.ReadBool()
	f.crashCount, f.reportedCount = r.ReadUint16(), r.ReadUint16()
	f.failedEnd, f.hasBorrowerFailed = wire.ConvertToShardCursor(r.ReadPosition()), r.ReadBool()
	f.startUnixMicro = int64(r.ReadUint64())
	f.interrupted = interruptedCall{token: r.ReadPosition(), end: wire.ConvertToShardCursor(r.ReadPosition())}
	f.interrupted.digestSum = r.ReadUint64()
	if unreadCount := r.ReadUint64(); f.interrupted.token.IsZero() {
		f.unreadCount = uint32(unreadCount)
	}
	r.ReadBytes(unusedWorkerBytes)
	return isOffered
}
