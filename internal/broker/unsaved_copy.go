package broker

import "github.com/hivelane/hivelane/internal/broker/saved"

// The catalog deletes a former member once the new ones report no missing bytes, and its files then no longer count. So
// what a replica or an archive has copied from another broker counts as missing until it is saved. A disk that fails or
// stalls ends that wait, since it must not block a repair.

// unsavedCopy is a replica's or an archive's part of that wait.
type unsavedCopy struct {
	isAwaited bool
	// endOffset is the end of the stream when bytes were last missing.
	endOffset uint64
	// save is the latest one that has the whole copy, or nil.
	save *saved.Summary
}

// markCopyUnsaved follows the arrival of a snapshot, or of an archive's range at offset.
func (s *shard) markCopyUnsaved(offset uint64) {
	b := s.broker
	if !b.isSaving() || (s.archive != nil && !s.savesMessages()) {
		return
	}
	s.saving.copied = unsavedCopy{isAwaited: true, endOffset: s.state.GetEndOffset()}
	if entry := b.saver.store.FindEntry(s.getSaveKey()); entry != nil {
		entry.MessageEnd = min(entry.MessageEnd, offset)
	}
}

func (s *shard) hasUnsavedCopy() bool {
	c, store := &s.saving.copied, s.broker.saver.store
	if c.isAwaited {
		entry := store.FindEntry(s.getSaveKey())
		isSaved := c.save != nil && entry != nil && entry.Saved == c.save
		c.isAwaited = !isSaved && store.GetError() == nil && !s.comparison.isDiverged
	}
	return c.isAwaited
}

// countUncopiedBytes returns the state's part of assignment.ReplicaReport.MissingBytes.
func (s *shard) countUncopiedBytes() int64 {
	missingBytes := s.state.CountMissingBytes()
	if missingBytes == 0 && s.hasUnsavedCopy() {
		return 1
	}
	return missingBytes
}

// isCopySaveDue reports whether a copy has ended that the disk lacks.
func (s *shard) isCopySaveDue() bool {
	if s.savesMessages() && s.state.CountMissingBytes() > 0 {
		s.saving.copied.endOffset = s.state.GetEndOffset()
		return false
	}
	return s.hasUnsavedCopy()
}

// recordCopySave takes the summary of a state that follows the messages of entry to the disk.
func (s *shard) recordCopySave(entry *saved.Entry, summary *saved.Summary) {
	if c := &s.saving.copied; s.isCopySaveDue() && (!s.savesMessages() || entry.MessageEnd >= c.endOffset) {
		c.save = summary
	}
}
