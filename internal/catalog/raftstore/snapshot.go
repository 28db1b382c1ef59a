package raftstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
)

const (
	// snapshotDirectoryName is where raft.FileSnapshotStore keeps its files.
	snapshotDirectoryName = "snapshots"
	retainedSnapshotCount = 2
	// snapshotKey in stableBucket holds snapshot.getFingerprint of the latest snapshot. The library has no
	// checksum for a snapshot's metadata, and skips a snapshot whose metadata it cannot decode.
	snapshotKey = "Snapshot"
)

var errSnapshotDeferred = errors.New("the snapshot waits for a file descriptor")

// snapshot is immutable.
type snapshot struct {
	meta raft.SnapshotMeta
	data []byte
	// transport encodes the list of peers that the library still writes into the metadata.
	transport raft.Transport
}

// getFingerprint returns the index, in big-endian order, and a hash of the other metadata.
func (s *snapshot) getFingerprint() []byte {
	hash := xxhash.Sum64(fmt.Append(nil, s.meta.Version, s.meta.Term, s.meta.ConfigurationIndex, s.meta.Configuration))
	return append(encodeUint64(s.meta.Index), encodeUint64(hash)...)
}

// readSnapshot returns the latest snapshot in directory, or nil.
func readSnapshot(directory string) (*snapshot, error) {
	// The library takes an unreadable file for a missing one, but only a missing one is damage.
	err := filepath.WalkDir(filepath.Join(directory, snapshotDirectoryName), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			_, err = os.ReadFile(path)
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	files, err := raft.NewFileSnapshotStoreWithLogger(directory, retainedSnapshotCount, hclog.NewNullLogger())
	if err != nil {
		return nil, err
	}
	listed, err := files.List()
	if err != nil || len(listed) == 0 {
		return nil, err
	}
	meta, reader, err := files.Open(listed[0].ID)
	if err != nil {
		return nil, fmt.Errorf("%w: snapshot %s in %s: %w", ErrDamaged, listed[0].ID, directory, err)
	}
	defer reader.Close()
	if !strings.HasPrefix(meta.ID, fmt.Sprintf("%d-%d-", meta.Term, meta.Index)) {
		return nil, fmt.Errorf("%w: snapshot %s in %s has term %d and index %d", ErrDamaged, meta.ID, directory, meta.Term, meta.Index)
	}
	data, err := io.ReadAll(reader)
	meta.Size = int64(len(data))
	_, transport := raft.NewInmemTransport("")
	return &snapshot{meta: *meta, data: data, transport: transport}, err
}

func (s *snapshot) writeFiles(disk *Disk, directory string) error {
	defer disk.RecordProgress()
	files, err := raft.NewFileSnapshotStoreWithLogger(directory, retainedSnapshotCount, hclog.NewNullLogger())
	if err != nil {
		return err
	}
	sink, err := files.Create(s.meta.Version, s.meta.Index, s.meta.Term, s.meta.Configuration, s.meta.ConfigurationIndex, s.transport)
	if err == nil {
		disk.RecordProgress()
		_, err = sink.Write(s.data)
		if err == nil {
			err = sink.Close()
		}
		err = errors.Join(err, sink.Cancel())
	}
	// The library leaves the files of a failed snapshot behind, on a disk that may be full.
	entries, _ := os.ReadDir(filepath.Join(directory, snapshotDirectoryName))
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".tmp" {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, snapshotDirectoryName, entry.Name())))
		}
	}
	return err
}

func (s *Store) getSnapshot() *snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.snapshot
}

// List implements raft.SnapshotStore.
func (s *Store) List() ([]*raft.SnapshotMeta, error) {
	if latest := s.getSnapshot(); latest != nil {
		return []*raft.SnapshotMeta{new(latest.meta)}, nil
	}
	return nil, nil
}

// Open implements raft.SnapshotStore.
func (s *Store) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	latest := s.getSnapshot()
	if latest == nil || latest.meta.ID != id {
		return nil, nil, fmt.Errorf("snapshot %s is not the latest", id)
	}
	return new(latest.meta), io.NopCloser(bytes.NewReader(latest.data)), nil
}

// Create implements raft.SnapshotStore.
func (s *Store) Create(version raft.SnapshotVersion, index, term uint64, configuration raft.Configuration, configurationIndex uint64,
	transport raft.Transport,
) (raft.SnapshotSink, error) {
	meta := raft.SnapshotMeta{
		Version: version, ID: fmt.Sprintf("%d-%d", term, index), Index: index, Term: term,
		Configuration: configuration, ConfigurationIndex: configurationIndex,
	}
	return &snapshotSink{store: s, snapshot: &snapshot{meta: meta, transport: transport}}, nil
}

// snapshotSink collects a snapshot in memory.
type snapshotSink struct {
	store    *Store
	snapshot *snapshot
	isClosed bool
}

func (s *snapshotSink) ID() string { return s.snapshot.meta.ID }

func (s *snapshotSink) Write(data []byte) (int, error) {
	s.snapshot.data = append(s.snapshot.data, data...)
	s.snapshot.meta.Size += int64(len(data))
	return len(data), nil
}

func (s *snapshotSink) Cancel() error {
	s.isClosed = true
	return nil
}

// Close saves the snapshot. The library calls it a second time.
func (s *snapshotSink) Close() error {
	if s.isClosed {
		return nil
	}
	s.isClosed = true
	err := s.store.write(s.snapshot, []change{{stableBucket, snapshotKey, s.snapshot.getFingerprint()}})
	if err != nil && !errors.Is(err, errSnapshotDeferred) {
		runtime.Goexit() // See the package comment.
	}
	return err
}
