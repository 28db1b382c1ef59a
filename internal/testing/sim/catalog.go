package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// catalogAddress lets partitions separate brokers from the catalog.
	catalogAddress      = "catalog"
	catalogTickInterval = 100 * time.Millisecond
)

// catalog stands in for the catalog's Raft group and its sessions with the brokers.
type catalog struct {
	sim   *Simulation
	state *control.State
	// controller is nil while outageCount is positive.
	controller  *control.Controller
	outageCount int
	// maxDelay bounds the delay of a table or a report.
	maxDelay time.Duration
	oracle   oracle
}

// catalogSession belongs to one broker process.
type catalogSession struct {
	node         *node
	process      *simnet.Process
	info         wire.NodeInfo
	isRegistered bool
	sentVersion  uint64
	// nextReportAt is after the arrival of the previous report, which keeps reports in order.
	nextReportAt time.Duration
	// awaitsRecovery is set while the registration asks the operator to declare the process on record lost.
	awaitsRecovery bool
}

func newCatalog(s *Simulation) *catalog {
	cluster := wire.Cluster{
		ID: 1, ShardCount: s.config.ShardCount, ReplicaCount: s.config.ReplicaCount, Retention: s.config.Retention,
		ShardKeys: s.config.ShardKeys,
	}
	c := &catalog{sim: s, state: control.NewState(cluster, s.config.BrokerCount), maxDelay: s.config.CatalogDelay, oracle: newOracle(s)}
	c.electLeader()
	s.world.Schedule(0, c.runTick)
	return c
}

func (s *Simulation) findShard(topic []byte) wire.ShardID {
	return s.catalog.state.Cluster.FindShard(topic)
}

func (c *catalog) getUnixSeconds() int64 { return c.sim.world.GetUnixMicro() / 1e6 }

func (c *catalog) electLeader() {
	c.controller = control.NewController(c.sim.config.Controller, c.sim.world.Now(), c.getUnixSeconds())
}

func (c *catalog) startOutage() {
	c.outageCount++
	c.controller = nil
}

func (c *catalog) endOutage() {
	c.outageCount--
	if c.outageCount == 0 {
		c.electLeader()
	}
}

func (c *catalog) runTick() {
	c.sim.world.Schedule(catalogTickInterval, c.runTick)
	if c.controller == nil {
		return
	}
	for _, n := range c.sim.nodes {
		if session := n.session; session != nil && session.process.IsRunning() && c.canReport(n) {
			c.register(session)
			session.process.Call(func() { c.sendReport(session) })
		}
	}
	c.plan()
}

func (c *catalog) register(session *catalogSession) {
	if session.isRegistered {
		return
	}
	// RetryDuration stays 0: it only turns a lasting conflict into an error, and no name is used twice here.
	change, err := c.controller.Register(c.sim.world.Now(), c.state, control.Registration{
		Info: session.info, DirectoryID: session.node.directoryID, StartCount: session.node.startCount,
	})
	session.isRegistered = err == nil
	session.awaitsRecovery = err != nil && strings.Contains(err.Error(), "hivelane recover")
	if err != nil && !errors.Is(err, control.ErrRetry) {
		c.sim.failf("register %s: %v", session.info.Name, err)
	}
	c.commit(change)
}

// sendReport sends the broker's state unless its previous report is too recent. Reports that stay
// unrefreshed for a while let the controller combine states from different moments.
func (c *catalog) sendReport(session *catalogSession) {
	controller, world := c.controller, c.sim.world
	if controller == nil || !session.isRegistered || world.Now() <= session.nextReportAt || !c.canReport(session.node) {
		return
	}
	report, delay := assignment.Report{Node: session.info.ID}, world.DrawDuration(world.DrawDuration(c.maxDelay))
	if !session.node.isDead() {
		report = session.node.engine.Broker.BuildReport()
	}
	session.nextReportAt = world.Now() + max(delay, world.DrawDuration(c.maxDelay))
	isLeaderless := func(replica assignment.ReplicaReport) bool { return replica.Leader == 0 }
	if probability := c.sim.config.ReportStallProbability; probability > 0 && slices.ContainsFunc(report.Replicas, isLeaderless) && c.sim.random.Float64() < probability {
		session.nextReportAt = world.Now() + control.SilenceTimeout - 2*catalogTickInterval
	}
	world.Schedule(delay, func() {
		if c.controller == controller && !session.process.IsDead() && controller.HandleReport(world.Now(), report) {
			c.plan()
		}
	})
}

func (c *catalog) plan() {
	for changeCount := 0; c.commit(c.controller.Plan(c.sim.world.Now(), c.getUnixSeconds(), c.state)); changeCount++ {
		if changeCount > 100 {
			c.sim.abortf("the controller planned %d changes without a new report", changeCount)
		}
	}
	c.sendTables()
}

// commit applies change and reports whether it is not nil.
func (c *catalog) commit(change *control.Change) bool {
	if change == nil {
		return false
	}
	state, err := c.state.Apply(change)
	if err != nil {
		c.sim.abortf("apply a catalog change: %v", err)
	}
	c.oracle.checkChange(c.state, change)
	c.state = state
	if c.sim.logOutput != nil {
		for _, broker := range change.Brokers {
			c.sim.writeLogLine(catalogAddress, fmt.Sprintf("version=%d %s id=%s down=%t draining=%t lost=%t",
				state.Version, broker.Info.Name, broker.Info.ID, broker.Down, broker.Draining, broker.Lost))
		}
		for _, shard := range change.Shards {
			c.sim.writeLogLine(catalogAddress, fmt.Sprintf("version=%d %s", state.Version, c.describeShard(shard.ID)))
		}
	}
	return true
}

// sendTables delays each table by itself, so that they can arrive out of order.
func (c *catalog) sendTables() {
	world := c.sim.world
	for _, n := range c.sim.nodes {
		session := n.session
		if n.isDead() {
			continue
		}
		if session == nil || !session.isRegistered || session.sentVersion == c.state.Version || !c.canSend(n, catalogAddress, n.info.Address) {
			continue
		}
		session.sentVersion = c.state.Version
		table := c.state.BuildTable()
		world.Schedule(world.DrawDuration(c.maxDelay), func() {
			session.process.Call(func() { n.engine.Broker.ApplyTable(table) })
		})
	}
}

func (c *catalog) handleCrash(n *node, isSilent bool) {
	if !isSilent && c.controller != nil {
		c.controller.HandleDisconnect(n.info.ID)
	}
	n.session = nil
	c.oracle.recordCrash(n.info.ID)
}

// setDraining does nothing while the catalog is down or too few machines would remain.
func (c *catalog) setDraining(n *node, isDraining bool) {
	if change, err := c.state.SetDraining([]string{n.info.Name}, isDraining); err == nil && c.controller != nil {
		c.commit(change)
	}
}

// declareLost acts as an operator who runs `hivelane recover` on every crashed incarnation.
func (c *catalog) declareLost() {
	for _, n := range c.sim.selectNodes(wire.RoleBroker) {
		hasPredecessor := slices.ContainsFunc(c.state.Predecessors, func(p control.Predecessor) bool { return p.Name == n.info.Name && !p.Gone })
		broker, isRegistered := c.state.FindBroker(n.info.Name)
		// A broker that only looks stopped to the controller would be declared lost along with its predecessor.
		isLive := isRegistered && slices.ContainsFunc(c.controller.BuildStatus(c.sim.world.Now(), c.state).Nodes,
			func(status control.NodeStatus) bool { return status.Name == n.info.Name && status.Reachable })
		hasCrashed := n.isDead() || (n.session != nil && n.session.awaitsRecovery)
		if (isRegistered && hasCrashed && !broker.Lost) || (hasPredecessor && isLive) {
			if change, err := c.controller.DeclareLost(c.sim.world.Now(), c.state, []string{n.info.Name}); err == nil {
				c.commit(change)
			}
		}
	}
}

// isSettled reports whether the controller has nothing left to do, and the brokers' true state agrees.
// Unlike Status.Settled, it also waits for the leaderships to return after a quarantine.
func (c *catalog) isSettled() bool {
	if c.controller == nil || !c.controller.BuildStatus(c.sim.world.Now(), c.state).Settled {
		return false
	}
	for id := range c.state.Shards {
		keepsLeadership := false
		c.sim.visitReplicas(wire.ShardID(id), func(_ *node, replica *assignment.ReplicaReport) {
			keepsLeadership = keepsLeadership || replica.KeepsLeadership
		})
		if keepsLeadership || !c.oracle.isRepaired(wire.ShardID(id)) {
			return false
		}
	}
	return !slices.ContainsFunc(c.sim.nodes, func(n *node) bool { return n.session != nil && !n.session.isRegistered })
}

func (c *catalog) describeShard(id wire.ShardID) string {
	formatMembers := func(members []wire.Member) (names []string) {
		for _, member := range members {
			name := "dead"
			if n := c.sim.findLiveNode(member.Node); n != nil {
				name = n.info.Name
			}
			names = append(names, fmt.Sprintf("%d@%s", member.ID, name))
		}
		return names
	}
	shard := &c.state.Shards[id]
	return fmt.Sprintf("shard=%d generation=%d fenced=%t members=%v target=%v target_version=%d",
		id, shard.Generation, shard.Fenced, formatMembers(shard.Members), formatMembers(shard.Target), shard.TargetVersion)
}

// describe lists the catalog's record and every live replica, for a liveness failure.
func (c *catalog) describe() string {
	var text strings.Builder
	if c.controller != nil {
		status := c.controller.BuildStatus(c.sim.world.Now(), c.state)
		fmt.Fprintf(&text, "%d unavailable, %d under-replicated, %d moving", status.UnavailableShardCount, status.UnderReplicatedShardCount, status.MovingShardCount)
	}
	for id := range c.state.Shards {
		fmt.Fprintf(&text, "\n  %s", c.describeShard(wire.ShardID(id)))
		c.sim.visitReplicas(wire.ShardID(id), func(n *node, replica *assignment.ReplicaReport) {
			fmt.Fprintf(&text, "\n    %s %s", n.info.Name, describeReplica(replica))
		})
	}
	return text.String()
}
