package topic

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A pin keeps just enough of a topic's or a filter's history beyond the retention window to tell a
// returning subscriber whether it missed a message. Without one, the answer is always "maybe": a gap.
//
// A topic's pin extends the life of its record. A filter's pin has an offset, which rises when the shard forgets a
// matching topic. Until then that topic's record has the answer (erased_range.go), so a publish never touches a pin.
// A second offset ignores the topics that a rule makes latest-only, since an MQTT session may miss those.
//
// Sessions with the same filter share a pin, so none can release it. Instead, a shard at its limit replaces an old
// pin, preferably of a principal that has many.
const (
	// maxPinnedTopicCount is the size of the topic table from which a shard accepts no more topic pins.
	maxPinnedTopicCount = 65_536
	// maxPinCount limits a shard's filter pins, whatever limit a command has.
	maxPinCount = 65_536
	// PinBytes is the charge for a filter's pin: its record and its part of a half-full hash index.
	PinBytes = int64(unsafe.Sizeof(pinRecord{}) + 2*unsafe.Sizeof(bucket{}))
	// evictionSampleCount is the number of pins among which a shard selects one to replace.
	evictionSampleCount = 16
	ownerBucketCount    = 256
)

// pinScope selects the matching topics that an offset of a pin accounts for.
type pinScope int

const (
	allTopics pinScope = iota
	// ordinaryTopics omits those that were latest-only by a rule when the shard forgot them, or stopped.
	ordinaryTopics
	pinScopeCount
)

// pinOffsets is indexed by pinScope.
type pinOffsets [pinScopeCount]uint64

func makePinOffsets(offset uint64) pinOffsets { return pinOffsets{offset, offset} }

// countScopes returns the number of the scopes, from allTopics on, that include the topic name.
func (s *Shard) countScopes(name []byte) pinScope {
	if s.removals.isLatestOnly(name) {
		return ordinaryTopics
	}
	return pinScopeCount
}

type pinRecord struct {
	key filter.PinKey
	// forgottenOffsets has the offsets from which no forgotten topic had a match.
	forgottenOffsets pinOffsets
	expiresAt        time.Duration
	// principal created the pin and is charged for it.
	principal fairshare.Key
}

type shapeCount struct {
	shape    filter.PinShape
	pinCount int32
}

type pinTable struct {
	table[pinRecord]
	sweep sweep
	// forgottenRedeliveries accounts for the forgotten topics, all of which are of this generation.
	forgottenRedeliveries redeliveryEnds
	// shapes and ownedCounts are derived from the pins. The latter counts them by a hash of the principal.
	shapes      []shapeCount
	ownedCounts []uint32
}

// hashPinKey mixes in the seed, since a client can choose the hash in a key.
func hashPinKey(key filter.PinKey) uint32 { return uint32(maphash.Comparable(hashSeed, key)) }

// find returns nil if there is no pin with key.
func (t *pinTable) find(key filter.PinKey) *pinRecord { return t.findHashed(key, hashPinKey(key)) }

func (t *pinTable) findHashed(key filter.PinKey, hash uint32) *pinRecord {
	if slot := t.findHashedSlot(key, hash); slot != noSlot {
		return t.get(slot)
	}
	return nil
}

// findSlot returns noSlot if there is no pin with key.
func (t *pinTable) findSlot(key filter.PinKey) int { return t.findHashedSlot(key, hashPinKey(key)) }

func (t *pinTable) findHashedSlot(key filter.PinKey, hash uint32) int {
	slot, position := t.probe(hash, hash)
	for slot != noSlot && t.get(slot).key != key {
		slot, position = t.probe(hash, position)
	}
	return slot
}

// iterateMatches yields the slots of the pins whose filters may match a topic that is no redelivery.
func (t *pinTable) iterateMatches(name []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		if len(t.shapes) == 0 || filter.IsReserved(name) {
			return
		}
		levels := filter.HashLevels(name)
		for _, counted := range t.shapes {
			if key, found := levels.FindPinKey(counted.shape); found {
				if slot := t.findSlot(key); slot != noSlot && !yield(slot) {
					return
				}
			}
		}
	}
}

// countPin follows the addition of a pin if sign is 1, and precedes its removal if sign is -1.
func (t *pinTable) countPin(pin *pinRecord, sign int32) {
	shape := pin.key.GetShape()
	index := slices.IndexFunc(t.shapes, func(counted shapeCount) bool { return counted.shape == shape })
	if index < 0 {
		index, t.shapes = len(t.shapes), append(t.shapes, shapeCount{shape: shape})
	}
	if t.ownedCounts == nil {
		t.ownedCounts = make([]uint32, ownerBucketCount)
	}
	t.ownedCounts[pin.principal%ownerBucketCount] += uint32(sign)
	if t.shapes[index].pinCount += sign; t.shapes[index].pinCount == 0 {
		t.shapes = slices.Delete(t.shapes, index, index+1)
	}
	if len(t.shapes) == 0 {
		t.shapes, t.ownedCounts = nil, nil
	}
}

// weighOwner returns the logarithm of a principal's number of pins, so that similar principals compare equal.
func (t *pinTable) weighOwner(principal fairshare.Key) int {
	return bits.Len32(t.ownedCounts[principal%ownerBucketCount])
}

// selectEvictedSlot returns the pin that added replaces, or noSlot if the sample has only those of lighter principals.
func (t *pinTable) selectEvictedSlot(added *pinRecord) int {
	if t.used.Count() == 0 {
		return noSlot
	}
	selected, selectedWeight := noSlot, t.weighOwner(added.principal)
	for index := range uint64(evictionSampleCount) {
		// The key is a source of randomness that all replicas share.
		slot := t.used.FindNext(int(rendezvous.MixBits(uint64(added.key)+index) % uint64(t.used.Limit())))
		if slot < 0 {
			slot = t.used.FindNext(0)
		}
		pin := t.get(slot)
		weight, isOlder := t.weighOwner(pin.principal), selected == noSlot || pin.expiresAt < t.get(selected).expiresAt
		if weight > selectedWeight || (weight == selectedWeight && isOlder) {
			selected, selectedWeight = slot, weight
		}
	}
	return selected
}

func (t *pinTable) getMemoryBytes() int64 {
	return t.table.getMemoryBytes() + 4*int64(len(t.ownedCounts))
}

func (s *Shard) applyPin(command wire.PinCommand) wire.Status {
	if filter.HasWildcard(string(command.Filter)) {
		return s.applyVersion5Pin(command)
	}
	s.restoreInheritedTopic(command.Filter)
	// A record that was created now would have a new epoch, and so prove nothing about an earlier cursor.
	_, record := s.topics.find(command.Filter)
	switch {
	case record == nil:
		return wire.StatusConflict
	case s.CountTopics() > maxPinnedTopicCount && record.expiresAt <= s.now+s.topicLifetime:
		return wire.StatusMemoryLimit
	}
	record.expiresAt = max(record.expiresAt, s.now+command.Lifetime)
	return wire.StatusAcknowledged
}

func (s *Shard) applyPinFilters(command wire.PinFiltersCommand) wire.Status {
	limitCount := min(command.GetLimit(), maxPinCount)
	for pin := range command.All() {
		s.pinFilter(pin, limitCount)
	}
	return wire.StatusAcknowledged
}

// pinFilter renews a pin, or adds it. Above limitCount pins it replaces another, or is dropped.
func (s *Shard) pinFilter(request wire.FilterPin, limitCount int) {
	key, expiresAt := filter.PinKey(request.Key), s.now+request.Lifetime
	if pin := s.pins.find(key); pin != nil {
		pin.expiresAt = max(pin.expiresAt, expiresAt)
		return
	}
	principal := fairshare.DecodePrincipal(request.Principal)
	added := pinRecord{key, makePinOffsets(s.records.filters.forgottenOffset), expiresAt, principal.Key}
	if s.pins.used.Count() >= limitCount {
		evicted := s.pins.selectEvictedSlot(&added)
		if evicted == noSlot {
			return
		}
		s.removePin(evicted)
	}
	s.addPin(s.pins.used.FindFirstClear(), added, principal)
	s.scheduleSweep(&s.pins.sweep, s.topicLifetime, request.Key^s.history.value)
}

func (s *Shard) addPin(slot int, pin pinRecord, principal fairshare.Principal) {
	*s.pins.insert(s.config.Pool, slot, hashPinKey(pin.key)) = pin
	s.pins.countPin(&pin, 1)
	s.chargeRecord(principal, PinBytes)
}

func (s *Shard) removePin(slot int) {
	pin := s.pins.get(slot)
	s.chargeRecord(fairshare.Principal{Key: pin.principal}, -PinBytes)
	s.pins.countPin(pin, -1)
	delete(s.restarts.pinEnds, slot)
	s.pins.remove(s.config.Pool, slot, hashPinKey(pin.key))
}

func (s *Shard) expirePins() {
	getExpiry := func(slot int) time.Duration { return s.pins.get(slot).expiresAt }
	s.sweepTable(&s.pins.sweep, &s.pins.used, s.topicLifetime, getExpiry, s.removePin)
}

func (s *Shard) getPinDeadline() time.Duration {
	return s.pins.sweep.deadline
}

// releasePins precedes the release of the whole state.
func (s *Shard) releasePins() {
	for slot := s.pins.used.FindNext(0); slot >= 0; slot = s.pins.used.FindNext(slot + 1) {
		s.chargeRecord(fairshare.Principal{Key: s.pins.get(slot).principal}, -PinBytes)
	}
	s.pins.release(s.config.Pool)
}

// raisePins precedes the deletion of a topic that has no message from endOffset on.
func (s *Shard) raisePins(name []byte, endOffset uint64) {
	if groupID, _ := wire.SplitRedeliveryTopic(name); groupID != nil {
		s.pins.forgottenRedeliveries.raiseEnd(groupID, s.extendEnd(wire.ShardCursor{}, endOffset))
		return
	}
	if len(s.pins.shapes) > 0 {
		s.raisePinScopes(name, endOffset, s.countScopes(name))
	}
}

// raisePinScopes raises the first scopeCount offsets of the pins that may match the topic name.
func (s *Shard) raisePinScopes(name []byte, endOffset uint64, scopeCount pinScope) {
	for slot := range s.pins.iterateMatches(name) {
		offsets := &s.pins.get(slot).forgottenOffsets
		for scope := range scopeCount {
			offsets[scope] = max(offsets[scope], endOffset)
		}
	}
}

// findPinnedOffset returns an offset from which no forgotten topic had a match of query, apart from redeliveries.
func (s *Shard) findPinnedOffset(query *FilterQuery, scope pinScope) uint64 {
	offset := s.records.filters.forgottenOffset
	if offset == 0 {
		return 0
	}
	if pin := s.pins.findHashed(query.pinKey, query.pinHash); pin != nil {
		return pin.forgottenOffsets[scope]
	}
	return offset
}

func (s *Shard) samplePin(slot int) UsageSample {
	if !s.pins.used.Contains(slot) {
		return UsageSample{}
	}
	return UsageSample{UsageRecords, s.config.Ledger.FindPrincipal(s.pins.get(slot).principal), nil, PinBytes}
}

var pinSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		buffer = s.pins.forgottenRedeliveries.append(s.pins.sweep.append(buffer))
		return wire.AppendUint32(buffer, uint32(s.pins.used.Count()))
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.pins.sweep, s.pins.forgottenRedeliveries = readSweep(r), readRedeliveryEnds(r)
		pinCount := r.ReadUint32()
		// A broker can have millions, whose indexes would otherwise be rebuilt at each doubling.
		if pinCount > minBucketCount && pinCount <= maxPinCount {
			s.pins.resizeIndex(1 << bits.Len32(2*pinCount-1))
		}
		return uint64(pinCount), nil
	},
	findEntry: func(s *Shard, index int) int { return s.pins.used.FindNext(index) },
	appendEntry: func(s *Shard, buffer []byte, slot int) []byte {
		pin := s.pins.get(slot)
		buffer = wire.AppendUint64(wire.AppendUint32(buffer, uint32(slot)), uint64(pin.key))
		for _, offset := range pin.forgottenOffsets {
			buffer = wire.AppendUint64(buffer, offset)
		}
		return appendPrincipal(appendTime(buffer, pin.expiresAt), pin.principal)
	},
	readEntry: func(s *Shard, r *wire.Reader) error {
		slot, key := int(r.ReadUint32()), filter.PinKey(r.ReadUint64())
		pin := pinRecord{key, pinOffsets{r.ReadUint64(), r.ReadUint64()}, readTime(r), readPrincipal(r)}
		if isTruncated(r) || slot >= maxPinCount || s.pins.used.Contains(slot) || s.pins.find(pin.key) != nil {
			return newSnapshotError("pin %#x with slot=%d is a duplicate or out of range", pin.key, slot)
		}
		s.addPin(slot, pin, fairshare.Principal{Key: pin.principal})
		return nil
	},
}
