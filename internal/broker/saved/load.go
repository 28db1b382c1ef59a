package saved

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// loadStallTimeout is the duration from which a read counts as stalled.
	loadStallTimeout = 30 * time.Second
	// maxReadFileCount files take about a second on a disk that seeks.
	maxReadFileCount = 64
)

// loader reads the message files of earlier processes, a batch at a time.
type loader struct {
	// unread is oldest first. Its first files are being read since readStartedAt while isReading is set.
	unread        []*file
	isReading     bool
	readStartedAt time.Duration
	// messages are those of the last batch that the caller has yet to take.
	messages []Messages
}

// Open reads the states on the disk, and passes the latest one of each generation of a shard to restore. If that fails,
// it tries an earlier one. The state's Data is valid only during the call. The messages follow with TakeMessages.
func Open(config Config, restore func(state *State) error) *Store {
	s := &Store{config: config, entries: make([][]*Entry, config.Cluster.ShardCount)}
	names, err := config.Disk.ListFiles()
	if err != nil {
		s.ReportDamage(err)
	}
	var messageFiles []*file
	hasSnapshot, isRestored := false, false
	for _, name := range slices.Backward(names) {
		number, suffix := parseFileName(name)
		s.lastNumber = max(s.lastNumber, number)
		switch f := (&file{name: name}); suffix {
		case messageSuffix:
			s.files, messageFiles = append(s.files, f), append(messageFiles, f)
		case restoreSuffix:
			s.files, f.isRestoreMark, isRestored = append(s.files, f), true, true
		case stateSuffix:
			if decoded, err := s.readFile(name); s.noteDamage(f, &decoded, err) {
				for index := range decoded.states {
					decoded.states[index].IsRestored = isRestored
				}
				if s.files = append(s.files, f); s.ages.loaded == nil && decoded.ages != nil {
					s.ages.loaded, f.hasLatestAges = decoded.ages, true
				}
				hasSnapshot = s.restoreStates(f, decoded.states, restore) || hasSnapshot
			}
		}
	}
	slices.Reverse(s.files)
	if hasSnapshot {
		for _, f := range slices.Backward(messageFiles) {
			f.isUnread, s.loader.unread = true, append(s.loader.unread, f)
		}
	}
	return s
}

func (s *Store) readFile(name string) (content, error) {
	data, err := s.config.Disk.ReadFile(name)
	if err != nil {
		return content{}, err
	}
	decoded, err := decodeFile(s.config.Cluster.ID, data)
	decoded.fingerprint.add(data)
	return decoded, err
}

// noteDamage takes the results of readFile. The store never removes a file that is not readable, since the cause can be
// as harmless as its owner.
func (s *Store) noteDamage(f *file, decoded *content, err error) (isReadable bool) {
	name := f.name
	if err == nil {
		f.written, f.verifyAt = decoded.fingerprint, s.config.Clock.Now+verificationInterval
	}
	switch {
	case err != nil:
		s.ReportDamage(fmt.Errorf("read %s: %w", name, err))
	case decoded.damagedBytes > 0:
		s.ReportDamage(fmt.Errorf("%d bytes of %s are damaged, or of another cluster", decoded.damagedBytes, name))
	case len(decoded.states)+len(decoded.messages)+len(decoded.ages) == 0:
		// That remains of a file on a disk that has confirmed a sync without performing it.
		s.ReportDamage(fmt.Errorf("%s is empty, expected at least one record", name))
	}
	return err == nil
}

func (s *Store) restoreStates(f *file, states []State, restore func(state *State) error) (hasSnapshot bool) {
	for _, state := range slices.Backward(states) {
		summary := &Summary{Header: state.Header}
		f.states = append(f.states, summary)
		isLater := func(other *Entry) bool { return other.Generation == state.Generation }
		if slices.ContainsFunc(s.entries[state.Shard], isLater) {
			continue
		}
		if err := restore(&state); err != nil {
			s.ReportDamage(fmt.Errorf("shard %d in %s: %w", state.Shard, f.name, err))
			continue
		}
		// All messages of a restored state are from the disk.
		entry := s.EnsureEntry(state.Key)
		entry.MessageEnd = math.MaxUint64
		entry.setSaved(summary, f)
		hasSnapshot = hasSnapshot || state.Kind == KindSnapshot
	}
	return hasSnapshot
}

// IsLoading reports whether TakeMessages has more to return.
func (s *Store) IsLoading() bool { return len(s.loader.unread)+len(s.loader.messages) > 0 }

// IsLoadStalled reports whether the disk has not answered a read for loadStallTimeout.
func (s *Store) IsLoadStalled() bool {
	return s.loader.isReading && s.config.Clock.Now-s.loader.readStartedAt >= loadStallTimeout
}

// TakeMessages returns the next record of an earlier process, or nil while it is being read.
func (s *Store) TakeMessages() *Messages {
	l := &s.loader
	if len(l.messages) > 0 {
		taken := l.messages[0]
		l.messages[0], l.messages = Messages{}, l.messages[1:]
		return &taken
	}
	if !l.isReading && len(l.unread) > 0 {
		s.startRead()
	}
	return nil
}

// startRead reads files of about batchBytes. Reads and writes take turns, so with one small file at a time, the writes
// would get nearly all of a slow disk.
func (s *Store) startRead() {
	type result struct {
		content
		err error
	}
	l := &s.loader
	l.isReading, l.readStartedAt = true, s.config.Clock.Now
	unread := l.unread
	var results []result
	s.config.Disk.Run(func() {
		for byteCount := 0; byteCount < batchBytes && len(results) < min(len(unread), maxReadFileCount); {
			decoded, err := s.readFile(unread[len(results)].name)
			results = append(results, result{decoded, err})
			for _, messages := range decoded.messages {
				byteCount += len(messages.Data)
			}
		}
	}, func() {
		l.isReading, l.unread = false, unread[len(results):]
		for index, read := range results {
			f := unread[index]
			f.isUnread = !s.noteDamage(f, &read.content, read.err)
			for _, messages := range read.messages {
				if entry := s.FindEntry(messages.Key); entry != nil {
					f.addRange(entry, messages.Offset+uint64(len(messages.Data)))
				}
			}
			l.messages = append(l.messages, read.messages...)
		}
	})
}
