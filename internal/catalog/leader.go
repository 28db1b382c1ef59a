package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// minPlanInterval lets the reports that one event causes share one Plan call.
	minPlanInterval = 10 * time.Millisecond
	// announceInterval spaces the announcements to brokers that have no session.
	announceInterval = 2 * time.Second
	// Hundreds of simultaneous TLS handshakes would all time out on a slow leader. So a batch of announcements waits
	// for the previous one, but only for announceBatchDelay, since that may include an unreachable broker.
	announceBatchSize  = 32
	announceBatchDelay = 150 * time.Millisecond
	// unusableVoterDelay is how long a broker that could not be dialed is not made a voter.
	unusableVoterDelay = 10 * time.Second
)

// leader runs the controller for one Raft term.
type leader struct {
	agent       *Agent
	node        *raftNode
	epoch, term uint64
	// timelineID is that of this leader's control.Timeline.
	timelineID uint64
	startedAt  time.Time
	ctx        context.Context
	cancel     context.CancelFunc
	planSignal wakeup.Signal
	// pollRequests carries the channel on which runPolls returns its result.
	pollRequests chan chan pollResult
	pollSignal   wakeup.Signal
	// unusableVoters, which only runController uses, expires at unusableUntil.
	unusableVoters []uint64
	unusableUntil  time.Time
	// sharedHistory is an immutable copy of history, or nil.
	sharedHistory atomic.Pointer[control.History]

	// summaryVersion is that of this leader's last change for which hasSummaryChanged holds.
	summaryVersion atomic.Uint64

	// statusMutex guards the encoded answer to operationCachedStatus, and is held while that is refreshed.
	statusMutex     sync.Mutex
	encodedStatus   json.RawMessage
	statusExpiresAt time.Time

	// commitMutex is held from the planning of a change until it has been applied. It is acquired before mutex.
	commitMutex sync.Mutex
	// mutex guards the fields below and those of the sessions, and is never held during I/O.
	mutex      sync.Mutex
	controller *control.Controller
	sessions   map[wire.NodeID]*leaderSession
	history    *control.History
	// waitingRegistrations wait for commitMutex.
	waitingRegistrations []control.Registration
	// hasEarlierHistory is set once history includes that of the previous leader.
	hasEarlierHistory bool
	// projectedMemoryBytes is indexed by name.
	projectedMemoryBytes map[string]int64
	pollNumber           uint64
	recentView           *control.View
	recentViewAt         time.Time
	stopReservation      stopReservation
}

// runLeaders runs a leader whenever the Raft node leads, until the node is closed.
func (a *Agent) runLeaders(node *raftNode) {
	for ctx := node.streams.GetLifetime(); ctx.Err() == nil; {
		if node.raft.State() == raft.Leader {
			a.runLeader(node)
			wakeup.Wait(ctx, minRetryDelay, nil)
			continue
		}
		select {
		case <-node.raft.LeaderCh():
		case <-ctx.Done():
		}
	}
}

func (a *Agent) runLeader(node *raftNode) {
	options := control.NewDefaultOptions()
	options.RepairDelay = cmp.Or(a.config.RepairDelay, options.RepairDelay)
	l := &leader{
		agent: a, node: node, epoch: node.identity.Epoch, term: node.raft.CurrentTerm(), startedAt: time.Now(),
		planSignal: wakeup.NewSignal(), pollRequests: make(chan chan pollResult), pollSignal: wakeup.NewSignal(),
		timelineID: newID(), sessions: map[wire.NodeID]*leaderSession{}, history: a.copyHistory(),
	}
	// commitMutex stays locked, so nothing else plans a change.
	options.RunUnlocked = func(compute func()) {
		l.mutex.Unlock()
		defer l.mutex.Lock()
		compute()
	}
	l.controller = control.NewController(options, a.getNow(), a.startedAt.Unix())
	l.hasEarlierHistory = l.history.Version > 0
	l.history.AddEvent(l.startedAt, "", "%s leads the catalog", a.config.Self.Name)
	l.ctx, l.cancel = context.WithCancel(node.streams.GetLifetime())
	defer l.cancel()
	if err := node.applyEarlierTerms(l.ctx); err != nil {
		a.logger.Warn("cannot take over the catalog", "term", l.term, "error", err)
		return
	}
	l.controller.SetVoters(node.identity.DirectoryID, node.listVoters())
	a.mutex.Lock()
	a.leader = l
	a.mutex.Unlock()
	a.logger.Info("leading the catalog", "term", l.term, "version", node.fsm.getState().Version)
	a.handleAnnouncement(a.config.Self.Address, l.term)

	var tasks sync.WaitGroup
	tasks.Go(l.runController)
	tasks.Go(l.runPolls)
	tasks.Go(l.runMonitor)
	tasks.Go(l.runAnnouncements)
	for l.ctx.Err() == nil && node.raft.State() == raft.Leader && node.raft.CurrentTerm() == l.term {
		select {
		case <-node.raft.LeaderCh():
		case <-l.ctx.Done():
		}
	}
	l.cancel()
	a.mutex.Lock()
	if a.leader == l {
		a.leader = nil
	}
	a.mutex.Unlock()
	tasks.Wait()
	a.logger.Info("stopped leading the catalog", "term", l.term)
}

// runAnnouncements tells the brokers without a session where the leader is.
func (l *leader) runAnnouncements() {
	for {
		var addresses []string
		l.mutex.Lock()
		for _, broker := range l.node.fsm.getState().Brokers {
			if l.sessions[broker.Info.ID] == nil {
				addresses = append(addresses, broker.Info.Address)
			}
		}
		l.mutex.Unlock()
		var batches sync.WaitGroup
		for batch := range slices.Chunk(sampleValues(addresses, len(addresses)), announceBatchSize) {
			doneSignal := wakeup.NewSignal()
			batches.Go(func() {
				callAll[any](l.ctx, l.agent, batch, request{Kind: kindAnnounce, Term: l.term}, nil)
				doneSignal.Notify()
			})
			wakeup.Wait(l.ctx, announceBatchDelay, doneSignal)
		}
		batches.Wait()
		if !wakeup.Wait(l.ctx, announceInterval, nil) {
			return
		}
	}
}

func (l *leader) runController() {
	for {
		if l.changeVoters() {
			continue
		}
		hasArrivingBroker := l.agent.hasArrivingBroker(l.node.fsm.getState())
		hasCommitted, err := l.commit(func(now time.Duration, state *control.State) (*control.Change, error) {
			l.controller.SetHasArrivingBroker(hasArrivingBroker)
			return l.controller.Plan(now, time.Now().Unix(), state), nil
		})
		if err != nil || !wakeup.Wait(l.ctx, minPlanInterval, nil) {
			return
		}
		if !hasCommitted {
			// A new generation can be waiting for the next wall-clock second.
			untilNextSecond := time.Second - time.Duration(time.Now().Nanosecond())
			wakeup.Wait(l.ctx, min(control.PlanInterval-minPlanInterval, untilNextSecond), l.planSignal)
		}
	}
}

// commit calls plan with the controller locked, and commits the change unless it is nil. If the outcome
// is unknown, it ends this leader, whose controller may assume the change.
func (l *leader) commit(plan func(now time.Duration, state *control.State) (*control.Change, error)) (hasCommitted bool, err error) {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	if l.ctx.Err() != nil {
		return false, errNoLeader
	}
	state := l.node.fsm.getState()
	l.mutex.Lock()
	change, err := plan(l.agent.getNow(), state)
	l.mutex.Unlock()
	if change == nil || err != nil {
		return false, err
	}
	state.SetTimeline(change, l.timelineID)
	if err := l.replicate(change); err != nil {
		if l.ctx.Err() == nil {
			l.agent.logger.Warn("cannot commit a catalog change", "version", change.Version, "error", err)
		}
		l.cancel()
		return false, fmt.Errorf("%w: the change may or may not have been committed: %w", errNoLeader, err)
	}
	if hasSummaryChanged(state, l.node.fsm.getState()) {
		l.summaryVersion.Store(change.Version)
	}
	l.reportChange(state, change)
	l.notifySessions()
	l.planSignal.Notify()
	return true, nil
}

func (l *leader) replicate(change *control.Change) error {
	encoded, err := encodeGob(update{Change: change})
	if err != nil {
		return err
	}
	future := l.node.raft.Apply(encoded, raftCallTimeout)
	if err := waitForFuture(l.ctx, future); err != nil {
		return err
	}
	err, _ = future.Response().(error)
	return err
}

// reportChange logs a committed change, and records a loss in the history.
func (l *leader) reportChange(previous *control.State, change *control.Change) {
	logger := l.agent.logger.With("version", change.Version)
	for _, broker := range change.Brokers {
		logger.Info("broker record changed", "broker", broker.Info.Name, "node_id", broker.Info.ID.String(),
			"down", broker.Down, "draining", broker.Draining, "lost", broker.Lost)
	}
	for _, name := range change.RemovedBrokers {
		logger.Info("broker removed", "broker", name)
	}
	var retargetedCount, fencedCount, recreatedCount, restartedCount int
	for _, changed := range change.Shards {
		switch {
		case len(previous.Shards) > 0 && changed.Shard.StoppedGeneration == previous.Shards[changed.ID].Generation:
			restartedCount++
		case len(previous.Shards) > 0 && changed.Shard.Generation != previous.Shards[changed.ID].Generation:
			recreatedCount++
		case len(previous.Shards) == 0 || changed.Shard.TargetVersion == change.Version:
			retargetedCount++
		case changed.Shard.Fenced:
			fencedCount++
		}
	}
	if retargetedCount > 0 {
		logger.Info("placement changed", "shard_count", retargetedCount, "new_replica_count", change.NextMemberID-previous.NextMemberID)
	}
	if fencedCount > 0 {
		logger.Warn("fencing shards that have lost their quorum", "shard_count", fencedCount)
	}
	if restartedCount > 0 {
		logger.Info("restarted shards after a shutdown", "shard_count", restartedCount)
	}
	if recreatedCount > 0 {
		logger.Warn("re-created shards under a new generation", "shard_count", recreatedCount)
	}
}

// changeVoters makes at most one change to the Raft configuration and returns whether it did.
func (l *leader) changeVoters() bool {
	if time.Now().After(l.unusableUntil) {
		l.unusableVoters = nil
	}
	state, self := l.node.fsm.getState(), l.node.identity.DirectoryID
	l.mutex.Lock()
	l.controller.SetVoters(self, l.node.listVoters())
	change, isNeeded := l.controller.PlanVoterChange(l.agent.getNow(), state, l.unusableVoters)
	l.mutex.Unlock()
	if !isNeeded || l.ctx.Err() != nil {
		return false
	}
	voter := formatVoter(change.DirectoryID)
	var err error
	switch {
	case change.IsRemoval && change.DirectoryID == self:
		l.transferLeadership()
		return false
	case change.IsRemoval:
		err = waitForFuture(l.ctx, l.node.raft.RemoveServer(raft.ServerID(voter), 0, raftCallTimeout))
	default:
		err = l.addVoter(state.FindBrokerByDirectory(change.DirectoryID))
	}
	if err != nil {
		l.agent.logger.Warn("cannot change the catalog's voters", "directory_id", voter, "is_removal", change.IsRemoval, "error", err)
		l.unusableVoters, l.unusableUntil = append(l.unusableVoters, change.DirectoryID), time.Now().Add(unusableVoterDelay)
		return false
	}
	l.agent.logger.Info("catalog voters changed", "directory_id", voter, "is_removal", change.IsRemoval)
	return true
}

// addVoter first dials the broker: its session shows only that it can dial the leader.
func (l *leader) addVoter(broker *control.Broker) error {
	voter := formatVoter(broker.DirectoryID)
	conn, err := l.node.streams.Dial(raft.ServerAddress(voter), requestTimeout)
	if err != nil {
		return fmt.Errorf("dial broker %q at its advertised address %s: %w", broker.Info.Name, broker.Info.Address, err)
	}
	conn.Close()
	return waitForFuture(l.ctx, l.node.raft.AddVoter(raft.ServerID(voter), raft.ServerAddress(voter), 0, raftCallTimeout))
}

// transferLeadership hands the catalog to a voter that has a session, to spare it an election timeout.
func (l *leader) transferLeadership() {
	state, voters := l.node.fsm.getState(), l.node.listVoters()
	l.mutex.Lock()
	index := slices.IndexFunc(state.Brokers, func(broker control.Broker) bool {
		isOtherVoter := broker.DirectoryID != l.node.identity.DirectoryID && slices.Contains(voters, broker.DirectoryID)
		return isOtherVoter && !broker.Draining && !broker.Down && l.sessions[broker.Info.ID] != nil && l.controller.CanLead(l.agent.getNow(), broker.Info.ID)
	})
	l.mutex.Unlock()
	if index < 0 {
		return
	}
	ctx, cancel := context.WithTimeout(l.agent.ctx, transferTimeout)
	defer cancel()
	voter := formatVoter(state.Brokers[index].DirectoryID)
	if err := waitForFuture(ctx, l.node.raft.LeadershipTransferToServer(raft.ServerID(voter), raft.ServerAddress(voter))); err != nil {
		l.agent.logger.Debug("cannot transfer the catalog's leadership", "broker", state.Brokers[index].Info.Name, "error", err)
	}
}
