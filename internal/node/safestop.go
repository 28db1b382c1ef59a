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
	if n.config.SafeStopTimeout == 0 || !n.config.isBroker() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, n.config.SafeStopTimeout)
	defer cancel()
	for loggedReason := ""; ; {
		refusal := n.agent.ReserveStop(ctx)
		if refusal == nil || n.hasNoReplica(ctx) {
			return nil
		}
		if reason := refusal.Error(); reason != loggedReason && ctx.Err() == nil {
			n.logger.Warn("waiting until it is safe to stop; a second signal stops the node at once", "reason", reason)
			loggedReason = reason
		}
		select {
		case <-time.After(safeStopPollInterval):
		case err := <-n.agent.Failed():
			return err
		case <-ctx.Done():
			n.logger.Error("stopping although it is not safe", "safe_stop_timeout", n.config.SafeStopTimeout, "reason", loggedReason)
			return nil
		}
	}
}

// hasNoReplica reports whether the broker has no message to lose, as before the first placement.
func (n *node) hasNoReplica(ctx context.Context) bool {
	replicaCount := 0
	err := n.callEngine(ctx, func(e *engine.Engine) { replicaCount = e.Broker.GetStatistics().ReplicaCount })
	return err == nil && replicaCount == 0
}
