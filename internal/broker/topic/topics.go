package topic

import (
	"encoding/binary"
	"hash/maphash"
	"math"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	inlineNameBytes    = 58
	maxHashedNameBytes = inlineNameBytes - 8
	// longNameOverheadBytes estimates the heap cost of a long name besides its bytes.
	longNameOverheadBytes = 64
)

// topicRecord fills two adjacent cache lines, which the processor fetches together.
type topicRecord struct {
	chain     retention.Chain
	expiresAt time.Duration
	tag       uint32
	// creation is the low half of the record's epoch.
	creation uint32
	// principal created the record and is charged for it.
	principal fairshare.Key
	nameBytes uint16
	// name ends with the name's hashTopic if it has at most maxHashedNameBytes.
	name [inlineNameBytes]byte
}

var _ [128]byte = [unsafe.Sizeof(topicRecord{})]byte{}

type topicTable struct {
	table[topicRecord]
	sweep sweep
	// longNames holds, by slot, the names that do not fit in their record.
	longNames     map[int][]byte
	longNameBytes int64
	prefixes      prefixIndex
}

// isValidName checks only the length. Gateways apply wire.ValidateTopic to what clients send, and use
// reserved names themselves. The prefix of a redelivery or a dead letter does not count, so that every topic can have both.
func isValidName(name []byte) bool {
	if len(name) > wire.MaxTopicBytes {
		_, name = wire.SplitRedeliveryTopic(name)
		name, _ = wire.CutDeadLetterPrefix(name)
	}
	return len(name) > 0 && len(name) <= wire.MaxTopicBytes
}

func hashName(name []byte) uint32 { return uint32(maphash.Bytes(hashSeed, name)) }

// hashTopic is equal on all replicas, unlike hashName.
func hashTopic(name []byte) uint64 { return xxhash.Sum64(name) }

// getTopicHash returns hashTopic(name). record has that name, or is nil.
func getTopicHash(name []byte, record *topicRecord) uint64 {
	if record == nil || len(name) > maxHashedNameBytes {
		return hashTopic(name)
	}
	return binary.LittleEndian.Uint64(record.name[maxHashedNameBytes:])
}

func (t *topicTable) getName(slot int, record *topicRecord) []byte {
	if record.nameBytes > inlineNameBytes {
		return t.longNames[slot]
	}
	return record.name[:record.nameBytes]
}

// find returns a nil record if the topic has none.
func (t *topicTable) find(name []byte) (slot int, record *topicRecord) {
	return t.findHashed(name, hashName(name))
}

func (t *topicTable) findHashed(name []byte, hash uint32) (slot int, record *topicRecord) {
	for position := hash; ; {
		if slot, position = t.probe(hash, position); slot == noSlot {
			return noSlot, nil
		}
		record = t.get(slot)
		if string(t.getName(slot, record)) == string(name) {
			return slot, record
		}
	}
}

func (t *topicTable) add(pool *retention.Pool, slot int, name []byte) *topicRecord {
	record := t.insert(pool, slot, hashName(name))
	record.nameBytes = uint16(len(name))
	t.prefixes.addTopic(slot, name)
	binary.LittleEndian.PutUint64(record.name[maxHashedNameBytes:], hashTopic(name))
	if copy(record.name[:], name) < len(name) {
		if t.longNames == nil {
			t.longNames = make(map[int][]byte)
		}
		t.longNames[slot] = append([]byte(nil), name...)
		t.longNameBytes += int64(len(name)) + longNameOverheadBytes
	}
	return record
}

func (t *topicTable) delete(pool *retention.Pool, slot int) {
	name := t.getName(slot, t.get(slot))
	t.prefixes.removeTopic(slot, name)
	t.remove(pool, slot, hashName(name))
	if len(name) > inlineNameBytes {
		t.longNameBytes -= int64(len(name)) + longNameOverheadBytes
		delete(t.longNames, slot)
		if len(t.longNames) == 0 {
			t.longNames = nil
		}
	}
}

func (t *topicTable) getMemoryBytes() int64 {
	return t.table.getMemoryBytes() + t.prefixes.countMemoryBytes()
}

// findOrCreateTopic returns a nil record if the shard has no slot or no epoch left. The caller sets
// the record's expiry.
func (s *Shard) findOrCreateTopic(name []byte, principal fairshare.Principal) (slot int, record *topicRecord) {
	if slot, record = s.topics.find(name); record != nil || s.topics.isFull() || s.creationCount == math.MaxUint32 {
		return slot, record
	}
	// An inherited topic stays in the share of its creator, as a record does.
	if headSlot := s.earlierHeads.findTopicSlot(name); headSlot != noSlot {
		principal = fairshare.Principal{Key: s.earlierHeads.get(headSlot).principal}
	}
	s.creationCount++
	slot = s.topics.used.FindFirstClear()
	record = s.topics.add(s.config.Pool, slot, name)
	record.creation, record.principal = s.creationCount, principal.Key
	s.chargeRecord(principal, countTopicBytes(len(name)))
	s.scheduleSweep(&s.topics.sweep, s.topicLifetime, getTopicHash(name, record))
	s.moveInheritedHead(name, slot, record)
	return slot, record
}

func (s *Shard) makePosition(creation uint32, sequence uint64) wire.Position {
	return wire.Position{Epoch: wire.MakeEpoch(s.config.Generation, creation), Sequence: sequence}
}

func (s *Shard) getHead(record *topicRecord) wire.Position {
	return s.makePosition(record.creation, record.chain.Sequence)
}

// Info describes a topic's record.
type Info struct {
	// Head is the position of the latest message; its sequence is 0 if there has been none.
	Head wire.Position
	// ExpiresAt is the log time until which the record lives at least.
	ExpiresAt time.Duration
	Tag       uint32
	// Slot names the record until it is removed, or a snapshot is installed.
	Slot int
}

// Lookup returns the record of a topic, or false if it has none.
func (s *Shard) Lookup(name []byte) (Info, bool) {
	slot, record := s.topics.find(name)
	if record == nil {
		return Info{}, false
	}
	return s.makeInfo(slot, record), true
}

// LookupSlot returns the record that has an Info.Slot.
func (s *Shard) LookupSlot(slot int) (name []byte, info Info) {
	record := s.topics.get(slot)
	return s.topics.getName(slot, record), s.makeInfo(slot, record)
}

func (s *Shard) makeInfo(slot int, record *topicRecord) Info {
	return Info{Head: s.getHead(record), ExpiresAt: record.expiresAt, Tag: record.tag, Slot: slot}
}

// SetTag stores a replica-local value in the record that has an Info.Slot. It does nothing if there is no record.
func (s *Shard) SetTag(slot int, tag uint32) {
	if s.topics.used.Contains(slot) {
		s.topics.get(slot).tag = tag
	}
}
