package topic

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

// Everything that a shard stores names the principal that caused it. Those names are replicated state, so a
// replica that starts from a snapshot knows them too. Their sums are local and decide no result of Apply.
const (
	// A topic or a producer is charged for its record and its part of a half-full hash index.
	topicChargeBytes    = int64(unsafe.Sizeof(topicRecord{}) + 2*unsafe.Sizeof(bucket{}))
	producerChargeBytes = int64(unsafe.Sizeof(producerRecord{}) + 2*unsafe.Sizeof(bucket{}))
)

// Ledger sums the charges of a broker's shards by principal.
type Ledger struct {
	// TableBytes is the part of the charges that is not for messages.
	TableBytes int64
	// GroupBytes is the part for the groups that have a coordinator.
	GroupBytes int64
	// DeadLetterBytes is the part for their dead letters.
	DeadLetterBytes int64
	// WideSessionBytes is the part for the values of the records with wire.RecordHasWideFilter.
	WideSessionBytes int64
	// HeadBytes is the part for the inherited heads.
	HeadBytes int64
	fairshare.Sketch
}

// ChargeTable takes a negative byteCount for a release.
func (l *Ledger) ChargeTable(principal fairshare.Principal, byteCount int64) {
	l.TableBytes += byteCount
	l.Charge(principal, byteCount)
}

// countWideSession follows the addition of any record if sign is 1, and its removal if sign is -1.
func (l *Ledger) countWideSession(record *keyedRecord, sign int) {
	if record.willFlags&wire.RecordHasWideFilter != 0 && len(record.willTopic) == 0 {
		l.WideSessionBytes += int64(sign * len(record.value))
	}
}

// streamCharge charges a message for the chunks that start within it. That samples the stream in proportion
// to each principal's bytes, and most publishes touch neither a charge nor the Ledger.
type streamCharge struct {
	offset               uint64
	principal            fairshare.Key
	topicSlot, byteCount uint32
	// erasedBytes has no effect. It keeps the snapshot equal to that of the previous release.
	erasedBytes uint32
}

func countChunkStarts(offset, endOffset uint64) uint64 {
	const chunkBytes = retention.ChunkBytes
	return (endOffset+chunkBytes-1)/chunkBytes - (offset+chunkBytes-1)/chunkBytes
}

func (s *Shard) addStreamCharge(principal fairshare.Principal, charge streamCharge) {
	s.streamCharges = append(s.streamCharges, charge)
	s.streamChargeBytes += int64(charge.byteCount)
	s.config.Ledger.Charge(principal, int64(charge.byteCount))
}

func (s *Shard) releaseStreamBytes(principal fairshare.Key, byteCount uint32) {
	s.streamChargeBytes -= int64(byteCount)
	if s.streamChargeBytes < 0 {
		invariant.Panicf("streamChargeBytes=%d after a release of %d", s.streamChargeBytes, byteCount)
	}
	s.config.Ledger.Release(principal, int64(byteCount))
}

// EstimateReplicaBytes returns the memory of a complete replica of the shard, whatever this one is missing. It omits
// the inherited heads, which take from a broker's reserve.
func (s *Shard) EstimateReplicaBytes() int64 {
	return s.CountMemoryBytes() + s.streamChargeBytes - s.countHeadBytes()
}

// releaseStreamCharges removes the charges that satisfy predicate, and returns their sum.
func (s *Shard) releaseStreamCharges(predicate func(charge streamCharge) bool) (releasedBytes int64) {
	s.streamCharges = slices.DeleteFunc(s.streamCharges, func(charge streamCharge) bool {
		isReleased := predicate(charge)
		if isReleased {
			s.releaseStreamBytes(charge.principal, charge.byteCount)
			releasedBytes += int64(charge.byteCount)
		}
		return isReleased
	})
	if len(s.streamCharges) <= cap(s.streamCharges)/4 {
		s.streamCharges = append([]streamCharge(nil), s.streamCharges...)
	}
	return releasedBytes
}

func (s *Shard) expireStreamCharges() {
	if startOffset := s.GetStartOffset(); len(s.streamCharges) > 0 && s.streamCharges[0].offset < startOffset {
		s.releaseStreamCharges(func(charge streamCharge) bool { return charge.offset < startOffset })
	}
}

// chargeRecord charges for a topic's or a producer's record, or releases it if byteCount is negative.
func (s *Shard) chargeRecord(principal fairshare.Principal, byteCount int64) {
	s.recordChargeBytes += byteCount
	s.config.Ledger.ChargeTable(principal, byteCount)
}

func countTopicBytes(nameBytes int) int64 {
	if nameBytes > inlineNameBytes {
		return topicChargeBytes + int64(nameBytes) + longNameOverheadBytes
	}
	return topicChargeBytes
}

// countProducerBytes counts a history in whole chunks, so that the usual short one changes no charge.
func (t *producerTable) countProducerBytes(record *producerRecord) int64 {
	return producerChargeBytes + int64(len(t.getHistory(record)))*runBytes/retention.ChunkBytes*retention.ChunkBytes
}

// releaseCharges precedes the release of the whole state.
func (s *Shard) releaseCharges() {
	s.releaseStreamCharges(func(streamCharge) bool { return true })
	for slot := s.topics.used.FindNext(0); slot >= 0; slot = s.topics.used.FindNext(slot + 1) {
		record := s.topics.get(slot)
		s.chargeRecord(fairshare.Principal{Key: record.principal}, -countTopicBytes(int(record.nameBytes)))
	}
	for slot := s.producers.used.FindNext(0); slot >= 0; slot = s.producers.used.FindNext(slot + 1) {
		record := s.producers.get(slot)
		s.chargeRecord(fairshare.Principal{Key: record.principal}, -s.producers.countProducerBytes(record))
	}
	s.releasePins()
	s.clearRecordsAndRetained()
}

func (s *Shard) clearRecordsAndRetained() {
	for len(s.records.queue) > 0 {
		s.records.remove(s.records.queue[len(s.records.queue)-1])
	}
	s.retained.removeMessages(func(*retainedEntry) bool { return true })
	s.retained.tombstones = tombstoneSet{}
	s.deadLetters.Clear()
	s.groups.Clear()
}

// CountChargedTableBytes returns the shard's part of Ledger.TableBytes. MemoryBytes includes it.
func (s *Shard) CountChargedTableBytes() int64 {
	return s.recordChargeBytes + s.records.total.bytes + s.retained.total.bytes +
		s.deadLetters.CountBytes() + s.groups.CountChargedBytes()
}

func decodePublishPrincipal(publish *wire.PublishCommand) fairshare.Principal {
	var content wire.Content
	_ = content.Decode(publish.Content) // Content that is malformed has no publisher.
	if len(content.Publisher) == 0 && publish.Producer == 0 {
		return fairshare.Principal{}
	}
	return fairshare.NewPrincipal(content.Publisher, publish.Producer)
}

// decodeOwner returns the principal in a wire.RecordCommand.Owner.
func decodeOwner(owner []byte) fairshare.Principal {
	_, encoded, _ := bytes.Cut(owner, []byte{'/'})
	return fairshare.DecodePrincipal(encoded)
}

var streamChargeSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte { return wire.AppendUint32(buffer, uint32(len(s.streamCharges))) },
	findEntry:    func(s *Shard, index int) int { return findBelow(index, len(s.streamCharges)) },
	readHeader:   readEntryCount,
	appendEntry: func(s *Shard, buffer []byte, index int) []byte {
		charge := s.streamCharges[index]
		buffer = wire.AppendUint32(wire.AppendUint64(buffer, charge.offset), uint32(charge.principal))
		return wire.AppendUint32(wire.AppendUint32(wire.AppendUint32(buffer, charge.topicSlot), charge.byteCount), charge.erasedBytes)
	},
	readEntry: func(s *Shard, r *wire.Reader) error {
		charge := streamCharge{r.ReadUint64(), fairshare.Key(r.ReadUint32()), r.ReadUint32(), r.ReadUint32(), r.ReadUint32()}
		if isTruncated(r) || charge.offset < s.GetStartOffset() || charge.offset >= s.GetEndOffset() {
			return newSnapshotError("charge %+v is outside the stream", charge)
		}
		s.addStreamCharge(fairshare.Principal{Key: charge.principal}, charge)
		return nil
	},
}

// findChargedTopic returns the name of a charge's topic, which only a corrupt snapshot can lack.
func (s *Shard) findChargedTopic(charge streamCharge) []byte {
	slot := int(charge.topicSlot)
	if !s.topics.used.Contains(slot) {
		return nil
	}
	return s.topics.getName(slot, s.topics.get(slot))
}
