package topic

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// wire.CommandStop ends a generation: no later entry has an effect, so a stopped state has every acknowledged write.
// A generation that inherits from it follows a restart instead of a loss, and marks nothing as possibly stale.
//
// It also inherits where each topic and each pinned filter had its last message. So it can tell a reader that it has
// missed nothing (wire.GapRestart), even after the archives have expired.

const (
	// maxRestartCount limits the ended generations that a shard remembers. A cursor of an earlier one counts as lost.
	maxRestartCount = 255
	// expiryMargin covers the difference between the log time and the ages of the archives on other brokers.
	expiryMargin = 30 * time.Second
	// restartMarkBytes estimates an element of restartHistory's maps.
	restartMarkBytes = 64
)

// endedGeneration is one that was stopped age before the current one started.
type endedGeneration struct {
	end wire.ShardCursor
	age time.Duration
}

// pinEnd is indexed by pinScope.
type pinEnd [pinScopeCount]wire.ShardCursor

func readPinEnd(r *wire.Reader) pinEnd { return pinEnd{readCursor(r), readCursor(r)} }

func appendPinEnd(buffer []byte, end pinEnd) []byte {
	return appendCursor(appendCursor(buffer, end[allTopics]), end[ordinaryTopics])
}

type restartHistory struct {
	// generations are those since the last loss, oldest first. There is none unless this one follows a restart.
	generations []endedGeneration
	// lossAge is the time from that loss to the start of this generation, or stream.Never.
	lossAge time.Duration
	// topicHeads has, by slot, the position of the topic's last message in those generations.
	topicHeads map[int]earlierHead
	// pinEnds has, by slot, a cursor from which they had no match of the pin.
	pinEnds map[int]pinEnd
	// redeliveries accounts for all their topics.
	redeliveries redeliveryEnds
}

func (h *restartHistory) countMemoryBytes() int64 {
	return restartMarkBytes * int64(len(h.topicHeads)+len(h.pinEnds))
}

// findMessageEnd returns the cursor after the last message of the ended generations.
func (h *restartHistory) findMessageEnd() wire.ShardCursor {
	for _, ended := range slices.Backward(h.generations) {
		if ended.end.Offset > 0 {
			return ended.end
		}
	}
	return wire.ShardCursor{}
}

// IsStopped reports whether the shard has applied a wire.CommandStop.
func (s *Shard) IsStopped() bool { return s.isStopped }

// ForgetStop makes an archived shard count as one that may lack acknowledged writes.
func (s *Shard) ForgetStop() { s.isStopped = false }

// AwaitsRestartHistory reports whether the shard cannot tell yet what a reader of an earlier generation has missed.
func (s *Shard) AwaitsRestartHistory() bool { return s.isInheriting && s.config.StoppedGeneration != 0 }

// GetStoppedGeneration returns Config.StoppedGeneration.
func (s *Shard) GetStoppedGeneration() wire.Generation { return s.config.StoppedGeneration }

// HasMissedStop reports whether the inheritance has ended without the final state of Config.StoppedGeneration.
func (s *Shard) HasMissedStop() bool {
	return s.config.StoppedGeneration != 0 && !s.isInheriting && !s.followsRestart()
}

func (s *Shard) followsRestart() bool { return len(s.restarts.generations) > 0 }

func (s *Shard) applyStop() wire.Status {
	if s.isInheriting {
		return wire.StatusBusy
	}
	s.isStopped, s.deadline = true, stream.Never
	return wire.StatusAcknowledged
}

// getTimeSinceLoss returns the log time since a generation last started from state that may lack acknowledged writes,
// or stream.Never.
func (s *Shard) getTimeSinceLoss() time.Duration {
	switch {
	case !s.config.Recreated:
		return stream.Never
	case s.followsRestart():
		return shiftExpiry(s.restarts.lossAge, s.now)
	}
	return s.now
}

// mayHaveEarlierMessages reports whether an earlier generation may have accepted a publish.
func (s *Shard) mayHaveEarlierMessages() bool {
	return s.getTimeSinceLoss() != stream.Never || s.restarts.findMessageEnd().Generation != 0
}

// mayAllArchivesBeComplete reports whether a stop has ended each generation that may have unexpired messages.
func (s *Shard) mayAllArchivesBeComplete() bool {
	return (s.isStopped || s.followsRestart()) && s.getLossAge() >= s.config.Retention
}

// IsCoveredBy reports whether hasArchive holds for each earlier generation that may have unexpired messages, and a stop
// has ended all of those.
func (s *Shard) IsCoveredBy(hasArchive func(generation wire.Generation) bool) bool {
	isLacking := func(ended endedGeneration) bool {
		return ended.end.Offset > 0 && ended.age+s.GetArchiveClock(s.now) < s.config.Retention+expiryMargin &&
			!hasArchive(ended.end.Generation)
	}
	return !s.isInheriting && s.mayAllArchivesBeComplete() && !slices.ContainsFunc(s.restarts.generations, isLacking)
}

// explainGap returns why a reader cannot continue in an earlier generation. missedGeneration is that of the last
// message that it has missed in the ended generations, or 0.
func (s *Shard) explainGap(generation, missedGeneration wire.Generation) wire.GapReason {
	generations := s.restarts.generations
	findIndex := func(generation wire.Generation) int {
		return slices.IndexFunc(generations, func(ended endedGeneration) bool { return ended.end.Generation == generation })
	}
	// A reader that starts at the oldest stored message is not concerned by a loss before the window.
	startsAtOldest := generation == wire.FirstGeneration && s.mayAllArchivesBeComplete()
	elapsed := s.GetArchiveClock(s.now) + s.archiveAge
	switch {
	case findIndex(generation) < 0 && !startsAtOldest:
		return wire.GapLost
	case missedGeneration == 0:
		return wire.GapRestart
	case generations[max(findIndex(missedGeneration), 0)].age+elapsed >= s.config.Retention:
		return wire.GapExpired
	}
	return wire.GapLost // An archive should have the rest.
}

// ExplainTopicGap returns the reason of the gap from a position of an earlier generation to the start of this one.
func (s *Shard) ExplainTopicGap(name []byte, after wire.Position) wire.GapReason {
	earlier, isKnown := s.findEarlierHead(name)
	head, generation := earlier.getPosition(), wire.GetGeneration(after)
	startsAtOldest := generation == wire.FirstGeneration
	if head.Sequence > 0 && after.Before(head) {
		return s.explainGap(generation, wire.GetGeneration(head))
	}
	reason := s.explainGap(generation, 0)
	if reason == wire.GapRestart && (!isKnown || after.Before(head)) && !startsAtOldest {
		return wire.GapExpired // So has the record of the reader's epoch.
	}
	return reason
}

// ExplainScanGap is ExplainTopicGap for a scan.
func (s *Shard) ExplainScanGap(selector Selector, cursor wire.ShardCursor) wire.GapReason {
	// A gateway without a route starts at a generation that it has guessed from other shards, and this one may never have
	// had. The start of any generation is the end of the one before it.
	for _, ended := range slices.Backward(s.restarts.generations) {
		if cursor.Offset == 0 && ended.end.Generation < cursor.Generation {
			cursor = ended.end
			break
		}
	}
	ends := s.findMatchEnd(s.pins.findSlot(filter.ComputePinKey(selector.Filter)))
	explainScope := func(scope pinScope) wire.GapReason {
		end := ends[scope]
		switch {
		case selector.coversAllGroups:
			end = selectLater(end, s.restarts.redeliveries.getLastEnd())
		case len(selector.GroupID) > 0:
			end = selectLater(end, s.restarts.redeliveries.findEnd(selector.GroupID))
		}
		if cursor.Compare(end) >= 0 {
			end.Generation = 0
		}
		if selector.HasReadArchives && end.Generation != 0 && s.explainGap(cursor.Generation, 0) == wire.GapRestart {
			return wire.GapExpired // The messages can have expired before their generation was stopped.
		}
		return s.explainGap(cursor.Generation, end.Generation)
	}
	// A latest-only topic counts until it has expired, so that the reader gets its newest message from an archive.
	if reason := explainScope(allTopics); reason != wire.GapExpired {
		return reason
	}
	if selector.Excluded.Matches(selector.Filter) {
		return wire.GapRestart
	}
	return explainScope(selector.getPinScope())
}

// findMatchEnd returns a cursor from which the ended generations had no match of the pin in slot, which may be noSlot.
func (s *Shard) findMatchEnd(slot int) pinEnd {
	if end, found := s.restarts.pinEnds[slot]; found {
		return end
	}
	end := s.restarts.findMessageEnd()
	return pinEnd{end, end}
}

func selectLater(a, b wire.ShardCursor) wire.ShardCursor {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// extendEnd returns the cursor at offset in this generation, or earlierEnd if offset is 0.
func (s *Shard) extendEnd(earlierEnd wire.ShardCursor, offset uint64) wire.ShardCursor {
	if offset == 0 {
		return earlierEnd
	}
	return wire.ShardCursor{Generation: s.config.Generation, Offset: offset}
}

func appendCursor(buffer []byte, cursor wire.ShardCursor) []byte {
	return wire.AppendUint64(wire.AppendUint32(buffer, uint32(cursor.Generation)), cursor.Offset)
}

func readCursor(r *wire.Reader) wire.ShardCursor {
	return wire.ShardCursor{Generation: wire.Generation(r.ReadUint32()), Offset: r.ReadUint64()}
}

// appendHeader omits the maps.
func (h *restartHistory) appendHeader(buffer []byte) []byte {
	buffer = append(h.redeliveries.append(appendTime(buffer, h.lossAge)), byte(len(h.generations)))
	for _, ended := range h.generations {
		buffer = appendTime(appendCursor(buffer, ended.end), ended.age)
	}
	return buffer
}

func readRestartHeader(r *wire.Reader) restartHistory {
	h := restartHistory{lossAge: readTime(r), redeliveries: readRedeliveryEnds(r)}
	for range r.ReadUint8() {
		h.generations = append(h.generations, endedGeneration{readCursor(r), readTime(r)})
	}
	if len(h.generations) > 0 {
		h.topicHeads, h.pinEnds = map[int]earlierHead{}, map[int]pinEnd{}
	}
	return h
}

// appendInheritedRestart appends the first entry of a stopped shard's inheritance.
func (s *Shard) appendInheritedRestart(buffer []byte) []byte {
	next := restartHistory{lossAge: s.getLossAge()}
	next.redeliveries = s.restarts.redeliveries.mergeEnds(&s.pins.forgottenRedeliveries)
	for _, ended := range s.restarts.generations {
		next.generations = append(next.generations, endedGeneration{ended.end, ended.age + s.GetArchiveClock(s.now)})
	}
	own := endedGeneration{end: wire.ShardCursor{Generation: s.config.Generation, Offset: s.GetEndOffset()}}
	if next.generations = append(next.generations, own); len(next.generations) > maxRestartCount {
		next.lossAge, next.generations = next.generations[0].age, next.generations[1:]
	}
	return next.appendHeader(append(buffer, inheritedRestart))
}

// countRestartEntries returns the number of the last entries of an inheritance: the pins, the filters of the records,
// the topics, which raise the ends of the others, and the inherited heads.
func (s *Shard) countRestartEntries() int {
	if !s.isStopped {
		return 0
	}
	return s.pins.used.Limit() + len(s.records.filters.filters) + s.topics.used.Limit() + s.earlierHeads.used.Limit()
}

func (s *Shard) appendRestartEntry(buffer []byte, index int) []byte {
	filters := s.records.filters.filters
	filterIndex := index - s.pins.used.Limit()
	slot := filterIndex - len(filters)
	switch headSlot := slot - s.topics.used.Limit(); {
	case headSlot >= 0 && s.earlierHeads.used.Contains(headSlot):
		return s.earlierHeads.get(headSlot).append(append(buffer, inheritedTopicHead), s.GetArchiveClock(s.now))
	case filterIndex < 0 && s.pins.used.Contains(index):
		return s.appendInheritedPin(buffer, *s.pins.get(index))
	case filterIndex >= 0 && slot < 0:
		// An inherited record has no filter until its next write, so a pin stands in for it.
		pattern, offset := []byte(filters[filterIndex].getText()), filters[filterIndex].forgottenOffset
		if !filter.HasExactPinKey(pattern) {
			// Other filters have this key too, and offset does not cover their topics.
			offset = s.records.filters.forgottenOffset
		}
		return s.appendInheritedPin(buffer, pinRecord{
			key: filter.ComputePinKey(pattern), forgottenOffsets: makePinOffsets(offset),
			expiresAt: s.now + wire.GroupRecordLifetime,
		})
	case slot >= 0 && s.topics.used.Contains(slot):
		return s.appendInheritedTopic(buffer, slot)
	}
	return buffer
}

func (s *Shard) appendInheritedPin(buffer []byte, pin pinRecord) []byte {
	end := s.findMatchEnd(s.pins.findSlot(pin.key))
	for scope, offset := range pin.forgottenOffsets {
		end[scope] = s.extendEnd(end[scope], offset)
	}
	buffer = appendPinEnd(wire.AppendUint64(append(buffer, inheritedPin), uint64(pin.key)), end)
	return appendPrincipal(appendTime(buffer, pin.expiresAt-s.now), pin.principal)
}

func (s *Shard) appendInheritedTopic(buffer []byte, slot int) []byte {
	record := s.topics.get(slot)
	name := s.topics.getName(slot, record)
	head, endOffset, scopeCount := earlierHead(s.getHead(record)), uint64(0), s.countScopes(name)
	if earlier, found := s.restarts.topicHeads[slot]; record.chain.Sequence > 0 {
		if endOffset = record.chain.GetHeadOffset() + 1; s.endsWithForgottenRemoval(record) {
			head, scopeCount = head.markForgottenRemoval(), pinScopeCount
		}
	} else if found {
		head = earlier
	}
	// The next generation may apply this entry before it has the rules.
	buffer = append(wire.AppendBytes16(append(buffer, inheritedTopic), name), byte(scopeCount))
	buffer = appendCursor(wire.AppendPosition(buffer, wire.Position(head)), s.extendEnd(wire.ShardCursor{}, endOffset))
	return appendPrincipal(appendTime(buffer, s.getRecordExpiry(slot)-s.now), record.principal)
}

// inheritRestartEntry ignores the entries of a generation that another one has followed before this one.
func (s *Shard) inheritRestartEntry(r *wire.Reader, kind byte) (isValid bool) {
	switch kind {
	case inheritedRestart:
		history := readRestartHeader(r)
		count := len(history.generations)
		if count > 0 && history.generations[count-1].end.Generation == s.config.StoppedGeneration {
			s.restarts = history
		}
	case inheritedPin:
		key, end, lifetime, principal := filter.PinKey(r.ReadUint64()), readPinEnd(r), readTime(r), readPrincipal(r)
		if s.followsRestart() && !isTruncated(r) {
			s.inheritPin(pinRecord{key: key, expiresAt: s.now + lifetime, principal: principal}, end)
		}
	case inheritedTopicHead:
		switch head := readInheritedHead(r, s.now); {
		case isTruncated(r):
		case s.followsRestart():
			s.inheritHead(head)
		default:
			s.recordForgottenHead(&head)
		}
	default:
		name, scopeCount := r.ReadBytes16(), min(pinScope(r.ReadUint8()), pinScopeCount)
		head, end := earlierHead(r.ReadPosition()), readCursor(r)
		lifetime, principal := readTime(r), readPrincipal(r)
		switch {
		case isTruncated(r) || !isValidName(name):
		case s.followsRestart():
			s.inheritTopic(name, head, s.now+lifetime, principal)
			s.raiseMatchEnds(name, scopeCount, end)
		case s.version >= wire.Version7:
			s.recordForgottenSuccessors(name, head.getPosition())
		}
	}
	return !isTruncated(r)
}

func (s *Shard) inheritTopic(name []byte, head earlierHead, expiresAt time.Duration, principal fairshare.Key) {
	if s.version >= wire.Version7 {
		s.inheritHead(inheritedHead{hashMarkedKey(name), head, convertToExpirySeconds(expiresAt), principal})
	} else if slot, record := s.findOrCreateTopic(name, fairshare.Principal{Key: principal}); record != nil {
		record.expiresAt, s.restarts.topicHeads[slot] = max(record.expiresAt, expiresAt), head
	}
}

func (s *Shard) inheritPin(pin pinRecord, end pinEnd) {
	slot := s.pins.findSlot(pin.key)
	if slot == noSlot && s.pins.used.Count() < maxPinCount {
		slot = s.pins.used.FindFirstClear()
		s.addPin(slot, pin, fairshare.Principal{Key: pin.principal})
		s.scheduleSweep(&s.pins.sweep, s.topicLifetime, uint64(pin.key))
	}
	if slot == noSlot {
		return
	}
	s.pins.get(slot).expiresAt = max(s.pins.get(slot).expiresAt, pin.expiresAt)
	// Each of two ends is a valid bound.
	other, found := s.restarts.pinEnds[slot]
	for scope := range pinScopeCount {
		if found && other[scope].Compare(end[scope]) < 0 {
			end[scope] = other[scope]
		}
	}
	s.restarts.pinEnds[slot] = end
}

func (s *Shard) raiseMatchEnds(name []byte, scopeCount pinScope, end wire.ShardCursor) {
	h := &s.restarts
	if groupID, _ := wire.SplitRedeliveryTopic(name); groupID != nil {
		h.redeliveries.raiseEnd(groupID, end)
		return
	}
	for slot := range s.pins.iterateMatches(name) {
		if raised, found := h.pinEnds[slot]; found {
			for scope := range scopeCount {
				raised[scope] = selectLater(raised[scope], end)
			}
			h.pinEnds[slot] = raised
		}
	}
}

// restartSnapshotSection has the pins' ends as entries, and topicHeadSnapshotSection the topics' heads.
var restartSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		buffer = s.restarts.appendHeader(wire.AppendBool(buffer, s.isStopped))
		return wire.AppendUint32(buffer, uint32(len(s.restarts.pinEnds)))
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.isStopped, s.restarts = r.ReadBool(), readRestartHeader(r)
		return readEntryCount(s, r)
	},
	findEntry: func(s *Shard, index int) int { return findKey(s.restarts.pinEnds, index, s.pins.used.Limit()) },
	appendEntry: func(s *Shard, buffer []byte, slot int) []byte {
		return appendPinEnd(wire.AppendUint32(buffer, uint32(slot)), s.restarts.pinEnds[slot])
	},
	readEntry: func(s *Shard, r *wire.Reader) error {
		slot, end := int(r.ReadUint32()), readPinEnd(r)
		if isTruncated(r) || !s.followsRestart() || !s.pins.used.Contains(slot) {
			return newSnapshotError("slot %d has the end of a pin, but no pin or no restart", slot)
		}
		s.restarts.pinEnds[slot] = end
		return nil
	},
}

var topicHeadSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint32(buffer, uint32(len(s.restarts.topicHeads)))
	},
	readHeader: readEntryCount,
	findEntry:  func(s *Shard, index int) int { return findKey(s.restarts.topicHeads, index, s.topics.used.Limit()) },
	appendEntry: func(s *Shard, buffer []byte, slot int) []byte {
		return wire.AppendPosition(wire.AppendUint32(buffer, uint32(slot)), wire.Position(s.restarts.topicHeads[slot]))
	},
	readEntry: func(s *Shard, r *wire.Reader) error {
		slot, head := int(r.ReadUint32()), earlierHead(r.ReadPosition())
		if isTruncated(r) || !s.followsRestart() || !s.topics.used.Contains(slot) {
			return newSnapshotError("slot %d has the head of a topic, but no topic or no restart", slot)
		}
		s.restarts.topicHeads[slot] = head
		return nil
	},
}

// findKey returns the first key of bySlot in [slot, slotCount), or -1.
func findKey[V any](bySlot map[int]V, slot, slotCount int) int {
	for ; slot < slotCount && len(bySlot) > 0; slot++ {
		if _, found := bySlot[slot]; found {
			return slot
		}
	}
	return -1
}
