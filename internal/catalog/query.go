package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// queryTimeout covers its polls, or the inspections of a catalog rebuild.
	queryTimeout = 10 * time.Second
	// electionWait is how long a query that needs a leader waits for one.
	electionWait = 5 * time.Second
	// refusalLifetime bounds the rate of queries that the probes of a starting broker cause.
	refusalLifetime = 100 * time.Millisecond
	// statusCacheLifetime bounds the rate of queries that dashboards and scrapes cause.
	statusCacheLifetime = 500 * time.Millisecond
	// statusCacheLifetimePerNode limits the statuses for one node to about 100 kB/s in a large cluster.
	statusCacheLifetimePerNode = 4 * time.Millisecond
)

type operation string

const (
	operationStatus       operation = "status"
	operationCachedStatus operation = "cached_status"
	operationTopic        operation = "topic"
	operationReady        operation = "ready"
	operationSafeToStop   operation = "safe_to_stop"
	operationDrain        operation = "drain"
	operationUndrain      operation = "undrain"
	operationRemove       operation = "remove"
	operationRecover      operation = "recover"
	operationRebuild      operation = "rebuild"
	operationFinalize     operation = "finalize"
	operationBan          operation = "ban"
	operationUnban        operation = "unban"
	operationListBans     operation = "list_bans"
	operationRetention    operation = "retention"
	operationPurge        operation = "purge"
	operationShutdown     operation = "shutdown"
)

// query is an operator's request. Each operation reads only its own fields.
type query struct {
	Operation     operation             `json:"operation"`
	Names         []string              `json:"names,omitempty"`
	Zone          string                `json:"zone,omitempty"`
	Topic         string                `json:"topic,omitempty"`
	Subject       string                `json:"subject,omitempty"`
	Node          wire.NodeID           `json:"node,omitempty"`
	DryRun        bool                  `json:"dry_run,omitempty"`
	IsForced      bool                  `json:"forced,omitempty"`
	RetentionRule wire.RetentionRule    `json:"retention_rule,omitzero"`
	Purge         assignment.Purge      `json:"purge,omitzero"`
	ShutdownPhase control.ShutdownPhase `json:"shutdown_phase,omitempty"`
	// IsLeaderSuspected makes a broker inspect the others at once, instead of waiting for its session's leader first.
	IsLeaderSuspected bool `json:"leader_suspected,omitempty"`
}

// GetStatus returns the cluster's status from reports built after the call. Without a catalog leader,
// it asks the brokers directly.
func (a *Agent) GetStatus(ctx context.Context) (*control.Status, error) {
	return a.queryStatus(ctx, query{Operation: operationStatus})
}

// GetStatusFromBrokers is GetCachedStatus for a leader that may hang. It asks every broker first, and the leader only if that
// has answered within requestTimeout.
func (a *Agent) GetStatusFromBrokers(ctx context.Context) (*control.Status, error) {
	return a.queryStatus(ctx, query{Operation: operationCachedStatus, IsLeaderSuspected: true})
}

// GetCachedStatus is GetStatus from the periodic reports, which are a few seconds old at most. The caller
// must not modify the result.
func (a *Agent) GetCachedStatus(ctx context.Context) (*control.Status, error) {
	a.statusMutex.Lock()
	defer a.statusMutex.Unlock()
	a.mutex.Lock()
	hasSession, brokerCount := a.session != nil, len(a.directory.Brokers)
	a.mutex.Unlock()
	lifetime := statusCacheLifetime
	if a.cachedStatus != nil {
		lifetime = computeStatusLifetime(len(a.cachedStatus.Nodes))
	}
	if !hasSession && a.cachedStatus != nil && !a.cachedStatus.Catalog.Available {
		// Without a leader, a status takes a connection to every broker: allow 20 a second.
		lifetime = max(lifetime, time.Duration(brokerCount)*time.Second/20)
	}
	if a.cachedStatus == nil || time.Since(a.cachedStatusAt) > lifetime {
		status, err := a.queryStatus(ctx, query{Operation: operationCachedStatus})
		if err != nil {
			return nil, err
		}
		a.cachedStatus, a.cachedStatusAt = status, time.Now()
	}
	return a.cachedStatus, nil
}

func (a *Agent) queryStatus(ctx context.Context, q query) (*control.Status, error) {
	status := &control.Status{}
	if err := a.queryAnyBroker(ctx, q, status); err != nil {
		return nil, err
	}
	// After a rebuild of the catalog, its leader briefly reports an earlier version.
	status.FinalizedVersion = max(status.FinalizedVersion, wire.MinPeerProtocolVersion)
	if !slices.ContainsFunc(status.Nodes, func(node control.NodeStatus) bool { return node.Name == a.config.Self.Name }) {
		status.Nodes = append(status.Nodes, control.NewNodeStatus(a.config.Self))
	}
	return status, nil
}

// CheckReady returns nil once the broker has caught up and stopping another broker is safe; otherwise
// the error gives the reason. The verdict comes from fresh reports and lasts as long as the session. A
// node whose host serves clients stays ready, or a catalog outage would take it out of its load balancer.
func (a *Agent) CheckReady(ctx context.Context) error {
	if err := a.checkUnclaimed(); err != nil {
		return err
	}
	a.mutex.Lock()
	current, wasReady, refusal, refusedAt := a.session, a.wasReady, a.readinessRefusal, a.readinessRefusedAt
	a.mutex.Unlock()
	if current != nil && current.isReady.Load() || wasReady && a.config.HostServesClients {
		return nil
	}
	if time.Since(refusedAt) < refusalLifetime {
		return refusal
	}
	err := a.queryLeader(ctx, query{Operation: operationReady, Node: a.config.Self.ID}, nil)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil {
		a.readinessRefusal, a.readinessRefusedAt = err, time.Now()
		return err
	}
	a.wasReady = true
	if current != nil {
		current.isReady.Store(true)
	}
	return nil
}

// queryLeader returns errNoLeader unless the leader of the current session answers.
func (a *Agent) queryLeader(ctx context.Context, q query, body any) error {
	a.mutex.Lock()
	current, reason := a.session, a.connectError
	a.mutex.Unlock()
	if current == nil {
		if errors.Is(reason, errNoLeader) {
			return errNoLeader
		}
		return fmt.Errorf("%w: %s", errNoLeader, reason.Error())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	return a.callLeader(ctx, current.leaderAddress, q, body)
}

// callLeader returns errNoLeader unless the broker at address answers.
func (a *Agent) callLeader(ctx context.Context, address string, q query, body any) error {
	_, err := a.call(ctx, queryTimeout, address, request{Kind: kindQuery, Query: q}, body)
	if _, isAnswer := errors.AsType[*remoteError](err); err != nil && !isAnswer {
		return fmt.Errorf("%w: %w", errNoLeader, err)
	}
	return err
}

// queryLeaderWithRetry repeats an operator's idempotent query through a catalog election. It also reaches a leader that
// defers this node's registration, since that can last until the operator's `recover`.
func (a *Agent) queryLeaderWithRetry(ctx context.Context, q query, body any) error {
	return retryQuery(ctx, func() error {
		a.mutex.Lock()
		address := a.deferringLeaderAddress
		a.mutex.Unlock()
		if address != "" {
			return a.callLeader(ctx, address, q, body)
		}
		return a.queryLeader(ctx, q, body)
	}, errNoLeader, control.ErrRetry)
}

// retryQuery repeats send, for up to electionWait, while it fails with one of transientErrors.
func retryQuery(ctx context.Context, send func() error, transientErrors ...error) error {
	for deadline := time.Now().Add(electionWait); ; {
		err := send()
		isTransient := slices.ContainsFunc(transientErrors, func(transient error) bool { return errors.Is(err, transient) })
		if !isTransient || time.Now().After(deadline) || !wakeup.Wait(ctx, 2*pollInterval, nil) {
			return err
		}
	}
}

// queryAnyBroker asks the leader or, failing that, any broker.
func (a *Agent) queryAnyBroker(ctx context.Context, q query, body any) error {
	if q.IsLeaderSuspected {
		return a.queryWithoutLeader(ctx, q, body)
	}
	if err := a.queryLeader(ctx, q, body); !errors.Is(err, errNoLeader) {
		return err
	}
	return a.queryWithoutLeader(ctx, q, body)
}

func (a *Agent) queryWithoutLeader(ctx context.Context, q query, body any) error {
	if a.getIdentity().Cluster.ID == 0 {
		return fmt.Errorf("%w: %s", errNoLeader, a.getFailure().Error())
	}
	address, err := a.findReachableBroker(ctx)
	if err != nil {
		return err
	}
	timeout := queryTimeout
	if q.Operation == operationRebuild {
		timeout = rebuildTimeout
	}
	_, err = a.call(ctx, timeout, address, request{Kind: kindFallbackQuery, Query: q}, body)
	// A broker that is paused for seconds times out the connection before it reads the request, even its own.
	if _, isAnswer := errors.AsType[*remoteError](err); err != nil && !isAnswer && q.Operation == operationRebuild {
		if q.DryRun {
			return fmt.Errorf("%w: %w", err, control.ErrRetry)
		}
		return fmt.Errorf("the outcome of the rebuild is unknown; repeat it unless `hivelane status` shows a "+
			"valid catalog leader: %w", err)
	}
	return err
}

// findReachableBroker returns the address of this node, if it is a broker, or else of any that answers.
func (a *Agent) findReachableBroker(ctx context.Context) (string, error) {
	if a.isBroker {
		return a.config.Self.Address, nil
	}
	known := removeDuplicates(slices.Concat(a.seeds, a.listPeerAddresses()))
	for _, addresses := range [][]string{sampleValues(known, probeCount), known} {
		replies := a.describePeers(ctx, addresses, a.isOtherMember)
		if last := &replies[len(replies)-1]; a.isOtherMember(last) {
			// A seed's name can stand for several brokers, of which the next dial could reach a paused one.
			return last.sender.Node.Address, nil
		}
	}
	return "", fmt.Errorf("%w, and none of the %d known brokers answers node %q", errNoLeader, len(known), a.config.Self.Name)
}

// confirmLeadership commits an entry, after which the state has every change that any leader has confirmed before the call.
// Raft's VerifyLeader would also count the answers to heartbeats from before a pause.
func (l *leader) confirmLeadership() error {
	if err := waitForFuture(l.ctx, l.node.raft.Barrier(raftCallTimeout)); err != nil {
		return fmt.Errorf("%w: %w", errNoLeader, err)
	}
	return nil
}

// answerQuery runs a query on the leader.
func (l *leader) answerQuery(q query) (any, error) {
	// These are answered from the brokers' reports, which a deposed leader lacks. The others may read only the state.
	reportOperations := []operation{operationStatus, operationCachedStatus, operationTopic, operationReady, operationSafeToStop}
	if !slices.Contains(reportOperations, q.Operation) {
		if err := l.confirmLeadership(); err != nil {
			return nil, err
		}
	}
	switch q.Operation {
	case operationDrain, operationUndrain, operationRemove:
		defer l.waitForSaves()
		return nil, l.changeBrokers(q)
	case operationFinalize:
		defer l.waitForSaves()
		return nil, l.finalize()
	case operationBan, operationUnban:
		return l.changeAndConfirmBan(q)
	case operationRetention:
		if q.RetentionRule.Filter != "" {
			defer l.waitForSaves()
		}
		return l.changeRetention(q.RetentionRule)
	case operationPurge:
		return l.recordPurge(q.Purge)
	case operationShutdown:
		return nil, l.advanceShutdown(q.ShutdownPhase)
	case operationListBans:
		return l.node.fsm.getState().Bans, nil
	case operationCachedStatus:
		return l.getEncodedStatus()
	case operationReady:
		// Old reports suffice to refuse, which spares the brokers a poll for each probe of a starting one.
		if view := l.getRecentView(); !view.IsInconclusive() {
			if err := view.CheckReady(q.Node); err != nil {
				return nil, err
			}
		}
	}
	result, err := l.requestPoll()
	if err != nil {
		return nil, err
	}
	switch view := result.view; q.Operation {
	case operationStatus:
		return l.buildStatus(view), nil
	case operationTopic:
		return view.BuildTopicStatus(q.Topic), nil
	case operationReady:
		return nil, view.CheckReady(q.Node)
	case operationSafeToStop:
		if view, err = l.includePendingChange(result); err != nil {
			return nil, err
		}
		names, err := selectNodes(l.buildStatus(view).Nodes, q)
		if err != nil {
			return nil, err
		}
		if q.Node != 0 {
			return l.reserveStop(view, q.Node, names), nil
		}
		return l.addRestartErrors(view.CheckStop(names)), nil
	case operationRecover:
		return l.declareLost(q, result.unresponsive)
	}
	return nil, fmt.Errorf("the catalog leader does not support the operation %q", q.Operation)
}

// addRestartErrors refuses an operator's stop of nodes that could not start again. A signal still ends them, since
// their stop loses nothing.
func (l *leader) addRestartErrors(verdict *control.StopVerdict) *control.StopVerdict {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	namesByError := map[string][]string{}
	for _, current := range l.sessions {
		report, name := current.nodeReport, current.info.Name
		if report != nil && report.RestartError != "" && slices.Contains(verdict.Nodes, name) {
			namesByError[report.RestartError] = append(namesByError[report.RestartError], name)
		}
	}
	for _, text := range slices.Sorted(maps.Keys(namesByError)) {
		names := problem.FormatNames(slices.Sorted(slices.Values(namesByError[text])))
		verdict.Safe = false
		verdict.Reasons = append(verdict.Reasons, fmt.Sprintf("%s could not start again (%s)", names, text))
	}
	return verdict
}

// selectNodes returns the query's names and those of the nodes in its zone.
func selectNodes(nodes []control.NodeStatus, q query) ([]string, error) {
	for _, name := range q.Names {
		if !slices.ContainsFunc(nodes, func(node control.NodeStatus) bool { return node.Name == name }) {
			return nil, fmt.Errorf("%w: no node is named %q", control.ErrUnknownNode, name)
		}
	}
	names := slices.Clone(q.Names)
	for _, node := range nodes {
		if q.Zone != "" && node.Zone == q.Zone {
			names = append(names, node.Name)
		}
	}
	if q.Zone != "" && len(names) == len(q.Names) {
		return nil, fmt.Errorf("%w: no node is in the zone %q", control.ErrUnknownNode, q.Zone)
	}
	return removeDuplicates(names), nil
}

// changeBrokers drains, undrains or removes the named brokers, all or none.
func (l *leader) changeBrokers(q query) error {
	if err := l.checkNotGateways(q); err != nil {
		return err
	}
	if q.Operation == operationRemove {
		return l.removeNodes(q.Names)
	}
	_, err := l.commit(func(_ time.Duration, state *control.State) (*control.Change, error) {
		return state.SetDraining(q.Names, q.Operation == operationDrain)
	})
	return err
}

// checkNotGateways refuses an operation on brokers that names a gateway.
func (l *leader) checkNotGateways(q query) error {
	state := l.node.fsm.getState()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, current := range l.sessions {
		name := current.info.Name
		if _, isBroker := state.FindBroker(name); !isBroker && slices.Contains(q.Names, name) {
			return fmt.Errorf("%s applies to brokers, and %q is a gateway, which holds no replicas; to move its clients away and unlist it, stop it with SIGTERM", q.Operation, name)
		}
	}
	return nil
}

func (l *leader) declareLost(q query, unresponsive []wire.NodeID) (*RecoverResponse, error) {
	if err := l.checkNotGateways(q); err != nil {
		return nil, err
	}
	result := &RecoverResponse{Nodes: q.Names, Applied: !q.DryRun}
	_, err := l.commit(func(now time.Duration, state *control.State) (*control.Change, error) {
		change, err := l.controller.DeclareLost(now, state, q.Names)
		if err != nil {
			return nil, err
		}
		next, err := state.Apply(change)
		if err != nil {
			return nil, err
		}
		result.LossImpact = l.controller.NewView(now, next, unresponsive...).EstimateLossImpact()
		if q.DryRun {
			return nil, nil
		}
		return change, nil
	})
	return result, err
}
