package topic

import (
	"slices"
	"strings"
	"unique"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// While a topic has a record, its back links tell whether a reader has missed one of its messages (erased_range.go).
// After that the topic is forgotten, and one offset per filter tells the same. A shard keeps that offset for the
// filter of each stored cursor, so the gaps of a group or a checkpoint are exact for as long as it exists.

// consumerFilterBytes is the size of a consumerFilter with its entry in the list. All shards share the filter's text.
const consumerFilterBytes = 32

// consumerFilter is the wire.RecordCommand.Filter of recordCount records.
type consumerFilter struct {
	text unique.Handle[string]
	// forgottenOffset is the offset from which no forgotten topic had a match.
	forgottenOffset uint64
	recordCount     int
}

func (f *consumerFilter) getText() string { return f.text.Value() }

type consumerFilterSet struct {
	// filters is sorted by text.
	filters []*consumerFilter
	// forgottenOffset is the offset from which no forgotten topic had a message.
	forgottenOffset uint64
	// costs is derived from the records, by their owners.
	costs filter.CostAccount[string]
}

func (s *consumerFilterSet) find(pattern string) (index int, found bool) {
	return slices.BinarySearchFunc(s.filters, pattern, func(f *consumerFilter, pattern string) int { return strings.Compare(f.getText(), pattern) })
}

// prepareFilter returns the filter with the text pattern. A new one is listed only once it has a record.
func (s *consumerFilterSet) prepareFilter(pattern string) *consumerFilter {
	if index, found := s.find(pattern); found {
		return s.filters[index]
	}
	return &consumerFilter{text: unique.Make(pattern), forgottenOffset: s.forgottenOffset}
}

// countRecord counts a record that has a filter. sign is 1 for an addition and -1 for a removal.
func (s *consumerFilterSet) countRecord(record *keyedRecord, sign int) {
	f := record.filter
	if f == nil {
		return
	}
	s.costs.CountFilter(record.owner, f.getText(), sign)
	f.recordCount += sign
	switch index, found := s.find(f.getText()); {
	case !found:
		s.filters = slices.Insert(s.filters, index, f)
	case f.recordCount == 0:
		s.filters = slices.Delete(s.filters, index, index+1)
	}
}

// selectRecordFilter returns the filter of the record that command writes in place of previous, which may be nil.
func (s *Shard) selectRecordFilter(previous *keyedRecord, command *wire.RecordCommand) (f *consumerFilter, forgottenRedeliveryOffset uint64) {
	switch {
	case previous != nil && previous.filter != nil:
		return previous.filter, previous.forgottenRedeliveryOffset
	case len(command.Filter) == 0 || filter.Validate(string(command.Filter)) != nil:
		return nil, 0
	case !s.records.filters.costs.CanAdd(string(command.Owner), string(command.Filter)):
		// The record works without it, with less exact gaps.
		return nil, 0
	}
	return s.records.filters.prepareFilter(string(command.Filter)), s.records.filters.forgottenOffset
}

// recordForgottenTopic precedes the deletion of a topic whose last message was at headOffset.
func (s *Shard) recordForgottenTopic(name []byte, headOffset uint64) {
	set := &s.records.filters
	raise := func(forgottenOffset *uint64) { *forgottenOffset = max(*forgottenOffset, headOffset+1) }
	raise(&set.forgottenOffset)
	s.raisePins(name, headOffset+1)
	if groupID, _ := wire.SplitRedeliveryTopic(name); groupID != nil {
		if lease := s.findLease(groupID); lease != nil {
			raise(&lease.forgottenRedeliveryOffset)
		}
	} else if len(set.filters) > 0 {
		filter.VisitSortedMatches(set.filters, (*consumerFilter).getText, name, func(f *consumerFilter) { raise(&f.forgottenOffset) })
	}
}

// mayHaveForgottenMatch reports whether a forgotten topic may have had a message for selector from offset on.
func (s *Shard) mayHaveForgottenMatch(selector Selector, offset uint64) bool {
	set := &s.records.filters
	if offset >= set.forgottenOffset {
		return false
	}
	if len(selector.GroupID) > 0 {
		redeliveryOffset := s.pins.forgottenRedeliveries.findEnd(selector.GroupID).Offset
		if lease := s.findLease(selector.GroupID); lease != nil {
			redeliveryOffset = lease.forgottenRedeliveryOffset
		}
		if offset < redeliveryOffset {
			return true
		}
	}
	query := NewFilterQuery(selector.Filter)
	index, found := set.find(string(selector.Filter))
	return offset < s.findPinnedOffset(&query, selector.getPinScope()) &&
		(!found || offset < set.filters[index].forgottenOffset)
}

// findStart answers a wire.RecordGetOrStart for a key that has no record. pattern may be empty.
func (s *Shard) findStart(key, pattern []byte) (status wire.Status, position wire.Position, value []byte) {
	start := wire.ShardCursor{Generation: s.config.Generation, Offset: s.GetStartOffset()}
	if offset, found := s.findEvictedOffset(key); found {
		start.Offset = offset
		return wire.StatusAcknowledged, start.ConvertToPosition(), nil
	}
	if !s.mayHaveEarlierMessages() && start.Offset == 0 {
		switch s.checkNoMatchIsRemoved(pattern) {
		case wire.StatusAcknowledged:
			return wire.StatusAcknowledged, start.ConvertToPosition(), nil
		case wire.StatusBusy:
			return wire.StatusBusy, wire.Position{}, nil
		default:
		}
	}
	if len(pattern) > 0 {
		start.Offset, _ = s.FindEarliestOffset(pattern)
		if receipt, _ := s.BuildGapReceipt(pattern, start.Offset); receipt != 0 {
			value = wire.AppendUint64(nil, uint64(receipt))
		}
	}
	return wire.StatusUnknown, start.ConvertToPosition(), value
}

// checkNoMatchIsRemoved returns wire.StatusUnknown if a match of pattern may be removed, and wire.StatusBusy if only a
// range that awaits backfill can tell. So it must not decide a change of the state.
func (s *Shard) checkNoMatchIsRemoved(pattern []byte) wire.Status {
	if len(pattern) == 0 {
		return wire.StatusAcknowledged
	}
	_, possible := s.summarizeRules(pattern, 0)
	if possible == wire.GapNone {
		return wire.StatusAcknowledged
	}
	// FindRemovedMatch would depend on this replica's searchProgress.
	switch reason, nextSlot, _ := s.searchTopics(Selector{Filter: pattern}, 0, 0, possible); {
	case reason == wire.GapLost && s.CountMissingBytes() > 0:
		return wire.StatusBusy
	case reason != wire.GapNone || nextSlot != wire.NoRemainingSlot:
		return wire.StatusUnknown
	}
	return wire.StatusAcknowledged
}

// consumerFilterSnapshotSection has an entry for each record with a filter.
var consumerFilterSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		set, recordCount := &s.records.filters, 0
		for _, f := range set.filters {
			recordCount += f.recordCount
		}
		return wire.AppendUint32(wire.AppendUint64(buffer, set.forgottenOffset), uint32(recordCount))
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.records.filters.forgottenOffset = r.ReadUint64()
		s.forgotten.omittedOffset = s.records.filters.forgottenOffset
		return readEntryCount(s, r)
	},
	findEntry: func(s *Shard, index int) int {
		for index < len(s.records.queue) && s.records.queue[index].filter == nil {
			index++
		}
		return findBelow(index, len(s.records.queue))
	},
	appendEntry: func(s *Shard, buffer []byte, index int) []byte {
		record := s.records.queue[index]
		buffer = wire.AppendBytes16(wire.AppendUint32(buffer, uint32(index)), record.filter.getText())
		return wire.AppendUint64(wire.AppendUint64(buffer, record.filter.forgottenOffset), record.forgottenRedeliveryOffset)
	},
	readEntry: (*Shard).readConsumerFilter,
}

func (s *Shard) readConsumerFilter(r *wire.Reader) error {
	set := &s.records
	index, pattern, forgottenOffset, redeliveryOffset := int(r.ReadUint32()), r.ReadString(), r.ReadUint64(), r.ReadUint64()
	if isTruncated(r) || index >= len(set.queue) || set.queue[index].filter != nil || filter.Validate(pattern) != nil {
		return newSnapshotError("filter %q of record %d is invalid or a duplicate", pattern, index)
	}
	record := set.queue[index]
	record.filter, record.forgottenRedeliveryOffset = set.filters.prepareFilter(pattern), redeliveryOffset
	record.filter.forgottenOffset = forgottenOffset
	set.filters.countRecord(record, 1)
	set.charge(record.owner, decodeOwner([]byte(record.owner)), usage{bytes: consumerFilterBytes})
	return nil
}
