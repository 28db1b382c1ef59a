package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/wire"
)

// safeStopPollInterval is moderate because each query makes every broker send a report.
const safeStopPollInterval = 500 * time.Millisecond

// stopSafely follows SIGTERM. A broker serves until the catalog lets it stop. Another one can fail during the drain, so
// it then keeps its replicas until that stop is still safe. It returns the agent's error if that fails meanwhile.
func (n *node) stopSafely(lifetime context.Context) error {
	// A shutdown of the cluster ends both waits.
	ctx := n.shutdown.exitContext
	isSafe, err := n.config.SafeStopTimeout > 0 && n.config.isBroker(), error(nil)
	if isSafe && !n.isHostStopping() {
		isSafe, err = n.waitForSafeStop(ctx, n.agent.ReserveStop, func(refusal error) bool {
			return n.isHostStopping() || n.canSkipSafeStop(ctx, refusal)
		})
	}
	if err == nil && ctx.Err() == nil {
		start := time.Now()
		n.drainNode(lifetime)
		if isSafe {
			err = n.confirmStop(ctx)
		}
		n.logger.Info("node stopped", "duration", time.Since(start))
	}
	if err == nil && ctx.Err() != nil {
		n.finishShutdown(lifetime)
	}
	return err
}

// confirmStop follows the drain. The brokers of a stopping host ask for all of them, once its last node has drained.
//
// A refusal suspends the stop: the broker withdraws its claim and waits for a new admission. Two hosts that kept their
// claims would each count the other as gone, and neither would ever exit.
func (n *node) confirmStop(ctx context.Context) error {
	if n.config.stopsWithoutAdmission(n.cluster.ReplicaCount) && !n.agent.IsDrainedVoter() {
		return nil
	}
	n.logger.Info("node drained; its replicas stay until the catalog confirms the stop")
	if supervision := n.config.Supervision; supervision != nil {
		supervision.getEntry().IsDrained.Store(true)
		for n.isHostStopping() && !supervision.Table.AreNodesDrained.Load() && !n.mayHostExit() {
			if !wakeup.Wait(ctx, enginePollInterval, nil) {
				return nil
			}
		}
	}
	defer n.isStopSuspended.Store(false)
	_, err := n.waitForSafeStop(ctx, n.requestExitAdmission, func(refusal error) bool {
		if n.mayHostExit() || n.canSkipSafeStop(ctx, refusal) {
			return true
		}
		n.agent.WithdrawStopClaim()
		n.isStopSuspended.Store(true)
		return false
	})
	return err
}

// requestExitAdmission is one attempt of confirmStop.
func (n *node) requestExitAdmission(ctx context.Context) error {
	if n.mayHostExit() {
		return nil
	}
	if !n.isHostStopping() {
		return n.confirmOrReserveStop(ctx, false, n.agent.ReserveStop)
	}
	// The siblings may have suspended their stops already, so they need this broker's claim.
	setClaim := n.config.Supervision.getEntry().HasExitClaim.Store
	setClaim(!n.isStopSuspended.Load())
	defer setClaim(false)
	refusal := n.confirmOrReserveStop(ctx, true, func(ctx context.Context) error {
		return n.agent.ReserveMachineStop(ctx, setClaim)
	})
	if refusal == nil {
		n.config.Supervision.Table.MayExit.Store(true)
	}
	return refusal
}

// confirmOrReserveStop calls reserve if the stop is suspended or the catalog refuses to confirm it. In the latter
// case, reserve still admits brokers that hold nothing, before the placement can give them a replica.
func (n *node) confirmOrReserveStop(ctx context.Context, isOfHost bool, reserve func(context.Context) error) error {
	if !n.isStopSuspended.Load() {
		err := n.agent.ConfirmStop(ctx, isOfHost)
		if _, isAnswer := errors.AsType[*catalog.UnsafeStopError](err); !isAnswer {
			return err
		}
	}
	return reserve(ctx)
}

// waitForSafeStop is waitForStopAdmission for at most Config.SafeStopTimeout. err is the agent's.
func (n *node) waitForSafeStop(
	parent context.Context, reserve func(context.Context) error, canSkipWait func(refusal error) bool,
) (isSafe bool, err error) {
	ctx, cancel := context.WithTimeout(parent, n.config.SafeStopTimeout)
	defer cancel()
	reasons := make(chan string, 1)
	go func() { reasons <- n.waitForStopAdmission(ctx, reserve, canSkipWait) }()
	select {
	case err := <-n.agent.Failed():
		cancel()
		<-reasons
		return false, err
	case reason := <-reasons:
		if reason != "" && parent.Err() == nil {
			n.logger.Error("stopping although it is not safe", "safe_stop_timeout", n.config.SafeStopTimeout, "reason", reason)
		}
		return reason == "", nil
	}
}

// WaitForHungHostStop reports whether a host may stop although none of its brokers runs to ask. It returns false once ctx ends.
// config is the host's, and dataDirectory belongs to one of brokerNames.
func WaitForHungHostStop(ctx context.Context, config Config, dataDirectory string, setClaim catalog.ClaimFunc, brokerNames []string) bool {
	n := &node{config: config, logger: config.Logger}
	reserve := func(ctx context.Context) error {
		return ReserveHungStop(ctx, config, dataDirectory, setClaim, brokerNames)
	}
	canSkipWait := func(error) bool {
		owner, err := catalog.InspectDataDirectory(dataDirectory)
		return err == nil && config.stopsWithoutAdmission(owner.ReplicaCount)
	}
	return n.waitForStopAdmission(ctx, reserve, canSkipWait) == ""
}

// ReserveHungStop is one attempt of WaitForHungHostStop. The error gives the reason of a refusal.
func ReserveHungStop(
	ctx context.Context, config Config, dataDirectory string, setClaim catalog.ClaimFunc, brokerNames []string,
) error {
	n := &node{config: config, logger: config.Logger, dialer: eventloop.PeerDialer{SourceIP: config.PeerSource}}
	if config.Auth.Directory != "" {
		credentials, err := auth.LoadForAdminPort(auth.Config{Directory: config.Auth.Directory, Logger: n.logger})
		if err != nil {
			return fmt.Errorf("--credentials: %w", err)
		}
		n.dialer.TLS = credentials.PeerTLS
	}
	return catalog.ReserveStopWithoutAgent(ctx, catalog.Config{
		Self: wire.NodeInfo{ID: newNodeID(), Name: config.Name}, DataDirectory: dataDirectory,
		Bootstrap: config.Bootstrap, Join: config.Join,
		DialRPC: n.newServiceDialer(eventloop.ServiceCatalogRPC), Logger: n.logger,
	}, setClaim, brokerNames)
}

// waitForStopAdmission calls reserve until it succeeds or canSkipWait holds, and then returns "". If ctx
// ends first, it returns the reason of the last refusal.
func (n *node) waitForStopAdmission(
	ctx context.Context, reserve func(context.Context) error, canSkipWait func(refusal error) bool,
) (reason string) {
	for {
		refusal := reserve(ctx)
		if refusal == nil || canSkipWait(refusal) {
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
//
// refusal is the result of the last request. A catalog that answers admits a broker without replicas by itself,
// and could give one that it has refused a replica before the exit.
func (n *node) canSkipSafeStop(ctx context.Context, refusal error) bool {
	if n.agent.IsDrainedVoter() {
		return false
	}
	// The node has joined, so this call does not wait.
	cluster, _, err := n.agent.WaitForCluster(ctx)
	if err == nil && n.config.stopsWithoutAdmission(cluster.ReplicaCount) {
		return true
	}
	if _, isAnswer := errors.AsType[*catalog.UnsafeStopError](refusal); isAnswer {
		return false
	}
	replicaCount := 0
	err = n.callEngine(ctx, func(e *engine.Engine) {
		// A re-created shard may still inherit from an archive, or from a pending state.
		replicaCount = e.Broker.GetStatistics().ReplicaCount + len(e.Broker.ListArchivedShards()) +
			e.Broker.CountAcceptedPendingStates()
	})
	return err == nil && replicaCount == 0
}

// stopsWithoutAdmission holds for a cluster with one replica. Only a drain ends the wait there, so a broker waits
// only if its operator has asked for that.
func (c *Config) stopsWithoutAdmission(replicaCount int) bool {
	return replicaCount == 1 && !c.IsSafeStopExplicit
}
