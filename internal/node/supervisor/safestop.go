package supervisor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/node"
	"github.com/hivelane/hivelane/internal/node/hoststate"
)

// waitForSafeStop keeps the whole host serving until the catalog admits its stop, for at most --safe-stop-timeout.
// It returns false if the host stops regardless of the catalog.
func (s *supervisor) waitForSafeStop() (isSafe bool) {
	timeout := s.config.Node.SafeStopTimeout
	if timeout == 0 {
		return false
	}
	s.logger.Info("stop requested; a second signal stops the host without waiting until that is safe", "safe_stop_timeout", timeout)
	mayStop := func() bool { return s.table.IsShutDown.Load() || s.checkStopAdmission() }
	isAsking := func(n *supervisedNode) bool { return n.isRunningBroker() || n.isLoadingBroker() }
	return s.superviseUntilAdmitted(mayStop, isAsking) && !s.table.IsShutDown.Load()
}

// superviseUntilAdmitted reports whether mayStop has held within --safe-stop-timeout. Once no node isAsking the
// catalog, the supervisor asks too, and an admission of that request also counts.
func (s *supervisor) superviseUntilAdmitted(mayStop func() bool, isAsking func(*supervisedNode) bool) bool {
	timeout := s.config.Node.SafeStopTimeout
	var ownRequest sync.WaitGroup
	defer ownRequest.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var isAdmitted atomic.Bool
	startOwnRequest := sync.OnceFunc(func() {
		s.logger.Warn("every broker is hung, so the supervisor asks the catalog whether the host may stop")
		ownRequest.Go(func() { isAdmitted.Store(s.waitForCatalogAdmission(ctx)) })
	})
	err := s.superviseUntil(ctx, nil, func() bool {
		if mayStop() {
			return true
		}
		if !slices.ContainsFunc(s.nodes, isAsking) {
			startOwnRequest()
		}
		return isAdmitted.Load()
	})
	if err != nil {
		s.logger.Error("stopping although it is not safe", "safe_stop_timeout", timeout)
	}
	return err == nil
}

// waitForConfirmation follows the signal to the nodes. Another host can fail while they drain, so the brokers then ask
// the catalog again (node.confirmStop).
func (s *supervisor) waitForConfirmation(drainTimeout time.Duration) {
	defer s.table.MayExit.Store(true)
	s.superviseFor(drainTimeout, func() bool {
		isDraining := func(n *supervisedNode) bool { return n.isAwaited() && !n.entry.IsDrained.Load() }
		return !slices.ContainsFunc(s.nodes, isDraining)
	})
	// The supervisor's claim from the first wait would outlast a refusal. Until one, IsStopping is the claim.
	s.table.HasStopClaim.Store(false)
	s.table.AreNodesDrained.Store(true)
	isConfirmed := func() bool {
		return s.table.MayExit.Load() || s.table.IsShutDown.Load() ||
			!slices.ContainsFunc(s.nodes, (*supervisedNode).mayHoldReplicas)
	}
	s.superviseUntilAdmitted(isConfirmed, func(n *supervisedNode) bool {
		return n.isRunningBroker() && n.entry.IsDrained.Load()
	})
}

// mayHoldReplicas is also true for a hung broker. It is false until a broker has joined, and after its exit.
func (n *supervisedNode) mayHoldReplicas() bool {
	return n.isBroker() && n.entry.HasJoined.Load()
}

// isLoadingBroker is true from the join until the watchdog sees the loop run. The broker asks the catalog after that.
func (n *supervisedNode) isLoadingBroker() bool {
	return n.mayHoldReplicas() && n.progress.iterationCount == 0
}

// checkStopAdmission asks each broker that has not been asked, and reports whether their answers let the host stop.
func (s *supervisor) checkStopAdmission() bool {
	canSkipWait := true
	for _, n := range s.nodes {
		if !n.mayHoldReplicas() {
			continue
		}
		n.requestStopVerdict()
		switch n.entry.StopVerdict.Load() {
		case hoststate.StopAdmitted:
			return true
		case hoststate.StopRefused, hoststate.StopClaimed:
			canSkipWait = false
		}
	}
	return canSkipWait
}

// waitForCatalogAdmission asks the catalog from this process. It uses only the immutable config and the table.
func (s *supervisor) waitForCatalogAdmission(ctx context.Context) bool {
	var brokerNames []string
	for _, plan := range s.config.Nodes {
		if plan.DataDirectory != "" {
			brokerNames = append(brokerNames, plan.Name)
		}
	}
	return node.WaitForHungHostStop(ctx, s.config.Node, s.config.Nodes[0].DataDirectory, s.table.HasStopClaim.Store, brokerNames)
}
