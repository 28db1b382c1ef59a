// Package catalog runs the cluster's control plane on one node.
//
// Every node has an Agent. It discovers the cluster and keeps a session with the catalog's leader. A
// broker's agent also owns the data directory, takes part in the catalog's Raft group when it is a
// voter, and caches the latest state, so that discovery and status work without a leader. The leader
// runs the controller of package control. Nothing here is on the path of a message.
//
// An Agent is safe for concurrent use. It owns its goroutines, and Close waits for them.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
	"github.com/hivelane/hivelane/internal/wire"
)

// DialFunc connects to one service on the peer port of the node at address.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// Config describes a node to its Agent.
type Config struct {
	Self wire.NodeInfo
	// DataDirectory is required on a broker. It is created if necessary, and locked.
	DataDirectory string
	Restore       Restore
	// Bootstrap lists the peer addresses of the founding brokers, and Join those of any brokers.
	// Exactly one is set. Join never creates a cluster.
	Bootstrap, Join []string
	// Cluster holds the settings for a new cluster. Its ID is ignored.
	Cluster wire.Cluster
	// ExplicitSettings has those fields of Cluster that the operator has set; the others are zero.
	ExplicitSettings wire.Cluster
	// RepairDelay overrides control.Options.RepairDelay unless it is zero.
	RepairDelay time.Duration
	// HostServesClients is set if any node of this node's host does.
	HostServesClients bool
	// IsSaveOff is that field of control.Registration.
	IsSaveOff bool
	// IsStopping, which may be nil, gives each report its assignment.Report.IsStopping. It must not block.
	IsStopping func() bool
	// RPCListener and RaftListener are required on a broker. The Agent closes them.
	RPCListener, RaftListener net.Listener
	DialRPC, DialRaft         DialFunc
	Logger                    *slog.Logger
}

// Agent is one node's part of the control plane.
type Agent struct {
	config    Config
	logger    *slog.Logger
	isBroker  bool
	seeds     []string
	startedAt time.Time

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// saveContext ends with ctx or at FinishSaves, and savers are the goroutines that run until then.
	saveContext context.Context
	cancelSaves context.CancelFunc
	savers      sync.WaitGroup
	closeOnce   sync.Once
	failed      chan error
	// discovered is closed once WaitForCluster can return.
	discovered     chan struct{}
	markDiscovered func()
	// connectSignal ends the backoff between sessions, reportSignal requests a report, and saveSignal
	// requests a write of the state summary.
	connectSignal, reportSignal, saveSignal wakeup.Signal
	// urgentSaveSignal ends the saveInterval of the state summary.
	urgentSaveSignal wakeup.Signal
	// historySignal requests a write of history.
	historySignal wakeup.Signal
	// diskSignal reports a new diskError to superviseDisk.
	diskSignal wakeup.Signal

	// nodeReport and history are immutable, and may be nil.
	nodeReport atomic.Pointer[control.NodeReport]
	history    atomic.Pointer[control.History]
	// savedHistory is what an earlier process left on disk, and is immutable too.
	savedHistory savedHistory
	// summarySavedAt is the time of savedState, or zero if the previous release has saved that.
	summarySavedAt time.Time

	projectedMemoryBytes atomic.Int64
	// refusalCount counts the requests of this node that recordOverload has accepted.
	refusalCount atomic.Uint64
	// savedVersion is that of the state whose summary this process has last saved.
	savedVersion atomic.Uint64
	// hasStopClaim is the claim of ReserveStop.
	hasStopClaim    atomic.Bool
	retentionPolicy atomic.Pointer[wire.RetentionPolicy]
	// provisionalPolicy is from the saved state or another broker, and serves until a leader has sent retentionPolicy.
	provisionalPolicy  atomic.Pointer[wire.RetentionPolicy]
	finalizedVersion   atomic.Int64
	buildUpgradeReport atomic.Pointer[func(context.Context) (assignment.UpgradeReport, error)]

	listUnlinked atomic.Pointer[func(context.Context) ([]wire.NodeInfo, error)]
	// hasListened, which only runSessions uses, is set for the round of discovery after foundingDelay.
	hasListened bool

	// raftMutex serializes opening and closing the Raft node and guards store and the data directory's
	// identity file. It is acquired before mutex.
	raftMutex     sync.Mutex
	dataDirectory *dataDirectory
	// store is the Raft storage of identity, or nil until it has been read.
	store *raftstore.Store
	// hasEnteredCluster is set once a broker has settled its voter ID and tried to start its Raft node.
	hasEnteredCluster atomic.Bool
	// hasOldDirectory is set once a member has a record of a start that the data directory lacks.
	hasOldDirectory atomic.Bool

	// brokerMutex guards the callbacks and orders their calls. It is acquired before mutex.
	brokerMutex    sync.Mutex
	buildReport    func(context.Context) (assignment.Report, error)
	applyTable     func(*assignment.Table)
	appliedVersion uint64

	// statusMutex guards the cached status and is held while it is refreshed.
	statusMutex    sync.Mutex
	cachedStatus   *control.Status
	cachedStatusAt time.Time

	// mutex guards the fields below and is never held during I/O.
	mutex sync.Mutex
	// identity is kept in memory only on a node without the broker role.
	identity identity
	// state is the latest that a leader has sent to this process, and savedState the summary that an
	// earlier process left on disk. Either may be nil.
	state, savedState *control.State
	directory         wire.Directory
	// bans is the newest list that the node has seen. applyBans may be nil.
	bans      control.BanList
	applyBans func(subjects []string, confirm func())
	// listLinkedGateways may be nil.
	listLinkedGateways func(context.Context) ([]wire.NodeInfo, error)
	// enforcedBanVersion is the version of the latest list that applyBans has confirmed.
	enforcedBanVersion atomic.Uint64
	// offeredPolicies has the newest that gateways have offered since the last state.
	offeredPolicies policies
	// stoppedGateways has the senders of the latest stop notices, the oldest first.
	stoppedGateways []wire.NodeID
	// peerAddresses maps a data directory to the address at which its broker has been seen. It is needed
	// when brokers restart on new addresses while there is no leader to record them.
	peerAddresses map[uint64]string
	routes        routeTable
	// arrivals has the time of each broker's latest request before the first placement, by name.
	arrivals map[string]time.Time
	// callers has the time of each member's latest request to a founder without a cluster, by address.
	callers  map[string]time.Time
	conflict clusterConflict
	shutdown shutdownNotice
	// foreignSeedSeenAt is when another cluster last answered at a seed that is not on record.
	foreignSeedSeenAt time.Time
	raftNode          *raftNode
	leader            *leader
	// session is open, and pendingSession is being opened. At most one is set.
	session, pendingSession *session
	// leaderHint is the address to try before a round of discovery.
	leaderHint    string
	promisedEpoch uint64
	wasRegistered bool
	wasReady      bool
	// readinessRefusal is the leader's last reason why the broker is not ready.
	readinessRefusal   error
	readinessRefusedAt time.Time
	// connectError explains why there is no session.
	connectError error
	// deferringLeaderAddress is set while connectError is a leader's control.ErrRetry for the registration.
	deferringLeaderAddress string
	// diskError explains why a broker has no Raft node.
	diskError error
}

func newAgent(config Config) *Agent {
	a := &Agent{
		config:           config,
		logger:           config.Logger,
		isBroker:         config.Self.Roles.Has(wire.RoleBroker),
		seeds:            removeDuplicates(slices.Concat(config.Bootstrap, config.Join)),
		startedAt:        time.Now(),
		failed:           make(chan error, 1),
		discovered:       make(chan struct{}),
		connectSignal:    wakeup.NewSignal(),
		reportSignal:     wakeup.NewSignal(),
		saveSignal:       wakeup.NewSignal(),
		urgentSaveSignal: wakeup.NewSignal(),
		historySignal:    wakeup.NewSignal(),
		diskSignal:       wakeup.NewSignal(),
		peerAddresses:    map[uint64]string{},
		routes:           routeTable{relays: map[string]string{}, searchedAt: map[string]time.Time{}},
		arrivals:         map[string]time.Time{},
		callers:          map[string]time.Time{},
		connectError:     errors.New("the node is starting"),
	}
	a.markDiscovered = sync.OnceFunc(func() { close(a.discovered) })
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.saveContext, a.cancelSaves = context.WithCancel(a.ctx)
	return a
}

// Start opens the data directory of a broker and starts to look for the cluster.
func Start(config Config) (*Agent, error) {
	a := newAgent(config)
	if err := a.open(); err != nil {
		a.Close()
		return nil, err
	}
	if a.isBroker {
		a.goroutines.Go(func() { a.acceptConnections(config.RPCListener, a.serveRequest) })
		a.goroutines.Go(func() { a.acceptConnections(config.RaftListener, a.serveRaft) })
		a.savers.Go(func() { a.saveOnSignal(a.saveSignal, a.urgentSaveSignal, a.saveState) })
		a.savers.Go(func() { a.saveOnSignal(a.historySignal, nil, a.saveHistory) })
		a.goroutines.Go(a.superviseDisk)
		a.goroutines.Go(a.runCalls)
	}
	a.goroutines.Go(a.runSessions)
	return a, nil
}

func (a *Agent) open() (err error) {
	if (len(a.config.Bootstrap) == 0) == (len(a.config.Join) == 0) {
		return errors.New("exactly one of --bootstrap and --join must list addresses")
	}
	if !a.isBroker {
		return nil
	}
	a.dataDirectory, a.identity, err = openDataDirectory(a.config.DataDirectory, a.config.Self.Name, a.config.Restore)
	if err != nil {
		return err
	}
	a.finalizedVersion.Store(int64(a.identity.FormatVersion + directoryFormatOffset))
	a.savedHistory = a.loadHistory()
	if a.savedState, a.summarySavedAt, err = a.dataDirectory.loadState(); err != nil {
		// The summary only helps to find peers and to rebuild the catalog.
		a.logger.Warn("ignoring the saved cluster state", "error", err)
	}
	if a.savedState != nil && a.savedState.Cluster.ID != a.identity.Cluster.ID {
		a.savedState = nil
	}
	if a.savedState != nil {
		a.directory, a.bans = a.savedState.BuildDirectory(), a.savedState.Bans
		a.adoptProvisionalPolicy(&a.savedState.RetentionPolicy)
	}
	if a.dataDirectory.isCopy {
		a.logger.Warn("the data directory is a copy or a backup; discarding its catalog data, as if it were empty",
			"data_directory", a.dataDirectory.path)
		a.store = raftstore.New()
	}
	return a.checkOriginalStopped()
}

// WaitForCluster blocks until the node knows its cluster. It does not need a catalog leader.
func (a *Agent) WaitForCluster(ctx context.Context) (wire.Cluster, wire.Directory, error) {
	select {
	case <-a.discovered:
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return a.identity.Cluster, a.directory, nil
	case <-a.ctx.Done():
		return wire.Cluster{}, wire.Directory{}, a.getFailure()
	case <-ctx.Done():
		return wire.Cluster{}, wire.Directory{}, ctx.Err()
	}
}

// AttachBroker connects the broker to the catalog. The calls to both functions are serialized, and a
// report must reflect every table applied before it. applyTable must not block.
func (a *Agent) AttachBroker(buildReport func(context.Context) (assignment.Report, error), applyTable func(*assignment.Table)) {
	a.brokerMutex.Lock()
	a.buildReport, a.applyTable = buildReport, applyTable
	a.brokerMutex.Unlock()
	a.reportSignal.Notify()
}

// syncBroker gives the broker the latest table, if it is new, and returns the broker's report.
func (a *Agent) syncBroker(ctx context.Context) (assignment.Report, error) {
	a.brokerMutex.Lock()
	defer a.brokerMutex.Unlock()
	if a.buildReport == nil {
		return assignment.Report{Node: a.config.Self.ID, IsStopping: a.isStopping()}, nil
	}
	if state := a.getState(); state != nil && state.Version > a.appliedVersion {
		a.appliedVersion = state.Version
		a.applyTable(state.BuildTable())
	}
	report, err := a.buildReport(ctx)
	if diskError := a.GetDiskError(); diskError != nil {
		report.DiskError = diskError.Error()
	}
	if node := a.getRaftNode(); node != nil {
		report.HasSlowDisk = node.store.IsSlow()
	}
	report.IsStopping, report.IsRestored = a.isStopping(), a.config.Restore.IsRequested
	return report, err
}

// Failed delivers the error that has stopped the agent permanently, such as a duplicate name, a wrong
// cluster or a declaration of loss. The process should exit.
func (a *Agent) Failed() <-chan error { return a.failed }

func (a *Agent) fail(err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.ctx.Err() == nil {
		a.connectError = err
		a.failed <- err
		a.cancel()
	}
}

func (a *Agent) getFailure() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.connectError
}

// Close transfers the catalog's leadership, if this node has it, and releases everything.
func (a *Agent) Close() {
	a.closeOnce.Do(func() {
		a.mutex.Lock()
		currentLeader := a.leader
		a.mutex.Unlock()
		if currentLeader != nil {
			currentLeader.transferLeadership()
		}
		a.cancel()
		for _, listener := range []net.Listener{a.config.RPCListener, a.config.RaftListener} {
			if listener != nil {
				listener.Close()
			}
		}
		a.raftMutex.Lock()
		a.closeRaft()
		a.raftMutex.Unlock()
		a.goroutines.Wait()
		a.FinishSaves()
		if a.dataDirectory != nil {
			a.dataDirectory.close()
		}
	})
}

func (a *Agent) getState() *control.State {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.state
}

func (a *Agent) getIdentity() identity {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.identity
}

// GetClusterID returns 0 until the node has found or created its cluster.
func (a *Agent) GetClusterID() uint64 { return a.getIdentity().Cluster.ID }

func (a *Agent) getRaftNode() *raftNode {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.raftNode
}

// getNow returns the monotonic time that the controller runs on.
func (a *Agent) getNow() time.Duration { return time.Since(a.startedAt) }

// acceptState caches a state from the leader, unless the node has moved on to a later epoch.
func (a *Agent) acceptState(state *control.State) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if epoch := control.GetEpoch(state.Version); epoch != a.identity.Epoch {
		return fmt.Errorf("received a state of catalog epoch %d in epoch %d", epoch, a.identity.Epoch)
	}
	previous := a.state
	if previous != nil && state.Version <= previous.Version {
		return nil
	}
	a.state, a.offeredPolicies = state, policies{}
	a.adoptBans(&state.Bans)
	a.retentionPolicy.Store(&state.RetentionPolicy)
	a.raiseFinalizedVersion(state.FinalizedVersion)
	if previous == nil || previous.DirectoryVersion != state.DirectoryVersion || len(previous.Shards) != len(state.Shards) {
		a.directory = state.BuildDirectory()
		clear(a.peerAddresses)
		a.saveSignal.Notify()
	}
	if previous != nil && hasSummaryChanged(previous, state) {
		a.saveSignal.Notify()
		if previous.DirectoryVersion == state.DirectoryVersion {
			a.urgentSaveSignal.Notify()
		}
	}
	a.markDiscovered()
	return nil
}

// saveInterval spaces the writes of one file, as while many brokers join.
const saveInterval = time.Second

func (a *Agent) saveOnSignal(signal, urgentSignal wakeup.Signal, save func() error) {
	for isLast := false; !isLast; {
		select {
		case <-signal:
		case <-a.saveContext.Done():
			// A change of the last saveInterval is still saved.
			select {
			case <-signal:
			default:
				return
			}
		}
		// On a slow disk, signal can be set again during every write.
		isLast = a.saveContext.Err() != nil
		if err := save(); raftstore.IsDescriptorShortage(err) && a.saveContext.Err() == nil {
			signal.Notify()
		} else if err != nil {
			a.recordDiskFailure(err)
		}
		wakeup.Wait(a.saveContext, saveInterval, urgentSignal)
	}
}
