package raftstore

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

const (
	testTimeout   = time.Minute
	snapshotIndex = 10
	lastIndex     = 40
	testTerm      = 7
)

type voterStore interface {
	raft.LogStore
	raft.StableStore
}

func checkNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func newEntry(index uint64) *raft.Log {
	return &raft.Log{Index: index, Term: testTerm, Data: bytes.Repeat([]byte{byte(index)}, int(index*index%5000))}
}

// fillStore writes a vote, a snapshot and a compacted log whose entries need branch pages.
func fillStore(t *testing.T, store voterStore, snapshots raft.SnapshotStore) {
	t.Helper()
	checkNoError(t, store.SetUint64([]byte("CurrentTerm"), testTerm), store.SetUint64([]byte("LastVoteTerm"), testTerm), store.Set([]byte("LastVoteCand"), []byte("a")))
	var entries []*raft.Log
	for index := range uint64(lastIndex) {
		entries = append(entries, newEntry(index+1))
	}
	_, transport := raft.NewInmemTransport("")
	sink, err := snapshots.Create(raft.SnapshotVersionMax, snapshotIndex, testTerm, raft.Configuration{Servers: []raft.Server{{ID: "a", Address: "a"}}}, 1, transport)
	checkNoError(t, err)
	_, err = io.WriteString(sink, "state")
	checkNoError(t, err, sink.Close(), store.StoreLogs(entries), store.DeleteRange(1, snapshotIndex/2))
}

func checkFilled(t *testing.T, store voterStore, snapshots raft.SnapshotStore) {
	t.Helper()
	first, _ := store.FirstIndex()
	last, _ := store.LastIndex()
	term, _ := store.GetUint64([]byte("LastVoteTerm"))
	candidate, _ := store.Get([]byte("LastVoteCand"))
	if first != snapshotIndex/2+1 || last != lastIndex || term != testTerm || string(candidate) != "a" {
		t.Fatalf("the log is %d to %d and the vote is for %q in term %d, expected what fillStore wrote", first, last, candidate, term)
	}
	for index := first; index <= last; index++ {
		var entry raft.Log
		if err := store.GetLog(index, &entry); err != nil || entry.Term != testTerm || !bytes.Equal(entry.Data, newEntry(index).Data) {
			t.Fatalf("GetLog(%d) returned term %d, %d bytes and %v", index, entry.Term, len(entry.Data), err)
		}
	}
	listed, err := snapshots.List()
	checkNoError(t, err)
	meta, reader, err := snapshots.Open(listed[0].ID)
	checkNoError(t, err)
	data, err := io.ReadAll(reader)
	if checkNoError(t, err, reader.Close()); meta.Index != snapshotIndex || string(data) != "state" || meta.Configuration.Servers[0].ID != "a" {
		t.Fatalf("the snapshot is %+v with %q", meta, data)
	}
}

func load(directory string) (*Store, error) {
	return Load(NewDisk(testTimeout), directory, func([]byte) error { return nil })
}

func attachStore(t *testing.T, store *Store, directory string) (failures chan error) {
	t.Helper()
	failures = make(chan error, 1)
	checkNoError(t, store.Attach(NewDisk(testTimeout), directory, func(err error) { failures <- err }))
	t.Cleanup(store.Detach)
	return failures
}

func openPreviousRelease(t *testing.T, directory string) (*raftboltdb.BoltStore, raft.SnapshotStore) {
	t.Helper()
	store, err := raftboltdb.NewBoltStore(filepath.Join(directory, FileName))
	checkNoError(t, err)
	snapshots, err := raft.NewFileSnapshotStoreWithLogger(directory, 2, hclog.NewNullLogger())
	checkNoError(t, err)
	return store, snapshots
}

func TestFilesSurviveAnUpgradeARollbackAndAnotherUpgrade(t *testing.T) {
	directory := t.TempDir()
	previous, snapshots := openPreviousRelease(t, directory)
	fillStore(t, previous, snapshots)
	checkNoError(t, previous.Close())
	for term := uint64(testTerm); term < testTerm+2; term++ {
		store, err := load(directory)
		checkNoError(t, err)
		checkFilled(t, store, store)
		if actual, _ := store.GetUint64([]byte("CurrentTerm")); actual != term {
			t.Errorf("CurrentTerm = %d, expected %d", actual, term)
		}
		attachStore(t, store, directory)
		store.Detach()

		previous, snapshots = openPreviousRelease(t, directory)
		checkFilled(t, previous, snapshots)
		checkNoError(t, previous.SetUint64([]byte("CurrentTerm"), term+1), previous.Close())
	}
}

func TestDamagedFilesLoadUnchangedOrNotAtAll(t *testing.T) {
	directory, store := t.TempDir(), New()
	attachStore(t, store, directory)
	fillStore(t, store, store)
	store.Detach()
	paths, err := filepath.Glob(filepath.Join(directory, snapshotDirectoryName, "*", "*"))
	checkNoError(t, err)
	random, pageBytes := rand.New(rand.NewPCG(1, 2)), os.Getpagesize()
	for _, path := range append(paths, filepath.Join(directory, FileName)) {
		original, err := os.ReadFile(path)
		checkNoError(t, err)
		damagedCount := 0
		for trial := range min(len(original), 1500) {
			data, offset := bytes.Clone(original), random.IntN(len(original))
			switch trial % 8 {
			case 0:
				data = data[:offset]
			case 1:
				clear(data[offset:min(len(data), offset+pageBytes)])
			case 2, 3:
				data[offset] ^= 1 << random.IntN(8)
			default: // The headers and the element tables are at the start of the pages.
				data[min(len(data)-1, offset/pageBytes*pageBytes+random.IntN(96))] ^= 1 << random.IntN(8)
			}
			checkNoError(t, os.WriteFile(path, data, 0o600))
			loaded, err := load(directory)
			if errors.Is(err, ErrDamaged) {
				damagedCount++
				continue
			}
			if checkNoError(t, err); !reflect.DeepEqual(loaded.buckets, store.buckets) {
				t.Fatalf("%s: trial %d has loaded other content", path, trial)
			}
			checkFilled(t, loaded, loaded)
		}
		if checkNoError(t, os.WriteFile(path, original, 0o600)); damagedCount == 0 {
			t.Errorf("%s: no trial was reported as damage", path)
		}
	}
}

func TestFailedWriteNeverReturnsAndTheStoreMovesToANewFile(t *testing.T) {
	for name, write := range map[string]func(*Store) error{
		"term": func(s *Store) error {
			return errors.Join(s.SetUint64([]byte("CurrentTerm"), testTerm+1), s.StoreLog(newEntry(lastIndex+1)))
		},
		"vote":     func(s *Store) error { return s.Set([]byte("LastVoteCand"), []byte("b")) },
		"append":   func(s *Store) error { return s.StoreLog(newEntry(lastIndex + 1)) },
		"deletion": func(s *Store) error { return s.DeleteRange(lastIndex, lastIndex) },
	} {
		t.Run(name, func(t *testing.T) {
			directory, store := t.TempDir(), New()
			failures := attachStore(t, store, directory)
			fillStore(t, store, store)
			// Bolt would read beyond the end of its mapping.
			checkNoError(t, os.Truncate(filepath.Join(directory, FileName), 0), os.RemoveAll(filepath.Join(directory, snapshotDirectoryName)))
			var writer sync.WaitGroup
			writer.Go(func() { t.Errorf("the write has returned %v", write(store)) })
			if writer.Wait(); len(failures) != 1 {
				t.Error("the failure was not reported")
			}
			attachStore(t, store, directory)
			loaded, err := load(directory)
			checkNoError(t, err)
			checkFilled(t, loaded, loaded)
		})
	}
}

func TestTermAndVoteAreStoredInOneTransaction(t *testing.T) {
	directory, store := t.TempDir(), New()
	attachStore(t, store, directory)
	readTransactionID := func() uint64 {
		data, err := os.ReadFile(filepath.Join(directory, FileName))
		_, transactionID, parseError := parseBolt(data)
		checkNoError(t, err, parseError)
		return transactionID
	}
	firstID := readTransactionID()
	checkNoError(t, store.SetUint64([]byte("CurrentTerm"), testTerm), store.SetUint64([]byte("LastVoteTerm"), testTerm))
	checkNoError(t, store.Set([]byte("LastVoteCand"), []byte("a")))
	if count := readTransactionID() - firstID; count != 1 {
		t.Errorf("the vote took %d transactions, expected 1", count)
	}
	checkNoError(t, store.SetUint64([]byte("CurrentTerm"), testTerm+1), store.StoreLog(newEntry(1)))
	loaded, err := load(directory)
	checkNoError(t, err)
	term, _ := loaded.GetUint64([]byte("CurrentTerm"))
	voteTerm, _ := loaded.GetUint64([]byte("LastVoteTerm"))
	if term != testTerm+1 || voteTerm != testTerm {
		t.Errorf("the file has term %d and a vote in term %d, expected %d and %d", term, voteTerm, testTerm+1, testTerm)
	}
}

func TestDiskIsSlowOnlyWhileItsWritesStaySlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := New()
		for index, step := range []struct {
			duration time.Duration
			expected bool
		}{{time.Second, false}, {0, false}, {time.Second, false}, {time.Second, false}, {time.Second, true}, {0, false}} {
			startedAt := time.Now()
			time.Sleep(step.duration)
			if store.recordWriteDuration(startedAt); store.IsSlow() != step.expected {
				t.Errorf("IsSlow() = %t after write %d, expected %t", store.IsSlow(), index, step.expected)
			}
			time.Sleep(slowDiskDuration / 2)
		}
	})
}

func TestDiskSurvivesPanicsAndRunsNothingBesideAHungOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, release := NewDisk(time.Second), make(chan error)
		if err := disk.Run(func() error { panic("invalid freelist page") }); err == nil {
			t.Error("Run returned nil after a panic")
		}
		for _, operation := range []func() error{func() error { return <-release }, func() error { return nil }} {
			if err := disk.Run(operation); !errors.Is(err, ErrTimeout) {
				t.Errorf("Run returned %v, expected ErrTimeout", err)
			}
		}
		close(release)
		synctest.Wait()
		checkNoError(t, disk.Run(func() error { return nil }))
	})
}

func TestEntryAfterAnInstalledSnapshotDropsTheEarlierLog(t *testing.T) {
	store := New()
	checkNoError(t, store.StoreLog(newEntry(1)), store.StoreLog(newEntry(2)))
	if firstIndex, _ := store.FirstIndex(); firstIndex != 1 {
		t.Errorf("FirstIndex() = %d without a gap, expected 1", firstIndex)
	}
	checkNoError(t, store.StoreLog(newEntry(snapshotIndex+1)))
	if firstIndex, _ := store.FirstIndex(); firstIndex != snapshotIndex+1 {
		t.Errorf("FirstIndex() = %d after a gap, expected %d", firstIndex, snapshotIndex+1)
	}
}
