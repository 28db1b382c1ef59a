package topic

import (
	"math"
	"slices"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/wire"
)

// A generation also inherits the producer records, so that a repetition of a publish from before the loss gets its original
// position. The top byte of an inherited run's lastSequence is 1 plus the index of its generation in
// producerTable.inheritedGenerations, and is 0 in every other run.
const (
	generationTagShift = 56
	sequenceMask       = 1<<generationTagShift - 1
)

// makeAcceptedPosition returns the position of a publish in a run.
func (s *Shard) makeAcceptedPosition(creation uint32, taggedSequence uint64) wire.Position {
	generation := s.config.Generation
	if tag := int(taggedSequence >> generationTagShift); tag > 0 && tag <= len(s.producers.inheritedGenerations) {
		generation = s.producers.inheritedGenerations[tag-1]
	}
	return wire.Position{Epoch: wire.MakeEpoch(generation, creation), Sequence: taggedSequence & sequenceMask}
}

// appendInheritedProducer appends the record in slot with the generation of each run, oldest first, and relative times.
func (s *Shard) appendInheritedProducer(buffer []byte, slot int) []byte {
	record := s.producers.get(slot)
	runs := append(slices.Clip(s.producers.getHistory(record)), record.latest)
	buffer = wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, record.key.producer), record.key.topicHash), record.lowestCounter)
	buffer = wire.AppendUint32(appendPrincipal(buffer, record.principal), uint32(len(runs)))
	for _, inherited := range runs {
		last := s.makeAcceptedPosition(inherited.creation, inherited.lastSequence)
		inherited.lastSequence, inherited.expiresAt = last.Sequence, inherited.expiresAt-s.now
		buffer = inherited.append(wire.AppendUint32(buffer, uint32(wire.GetGeneration(last))))
	}
	return buffer
}

func (s *Shard) inheritProducer(r *wire.Reader) (isValid bool) {
	key, lowestCounter, principal := producerKey{r.ReadUint64(), r.ReadUint64()}, r.ReadUint64(), readPrincipal(r)
	const generationBytes = 4
	encoded := wire.NewReader(r.ReadBytes(int(r.ReadUint32()) * (generationBytes + encodedRunBytes)))
	table := &s.producers
	if isTruncated(r) || !encoded.HasMore() || table.isFull() || table.find(key, key.hash()) != nil {
		return false
	}
	record := table.add(s.config.Pool, table.used.FindFirstClear(), key)
	record.lowestCounter, record.principal = lowestCounter, principal
	for encoded.HasMore() {
		tag, inherited := table.tagGeneration(wire.Generation(encoded.ReadUint32())), readRun(&encoded)
		inherited.lastSequence, inherited.expiresAt = inherited.lastSequence&sequenceMask|tag<<generationTagShift, s.now+inherited.expiresAt
		if tag == 0 {
			inherited.length = 0 // A repetition is then answered "unknown".
		}
		if record.latest = inherited; encoded.HasMore() {
			table.pushHistory(record, inherited)
		}
	}
	s.chargeRecord(fairshare.Principal{Key: principal}, table.countProducerBytes(record))
	s.scheduleSweep(&table.sweep, producerLifetime, key.topicHash)
	return true
}

// tagGeneration returns 0 if all tags are in use.
func (t *producerTable) tagGeneration(generation wire.Generation) (tag uint64) {
	if !slices.Contains(t.inheritedGenerations, generation) && len(t.inheritedGenerations) < math.MaxUint8 {
		t.inheritedGenerations = append(t.inheritedGenerations, generation)
	}
	return uint64(slices.Index(t.inheritedGenerations, generation) + 1)
}

func (s *Shard) clearProducers() {
	for slot := s.producers.used.FindNext(0); slot >= 0; slot = s.producers.used.FindNext(slot + 1) {
		s.expireProducer(slot)
	}
	s.producers.inheritedGenerations = nil
}

var inheritedGenerationSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return append(buffer, byte(len(s.producers.inheritedGenerations)))
	},
	readHeader: func(_ *Shard, r *wire.Reader) (uint64, error) { return uint64(r.ReadUint8()), nil },
	findEntry:  func(s *Shard, index int) int { return findBelow(index, len(s.producers.inheritedGenerations)) },
	appendEntry: func(s *Shard, buffer []byte, index int) []byte {
		return wire.AppendUint32(buffer, uint32(s.producers.inheritedGenerations[index]))
	},
	readEntry: func(s *Shard, r *wire.Reader) error {
		if generation := wire.Generation(r.ReadUint32()); !isTruncated(r) {
			s.producers.inheritedGenerations = append(s.producers.inheritedGenerations, generation)
		}
		return nil
	},
}
