package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/peer/health"
)

const (
	enginePollInterval    = 5 * time.Millisecond
	readinessPollInterval = 250 * time.Millisecond

	// routeTimeout is how long a new gateway waits for every shard's leader. After it, the gateway is
	// ready with the shards that it can reach, because one unavailable shard must not keep every gateway down.
	routeTimeout = 5 * time.Second
	// drainGracePeriod is how long the last client may take to leave after it was asked to.
	drainGracePeriod = 2 * time.Second
	// groupReleasePeriod is the end of the shutdown timeout, in which unfinished group members release their shards.
	groupReleasePeriod = time.Second
	// transferTimeout limits the wait for groups that have no member in sync to take over.
	transferTimeout = 2 * time.Second
	// transferLinger lets the new leaders' routes reach the gateways while this broker still answers.
	transferLinger = 50 * time.Millisecond
)

// CheckHealth implements admin.Node.
func (n *node) CheckHealth(ctx context.Context) error {
	if err := n.callEngine(ctx, func(*engine.Engine) {}); !errors.Is(err, errNotJoined) {
		return err
	}
	return nil
}

// CheckReadiness implements admin.Node. A broker is ready when stopping the next one is safe, and a
// gateway when it can serve clients.
func (n *node) CheckReadiness(ctx context.Context) error {
	if n.isStopping.Load() {
		return errors.New("the node is shutting down")
	}
	if err := n.credentials.CheckTokenKeys(); err != nil && n.config.servesClients() {
		return err
	}
	var status health.Status
	hasRoutes := true
	err := n.callEngine(ctx, func(e *engine.Engine) {
		status = e.Health.GetStatus()
		hasRoutes = e.Routes == nil || e.Routes.GetStatistics().LeaderlessShardCount < e.Routes.GetCluster().ShardCount
	})
	switch {
	case err != nil:
		return err
	case n.settingsError != nil && !n.hostServesClients():
		// The broker holds its replicas as usual, and a rolling restart stops here. A host that serves
		// clients stays ready, or it would leave its load balancer.
		return n.settingsError
	case status.State == health.Isolated:
		return fmt.Errorf("the node is %s", status)
	case !hasRoutes:
		return errors.New("the node reaches no shard's leader")
	case n.config.servesClients() && !n.hasInitialRoutes.Load():
		return errors.New("the node is waiting for the routes of all shards")
	case n.config.isBroker():
		return n.agent.CheckReady(ctx)
	}
	return nil
}

// CheckAcceptance implements admin.Node.
func (n *node) CheckAcceptance(ctx context.Context) error {
	switch {
	case !n.config.servesClients():
		return errors.New("the node serves no clients")
	case n.isStopping.Load():
		return errors.New("the node is shutting down")
	case !n.hasInitialRoutes.Load():
		return errors.New("the node is waiting for its routes")
	}
	var status health.Status
	if err := n.callEngine(ctx, func(e *engine.Engine) { status = e.Health.GetStatus() }); err != nil {
		return err
	}
	if status.State != health.Healthy {
		return fmt.Errorf("the node is %s", status)
	}
	return n.credentials.CheckTokenKeys()
}

// waitForRoutes sets hasInitialRoutes once the gateway can reach every shard, or some of them for routeTimeout.
func (n *node) waitForRoutes(ctx context.Context) {
	countLeaderlessShards := func(e *engine.Engine) int { return e.Routes.GetStatistics().LeaderlessShardCount }
	if n.waitForEngine(ctx, func(e *engine.Engine) bool { return countLeaderlessShards(e) < e.Routes.GetCluster().ShardCount }) != nil {
		return
	}
	routeContext, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	if err := n.waitForEngine(routeContext, func(e *engine.Engine) bool { return countLeaderlessShards(e) == 0 }); errors.Is(err, context.DeadlineExceeded) {
		n.logger.Warn("some shards have no reachable leader", "timeout", routeTimeout)
	}
	n.hasInitialRoutes.Store(true)
	// A gateway that can verify no token stays on standby.
	if n.waitForEngine(ctx, func(*engine.Engine) bool { return n.credentials.CheckTokenKeys() == nil }) != nil {
		return
	}
	// The call fails only if the node stops.
	_ = n.callEngine(ctx, func(e *engine.Engine) {
		n.updateStandby(e.Health.GetStatus())
		e.Health.Observe(n.updateStandby)
	})
}

// updateStandby leaves new connections to the healthy siblings. A node that has sent its clients away has the
// fewest, and would otherwise accept all of them.
func (n *node) updateStandby(status health.Status) {
	n.loop.SetStandby(status.State != health.Healthy)
}

// announceReadiness tells systemd when the node is first ready, so that `systemctl restart` returns
// only when the next node may be restarted.
func (n *node) announceReadiness(ctx context.Context) {
	for n.CheckReadiness(ctx) != nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(readinessPollInterval):
		}
	}
	n.logger.Info("node ready")
	if n.config.Supervision != nil {
		n.config.Supervision.getEntry().WasReady.Store(true)
	}
	if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil {
		n.logger.Warn("systemd notification failed", "error", err)
	}
}

// drainNode moves the clients and the leaderships to other nodes. What remains at the timeout is
// recovered as after a crash.
func (n *node) drainNode(ctx context.Context) {
	n.isStopping.Store(true)
	n.logger.Info("node stopping")
	ctx, cancel := context.WithTimeout(ctx, n.config.ShutdownTimeout)
	defer cancel()
	var tiers sync.WaitGroup
	if n.config.servesClients() {
		tiers.Go(func() {
			// drainGateway reports the failure of its own call.
			_ = n.callEngine(ctx, func(e *engine.Engine) { e.Gateway.StopAlone() })
			n.drainGateway(ctx)
		})
	}
	if n.config.isBroker() {
		tiers.Go(func() {
			if err := n.transferLeaderships(ctx); err != nil {
				n.logger.Warn("some shards found no new leader in time", "error", err)
			}
		})
	}
	tiers.Go(func() { n.sendStopNotices(ctx) })
	if err := n.sendReport(ctx); err != nil {
		n.logger.Warn("the catalog may take this shutdown for a crash", "error", err)
	}
	tiers.Wait()
	n.saveBeforeExit(ctx)
}

// computeMaxDrainDuration returns the time for which a stopping gateway waits for the calls of group members.
func (c *Config) computeMaxDrainDuration() time.Duration {
	return max(c.ShutdownTimeout-groupReleasePeriod, c.ShutdownTimeout/2)
}

func (n *node) drainGateway(ctx context.Context) {
	if !n.config.servesClients() {
		return
	}
	if err := n.drainClients(ctx); err != nil {
		n.logger.Warn("some clients did not leave in time", "error", err)
	}
}

func (n *node) drainClients(ctx context.Context) error {
	for _, listener := range n.clientListeners {
		listener.Close()
	}
	countClients := func() int { return n.loop.GetStatistics().ClientConnectionCount }
	var period time.Duration
	timeout := n.config.ShutdownTimeout
	err := n.callEngine(ctx, func(e *engine.Engine) {
		period = min(time.Duration(countClients())*time.Second/time.Duration(n.config.DrainRate), max(timeout-drainGracePeriod, timeout/2))
		e.Gateway.StartShutdownTimeout(timeout)
		e.Gateway.Drain(period)
	})
	if err != nil {
		return err
	}
	haveClientsLeft := func(e *engine.Engine) bool {
		// A closed connection may still be saving its MQTT session, or leaving its consumer groups.
		isSaving := e.MQTT != nil && e.MQTT.GetStatistics().ClosingCount > 0
		return countClients() == 0 && !isSaving && (e.Groups == nil || !e.Groups.HasGroups())
	}
	// The members of consumer groups are asked to move only once their handlers have finished.
	periodEnd := time.Now().Add(period)
	interruptAt := time.Now().Add(n.config.computeMaxDrainDuration())
	err = n.waitForEngine(ctx, func(e *engine.Engine) bool {
		if e.Groups != nil && time.Now().After(interruptAt) {
			e.Groups.InterruptMembers()
		}
		hasRunningHandlers := e.Groups != nil && e.Groups.HasPendingDeliveries()
		return haveClientsLeft(e) || time.Now().After(periodEnd) && !hasRunningHandlers
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, drainGracePeriod)
	defer cancel()
	return n.waitForEngine(ctx, haveClientsLeft)
}

func (n *node) transferLeaderships(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if err := n.callEngine(ctx, func(e *engine.Engine) { e.Broker.TransferLeaderships() }); err != nil {
		return err
	}
	defer time.Sleep(transferLinger)
	return n.waitForEngine(ctx, func(e *engine.Engine) bool { return e.Broker.GetStatistics().LeaderCount == 0 })
}

// waitForEngine polls condition on the event loop until it holds or ctx ends. The interval grows with the wait, which
// lasts for many seconds at the start of a large cluster.
func (n *node) waitForEngine(ctx context.Context, condition func(e *engine.Engine) bool) error {
	for startedAt := time.Now(); ; {
		isMet := false
		if err := n.callEngine(ctx, func(e *engine.Engine) { isMet = condition(e) }); err != nil || isMet {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(min(max(time.Since(startedAt)/20, enginePollInterval), readinessPollInterval)):
		}
	}
}
