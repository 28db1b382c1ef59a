package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
	"github.com/hivelane/hivelane/internal/driver/handoff"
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
	// snapshotCheckInterval keeps the log short in a long rebalance, since each write reads its whole file.
	snapshotCheckInterval = 10 * time.Second
)

// raftNode is one broker's Raft instance in one epoch. Every broker has one; it is idle and has an
// empty log until a leader makes it a voter.
type raftNode struct {
	identity identity
	raft     *raft.Raft
	store    *raftstore.Store
	logSink  *raftLogSink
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
		// The failure is this node's, so a peer must not take it for a final refusal.
		return fmt.Errorf("%w: %w", errNoLeader, err)
	}
	return nil
}

// replaceIdentity adopts next and starts its Raft node with an empty log or, if seed is not nil, as the
// only voter of a group whose state is seed. Only a seed needs a working disk. The caller holds raftMutex.
func (a *Agent) replaceIdentity(next identity, seed *control.State) (err error) {
	if err := a.ctx.Err(); err != nil {
		return err
	}
	a.closeRaft()
	store := raftstore.New()
	if seed != nil {
		if store, err = newSeededStore(next.DirectoryID, seed); err != nil {
			return err
		}
		if err := a.saveVoter(next, store); err != nil {
			a.recordDiskFailure(err)
			return fmt.Errorf("create the catalog's storage in %s on broker %q: %w", a.dataDirectory.path, next.Name, err)
		}
	}
	a.store = store
	a.mutex.Lock()
	a.identity = next
	a.raiseFinalizedVersion(next.FormatVersion + directoryFormatOffset)
	if a.session != nil {
		a.session.cancel()
	}
	a.mutex.Unlock()
	if a.isBroker {
		a.startVoter()
	}
	return nil
}

func newRaftConfig(directoryID uint64, logger hclog.Logger) *raft.Config {
	config := raft.DefaultConfig()
	config.LocalID, config.Logger = raft.ServerID(formatVoter(directoryID)), logger
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout = raftTimeout, raftTimeout, raftTimeout*9/10
	// Brokers get their state from sessions, so a follower need not learn of a commit promptly.
	config.CommitTimeout = raftTimeout
	config.SnapshotThreshold, config.TrailingLogs = snapshotEntryCount, snapshotEntryCount
	config.SnapshotInterval = snapshotCheckInterval
	config.ShutdownOnRemove = false
	return config
}

// openRaft starts the Raft node of the current identity on a.store. The caller holds raftMutex.
func (a *Agent) openRaft() error {
	node := &raftNode{identity: a.getIdentity(), store: a.store, fsm: &stateMachine{}}
	node.streams = &raftStreams{Listener: handoff.NewListener(a.ctx, voterAddress(formatVoter(node.identity.DirectoryID))), agent: a, fsm: node.fsm}
	if err := node.start(a.logger); err != nil {
		node.close()
		return fmt.Errorf("start the catalog's Raft node: %w", err)
	}
	a.mutex.Lock()
	a.raftNode = node
	a.mutex.Unlock()
	a.goroutines.Go(func() { a.runLeaders(node) })
	return nil
}

func newNetworkTransport(streams raft.StreamLayer, logger hclog.Logger) *raft.NetworkTransport {
	// MaxRPCsInFlight turns pipelining off. After a failed response, the library's pipeline can block a follower's
	// replication, and with it a transfer of leadership, forever.
	return raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: streams, Logger: logger, MaxPool: 2, MaxRPCsInFlight: 1, Timeout: raftCallTimeout,
	})
}

func (n *raftNode) start(output *slog.Logger) error {
	logger, logSink := newRaftLogger(n.streams.GetLifetime(), output)
	n.logSink = logSink
	// Each heartbeat round reads the last entry, which can be a whole placement.
	logs, err := raft.NewLogCache(maxHistoryLength, n.store)
	if err != nil {
		return err
	}
	transport := newSerialTransport(n.streams.GetLifetime(), newNetworkTransport(n.streams, logger))
	if n.raft, err = raft.NewRaft(newRaftConfig(n.identity.DirectoryID, logger), n.fsm, logs, n.store, n.store, transport); err != nil {
		return errors.Join(err, transport.Close())
	}
	transport.electionTimeout.store = n.store
	transport.electionTimeout.raft.Store(n.raft)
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
	n.logSink.close()
	n.streams.Close()
	if n.raft != nil {
		_ = n.raft.Shutdown().Error() // The future only waits; it has no error.
	}
	n.store.Detach()
}

// applyEarlierTerms returns once a new leader's state machine has applied every change in its log. A barrier takes
// three durable writes in a row, so it is left out if the last change was applied before the election.
func (n *raftNode) applyEarlierTerms(ctx context.Context) error {
	var entry raft.Log
	for index := n.raft.LastIndex(); n.store.GetLog(index, &entry) == nil; index-- {
		if entry.Type != raft.LogCommand {
			continue
		}
		if index <= n.fsm.getAppliedIndex() {
			return nil
		}
		break
	}
	return waitForFuture(ctx, n.raft.Barrier(raftCallTimeout))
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
