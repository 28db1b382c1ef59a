package topic

import "github.com/hivelane/hivelane/internal/wire"

// Hint has the slots of a publish's topic record and producer record, each plus one, so 0 names none.
//
// Slots are equal on all replicas. So the leader searches the hash indexes once, and sends the slots with the entry.
// The entries that it has yet to apply can outdate them, so each replica compares the keys of those records.
type Hint uint64

const hintSlotBits = wire.EntryHintBits / 2

// makeHint returns 0 for a slot that does not fit.
func makeHint(topicSlot, producerSlot int) Hint {
	if max(topicSlot, producerSlot)+1 >= 1<<hintSlotBits {
		return 0
	}
	return Hint(topicSlot+1)<<hintSlotBits | Hint(producerSlot+1)
}

func (h Hint) getTopicSlot() int { return int(h>>hintSlotBits) - 1 }

func (h Hint) getProducerSlot() int { return int(h%(1<<hintSlotBits)) - 1 }

func (h Hint) isComplete() bool { return h.getTopicSlot() != noSlot && h.getProducerSlot() != noSlot }

// RecordHashes has the bucket hashes of a publish's two records. It is 0 for any other command.
type RecordHashes uint64

func (h RecordHashes) getNameHash() uint32 { return uint32(h >> 32) }

func (h RecordHashes) getProducerHash() uint32 { return uint32(h) }

// HashRecordKeys returns the RecordHashes of any command.
func HashRecordKeys(command []byte) RecordHashes {
	var publish wire.PublishCommand
	if len(command) == 0 || wire.CommandKind(command[0]) != wire.CommandPublish || publish.Decode(command) != nil {
		return 0
	}
	return RecordHashes(hashName(publish.Topic))<<32 | RecordHashes(makeProducerKey(&publish).hash())
}

// PrefetchBuckets starts to load what FindHint reads.
func (s *Shard) PrefetchBuckets(hashes RecordHashes) {
	s.topics.prefetchBucket(hashes.getNameHash())
	s.producers.prefetchBucket(hashes.getProducerHash())
}

// FindHint returns the first slots that have the hashes. It reads no record.
func (s *Shard) FindHint(hashes RecordHashes) Hint {
	topicSlot, _ := s.topics.probe(hashes.getNameHash(), hashes.getNameHash())
	producerSlot, _ := s.producers.probe(hashes.getProducerHash(), hashes.getProducerHash())
	return makeHint(topicSlot, producerSlot)
}

// findWithHint is find for a name that is not empty, and therefore matches no free record.
func (t *topicTable) findWithHint(name []byte, hintedSlot int) (slot int, record *topicRecord) {
	if record = t.peek(hintedSlot); record != nil && string(t.getName(hintedSlot, record)) == string(name) {
		return hintedSlot, record
	}
	return t.find(name)
}

func (t *producerTable) findWithHint(key producerKey, hintedSlot int) *producerRecord {
	if record := t.peek(hintedSlot); record != nil && record.key == key && key != (producerKey{}) {
		return record
	}
	return t.find(key, key.hash())
}
