package catalog

import (
	"context"
	"encoding/json"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// Each node's report and the leader's history travel in the sessions' heartbeats, and only when they have changed.
// So the leader knows the health of the whole cluster at no cost in packets.

const (
	// monitorInterval is the resolution of the events in a cluster of up to 500 nodes.
	monitorInterval = time.Second
	// maxObserverCount is the number of brokers up to which all of them are observers.
	maxObserverCount = 16
)

// SetNodeReport makes the next heartbeat carry report, which the caller must not modify.
func (a *Agent) SetNodeReport(report *control.NodeReport) {
	if !reflect.DeepEqual(a.nodeReport.Load(), report) {
		a.nodeReport.Store(report)
		a.reportSignal.Notify()
	}
}

// FlushNodeReport waits until the report has been sent, the node has no session or ctx ends.
func (a *Agent) FlushNodeReport(ctx context.Context) {
	for current := a.getSession(); current != nil && current.sentReport.Load() != a.nodeReport.Load(); current = a.getSession() {
		if !wakeup.Wait(ctx, time.Millisecond, nil) {
			return
		}
	}
}

func (a *Agent) getSession() *session {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.session
}

// HasSession reports whether the node is connected to a catalog leader.
func (a *Agent) HasSession() bool { return a.getSession() != nil }

// GetProjectedMemoryBytes returns this broker's last known control.NodeStatus.ProjectedMemoryBytes, or 0.
func (a *Agent) GetProjectedMemoryBytes() int64 { return a.projectedMemoryBytes.Load() }

// CountBrokers returns the number of brokers that the node knows of.
func (a *Agent) CountBrokers() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.directory.Brokers)
}

// IsObserver reports whether this broker keeps the history and exports the metrics of the whole cluster. In a
// large cluster only the catalog's voters do, because the size of both grows with the cluster.
func (a *Agent) IsObserver() bool {
	// A restarted broker has only its directory. If it counted as an observer, a scrape would make it call all brokers.
	return isObserver(a.CountBrokers(), a.getRaftNode(), a.getIdentity().DirectoryID)
}

// isObserver accepts a nil node.
func isObserver(brokerCount int, node *raftNode, directoryID uint64) bool {
	return brokerCount <= maxObserverCount || node != nil && slices.Contains(node.listVoters(), directoryID)
}

// copyHistory returns the latest history that a leader has sent, which is empty on a broker that is no observer.
func (a *Agent) copyHistory() *control.History {
	if history := a.history.Load(); history != nil {
		return history.Clone()
	}
	return &control.History{SeenRoles: a.savedHistory.SeenRoles}
}

// inheritHistory takes an observer's copy, if this leader began without one.
func (l *leader) inheritHistory(earlier *control.History) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.hasEarlierHistory {
		l.hasEarlierHistory = l.history.Prepend(earlier)
	}
}

// buildStatus completes the view's status with what only the sessions and the history know.
func (l *leader) buildStatus(view *control.View) *control.Status {
	status := view.BuildStatus()
	l.mutex.Lock()
	reports, history := make(map[string]control.NodeReport, len(l.sessions)), l.history.Clone()
	for _, current := range l.sessions {
		var report control.NodeReport
		if current.nodeReport != nil {
			report = *current.nodeReport
		}
		if current.settingsError != nil {
			report.Problems = append(slices.Clip(report.Problems), problem.New(problem.Configuration, "%v", current.settingsError))
		}
		reports[current.info.Name] = report
	}
	l.mutex.Unlock()
	history.CompleteStatus(time.Now(), status, reports)
	return status
}

// getEncodedStatus builds and encodes a status at a limited rate, however many nodes ask. The leader's goroutines
// share their core with its broker's event loop.
func (l *leader) getEncodedStatus() (encoded json.RawMessage, err error) {
	l.statusMutex.Lock()
	defer l.statusMutex.Unlock()
	if time.Now().Before(l.statusExpiresAt) {
		return l.encodedStatus, nil
	}
	result := pollResult{view: l.getRecentView()}
	if result.view.IsInconclusive() {
		if result, err = l.requestPoll(); err != nil {
			return nil, err
		}
	}
	status := l.buildStatus(result.view)
	if encoded, err = json.Marshal(status); err != nil {
		return nil, err
	}
	l.encodedStatus, l.statusExpiresAt = encoded, time.Now().Add(computeStatusLifetime(len(status.Nodes))/2)
	return encoded, nil
}

func computeStatusLifetime(nodeCount int) time.Duration {
	return max(statusCacheLifetime, time.Duration(nodeCount)*statusCacheLifetimePerNode)
}

// recordGatewayExit runs under l.mutex when a gateway's session ends.
func (l *leader) recordGatewayExit(ended *leaderSession) {
	isReplaced := !slices.Contains(l.history.Gateways, control.GatewayRecord{Info: ended.info})
	switch {
	case isReplaced:
	case ended.nodeReport == nil || ended.nodeReport.IsStopping:
		// A gateway that stops before its first report would otherwise look like a crash.
		l.history.RemoveGateway(ended.info.Name)
	default:
		l.history.SetGateway(control.GatewayRecord{Info: ended.info, DownSince: time.Now()})
	}
}

// runMonitor turns the changes of the status into events, and shares the history with the observers.
func (l *leader) runMonitor() {
	// Every gateway must notice the end of its previous session, and then waits for its turn to open a new one.
	brokerCount := len(l.node.fsm.getState().Brokers)
	gatewayGracePeriod := gatewayHeartbeatInterval + 2*control.SilenceTimeout + 2*time.Duration(brokerCount)*retryDelayPerBroker
	var previous *control.Status
	restoreHistory := sync.OnceFunc(l.restoreHistory)
	runningSince, conclusiveAt, tickedAt := l.startedAt, l.startedAt, time.Now()
	for interval := monitorInterval; wakeup.Wait(l.ctx, interval, nil); {
		// After a pause of this process, as after an election, the nodes' silence says nothing about them.
		if time.Since(tickedAt) > interval+control.SilenceTimeout/2 {
			runningSince = time.Now()
		}
		tickedAt = time.Now()
		if time.Since(runningSince) > gatewayGracePeriod {
			l.mutex.Lock()
			l.removeStoppedGateways()
			l.history.UpdateGateways(tickedAt, func(id wire.NodeID) bool { return l.sessions[id] != nil })
			l.mutex.Unlock()
		}
		view := l.getRecentView()
		if !view.HasLeader() {
			continue
		}
		if !view.IsInconclusive() {
			conclusiveAt = tickedAt
		}
		// Reports disagree during a transfer of leadership, but only a real fault lasts.
		isCredible := !view.IsInconclusive() || time.Since(conclusiveAt) > interval+control.SilenceTimeout
		if time.Since(runningSince) <= control.SilenceTimeout {
			continue
		}
		restoreHistory()
		if isCredible {
			status := l.buildStatus(view)
			l.recordStatus(previous, status)
			previous, interval = status, max(monitorInterval, computeStatusLifetime(len(status.Nodes))/2)
		}
		l.shareHistory()
	}
}

func (l *leader) recordStatus(previous, current *control.Status) {
	l.mutex.Lock()
	l.projectedMemoryBytes = make(map[string]int64, len(current.Nodes))
	for _, node := range current.Nodes {
		l.projectedMemoryBytes[node.Name] = node.ProjectedMemoryBytes
	}
	events := l.history.RecordEvents(time.Now(), previous, current)
	l.mutex.Unlock()
	for _, event := range events {
		l.agent.logger.Info("cluster event", "severity", event.Severity, "text", event.Text)
	}
}

func (l *leader) shareHistory() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if shared := l.sharedHistory.Load(); shared == nil || shared.Version != l.history.Version {
		l.sharedHistory.Store(l.history.Clone())
	}
}

// selectHistory returns the history to send in a broker's session, or nil.
func (l *leader) selectHistory(current *leaderSession) *control.History {
	shared := l.sharedHistory.Load()
	if shared == current.sentHistory {
		return nil
	}
	state := l.node.fsm.getState()
	if broker, _ := state.FindBroker(current.info.Name); !isObserver(len(state.Brokers), l.node, broker.DirectoryID) {
		return nil
	}
	current.sentHistory = shared
	return shared
}

// removeNodes forgets the named brokers and dead gateways, all or none. A host that has restarted with fewer
// brokers gives their names to gateways.
func (l *leader) removeNodes(names []string) error {
	l.mutex.Lock()
	history := l.history.Clone()
	l.mutex.Unlock()
	brokerNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isBroker := l.node.fsm.getState().FindBroker(name)
		return !isBroker && history.RemoveGateway(name)
	})
	if len(brokerNames) > 0 {
		_, err := l.commit(func(now time.Duration, state *control.State) (*control.Change, error) {
			return l.controller.RemoveBrokers(now, state, brokerNames)
		})
		if err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, gateway := range slices.Clone(l.history.Gateways) {
		if slices.Contains(names, gateway.Info.Name) && l.sessions[gateway.Info.ID] == nil {
			l.history.RemoveGateway(gateway.Info.Name)
		}
	}
	return nil
}
