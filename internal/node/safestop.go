package node

import (
	"context"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/wire"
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

// WaitForHungHostStop reports whether a host may stop although none of its brokers runs to ask. It returns false once ctx ends.
// config is the host's, and dataDirectory belongs to one of brokerNames.
func WaitForHungHostStop(ctx context.Context, config Config, dataDirectory string, setClaim catalog.ClaimFunc, brokerNames []string) bool {
	n := &node{config: config, logger: config.Logger}
	reserve := func(ctx context.Context) error {
		n.dialer = eventloop.PeerDialer{SourceIP: config.PeerSource}
		if config.Auth.Directory != "" {
			credentials, err := auth.LoadForAdminPort(auth.Config{Directory: config.Auth.Directory, Logger: n.logger})
			if err != nil {
				return fmt.Errorf("--credentials: %w", err)
			}
			n.dialer.TLS = credentials.PeerTLS
		}
		return catalog.ReserveStopWithoutAgent(ctx, catalog.Config{
			Self: wire.NodeInfo{ID: newNodeID(), Name: config.Name}, DataDirectory: dataDirectory, Bootstrap: config.Bootstrap, Join: config.Join,
			DialRPC: n.newServiceDialer(eventloop.ServiceCatalogRPC), Logger: n.logger,
		}, setClaim, brokerNames)
	}
	canSkipWait := func() bool {
		owner, err := catalog.InspectDataDirectory(dataDirectory)
		return err == nil && config.stopsWithoutAdmission(owner.ReplicaCount)
	}
	return n.waitForStopAdmission(ctx, reserve, canSkipWait) == ""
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
// placement, or the cluster keeps no second one. A drained broker may never return, so it does not take a vote with it.
func (n *node) canSkipSafeStop(ctx context.Context) bool {
	if n.agent.IsDrainedVoter() {
		return false
	}
	// The node has joined, so this call does not wait.
	cluster, _, err := n.agent.WaitForCluster(ctx)
	if err == nil && n.config.stopsWithoutAdmission(cluster.ReplicaCount) {
		return true
	}
	replicaCount := 0
	err = n.callEngine(ctx, func(e *engine.Engine) {
		// A re-created shard may still inherit from an archive.
		replicaCount = e.Broker.GetStatistics().ReplicaCount + len(e.Broker.ListArchivedShards())
	})
	return err == nil && replicaCount == 0
}

// stopsWithoutAdmission holds for a cluster with one replica. Only a drain ends the wait there, so a broker waits
// only if its operator has asked for that.
func (c *Config) stopsWithoutAdmission(replicaCount int) bool {
	return replicaCount == 1 && !c.IsSafeStopExplicit
}
