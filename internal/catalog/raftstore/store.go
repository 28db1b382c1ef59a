// Package raftstore is the storage of a catalog voter: its term, vote, log and snapshot. The voter shares
// its process with replicas that exist only in memory, so no fault of the disk may crash or block it.
//
// A Store holds everything in memory and answers reads from there. A write changes the memory only once
// it is durable, apart from SetUint64, which promises nothing. The memory therefore has all that the
// voter has ever promised, and Attach can write it to a repaired or replaced disk without a change of its identity.
//
// hashicorp/raft panics on some storage errors, and goes on with a wrong last index after others. So a
// failed write returns no error: it ends the calling goroutine, which thus never answers the request.
// The owner then shuts the Raft instance down. Only a snapshot needs new file descriptors. If the process has none,
// the library gets that error, keeps its log and repeats the snapshot later.
//
// A Store is safe for concurrent use, but Attach and Detach must not overlap with a Raft instance.
package raftstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/raft"
)

// FileName is the file in a Store's directory that holds all but the snapshots.
const FileName = "log.db"

// ErrDamaged means that the files are missing or wrong, so the voter may have forgotten a vote or an entry.
var ErrDamaged = errors.New("the catalog's storage is damaged")

const (
	// SlowWriteDuration is that of a transaction whose two fsync calls take 200 ms each.
	SlowWriteDuration = 400 * time.Millisecond
	// slowDiskDuration outlasts a burst of other I/O.
	slowDiskDuration = 10 * time.Second
)

// errNotFound has the text by which the library recognizes a missing key.
var errNotFound = errors.New("not found")

// Store implements raft.LogStore, raft.StableStore and raft.SnapshotStore.
type Store struct {
	// writeMutex orders the writes and guards attachment. It is acquired before mutex.
	writeMutex sync.Mutex
	// attachment is nil before the first Attach. Until then, writes change only the memory.
	attachment *attachment
	// writeDuration is that of the latest write, in nanoseconds.
	writeDuration atomic.Int64

	// mutex guards the fields below and is never held during I/O.
	mutex    sync.Mutex
	buckets  map[string]bucket
	snapshot *snapshot
	// deferred has the changes of SetUint64 that are in buckets, and await the next write.
	deferred bucket
	// slowSince is the start of the first of the latest writes that all took SlowWriteDuration, or zero. isSlow is set
	// once those span slowDiskDuration.
	slowSince time.Time
	isSlow    bool
}

// attachment is the period in which a Store writes to one file.
type attachment struct {
	disk          *Disk
	file          *boltFile
	markerPath    string
	handleFailure func(error)
	// err is the reason why the period has ended, or nil.
	err error
}

// New returns an empty Store that has no files yet.
func New() *Store {
	return &Store{buckets: map[string]bucket{logsBucket: {}, stableBucket: {}}}
}

// Load reads the Store in directory. checkCommand verifies the data of a snapshot or a command entry. An
// error other than ErrDamaged says nothing about the files, and a later call may succeed.
func Load(disk *Disk, directory string, checkCommand func([]byte) error) (*Store, error) {
	s := &Store{}
	err := disk.Run(func() (err error) {
		if s.buckets, err = readBuckets(filepath.Join(directory, FileName)); err != nil {
			return err
		}
		s.snapshot, err = readSnapshot(directory)
		return errors.Join(err, checkMarkers(directory))
	})
	if err != nil {
		return nil, err
	}
	if err := convertPanic(func() error { return s.checkContent(checkCommand) }); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, directory, err)
	}
	return s, nil
}

// checkContent finds a lost snapshot, and whatever the library would panic on in a file without a checksum.
func (s *Store) checkContent(checkCommand func([]byte) error) error {
	latest := &snapshot{}
	if s.snapshot != nil {
		latest = s.snapshot
		if err := checkCommand(latest.data); err != nil {
			return fmt.Errorf("snapshot %s: %w", latest.meta.ID, err)
		}
	}
	// A crash, or an earlier release, can leave a later snapshot than the recorded one.
	if recorded := s.buckets[stableBucket][snapshotKey]; recorded != nil && !bytes.Equal(recorded, latest.getFingerprint()) {
		if index := binary.BigEndian.Uint64(recorded); index >= latest.meta.Index {
			return fmt.Errorf("the snapshot at index %d is missing or has changed", index)
		}
	}
	currentTerm, _ := s.GetUint64([]byte("CurrentTerm"))
	voteTerm, _ := s.GetUint64([]byte("LastVoteTerm"))
	if term := max(voteTerm, latest.meta.Term); term > currentTerm {
		return fmt.Errorf("a vote or snapshot has term %d, but the current term is %d", term, currentTerm)
	}
	for key := range s.buckets[logsBucket] {
		index := binary.BigEndian.Uint64([]byte(key))
		var entry raft.Log
		err := s.GetLog(index, &entry)
		switch {
		case err != nil:
		case entry.Index != index || entry.Term > currentTerm || entry.Type > raft.LogConfiguration:
			err = fmt.Errorf("it has index %d, term %d and type %d in term %d", entry.Index, entry.Term, entry.Type, currentTerm)
		case index > latest.meta.Index+1 && s.getValue(logsBucket, string(encodeUint64(index-1))) == nil:
			err = errors.New("its predecessor is missing")
		case entry.Type == raft.LogConfiguration:
			raft.DecodeConfiguration(entry.Data)
		case entry.Type == raft.LogCommand:
			err = checkCommand(entry.Data)
		case entry.Type != raft.LogNoop && entry.Type != raft.LogBarrier:
			err = fmt.Errorf("it has the obsolete type %d", entry.Type)
		}
		if err != nil {
			return fmt.Errorf("log entry %d: %w", index, err)
		}
	}
	return nil
}

// Attach writes the whole Store to directory, replacing what is there, and directs the later writes
// there. handleFailure is called once, before the first failed write ends its goroutine. It must not block.
func (s *Store) Attach(disk *Disk, directory string, handleFailure func(error)) error {
	s.Detach()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	var changes []change
	for name, values := range s.buckets {
		for key, value := range values {
			changes = append(changes, change{name, key, value})
		}
	}
	// Bolt inserts into a sorted slice, which takes quadratic time in any other order.
	slices.SortFunc(changes, func(a, b change) int { return strings.Compare(a.key, b.key) })
	file, latest := &boltFile{path: filepath.Join(directory, FileName)}, s.snapshot
	next := &attachment{disk: disk, file: file, handleFailure: handleFailure}
	err := disk.Run(func() error {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
		if latest != nil {
			if err := latest.writeFiles(disk, directory); err != nil {
				return err
			}
		}
		return errors.Join(
			file.create(disk, changes), next.createMarker(directory), disk.SyncPath(filepath.Dir(directory)))
	})
	s.attachment, next.err = next, err
	if err != nil {
		file.close()
	}
	return err
}

// Detach closes the file. The Store keeps its content, and writes fail until the next Attach.
func (s *Store) Detach() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.attachment != nil && s.attachment.err == nil {
		s.attachment.err = os.ErrClosed
		s.attachment.file.close()
	}
}

// Probe writes a transaction without changes, which finds a failed disk or a damaged file before a vote does.
func (s *Store) Probe() error { return s.write(nil, nil) }

// GetWriteDuration returns how long the latest write to the disk took.
func (s *Store) GetWriteDuration() time.Duration { return time.Duration(s.writeDuration.Load()) }

// IsSlow reports whether every write has been slow for slowDiskDuration. The owner's probes keep that current.
func (s *Store) IsSlow() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isSlow
}

func (s *Store) recordWriteDuration(startedAt time.Time) {
	duration := time.Since(startedAt)
	s.writeDuration.Store(int64(duration))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if duration < SlowWriteDuration {
		s.slowSince = time.Time{}
	} else if s.slowSince.IsZero() {
		s.slowSince = startedAt
	}
	s.isSlow = !s.slowSince.IsZero() && startedAt.Sub(s.slowSince) >= slowDiskDuration
}

func (s *Store) takeDeferredChanges() (changes []change) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, value := range s.deferred {
		changes = append(changes, change{stableBucket, key, value})
	}
	s.deferred = nil
	return changes
}

// writeOrExit is write for the goroutines of the Raft library; see the package comment.
func (s *Store) writeOrExit(changes ...change) {
	if s.write(nil, changes) != nil {
		runtime.Goexit()
	}
}

// write saves a snapshot, unless it is nil, and then the changes. It does nothing for an outdated snapshot.
func (s *Store) write(latest *snapshot, changes []change) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if latest != nil && s.snapshot != nil && latest.meta.Index < s.snapshot.meta.Index {
		return nil
	}
	if s.attachment != nil {
		startedAt := time.Now()
		if latest != nil {
			if err := s.attachment.writeSnapshot(latest); err != nil {
				return err
			}
		}
		// After a failure, the next Attach writes the deferred changes with the rest of the memory.
		if err := s.attachment.write(append(s.takeDeferredChanges(), changes...)); err != nil {
			return err
		}
		s.recordWriteDuration(startedAt)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if latest != nil {
		s.snapshot = latest
	}
	for _, c := range changes {
		if c.value == nil {
			delete(s.buckets[c.bucket], c.key)
		} else {
			s.buckets[c.bucket][c.key] = c.value
		}
	}
	return nil
}

// writeSnapshot returns errSnapshotDeferred, and leaves the attachment usable, if the process has no file descriptor.
func (a *attachment) writeSnapshot(latest *snapshot) error {
	if a.err != nil {
		return a.err
	}
	err := a.disk.Run(func() error { return latest.writeFiles(a.disk, filepath.Dir(a.file.path)) })
	if IsDescriptorShortage(err) {
		return fmt.Errorf("%w: %w", errSnapshotDeferred, err)
	}
	return a.recordResult(err)
}

func (a *attachment) write(changes []change) error {
	if a.err != nil {
		return a.err
	}
	return a.recordResult(a.disk.Run(func() error {
		if err := a.file.write(changes); err != nil || len(changes) == 0 {
			return err
		}
		return a.renameMarker()
	}))
}

// recordResult ends the attachment unless err is nil, and returns err.
func (a *attachment) recordResult(err error) error {
	if a.err = err; err != nil {
		a.file.close()
		a.handleFailure(err)
	}
	return err
}

func (s *Store) getValue(bucketName, key string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.buckets[bucketName][key]
}

// Get implements raft.StableStore.
func (s *Store) Get(key []byte) ([]byte, error) {
	if value := s.getValue(stableBucket, string(key)); value != nil {
		return bytes.Clone(value), nil
	}
	return nil, errNotFound
}

// GetUint64 implements raft.StableStore.
func (s *Store) GetUint64(key []byte) (uint64, error) {
	if value := s.getValue(stableBucket, string(key)); value != nil {
		return binary.BigEndian.Uint64(value), nil
	}
	return 0, nil
}

// Set implements raft.StableStore.
func (s *Store) Set(key, value []byte) error {
	s.writeOrExit(change{stableBucket, string(key), append([]byte{}, value...)})
	return nil
}

// SetUint64 implements raft.StableStore. The value becomes durable with the next write, so that a vote takes one
// transaction instead of three. The library sets two keys this way:
//
//   - The term of a vote, which the candidate's name follows before the vote is granted.
//   - The current term. Until a voter has stored a vote or an entry in a term, no election or commit of that term
//     counts it, so it may return to the previous one. That requires the owner to use no raft.Raft.VerifyLeader.
func (s *Store) SetUint64(key []byte, value uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.deferred == nil {
		s.deferred = bucket{}
	}
	encoded := encodeUint64(value)
	s.buckets[stableBucket][string(key)], s.deferred[string(key)] = encoded, encoded
	return nil
}

// getIndexRange returns the first and the last index of the log, or zeros.
func (s *Store) getIndexRange() (first, last uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first = math.MaxUint64
	for key := range s.buckets[logsBucket] {
		index := binary.BigEndian.Uint64([]byte(key))
		first, last = min(first, index), max(last, index)
	}
	return min(first, last), last
}

// FirstIndex implements raft.LogStore.
func (s *Store) FirstIndex() (uint64, error) {
	first, _ := s.getIndexRange()
	return first, nil
}

// LastIndex implements raft.LogStore.
func (s *Store) LastIndex() (uint64, error) {
	_, last := s.getIndexRange()
	return last, nil
}

// entryCodec is the encoding of hashicorp/raft-boltdb.
var entryCodec = func() *codec.MsgpackHandle {
	handle := &codec.MsgpackHandle{}
	handle.TimeNotBuiltin = true
	return handle
}()

// GetLog implements raft.LogStore.
func (s *Store) GetLog(index uint64, entry *raft.Log) error {
	encoded := s.getValue(logsBucket, string(encodeUint64(index)))
	if encoded == nil {
		return raft.ErrLogNotFound
	}
	// The decoder would reuse the slices in entry.
	*entry = raft.Log{}
	return codec.NewDecoderBytes(encoded, entryCodec).Decode(entry)
}

// StoreLog implements raft.LogStore.
func (s *Store) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

// StoreLogs implements raft.LogStore.
func (s *Store) StoreLogs(entries []*raft.Log) error {
	changes := make([]change, len(entries))
	for index, entry := range entries {
		changes[index] = change{bucket: logsBucket, key: string(encodeUint64(entry.Index))}
		if err := codec.NewEncoderBytes(&changes[index].value, entryCodec).Encode(entry); err != nil {
			return err
		}
	}
	// A gap follows an installed snapshot. The library keeps the entries before it, although they may never have been
	// committed, and as a leader would replicate them. As a raft.MonotonicLogStore, it would also drop those after the snapshot.
	if _, lastIndex := s.getIndexRange(); len(entries) > 0 && entries[0].Index > lastIndex+1 {
		changes = append(s.listDeletions(0, lastIndex), changes...)
	}
	s.writeOrExit(changes...)
	return nil
}

// DeleteRange implements raft.LogStore.
func (s *Store) DeleteRange(firstIndex, lastIndex uint64) error {
	s.writeOrExit(s.listDeletions(firstIndex, lastIndex)...)
	return nil
}

func (s *Store) listDeletions(firstIndex, lastIndex uint64) (changes []change) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.buckets[logsBucket] {
		if index := binary.BigEndian.Uint64([]byte(key)); firstIndex <= index && index <= lastIndex {
			changes = append(changes, change{bucket: logsBucket, key: key})
		}
	}
	return changes
}
