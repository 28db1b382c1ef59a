package saved

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A batch is written once it has batchBytes, or after Config.FlushInterval. A Store holds two at most.
	batchBytes = 4 << 20
	// retryDelay follows a failed write.
	retryDelay = 2 * time.Second
	// stallTimeout is the duration from which a write counts as failed until it ends.
	stallTimeout = 10 * time.Second
	// A full disk gives up the oldest 1/removedShareDivisor of the message files at a time.
	removedShareDivisor = 8
)

// Config holds what a Store uses of its broker.
type Config struct {
	Disk          Disk
	Clock         *stream.Clock
	Cluster       wire.Cluster
	FlushInterval time.Duration
	// ListingInterval is the time between two searches for files that have disappeared.
	ListingInterval time.Duration
}

// batch is the content of a file that is not durable yet.
type batch struct {
	file
	records   []record
	byteCount int
}

func (b *batch) add(next record) {
	b.records, b.byteCount = append(b.records, next), b.byteCount+prefixBytes+len(next.fields)
	for _, part := range next.data {
		b.byteCount += len(part)
	}
}

// Store manages the files of one broker.
type Store struct {
	config Config
	// entries is indexed by shard ID, and files is oldest first.
	entries    [][]*Entry
	files      []*file
	lastNumber uint64

	// states and messages are the open batches. writtenStates is the batch of the running write.
	states, messages batch
	writtenStates    []*Summary
	isWriting        bool
	// lastWriteAt is the start of the running write, or the end of the last.
	lastWriteAt time.Duration
	// writeError is that of the last write. latestError is the last one that was not nil, at failedAt. needsSpace is set
	// until files are removed for it.
	writeError   error
	latestError  error
	failedAt     time.Duration
	needsSpace   bool
	writtenBytes uint64
	// IsFinishing writes each batch at once, and gives up no message for a full disk.
	IsFinishing bool

	ages     ages
	loader   loader
	damage   damage
	verifier verifier
}

// FindEntry returns nil if the store has nothing of the replica.
func (s *Store) FindEntry(key Key) *Entry {
	for _, entry := range s.entries[key.Shard] {
		if entry.Key == key {
			return entry
		}
	}
	return nil
}

// EnsureEntry returns the replica's entry, which may be new.
func (s *Store) EnsureEntry(key Key) *Entry {
	entry := s.FindEntry(key)
	if entry == nil {
		entry = &Entry{Key: key}
		s.entries[key.Shard] = append(s.entries[key.Shard], entry)
	}
	return entry
}

// Drop supersedes the records of a shard's entries that satisfy isObsolete.
func (s *Store) Drop(id wire.ShardID, isObsolete func(entry *Entry) bool) {
	s.entries[id] = slices.DeleteFunc(s.entries[id], func(entry *Entry) bool {
		if entry.isDropped = isObsolete(entry); entry.isDropped {
			entry.setSaved(nil, nil)
		}
		return entry.isDropped
	})
}

// HasRoom reports whether the caller may append a record.
func (s *Store) HasRoom() bool {
	isRetryDue := s.writeError == nil || s.config.Clock.Now >= s.failedAt+retryDelay
	return isRetryDue && s.states.byteCount+s.messages.byteCount < batchBytes
}

// AppendState queues a state. The store retains summary, and takes over the parts of data for TakeBuffer.
func (s *Store) AppendState(entry *Entry, summary *Summary, data [][]byte) {
	summary.entry, entry.Queued = entry, summary
	s.states.states = append(s.states.states, summary)
	s.states.add(summary.buildRecord(data))
}

// AppendMessages queues a range, and advances entry.MessageEnd. The store takes over messages.Data.
func (s *Store) AppendMessages(entry *Entry, messages *Messages) {
	entry.MessageEnd = messages.Offset + uint64(len(messages.Data))
	entry.appendedEnd = entry.MessageEnd
	s.messages.addRange(entry, entry.MessageEnd)
	s.messages.add(messages.buildRecord())
}

// IterateStates yields the header of each state that is on the disk or on its way there, even a superseded one.
func (s *Store) IterateStates() iter.Seq[*Header] {
	return func(yield func(*Header) bool) {
		lists := [][]*Summary{s.states.states, s.writtenStates}
		for _, f := range s.files {
			lists = append(lists, f.states)
		}
		for _, summary := range slices.Concat(lists...) {
			if !yield(&summary.Header) {
				return
			}
		}
	}
}

// MarkOutdated makes the rewrite of each file urgent that has a state for which isOutdated holds.
func (s *Store) MarkOutdated(isOutdated func(header *Header) bool) {
	for _, f := range s.files {
		f.hasOutdatedState = f.hasOutdatedState ||
			slices.ContainsFunc(f.states, func(state *Summary) bool { return isOutdated(&state.Header) })
	}
}

// GetError returns the reason why the store does not save at present, or nil.
func (s *Store) GetError() error {
	if duration := s.config.Clock.Now - s.lastWriteAt; s.isWriting && duration >= stallTimeout {
		return fmt.Errorf("a write has not ended after %s", stallTimeout)
	}
	return s.writeError
}

// GetErrorSince returns the error of the last write that has failed after start, even if later ones succeeded, or nil.
func (s *Store) GetErrorSince(start time.Duration) error {
	if s.failedAt < start {
		return nil
	}
	return s.latestError
}

// CountWrittenBytes returns the size of all files that the store has written.
func (s *Store) CountWrittenBytes() uint64 { return s.writtenBytes }

// Poll starts the next write or verification if it is due. It needs no wake-up besides the link's ticks.
func (s *Store) Poll() {
	s.continueWriting()
	s.continueVerification()
}

func (s *Store) continueWriting() {
	now, queuedBytes := s.config.Clock.Now, s.states.byteCount+s.messages.byteCount+s.ages.queued.byteCount
	isDue := now >= s.lastWriteAt+s.config.FlushInterval || queuedBytes >= batchBytes || (s.IsFinishing && queuedBytes > 0)
	if s.isWriting || !isDue {
		return
	}
	s.lastWriteAt = now
	if removed := s.listRemovedFiles(); queuedBytes > 0 || len(removed) > 0 || s.isListingDue() {
		s.startWrite(removed)
	}
}

// listRemovedFiles returns the files that are superseded, or that a full disk gives up for the states.
func (s *Store) listRemovedFiles() (removed []*file) {
	givenUpCount := 0
	if s.needsSpace && !s.IsFinishing {
		givenUpCount, s.needsSpace = 1+len(s.files)/removedShareDivisor, false
	}
	followsState := false
	for _, f := range s.files {
		followsState = followsState || len(f.states) > 0
		switch {
		case f.isRestoreMark && followsState:
		case !f.isNeeded():
			removed = append(removed, f)
		case givenUpCount > 0 && len(f.ranges) > 0:
			f.giveUpRanges()
			removed, givenUpCount = append(removed, f), givenUpCount-1
		}
	}
	return removed
}

func (s *Store) startWrite(removed []*file) {
	states, messages, disk, clusterID := s.states, s.messages, s.config.Disk, s.config.Cluster.ID
	s.lastNumber++
	states.name, messages.name = formatFileName(s.lastNumber, stateSuffix), formatFileName(s.lastNumber, messageSuffix)
	writtenAges := s.ages
	if s.ages = (ages{}); len(writtenAges.queued.records) > 0 {
		s.lastNumber++
		writtenAges.queued.name = formatFileName(s.lastNumber, stateSuffix)
	}
	s.states, s.messages, s.writtenStates, s.isWriting = batch{}, batch{}, states.states, true
	var names []string
	for _, f := range removed {
		names = append(names, f.name)
	}
	write := func(b *batch) error {
		if len(b.records) == 0 {
			return nil
		}
		parts := encodeFile(clusterID, b.records)
		b.byteCount = 0
		for _, part := range parts {
			b.byteCount += len(part)
			b.written.add(part)
		}
		return disk.WriteFile(b.name, parts)
	}
	var removalError, stateError, ageError, messageError error
	listing := s.startListing()
	disk.Run(func() {
		listing.readNames(disk)
		if len(names) > 0 {
			removalError = disk.RemoveFiles(names)
		}
		// The states go first, since they matter more on a disk that has room for only one of the two.
		stateError, ageError, messageError = write(&states), write(&writtenAges.queued), write(&messages)
	}, func() {
		s.isWriting, s.writtenStates, s.lastWriteAt = false, nil, s.config.Clock.Now
		s.forgetMissingFiles(listing)
		// A removal alone does not prove that the disk has room again.
		hasWritten := states.byteCount+writtenAges.queued.byteCount+messages.byteCount > 0
		if err := cmp.Or(stateError, ageError, messageError, removalError); err != nil || hasWritten {
			s.writeError, s.needsSpace = err, errors.Is(err, ErrNoSpace)
			if err != nil {
				s.latestError, s.failedAt = err, s.lastWriteAt
			}
		} else if len(removed) > 0 && !errors.Is(s.writeError, ErrNoSpace) {
			s.writeError = nil
		}
		if removalError == nil {
			s.files = slices.DeleteFunc(s.files, func(f *file) bool { return slices.Contains(removed, f) })
		}
		s.finishStates(&states, stateError)
		s.finishAges(&writtenAges, ageError)
		s.finishMessages(&messages, messageError)
		releaseBuffers(states.records)
		releaseBuffers(messages.records)
	})
}

func (s *Store) addFile(written *batch) *file {
	f := new(written.file)
	f.verifyAt = s.config.Clock.Now + firstVerificationDelay
	if len(written.records) > 0 {
		s.files, s.writtenBytes = append(s.files, f), s.writtenBytes+uint64(written.byteCount)
	}
	return f
}

func (s *Store) finishStates(written *batch, err error) {
	for _, state := range written.states {
		if state.entry.Queued == state {
			state.entry.Queued = nil
		}
	}
	if err != nil {
		return
	}
	f := s.addFile(written)
	for _, state := range f.states {
		if !state.entry.isDropped {
			state.entry.setSaved(state, f)
		}
	}
}

func (s *Store) finishMessages(written *batch, err error) {
	if err != nil {
		// The open batch continues the failed one, so both are appended again.
		for _, r := range slices.Concat(written.ranges, s.messages.ranges) {
			r.entry.MessageEnd, r.entry.appendedEnd = r.entry.savedEnd, r.entry.savedEnd
		}
		s.messages = batch{}
		return
	}
	for _, r := range s.addFile(written).ranges {
		r.entry.savedEnd = r.endOffset
	}
}
