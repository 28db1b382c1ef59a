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
	reasons := make(chan string, 1)
	go func() {
		reasons <- n.waitForStopAdmission(ctx, n.agent.ReserveStop, func() bool { return n.hasNoReplica(ctx) })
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

// waitForStopAdmission calls reserve until it succeeds or isHarmless holds, and then returns "". If ctx
// ends first, it returns the reason of the last refusal.
func (n *node) waitForStopAdmission(ctx context.Context, reserve func(context.Context) error, isHarmless func() bool) (reason string) {
	for {
		refusal := reserve(ctx)
		if refusal == nil || isHarmless() {
			return ""
		}
		if refusal.Error() != reason && (ctx.Err() == nil || reason == "") {
			reason = refusal.Error()
			n.logger.Warn("waiting until it is safe to stop; a second signal stops the node at once", "reason", reason)
		}
		select {
		case <-time.After(safeStopPollInterval):
		case <-ctx.Done():
			return reason
		}
	}
}

// hasNoReplica reports whether the broker has no message to lose, as before the first placement.
func (n *node) hasNoReplica(ctx context.Context) bool {
	replicaCount := 0
	err := n.callEngine(ctx, func(e *engine.Engine) { replicaCount = e.Broker.GetStatistics().ReplicaCount })
	return err == nil && replicaCount == 0
}
