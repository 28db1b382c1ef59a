package node

import (
	"context"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// reportInterval spaces the checks for this node's problems. A check that finds no change sends nothing.
	reportInterval = time.Second
	// stuckLoopTimeout is how long the event loop may leave a check unanswered before that is a problem itself.
	stuckLoopTimeout = 3 * time.Second
	// gapReportDuration is how long a gap notice remains a problem.
	gapReportDuration = 5 * time.Minute
	// maxClockSkew is the difference from the other machines' wall clocks above which a node reports its own.
	maxClockSkew = time.Second
	// flushTimeout limits how long a congested session delays a shutdown.
	flushTimeout = 200 * time.Millisecond
)

// reportProblems keeps the catalog informed of what only this node knows, until ctx ends.
func (n *node) reportProblems(ctx context.Context) {
	n.updateReport(ctx)
	for wakeup.Wait(ctx, reportInterval, nil) {
		n.updateReport(ctx)
	}
}

func (n *node) updateReport(ctx context.Context) {
	n.reportMutex.Lock()
	defer n.reportMutex.Unlock()
	problems, restartError := n.listCredentialProblems()
	// An interrupted check must not pass for a stuck event loop.
	if problems = append(problems, n.listOwnProblems(ctx)...); ctx.Err() == nil {
		n.agent.SetNodeReport(&control.NodeReport{
			Version: n.config.Version, StartedAt: n.startedAt, Problems: problems, IsStopping: n.isStopping.Load(),
			StoppedGateways: n.agent.ListStoppedGateways(), LostGateways: n.gateways.lost, RestartError: restartError,
		})
	}
}

// sendReport updates the report, and waits until it is on its way to the catalog.
func (n *node) sendReport(ctx context.Context) error {
	if n.engine.Load() == nil {
		return errNotJoined
	}
	n.updateReport(ctx)
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	n.agent.FlushNodeReport(ctx)
	return ctx.Err()
}

// sendStopNotices informs the catalog's next leader of a gateway's shutdown, in case sendReport reaches none.
func (n *node) sendStopNotices(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	// A gateway's agent has only the brokers from its last search for the catalog's leader. The links have all.
	directory := make(chan wire.Directory, 1)
	if err := n.callEngine(ctx, func(e *engine.Engine) { directory <- e.Links.GetDirectory() }); err == nil {
		n.agent.SendStopNotices(ctx, (<-directory).Brokers)
	}
}

func (n *node) listOwnProblems(ctx context.Context) []problem.Problem {
	problems := slices.Concat(n.listSiblingProblems(), n.listLagProblems(), n.agent.ListProblems())
	ctx, cancel := context.WithTimeout(ctx, stuckLoopTimeout)
	defer cancel()
	var tierProblems []problem.Problem
	var gapCount uint64
	var linkedGateways []wire.NodeID
	err := n.callEngine(ctx, func(e *engine.Engine) {
		tierProblems = listEngineProblems(e)
		if e.Broker != nil {
			linkedGateways = e.Broker.ListLinkedGateways()
		}
		if e.Egress != nil {
			gapCount = e.Egress.GetStatistics().GapCount + e.Filters.GetStatistics().GapCount
		}
	})
	if err != nil {
		return append(problems, problem.New(problem.NodeIsolated, "its event loop does not answer; check its machine's CPU, or restart it"))
	}
	n.gateways.update(time.Now(), linkedGateways)
	return slices.Concat(problems, tierProblems, n.gaps.listProblems(gapCount))
}

func listEngineProblems(e *engine.Engine) (problems []problem.Problem) {
	reasons := map[health.State]problem.Reason{health.Degraded: problem.NodeDegraded, health.Isolated: problem.NodeIsolated}
	if status := e.Health.GetStatus(); reasons[status.State] != "" {
		advice := "check its machine's network and CPU"
		if status.State == health.Isolated {
			advice = "unless most brokers are listed as unreachable, " + advice
		}
		problems = append(problems, problem.New(reasons[status.State], "the node is %s; %s", status, advice))
	}
	if machine := e.Links.GetStatistics().QuarantinedMachine; machine != "" {
		problems = append(problems, problem.New(problem.NodeDegraded, "machine %q answered far more slowly than the others and is "+
			"quarantined until it has been fast for 30 s or more; if several nodes say so, check its network and CPU", machine))
	}
	problems = append(problems, listClockProblems(e.Links.MeasureClockSkew())...)
	if e.Broker != nil {
		problems = append(problems, e.Broker.ListProblems()...)
	}
	if e.Filters != nil {
		problems = append(problems, e.Filters.ListProblems()...)
	}
	if e.Gateway != nil {
		problems = append(problems, e.Gateway.ListProblems()...)
	}
	return problems
}

func listClockProblems(skew time.Duration) []problem.Problem {
	if skew.Abs() <= maxClockSkew {
		return nil
	}
	direction := "ahead of"
	if skew < 0 {
		direction = "behind"
	}
	rounded := skew.Abs().Round(time.Second)
	found := problem.New(problem.ClockSkew, "its wall clock is %s %s the other machines', which shifts timestamps, "+
		"lags and the expiry of tokens; check its time synchronization", rounded, direction)
	// Nodes share an entry only if the figure is theirs.
	return []problem.Problem{found.WithMagnitude(rounded.String()+direction, 1)}
}

// gapMonitor finds the increases of a node's count of gap notices.
type gapMonitor struct {
	count       uint64
	increasedAt time.Time
}

func (m *gapMonitor) listProblems(count uint64) []problem.Problem {
	if count > m.count {
		m.count, m.increasedAt = count, time.Now()
	}
	if time.Since(m.increasedAt) > gapReportDuration {
		return nil
	}
	return []problem.Problem{problem.New(problem.GapNotices, "subscribers got gap notices in the last %.0f minutes; "+
		"they have missed messages that expired, were purged or were lost", gapReportDuration.Minutes())}
}
