package topic

import (
	"hash/maphash"
	"math"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/wire"
)

// The archive of a stopped generation keeps its topic records, so a second record for each could overfill the broker.
// From wire.Version7 on, the next generation instead keeps an inheritedHead until the topic is used again.
//
// Invariant: an inheritedHead stands for a record without messages, with the same expiry and the same entry in
// restartHistory.topicHeads. A command that needs the record replaces the one by the other, so no topic has both.

// inheritedHeadBytes is the charge for an inheritedHead: the record and its part of a half-full hash index.
const inheritedHeadBytes = int64(unsafe.Sizeof(inheritedHead{}) + 2*unsafe.Sizeof(bucket{}))

// earlierHead is the position of a topic's last message in the ended generations, with forgottenRemovalFlag.
type earlierHead wire.Position

// forgottenRemovalFlag marks the sequence of a removal whose tombstone is gone (removal_heads.go).
const forgottenRemovalFlag = 1 << 63

func (h earlierHead) getPosition() wire.Position {
	return wire.Position{Epoch: h.Epoch, Sequence: h.Sequence &^ forgottenRemovalFlag}
}

func (h earlierHead) isForgottenRemoval() bool { return h.Sequence&forgottenRemovalFlag != 0 }

func (h earlierHead) markForgottenRemoval() earlierHead {
	return earlierHead{Epoch: h.Epoch, Sequence: h.Sequence | forgottenRemovalFlag}
}

type inheritedHead struct {
	// nameHash is the hashMarkedKey of the topic's name, so that no client can choose a name that takes another's head.
	nameHash uint64
	position earlierHead
	// expirySeconds is a log time, rounded up.
	expirySeconds uint32
	principal     fairshare.Key
}

func convertToExpirySeconds(expiresAt time.Duration) uint32 {
	return uint32(min(max(expiresAt+time.Second-1, 0)/time.Second, math.MaxUint32))
}

func (h *inheritedHead) getExpiry() time.Duration {
	return time.Duration(h.expirySeconds) * time.Second
}

type inheritedHeadTable struct {
	table[inheritedHead]
	sweep sweep
}

func computeBucketHash(nameHash uint64) uint32 { return uint32(maphash.Comparable(hashSeed, nameHash)) }

// findSlot returns noSlot if no head has nameHash.
func (t *inheritedHeadTable) findSlot(nameHash uint64) int {
	hash := computeBucketHash(nameHash)
	slot, position := t.probe(hash, hash)
	for slot != noSlot && t.get(slot).nameHash != nameHash {
		slot, position = t.probe(hash, position)
	}
	return slot
}

// findTopicSlot returns noSlot if the topic has no head.
func (t *inheritedHeadTable) findTopicSlot(name []byte) int {
	if t.used.Count() == 0 {
		return noSlot
	}
	return t.findSlot(hashMarkedKey(name))
}

// findEarlierHead returns the position of a topic's last message in the ended generations. Its sequence is 0 if the
// topic had a record and no message.
func (s *Shard) findEarlierHead(name []byte) (head earlierHead, isKnown bool) {
	if slot, record := s.topics.find(name); record != nil {
		head, isKnown = s.restarts.topicHeads[slot]
		return head, isKnown
	}
	if slot := s.earlierHeads.findTopicSlot(name); slot != noSlot {
		return s.earlierHeads.get(slot).position, true
	}
	return head, false
}

// setEarlierHead takes a topic for which findEarlierHead knows one.
func (s *Shard) setEarlierHead(name []byte, head earlierHead) {
	if slot, record := s.topics.find(name); record != nil {
		s.restarts.topicHeads[slot] = head
	} else {
		s.earlierHeads.get(s.earlierHeads.findTopicSlot(name)).position = head
	}
}

// inheritHead keeps the later position and the later expiry if the hash has a head already.
func (s *Shard) inheritHead(added inheritedHead) {
	heads := &s.earlierHeads
	if slot := heads.findSlot(added.nameHash); slot != noSlot {
		stored := heads.get(slot)
		stored.expirySeconds = max(stored.expirySeconds, added.expirySeconds)
		if stored.position.getPosition().Before(added.position.getPosition()) {
			stored.position = added.position
		}
	} else if !heads.isFull() {
		s.addInheritedHead(heads.used.FindFirstClear(), added)
		s.scheduleSweep(&heads.sweep, s.topicLifetime, added.nameHash)
	} else {
		s.recordForgottenHead(&added)
	}
}

func (s *Shard) chargeHead(principal fairshare.Key, byteCount int64) {
	s.chargeRecord(fairshare.Principal{Key: principal}, byteCount)
	s.config.Ledger.HeadBytes += byteCount
}

func (s *Shard) countHeadBytes() int64 {
	return int64(s.earlierHeads.used.Count()) * inheritedHeadBytes
}

func (s *Shard) addInheritedHead(slot int, head inheritedHead) {
	*s.earlierHeads.insert(s.config.Pool, slot, computeBucketHash(head.nameHash)) = head
	s.chargeHead(head.principal, inheritedHeadBytes)
}

func (s *Shard) removeInheritedHead(slot int) {
	head := s.earlierHeads.get(slot)
	s.chargeHead(head.principal, -inheritedHeadBytes)
	s.earlierHeads.remove(s.config.Pool, slot, computeBucketHash(head.nameHash))
}

func (s *Shard) clearInheritedHeads() {
	heads := &s.earlierHeads
	for slot := heads.used.FindNext(0); slot >= 0; slot = heads.used.FindNext(slot + 1) {
		s.chargeHead(heads.get(slot).principal, -inheritedHeadBytes)
	}
	heads.release(s.config.Pool)
}

func (s *Shard) expireInheritedHeads() {
	heads := &s.earlierHeads
	getExpiry := func(slot int) time.Duration { return heads.get(slot).getExpiry() + s.getArchiveDelay() }
	s.sweepTable(&heads.sweep, &heads.used, s.topicLifetime, getExpiry, func(slot int) {
		s.recordForgottenHead(heads.get(slot))
		s.removeInheritedHead(slot)
	})
}

// moveInheritedHead follows the creation of a topic's record in slot.
func (s *Shard) moveInheritedHead(name []byte, slot int, record *topicRecord) {
	if headSlot := s.earlierHeads.findTopicSlot(name); headSlot != noSlot {
		head := s.earlierHeads.get(headSlot)
		record.expiresAt, s.restarts.topicHeads[slot] = max(record.expiresAt, head.getExpiry()), head.position
		s.removeInheritedHead(headSlot)
	}
}

// moveHeadsOfTouchedTopics ends an inheritance, during which a subscriber's touch can precede the topic's entry.
func (s *Shard) moveHeadsOfTouchedTopics() {
	for slot := s.topics.used.FindNext(0); slot >= 0; slot = s.topics.used.FindNext(slot + 1) {
		record := s.topics.get(slot)
		s.moveInheritedHead(s.topics.getName(slot, record), slot, record)
	}
}

// restoreInheritedTopic creates the record of a topic that has an inheritedHead.
func (s *Shard) restoreInheritedTopic(name []byte) {
	if s.earlierHeads.findTopicSlot(name) != noSlot {
		s.findOrCreateTopic(name, fairshare.Principal{})
	}
}

func (s *Shard) sampleInheritedHead(slot int) UsageSample {
	if !s.earlierHeads.used.Contains(slot) {
		return UsageSample{}
	}
	principal := s.config.Ledger.FindPrincipal(s.earlierHeads.get(slot).principal)
	return UsageSample{UsageRecords, principal, nil, inheritedHeadBytes}
}

// append appends the head with its expiry relative to now.
func (h *inheritedHead) append(buffer []byte, now time.Duration) []byte {
	buffer = wire.AppendPosition(wire.AppendUint64(buffer, h.nameHash), wire.Position(h.position))
	return appendPrincipal(appendTime(buffer, h.getExpiry()-now), h.principal)
}

func readInheritedHead(r *wire.Reader, now time.Duration) inheritedHead {
	nameHash, position := r.ReadUint64(), earlierHead(r.ReadPosition())
	return inheritedHead{nameHash, position, convertToExpirySeconds(now + readTime(r)), readPrincipal(r)}
}

var inheritedHeadSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint32(s.earlierHeads.sweep.append(buffer), uint32(s.earlierHeads.used.Count()))
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.earlierHeads.sweep = readSweep(r)
		return readEntryCount(s, r)
	},
	findEntry: func(s *Shard, index int) int { return s.earlierHeads.used.FindNext(index) },
	appendEntry: func(s *Shard, buffer []byte, slot int) []byte {
		return s.earlierHeads.get(slot).append(wire.AppendUint32(buffer, uint32(slot)), 0)
	},
	readEntry: func(s *Shard, r *wire.Reader) error {
		heads, slot, head := &s.earlierHeads, int(r.ReadUint32()), readInheritedHead(r, 0)
		isDuplicate := heads.used.Contains(slot) || heads.findSlot(head.nameHash) != noSlot
		if isTruncated(r) || !s.followsRestart() || slot >= maxSlotCount || isDuplicate {
			return newSnapshotError("inherited head with slot=%d is a duplicate, out of range or without a restart", slot)
		}
		s.addInheritedHead(slot, head)
		return nil
	},
}
