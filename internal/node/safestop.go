package node

import (
	"context"
	"time"

	"github.com/hivelane/hivelane/internal/node/engine"
)

// safeStopPollInterval is moderate because each query makes every broker send a report.
const safeStopPollInterval = 500 * time.Millisecond

// waitForSafeStop keeps a broker serving after SIGTERM until the catalog lets it stop, for at most
// Config.SafeStopTimeout. It returns the agent's error if that fails meanwhile.
func (n *node) waitForSafeStop(ctx context.Context) error {
	if n.config.SafeStopTimeout == 0 || !n.config.isBroker() || n.isHostStopping() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, n.config.SafeStopTimeout)
	defer cancel()
	reasons := make(chan string, 1)
	go func() {
		reasons <- n.waitForStopAdmission(ctx, n.agent.ReserveStop, func() bool { return n.isHostStopping() || n.canSkipSafeStop(ctx) })
	}()
	select {
	case err := <-n.agent.Failed():
		cancel()
		<-reasons
		return err
	case reason := <-reasons:
		if reason != "" {
			n.logger.Error("stopping although it is not safe", "safe_stop_timeout", n.config.SafeStopTimeout, "reason", reason)
		}
		return nil
	}
}

// waitForStopAdmission calls reserve until it succeeds or canSkipWait holds, and then returns "". If ctx
// ends first, it returns the reason of the last refusal.
func (n *node) waitForStopAdmission(ctx context.Context, reserve func(context.Context) error, canSkipWait func() bool) (reason string) {
	for {
		refusal := reserve(ctx)
		if refusal == nil || canSkipWait() {
			return ""
		}
		if refusal.Error() != reason && (ctx.Err() == nil || reason == "") {
			reason = refusal.Error()
			n.logger.Warn("waiting until it is safe to stop; a second signal stops at once, and can lose messages", "reason", reason)
		}
		select {
		case <-time.After(safeStopPollInterval):
		case <-ctx.Done():
			return reason
		}
	}
}

// canSkipSafeStop reports whether waiting would save no message: the broker has no replica, as before the first
// placement, or the cluster keeps no second one. In the latter case only a drain ends the wait, so a broker waits
// only if its operator has asked for that.
func (n *node) canSkipSafeStop(ctx context.Context) bool {
	// The node has joined, so this call does not wait.
	cluster, _, err := n.agent.WaitForCluster(ctx)
	if err == nil && cluster.ReplicaCount == 1 && !n.config.IsSafeStopExplicit {
		return true
	}
	replicaCount := 0
	err = n.callEngine(ctx, func(e *engine.Engine) { replicaCount = e.Broker.GetStatistics().ReplicaCount })
	return err == nil && replicaCount == 0
}
