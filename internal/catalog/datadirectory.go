package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
	"github.com/hivelane/hivelane/internal/wire"
)

// The formats of the data directory differ only in their number, which records the cluster's finalized
// version. A release therefore refuses the directory of a cluster that was finalized after it.
const (
	// directoryFormatOffset is the difference between the finalized version and the format.
	directoryFormatOffset = 1
	// initialDirectoryFormat records no finalization. A directory has it until its broker enters a cluster.
	initialDirectoryFormat = 1
	maxDirectoryFormat     = wire.PeerProtocolVersion - directoryFormatOffset
)

func getDirectoryFormat(finalizedVersion int) int { return finalizedVersion - directoryFormatOffset }

// lockTimeout lets a process that was killed just before this one started finish exiting.
const lockTimeout = time.Second

const (
	lockFileName        = "lock"
	identityFileName    = "identity.json"
	stateFileName       = "cluster.json"
	historyFileName     = "events.json"
	probeFileName       = ".hivelane-probe"
	raftDirectoryPrefix = "raft-"
)

// identity is what a broker must remember to be the same catalog member after a restart.
type identity struct {
	FormatVersion int    `json:"format_version"`
	Name          string `json:"name"`
	DirectoryID   uint64 `json:"directory_id"`
	StartCount    uint64 `json:"start_count"`
	// FormerDirectoryID is the DirectoryID that the directory had until its Raft storage was damaged, or 0.
	FormerDirectoryID uint64 `json:"former_directory_id,omitempty"`
	// Cluster.ID is zero until the node has found or created its cluster.
	Cluster wire.Cluster `json:"cluster"`
	// Epoch counts the rebuilds of the catalog. Each epoch is a separate Raft group.
	Epoch uint64 `json:"epoch"`
	// Lock is that of the directory in which the identity was saved.
	Lock lockFingerprint `json:"lock,omitzero"`
}

// dataDirectory is a broker's locked directory. It holds no messages.
type dataDirectory struct {
	path string
	lock *flock.Flock
	// disk runs every write.
	disk *raftstore.Disk
	// isCopy is set if this process has found the identity in a copy or a backup of its directory, and so has a new
	// DirectoryID.
	isCopy bool
	// savedIdentity is the one that the next process would load.
	savedIdentity atomic.Pointer[identity]
}

// newID returns a random ID that is not zero.
func newID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

// openDataDirectory locks the directory and counts this process start. A member of a cluster starts even
// if it cannot save the count: it does not vote until saveVoter has done so.
func openDataDirectory(path, name string, restore Restore) (*dataDirectory, identity, error) {
	if path == "" {
		return nil, identity{}, errors.New("a broker needs --data-dir")
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, identity{}, fmt.Errorf("create the data directory: %w", err)
	}
	directory := &dataDirectory{path: path, lock: flock.New(filepath.Join(path, lockFileName)), disk: raftstore.NewDisk(diskTimeout)}
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	if _, err := directory.lock.TryLockContext(ctx, minRetryDelay); errors.Is(err, context.DeadlineExceeded) {
		return nil, identity{}, fmt.Errorf("the data directory %s is in use by another process", path)
	} else if err != nil {
		return nil, identity{}, fmt.Errorf("lock the data directory %s: %w", path, err)
	}
	loaded, err := directory.loadIdentity(name)
	var fingerprint lockFingerprint
	if err == nil {
		fingerprint, err = readLockFingerprint(directory.lock.Path())
	}
	directory.isCopy = err == nil && (fingerprint.isCopyOf(loaded.Lock) || (restore.IsRequested && loaded.Cluster.ID != 0))
	// Once the identity has the new fingerprint, nothing else shows that the files are old.
	if directory.isCopy && restore.MarkFiles != nil {
		err = restore.MarkFiles()
	}
	if err == nil {
		directory.savedIdentity.Store(new(loaded))
		if directory.isCopy {
			loaded.DirectoryID, loaded.FormerDirectoryID = newID(), 0
		}
		loaded.Lock = fingerprint
		loaded.StartCount++
		if saveError := directory.saveIdentity(loaded); loaded.Cluster.ID == 0 {
			err = saveError
		}
	}
	if err != nil {
		directory.close()
		return nil, identity{}, err
	}
	return directory, loaded, nil
}

// close keeps the lock while a write is hung, since that write may yet take effect.
func (d *dataDirectory) close() { _ = d.disk.Run(d.lock.Close) }

// runWrite runs a write unless the directory is no longer the locked one, as after its volume was unmounted.
func (d *dataDirectory) runWrite(write func() error) error {
	return d.disk.Run(func() error {
		locked, err := d.lock.Stat()
		if err != nil {
			return err
		}
		if current, err := os.Stat(d.lock.Path()); err != nil || !os.SameFile(locked, current) {
			return fmt.Errorf("%s is no longer the file that this process has locked; restart the broker", d.lock.Path())
		}
		return write()
	})
}

// probe checks that the directory has room for a file of size bytes.
func (d *dataDirectory) probe(size int) error {
	path := filepath.Join(d.path, probeFileName)
	return d.runWrite(func() error {
		defer os.Remove(path)
		return os.WriteFile(path, make([]byte, size), 0o600)
	})
}

func (d *dataDirectory) loadIdentity(name string) (identity, error) {
	var loaded identity
	switch err := d.readFile(identityFileName, &loaded); {
	case errors.Is(err, fs.ErrNotExist):
		return identity{FormatVersion: initialDirectoryFormat, Name: name, DirectoryID: newID()}, nil
	case err != nil:
		return identity{}, fmt.Errorf("%w; to join as a new broker, start with an empty data directory", err)
	case loaded.Name != name:
		return identity{}, fmt.Errorf("the data directory %s belongs to node %q, not to %q", d.path, loaded.Name, name)
	}
	return loaded, d.checkFormat(&loaded)
}

// checkFormat returns an error unless this build can start from the saved identity.
func (d *dataDirectory) checkFormat(saved *identity) error {
	switch {
	case saved.FormatVersion < initialDirectoryFormat || saved.FormatVersion > maxDirectoryFormat:
		return fmt.Errorf("the data directory %s has format version %d, but this build supports versions %d to %d",
			d.path, saved.FormatVersion, initialDirectoryFormat, maxDirectoryFormat)
	case saved.Cluster.ID != 0 && saved.FormatVersion < getDirectoryFormat(wire.MinPeerProtocolVersion):
		return fmt.Errorf("the data directory %s belongs to a cluster that is not finalized at peer protocol version %d; %s",
			d.path, wire.MinPeerProtocolVersion, finalizationAdvice)
	}
	return nil
}

func (d *dataDirectory) saveIdentity(value identity) error {
	err := d.writeFile(identityFileName, value)
	if err == nil {
		d.savedIdentity.Store(&value)
	}
	return err
}

// getRaftPath names the Raft storage after the voter and the epoch, so that no other one can open it.
func (d *dataDirectory) getRaftPath(value identity) string {
	return filepath.Join(d.path, fmt.Sprintf("%s%016x-%d", raftDirectoryPrefix, value.DirectoryID, value.Epoch))
}

// stateSummary is a State without its members, which are meaningless once every broker has restarted.
// Only then does a catalog rebuild depend on it.
type stateSummary struct {
	State control.State `json:"state"`
	// Generation is the highest of any shard, or zero before the first placement.
	Generation wire.Generation `json:"generation"`
	SavedAt    time.Time       `json:"saved_at,omitzero"`
}

func (d *dataDirectory) saveState(state *control.State) error {
	summary := stateSummary{State: *state, Generation: findHighestGeneration(state), SavedAt: time.Now().UTC()}
	summary.State.Shards, summary.State.Predecessors = nil, nil
	return d.writeFile(stateFileName, summary)
}

func findHighestGeneration(state *control.State) (highest wire.Generation) {
	for index := range state.Shards {
		highest = max(highest, state.Shards[index].Generation)
	}
	return highest
}

// loadState returns nil if no state has been saved.
func (d *dataDirectory) loadState() (state *control.State, savedAt time.Time, err error) {
	var summary stateSummary
	if err := d.readFile(stateFileName, &summary); errors.Is(err, fs.ErrNotExist) {
		return nil, time.Time{}, nil
	} else if err != nil {
		return nil, time.Time{}, err
	}
	if summary.Generation != 0 {
		summary.State.Shards = slices.Repeat([]assignment.Shard{{Generation: summary.Generation}}, summary.State.Cluster.ShardCount)
	}
	return &summary.State, summary.SavedAt, nil
}

// removeRaftExcept deletes the Raft storage of earlier epochs and voters.
func (d *dataDirectory) removeRaftExcept(current identity) error {
	return d.runWrite(func() error {
		entries, err := os.ReadDir(d.path)
		for _, entry := range entries {
			path := filepath.Join(d.path, entry.Name())
			var directoryID, epoch uint64
			_, parseError := fmt.Sscanf(entry.Name(), raftDirectoryPrefix+"%16x-%d", &directoryID, &epoch)
			// The exact comparison spares a user's own files, such as a backup with a suffix.
			if parseError == nil && path == d.getRaftPath(identity{DirectoryID: directoryID, Epoch: epoch}) && path != d.getRaftPath(current) {
				err = errors.Join(err, os.RemoveAll(path))
			}
		}
		return err
	})
}

func (d *dataDirectory) readFile(name string, value any) error {
	path := filepath.Join(d.path, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// writeFile replaces a file atomically and durably.
func (d *dataDirectory) writeFile(name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", name, err)
	}
	return d.runWrite(func() error {
		if err := renameio.WriteFile(filepath.Join(d.path, name), append(content, '\n'), 0o600, renameio.WithTempDir(d.path)); err != nil {
			return err
		}
		return d.disk.SyncPath(d.path)
	})
}
