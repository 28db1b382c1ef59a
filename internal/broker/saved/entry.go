package saved

import (
	"slices"
	"time"
)

// Summary is what a Store remembers of a state record.
type Summary struct {
	Header
	// These fields are the caller's, and no file has them. Revision identifies the state. IsFinal is set if a shutdown
	// has saved it. The records have all that the replica had at CompleteAt.
	Revision   uint64
	IsFinal    bool
	CompleteAt time.Duration

	entry *Entry
	file  *file
}

// Entry is what a Store has of one replica.
type Entry struct {
	Key
	// Saved is the latest durable state, and Queued a later one that is not durable yet. Either may be nil.
	Saved, Queued *Summary
	// MessageEnd is the offset from which the caller appends messages. A failed write moves it back.
	MessageEnd uint64
	// appendedEnd is the end of the last appended range, savedEnd that of the last durable one, and removedEnd that of
	// the last one that a full disk has given up, or whose file has disappeared or is damaged.
	appendedEnd, savedEnd, removedEnd uint64
	// expiredEnd is the highest argument of ExpireBefore.
	expiredEnd uint64
	isDropped  bool
}

// NeedsRewrite reports whether the saved state keeps a file with superseded records on the disk. isUrgent is set if
// one of that file's records is outdated (Store.MarkOutdated).
func (e *Entry) NeedsRewrite() (isNeeded, isUrgent bool) {
	if e.Saved == nil {
		return false, false
	}
	f := e.Saved.file
	return f.hasOutdatedState || f.currentCount < len(f.states), f.hasOutdatedState
}

// setSaved supersedes the saved state by next, which is in f or is nil.
func (e *Entry) setSaved(next *Summary, f *file) {
	if e.Saved != nil {
		e.Saved.file.currentCount--
	}
	if e.Saved = next; next != nil {
		next.entry, next.file = e, f
		f.currentCount++
	}
}

// ExpireBefore lets the store remove the messages before offset, although the saved state has them.
func (e *Entry) ExpireBefore(offset uint64) { e.expiredEnd = max(e.expiredEnd, offset) }

// GetStartOffset returns the offset from which the disk must keep the messages.
func (e *Entry) GetStartOffset() uint64 {
	if e.Saved == nil {
		return 0
	}
	return max(e.Saved.StartOffset, e.expiredEnd)
}

// HasLostMessages reports whether the disk has given up messages from startOffset on.
func (e *Entry) HasLostMessages(startOffset uint64) bool { return e.removedEnd > startOffset }

// HasAllMessages reports whether the appended messages from startOffset on are durable.
func (e *Entry) HasAllMessages(startOffset uint64) bool {
	return e.savedEnd == e.appendedEnd && !e.HasLostMessages(startOffset)
}

// RewindMessages makes the caller append its messages again, if some from startOffset on were given up.
func (e *Entry) RewindMessages(startOffset uint64) {
	if e.savedEnd == e.appendedEnd && e.HasLostMessages(startOffset) {
		e.MessageEnd, e.appendedEnd, e.savedEnd, e.removedEnd = 0, 0, 0, 0
	}
}

// messageRange stands for the consecutive records of one entry in a file.
type messageRange struct {
	entry     *Entry
	endOffset uint64
}

func (r messageRange) isNeeded() bool {
	return !r.entry.isDropped && r.endOffset > r.entry.GetStartOffset()
}

// file has either states, ranges or ages, unless it has restoreSuffix.
type file struct {
	name   string
	states []*Summary
	ranges []messageRange
	// currentCount counts the states that are not superseded.
	currentCount int
	// isUnread is set for a message file of an earlier process, until its ranges are known.
	isUnread         bool
	isRestoreMark    bool
	hasOutdatedState bool
	hasLatestAges    bool
	// written describes the file as this process has written it, or first read it. Its next comparison with that is at
	// verifyAt, unless that is 0. hasReadError is the outcome of the last one.
	written      fingerprint
	verifyAt     time.Duration
	hasReadError bool
}

func (f *file) isNeeded() bool {
	return f.isUnread || f.hasLatestAges || f.currentCount > 0 || slices.ContainsFunc(f.ranges, messageRange.isNeeded)
}

func (f *file) markRangesLost() {
	for _, r := range f.ranges {
		r.entry.removedEnd = max(r.entry.removedEnd, r.endOffset)
	}
}

func (f *file) giveUpRanges() {
	f.markRangesLost()
	f.ranges = nil
}

func (f *file) addRange(entry *Entry, endOffset uint64) {
	if last := len(f.ranges) - 1; last >= 0 && f.ranges[last].entry == entry {
		f.ranges = f.ranges[:last]
	}
	f.ranges = append(f.ranges, messageRange{entry, endOffset})
}
