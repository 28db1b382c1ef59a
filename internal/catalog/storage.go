package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/hashicorp/raft"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
)

// A broker whose disk fails stops its Raft node and reports the error, so that the leader replaces the
// voter. Everything else goes on. The broker starts the Raft node again when the disk works.
const (
	// diskTimeout is how long an operation on the data directory may take before the disk counts as failed.
	diskTimeout = 5 * time.Second
	// diskProbeInterval spaces the test writes. A catalog can be idle for weeks, and without them, failed
	// disks would accumulate until one election found them all.
	diskProbeInterval = 5 * time.Second
	// diskRetryInterval spaces the attempts to use a failed disk again.
	diskRetryInterval = 2 * time.Second
	// A disk counts as full without room for probeBytes, and as repaired with room for repairProbeBytes.
	// The difference keeps a nearly full disk from alternating between the two.
	probeBytes       = 64 << 10
	repairProbeBytes = 8 << 20
)

// GetDiskError returns the reason why the broker cannot use its data directory, or nil.
func (a *Agent) GetDiskError() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.diskError
}

// recordDiskFailure cuts the Raft node's connections and lets superviseDisk stop it. It does not block.
func (a *Agent) recordDiskFailure(err error) {
	a.mutex.Lock()
	isNew := a.diskError == nil
	if isNew {
		a.diskError = fmt.Errorf("data directory %s: %w", a.dataDirectory.path, err)
	}
	if a.raftNode != nil {
		a.raftNode.streams.Close()
	}
	a.mutex.Unlock()
	if isNew {
		a.diskSignal.Notify()
		a.reportSignal.Notify()
		a.logger.Error("the catalog disk has failed; this broker keeps its replicas but cannot vote", "data_directory", a.dataDirectory.path, "error", err)
	}
}

func (a *Agent) superviseDisk() {
	for interval := diskProbeInterval; wakeup.Wait(a.ctx, interval, a.diskSignal); {
		interval = diskProbeInterval
		a.checkDisk()
		if a.GetDiskError() != nil {
			interval = diskRetryInterval
		}
	}
}

// checkDisk probes a working disk, or takes one step toward using a failed one again.
func (a *Agent) checkDisk() {
	a.raftMutex.Lock()
	defer a.raftMutex.Unlock()
	switch isRunning := a.getRaftNode() != nil; {
	case !a.hasEnteredCluster.Load():
	case isRunning && a.GetDiskError() != nil:
		a.closeRaft()
	case isRunning:
		err := a.dataDirectory.probe(probeBytes)
		if raftstore.IsDescriptorShortage(err) {
			err = nil
		}
		if err := cmp.Or(err, a.store.Probe()); err != nil {
			a.recordDiskFailure(err)
		}
	case a.dataDirectory.probe(repairProbeBytes) == nil:
		a.startVoter()
	}
}

// startVoter starts the Raft node of the current identity, or records why the disk prevents that. The
// caller holds raftMutex.
func (a *Agent) startVoter() {
	defer a.hasEnteredCluster.Store(true)
	if a.ctx.Err() != nil {
		return
	}
	err := a.loadStore()
	if err == nil {
		err = a.saveVoter(a.getIdentity(), a.store)
	}
	if err == nil {
		err = a.openRaft()
	}
	if err != nil {
		a.recordDiskFailure(err)
	}
}

// clearDiskFailure follows a successful write of the whole voter.
func (a *Agent) clearDiskFailure() {
	a.mutex.Lock()
	previous := a.diskError
	a.diskError = nil
	a.mutex.Unlock()
	if previous != nil {
		a.logger.Info("the catalog disk works again", "data_directory", a.dataDirectory.path)
		a.reportSignal.Notify()
		a.saveSignal.Notify()
	}
}

// loadStore reads the storage that an earlier process has left, unless a.store is set. If it is damaged,
// the voter may have forgotten votes and entries, so the broker becomes a new voter.
func (a *Agent) loadStore() error {
	if a.store != nil {
		return nil
	}
	store, err := raftstore.Load(a.dataDirectory.disk, a.dataDirectory.getRaftPath(a.getIdentity()), func(encoded []byte) error {
		return decodeGob(encoded, &update{})
	})
	switch {
	case !errors.Is(err, raftstore.ErrDamaged):
		a.store = store
		return err
	case a.hasEnteredCluster.Load():
		// The catalog records a process's voter ID only once.
		err = fmt.Errorf("%w; restart the broker to make it a new voter", err)
		a.mutex.Lock()
		a.diskError = fmt.Errorf("data directory %s: %w", a.dataDirectory.path, err)
		a.mutex.Unlock()
		return err
	}
	a.logger.Error("discarding damaged catalog storage; this broker becomes a new voter", "data_directory", a.dataDirectory.path, "error", err)
	a.store = raftstore.New()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.identity.FormerDirectoryID = a.identity.DirectoryID
	a.identity.DirectoryID = newID()
	return nil
}

// saveVoter writes store and then voter, so that an identity without its storage is a sign of damage.
func (a *Agent) saveVoter(voter identity, store *raftstore.Store) error {
	if err := store.Attach(a.dataDirectory.disk, a.dataDirectory.getRaftPath(voter), a.recordDiskFailure); err != nil {
		return err
	}
	if err := a.dataDirectory.saveIdentity(voter); err != nil {
		store.Detach()
		return err
	}
	if err := a.dataDirectory.removeRaftExcept(voter); err != nil {
		a.logger.Warn("cannot remove obsolete catalog storage", "error", err)
	}
	a.clearDiskFailure()
	return nil
}

// newSeededStore returns the storage of the only voter of a group whose state is seed.
func newSeededStore(directoryID uint64, seed *control.State) (*raftstore.Store, error) {
	store, config := raftstore.New(), newRaftConfig(directoryID, nil)
	voters := raft.Configuration{Servers: []raft.Server{{ID: config.LocalID, Address: raft.ServerAddress(config.LocalID)}}}
	// BootstrapCluster writes entry 1 in term 1, and needs no transport at this protocol version.
	if err := raft.BootstrapCluster(config, store, store, store, nil, voters); err != nil {
		return nil, err
	}
	encoded, err := encodeGob(update{State: seed})
	if err != nil {
		return nil, err
	}
	return store, store.StoreLog(&raft.Log{Index: 2, Term: 1, Type: raft.LogCommand, Data: encoded})
}
