package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

const (
	// raftTimeout is the heartbeat and election timeout. No publish waits for a catalog election,
	// so it favors few wake-ups (a heartbeat every 100 to 200 ms) over a fast failover.
	raftTimeout = time.Second
	// raftCallTimeout limits one Raft RPC and the queueing of one proposal.
	raftCallTimeout = 3 * time.Second
	// transferTimeout limits the leadership transfer of a stopping node.
	transferTimeout = 500 * time.Millisecond
	// snapshotEntryCount is the number of entries between snapshots, and the number kept behind one.
	snapshotEntryCount = 256
	raftFileName       = "log.db"
)

// raftNode is one broker's Raft instance in one epoch. Every broker has one; it is idle and has an
// empty log until a leader makes it a voter.
type raftNode struct {
	identity identity
	raft     *raft.Raft
	store    *raftboltdb.BoltStore
	fsm      *stateMachine
	streams  *raftStreams
}

// advanceEpoch abandons the current Raft group for that of a rebuilt catalog.
func (a *Agent) advanceEpoch(epoch uint64) error {
	a.raftMutex.Lock()
	defer a.raftMutex.Unlock()
	next := a.getIdentity()
	if epoch <= next.Epoch {
		return nil
	}
	a.logger.Warn("following a rebuilt catalog", "previous_epoch", next.Epoch, "epoch", epoch)
	next.Epoch = epoch
	if err := a.replaceIdentity(next, nil); err != nil {
		a.fail(err)
		// The failure is this node's, so a peer must not take it for a final refusal.
		return fmt.Errorf("%w: %w", errNoLeader, err)
	}
	return nil
}

// replaceIdentity makes next durable and starts its Raft node with an empty log or, if seed is not
// nil, as the only voter of a group whose state is seed. The caller holds raftMutex.
func (a *Agent) replaceIdentity(next identity, seed *control.State) error {
	if err := a.ctx.Err(); err != nil {
		return err
	}
	if a.isBroker {
		a.closeRaft()
		// The storage comes first, so that an identity without it is a sign of damage.
		if err := createRaftStorage(a.dataDirectory.getRaftPath(next), next.DirectoryID, seed); err != nil {
			return fmt.Errorf("create the catalog's storage: %w", err)
		}
		if err := a.dataDirectory.saveIdentity(next); err != nil {
			return err
		}
		if err := a.dataDirectory.removeRaftExcept(next); err != nil {
			a.logger.Warn("cannot remove obsolete catalog storage", "error", err)
		}
	}
	a.mutex.Lock()
	a.identity = next
	if a.session != nil {
		a.session.cancel()
	}
	a.mutex.Unlock()
	if !a.isBroker {
		return nil
	}
	return a.openRaft()
}

func newRaftConfig(directoryID uint64, logger hclog.Logger) *raft.Config {
	config := raft.DefaultConfig()
	config.LocalID, config.Logger = raft.ServerID(formatVoter(directoryID)), logger
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout = raftTimeout, raftTimeout, raftTimeout*9/10
	// Brokers get their state from sessions, so a follower need not learn of a commit promptly.
	config.CommitTimeout = raftTimeout
	config.SnapshotThreshold, config.TrailingLogs = snapshotEntryCount, snapshotEntryCount
	config.ShutdownOnRemove = false
	return config
}

// createRaftStorage replaces the storage at path. A crash never leaves a voter there without its state.
func createRaftStorage(path string, directoryID uint64, seed *control.State) error {
	temporaryPath := filepath.Join(filepath.Dir(path), raftDirectoryPrefix+"new")
	if err := writeRaftStorage(temporaryPath, directoryID, seed); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(path), os.Rename(temporaryPath, path))
}

func writeRaftStorage(path string, directoryID uint64, seed *control.State) (err error) {
	if err := errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)); err != nil {
		return err
	}
	store, err := raftboltdb.NewBoltStore(filepath.Join(path, raftFileName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close(), syncPath(path)) }()
	if seed == nil {
		return nil
	}
	config := newRaftConfig(directoryID, nil)
	voters := raft.Configuration{Servers: []raft.Server{{ID: config.LocalID, Address: raft.ServerAddress(config.LocalID)}}}
	// BootstrapCluster writes entry 1 in term 1, and needs no transport at this protocol version.
	if err := raft.BootstrapCluster(config, store, store, raft.NewDiscardSnapshotStore(), nil, voters); err != nil {
		return err
	}
	encoded, err := encodeGob(update{State: seed})
	if err != nil {
		return err
	}
	return store.StoreLog(&raft.Log{Index: 2, Term: 1, Type: raft.LogCommand, Data: encoded})
}

// openRaft starts the Raft node of the current identity. The caller holds raftMutex.
func (a *Agent) openRaft() error {
	if err := a.ctx.Err(); err != nil {
		return err
	}
	node := &raftNode{identity: a.getIdentity(), fsm: &stateMachine{}}
	node.streams = &raftStreams{agent: a, fsm: node.fsm, address: voterAddress(formatVoter(node.identity.DirectoryID)), accepted: make(chan net.Conn)}
	node.streams.ctx, node.streams.cancel = context.WithCancel(a.ctx)
	path := a.dataDirectory.getRaftPath(node.identity)
	if err := node.start(path, newRaftLogger(a.logger)); err != nil {
		node.close()
		return fmt.Errorf("open the catalog's storage in %s: %w; to join as a new broker, start with an empty data directory", path, err)
	}
	a.mutex.Lock()
	a.raftNode = node
	a.mutex.Unlock()
	a.goroutines.Go(func() { a.runLeaders(node) })
	return nil
}

func (n *raftNode) start(path string, logger hclog.Logger) error {
	// Opening would create a missing file, and the voter would then have forgotten its votes.
	if _, err := os.Stat(filepath.Join(path, raftFileName)); err != nil {
		return err
	}
	snapshots, err := raft.NewFileSnapshotStoreWithLogger(path, 2, logger)
	if err != nil {
		return err
	}
	if n.store, err = raftboltdb.NewBoltStore(filepath.Join(path, raftFileName)); err != nil {
		return err
	}
	// Each heartbeat round reads the last entry, which can be a whole placement.
	logs, err := raft.NewLogCache(maxHistoryLength, n.store)
	if err != nil {
		return err
	}
	network := raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{Stream: n.streams, Logger: logger, MaxPool: 2, Timeout: raftCallTimeout})
	transport := newSerialTransport(n.streams.ctx, network)
	if n.raft, err = raft.NewRaft(newRaftConfig(n.identity.DirectoryID, logger), n.fsm, logs, n.store, snapshots, transport); err != nil {
		return errors.Join(err, transport.Close())
	}
	transport.answerHeartbeats(n.raft.CurrentTerm)
	if voters := n.listVoters(); len(voters) == 1 {
		// A shorter heartbeat timeout expires the timer, so the only voter elects itself at once.
		reloaded := n.raft.ReloadableConfig()
		reloaded.HeartbeatTimeout--
		return n.raft.ReloadConfig(reloaded)
	}
	return nil
}

// closeRaft stops the Raft node, if there is one. The caller holds raftMutex.
func (a *Agent) closeRaft() {
	a.mutex.Lock()
	node := a.raftNode
	a.raftNode = nil
	a.mutex.Unlock()
	if node != nil {
		node.close()
	}
}

func (n *raftNode) close() {
	n.streams.cancel()
	if n.raft != nil {
		_ = n.raft.Shutdown().Error() // The future only waits; it has no error.
	}
	if n.store != nil {
		n.store.Close()
	}
}

func (n *raftNode) listVoters() []uint64 {
	var voters []uint64
	for _, server := range n.raft.GetConfiguration().Configuration().Servers {
		if directoryID, err := parseVoter(string(server.ID)); err == nil {
			voters = append(voters, directoryID)
		}
	}
	return voters
}

// waitForFuture also returns when ctx ends, because some futures are never resolved after a shutdown.
func waitForFuture(ctx context.Context, future raft.Future) error {
	result := make(chan error, 1)
	go func() { result <- future.Error() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// newRaftLogger passes the library's records to logger at debug level. It reports every failed
// heartbeat as an error, and this package logs what an operator needs.
func newRaftLogger(logger *slog.Logger) hclog.Logger {
	if !logger.Enabled(context.Background(), slog.LevelDebug) {
		return hclog.NewNullLogger()
	}
	return hclog.New(&hclog.LoggerOptions{Level: hclog.Info, DisableTime: true, Output: debugWriter{logger}})
}

type debugWriter struct{ logger *slog.Logger }

func (w debugWriter) Write(line []byte) (int, error) {
	w.logger.Debug("catalog Raft", "record", strings.TrimSpace(string(line)))
	return len(line), nil
}
