package topic

import (
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// Below wire.Version6, a filter's pin has its text and the offsets of its matches, and each publish updates it. The
// entry that upgrades a shard converts its pins (pins.go). An overflowPin lasts until its end, but is not extended.
const (
	// maxPinVisitCount bounds the topics that a new filter pin visits.
	maxPinVisitCount = 16_384
	// maxFilterPinBytes limits a shard's filter pins. Each is charged filterPinBytes besides its text.
	maxFilterPinBytes = 1 << 20
	filterPinBytes    = 768
)

var filterPinLimit = usage{maxFilterPinBytes / filterPinBytes, maxFilterPinBytes}

// filterPin records where a filter's matches are in the stream.
type filterPin struct {
	filter string
	// owner is the wire.PinCommand.Owner that created the pin.
	owner     string
	expiresAt time.Duration
	// firstOffset is the offset from which matchOffsets is complete.
	firstOffset uint64
	// matchOffsets is ascending. Of the matches that expire together it has the last, and of those that
	// have expired at least the last.
	matchOffsets []uint64
}

func countPinBytes(pattern string) int64 {
	return int64(filterPinBytes + 2*len(pattern))
}

type filterPinSet struct {
	// pins is sorted by filter.
	pins []*filterPin
	trie filter.Trie[*filterPin]
	// costs is derived from the pins, by their owners.
	costs filter.CostAccount[string]
	// deadline is never later than the earliest expiresAt.
	deadline time.Duration
	// matches is scratch space.
	matches []*filterPin
	usageAccount
}

// chargePin charges for a pin if sign is 1, and releases it if sign is -1.
func (s *filterPinSet) chargePin(pin *filterPin, sign int64) {
	s.costs.CountFilter(pin.owner, pin.filter, int(sign))
	s.charge(pin.owner, decodeOwner([]byte(pin.owner)), usage{sign, sign * countPinBytes(pin.filter)})
}

func (s *filterPinSet) find(pattern string) (index int, found bool) {
	return slices.BinarySearchFunc(s.pins, pattern, func(pin *filterPin, pattern string) int {
		return strings.Compare(pin.filter, pattern)
	})
}

func (s *filterPinSet) canAdd(pattern string) bool {
	return s.isWithinLimit(usage{1, countPinBytes(pattern)}, filterPinLimit)
}

func (s *filterPinSet) add(index int, pin *filterPin) {
	s.pins = slices.Insert(s.pins, index, pin)
	s.trie.Add(pin.filter, pin)
	s.chargePin(pin, 1)
	s.deadline = min(s.deadline, pin.expiresAt)
}

func (s *filterPinSet) expire(now time.Duration) {
	if now < s.deadline {
		return
	}
	s.deadline, s.matches = stream.Never, nil
	s.pins = slices.DeleteFunc(s.pins, func(pin *filterPin) bool {
		if pin.expiresAt > now {
			s.deadline = min(s.deadline, pin.expiresAt)
			return false
		}
		s.trie.Remove(pin.filter, pin)
		s.chargePin(pin, -1)
		return true
	})
}

// applyVersion5Pin takes a filter with a wildcard. A gateway can send one until it learns of the finalization.
func (s *Shard) applyVersion5Pin(command wire.PinCommand) wire.Status {
	pattern := string(command.Filter)
	switch {
	case s.version < wire.Version6:
		return s.addVersion5Pin(pattern, string(command.Owner), s.computeCoarseExpiry(command.Lifetime))
	case filter.Validate(pattern) != nil:
		return wire.StatusInvalid
	}
	s.pinFilter(convertPinCommand(command), int(filterPinLimit.count))
	return wire.StatusAcknowledged
}

func convertPinCommand(command wire.PinCommand) wire.FilterPin {
	key, principal := filter.ComputePinKey(command.Filter), decodeOwner(command.Owner)
	return wire.FilterPin{Key: uint64(key), Lifetime: command.Lifetime, Principal: principal.Append(nil)}
}

// convertVersion5Pins is part of the upgrade to wire.Version6. Every cursor that had an exact gap keeps it.
func (s *Shard) convertVersion5Pins() {
	forgottenOffset := s.records.filters.forgottenOffset
	s.convertVersion5Redeliveries()
	for _, old := range s.filterPins.pins {
		offset := old.firstOffset
		if expiredCount, _ := slices.BinarySearch(old.matchOffsets, s.GetStartOffset()); expiredCount > 0 {
			offset = max(offset, old.matchOffsets[expiredCount-1]+1)
		}
		command := wire.PinCommand{Filter: []byte(old.filter), Owner: []byte(old.owner), Lifetime: old.expiresAt - s.now}
		request := convertPinCommand(command)
		// Deep filters can share a key, whose pin then stands for topics that neither has tracked.
		isExact := filter.HasExactPinKey(command.Filter) && s.pins.find(filter.PinKey(request.Key)) == nil
		s.pinFilter(request, maxPinCount)
		if isExact {
			s.pins.find(filter.PinKey(request.Key)).forgottenOffsets = makePinOffsets(min(offset, forgottenOffset))
		}
	}
	s.releaseVersion5Pins()
}

// convertVersion5Redeliveries lists the groups whose cursors may precede a forgotten redelivery. It starts anew, since
// the snapshots of version 5 have that knowledge only in the leases. A group without a lease gets a notice anyway.
func (s *Shard) convertVersion5Redeliveries() {
	s.pins.forgottenRedeliveries = redeliveryEnds{}
	for _, record := range s.records.queue {
		groupID, isLease := strings.CutPrefix(record.key, wire.GroupLeasePrefix)
		if !isLease || record.expiresAt <= s.now {
			continue
		}
		offset := s.records.filters.forgottenOffset
		if record.filter != nil {
			offset = record.forgottenRedeliveryOffset
		}
		if end := s.extendEnd(wire.ShardCursor{}, offset); wire.DecodeLeaseUsage(record.value).Cursor.Compare(end) < 0 {
			s.pins.forgottenRedeliveries.raiseEnd([]byte(groupID), end)
		}
	}
}

func (s *Shard) releaseVersion5Pins() {
	for _, pin := range s.filterPins.pins {
		s.filterPins.chargePin(pin, -1)
	}
	s.filterPins = filterPinSet{deadline: stream.Never, usageAccount: usageAccount{ledger: s.config.Ledger}}
}

// EstimatePinVisits returns the number of topics that a record command would visit to create a filter's pin.
func (s *Shard) EstimatePinVisits(command []byte) int {
	var record wire.RecordCommand
	if s.version >= wire.Version6 || record.Decode(command) != nil || record.Operation != wire.RecordPin {
		return 0
	}
	isNew := s.estimateRecordBytes(&record) > 0 && s.filterPins.canAdd(string(record.Key))
	if !isNew || s.CountTopics() > maxPinVisitCount {
		return 0
	}
	return s.CountTopics()
}

func (s *Shard) addVersion5Pin(pattern, owner string, expiresAt time.Duration) wire.Status {
	set := &s.filterPins
	switch index, found := set.find(pattern); {
	case found:
		set.pins[index].expiresAt = max(set.pins[index].expiresAt, expiresAt)
	case filter.Validate(pattern) != nil:
		return wire.StatusInvalid
	case !set.canAdd(pattern):
		s.extendOverflowPin(expiresAt)
		return wire.StatusMemoryLimit
	case !set.isWithinShare(owner, usage{1, countPinBytes(pattern)}, filterPinLimit):
		s.extendOverflowPin(expiresAt)
		return wire.StatusSubjectQuota
	case !set.costs.CanAdd(owner, pattern):
		s.extendOverflowPin(expiresAt)
		return wire.StatusSubjectQuota
	default:
		firstOffset := s.findOffsetAfterMatches([]byte(pattern))
		set.add(index, &filterPin{filter: pattern, owner: owner, expiresAt: expiresAt, firstOffset: firstOffset})
		s.updateDeadline()
	}
	return wire.StatusAcknowledged
}

// findOffsetAfterMatches returns an offset from which no message matches pattern. A subscriber's cursor
// lags behind EndOffset, so a pin that began there would not cover it.
func (s *Shard) findOffsetAfterMatches(pattern []byte) uint64 {
	if s.CountTopics() > maxPinVisitCount {
		return s.GetEndOffset()
	}
	offset := s.GetStartOffset()
	for slot := s.topics.used.FindNext(0); slot >= 0; slot = s.topics.used.FindNext(slot + 1) {
		record := s.topics.get(slot)
		isLater := record.chain.Sequence > 0 && record.chain.GetHeadOffset() >= offset
		if isLater && filter.Match(pattern, s.topics.getName(slot, record)) {
			offset = record.chain.GetHeadOffset() + 1
		}
	}
	return offset
}

// recordPinMatches follows the append of a message of the topic name at offset.
func (s *Shard) recordPinMatches(name []byte, offset uint64) {
	if groupID, _ := wire.SplitRedeliveryTopic(name); groupID != nil {
		return
	}
	set := &s.filterPins
	set.matches = set.trie.AppendMatches(set.matches[:0], name)
	for _, pin := range set.matches {
		if last := len(pin.matchOffsets) - 1; last >= 0 && pin.matchOffsets[last] >= s.store.GetNewestMarkOffset() {
			pin.matchOffsets[last] = offset
			continue
		}
		expiredCount, _ := slices.BinarySearch(pin.matchOffsets, s.GetStartOffset())
		pin.matchOffsets = append(slices.Delete(pin.matchOffsets, 0, max(expiredCount-1, 0)), offset)
	}
}

// MayHaveExpiredMatch reports whether a message that matches pattern, from offset on, may have expired, as far as
// the pins tell. It ignores redeliveries.
func (s *Shard) MayHaveExpiredMatch(pattern []byte, offset uint64) bool {
	index, found := s.filterPins.find(string(pattern))
	if !found || offset < s.filterPins.pins[index].firstOffset {
		return offset < s.GetStartOffset()
	}
	return slices.ContainsFunc(s.filterPins.pins[index].matchOffsets, func(matchOffset uint64) bool {
		return offset <= matchOffset && matchOffset < s.GetStartOffset()
	})
}

var filterPinSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint32(buffer, uint32(len(s.filterPins.pins)))
	},
	findEntry:  func(s *Shard, index int) int { return findBelow(index, len(s.filterPins.pins)) },
	readHeader: readEntryCount, appendEntry: (*Shard).appendFilterPin, readEntry: (*Shard).readFilterPin,
}

func (s *Shard) appendFilterPin(buffer []byte, index int) []byte {
	pin := s.filterPins.pins[index]
	buffer = wire.AppendBytes16(wire.AppendBytes16(buffer, pin.filter), pin.owner)
	buffer = wire.AppendUint64(appendTime(buffer, pin.expiresAt), pin.firstOffset)
	buffer = wire.AppendUint16(buffer, uint16(len(pin.matchOffsets)))
	for _, offset := range pin.matchOffsets {
		buffer = wire.AppendUint64(buffer, offset)
	}
	return buffer
}

func (s *Shard) readFilterPin(r *wire.Reader) error {
	pin := &filterPin{filter: r.ReadString(), owner: r.ReadString(), expiresAt: readTime(r), firstOffset: r.ReadUint64()}
	for range r.ReadUint16() {
		pin.matchOffsets = append(pin.matchOffsets, r.ReadUint64())
	}
	index, isDuplicate := s.filterPins.find(pin.filter)
	if isTruncated(r) || isDuplicate || filter.Validate(pin.filter) != nil || !s.filterPins.canAdd(pin.filter) {
		return newSnapshotError("pin of filter %q is a duplicate, invalid or above the limit", pin.filter)
	}
	s.filterPins.add(index, pin)
	return nil
}
