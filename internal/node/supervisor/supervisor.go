// Package supervisor runs a host: one node process per core, and one process for the admin port.
//
// The supervisor's death ends every child, so it does as little as it can. It binds the host's ports and
// never reads from them; all that it learns from its children is their exits and the integers of a
// hoststate.Table. One goroutine owns its state.
package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/hivelane/hivelane/internal/driver/affinity"
	"github.com/hivelane/hivelane/internal/node/hoststate"
	"github.com/hivelane/hivelane/internal/wire"
)

// exitAllowance is how long after --shutdown-timeout a node that has not exited is killed.
const exitAllowance = 2 * time.Second

type supervisor struct {
	config *Config
	logger *slog.Logger
	table  *hoststate.Table
	// tableFile is the children's hoststate.TableDescriptor.
	tableFile *os.File
	ports     *ports

	nodes []*supervisedNode
	// admin has no process if the admin port is off.
	admin    child
	exits    chan exit
	watchdog watchdog
	// clientResets has the watchdog's goroutines.
	clientResets sync.WaitGroup
	// hasOwnKillRequest is set while one of them asks the catalog.
	hasOwnKillRequest atomic.Bool
	isReady           bool
	// hasNodeJoined is set once any node's event loop has run.
	hasNodeJoined bool
}

// supervisedNode is a node and its restarts.
type supervisedNode struct {
	child
	plan  *NodePlan
	entry *hoststate.Node
	// progress and cpuUsage are the watchdog's.
	progress progress
	cpuUsage cpuUsage
	// hasResetFailed is true if the watchdog could not reset the clients at the node's latest hang.
	hasResetFailed atomic.Bool
}

func (n *supervisedNode) isBroker() bool { return n.plan.Roles.Has(wire.RoleBroker) }

func (n *supervisedNode) isDown() bool { return n.entry.Phase.Load() == hoststate.PhaseDown }

// Run runs the host of a resolved config until ctx ends, and then drains it. It fails if no node can start.
// A value from revivals starts the nodes that stay down.
func Run(ctx context.Context, config *Config, revivals <-chan os.Signal) (err error) {
	unlock, err := config.lockDataDirectory()
	if err != nil {
		return err
	}
	defer unlock()
	s := &supervisor{config: config, logger: config.Node.Logger, exits: make(chan exit, len(config.Nodes)+1)}
	if s.table, s.tableFile, err = hoststate.Create(); err != nil {
		return err
	}
	defer s.tableFile.Close()
	s.ports = &ports{}
	defer s.ports.close()
	if err := s.ports.bind(config); err != nil {
		return err
	}
	if config.layoutError != nil {
		s.logger.Error("the saved list of nodes is damaged; adopting the brokers in --data-dir and --adopt", "error", config.layoutError)
	}
	if err := config.saveLayout(); err != nil {
		return err
	}
	if err := s.prepareChildren(); err != nil {
		return err
	}
	defer s.clientResets.Wait()
	defer s.killChildren()
	s.logger.Info("host started", "version", config.Node.Version, "machine", config.Node.Machine, "node_count", len(s.nodes),
		"client_address", s.ports.client.address, "admin_address", s.ports.admin.address)

	err = s.superviseUntil(ctx, revivals, func() bool { return s.hasStartFailed() || s.table.IsShutDown.Load() })
	if s.table.IsShutDown.Load() {
		s.drainNodes(false)
		s.finishShutdown(ctx)
		return nil
	}
	if err == nil {
		return errors.New("every node has failed three times before joining a cluster; their errors are in the log above")
	}
	s.drainNodes(s.waitForSafeStop())
	return nil
}

// finishShutdown keeps a service manager from restarting the host, which would start the cluster again.
func (s *supervisor) finishShutdown(ctx context.Context) {
	// systemd takes an exit before READY=1 for a failure.
	s.notifySystemd(daemon.SdNotifyReady)
	if s.config.WaitsAfterShutdown {
		s.logger.Info("the cluster is shut down; waiting for SIGTERM")
		_ = s.superviseUntil(ctx, nil, func() bool { return false })
	}
}

// superviseUntil returns nil once condition holds, or the error of ctx.
func (s *supervisor) superviseUntil(ctx context.Context, revivals <-chan os.Signal, condition func() bool) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		s.startDueChildren()
		if condition() {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case exited := <-s.exits:
			s.handleExit(exited.child, exited.err)
		case <-revivals:
			s.reviveNodes()
		case <-ticker.C:
			s.table.TickCount.Add(1)
			s.noteJoinedNodes()
			s.checkHungNodes()
			s.announceReadiness()
		}
	}
}

// hasStartFailed is false permanently once a node has joined. If the supervisor exited then, its own restart
// would resume the crash loop, and the replicas would never be rebuilt.
func (s *supervisor) hasStartFailed() bool {
	return !s.hasNodeJoined && !slices.ContainsFunc(s.nodes, func(n *supervisedNode) bool { return !n.isDown() })
}

func (s *supervisor) noteJoinedNodes() {
	s.hasNodeJoined = s.hasNodeJoined || slices.ContainsFunc(s.nodes, func(n *supervisedNode) bool { return n.entry.Loop.GetIterationCount() != 0 })
}

func (s *supervisor) startDueChildren() {
	if s.admin.isDue() {
		s.startChild(&s.admin)
	}
	for _, n := range s.nodes {
		if !n.isDue() || n.isDown() || s.table.IsStopping.Load() || s.table.IsShutDown.Load() {
			continue
		}
		if s.startChild(&n.child) {
			n.entry.PID.Store(uint32(n.process.Pid))
			n.entry.Phase.Store(hoststate.PhaseRunning)
		}
	}
}

// startChild reports whether the child has a process. A failure to start one counts as a crash.
func (s *supervisor) startChild(c *child) bool {
	if err := c.start(s.exits); err != nil {
		s.handleExit(c, err)
		return false
	}
	s.logger.Info("process started", "process", c.name, "pid", c.process.Pid)
	return true
}

func (s *supervisor) handleExit(c *child, exitError error) {
	c.recordExit(time.Now(), exitError)
	index := slices.IndexFunc(s.nodes, func(n *supervisedNode) bool { return &n.child == c })
	if index < 0 {
		s.logger.Error("the admin process ended; restarting it", "error", exitError)
		if c.crashCount > 1 {
			c.startAt = time.Now().Add(adminRestartDelay)
		}
		return
	}
	s.noteJoinedNodes()
	n := s.nodes[index]
	if n.entry.Loop.GetIterationCount() != 0 {
		// The node has recorded the restore, and would give up its new catalog vote too.
		n.arguments = slices.DeleteFunc(n.arguments, func(argument string) bool { return argument == "--restored=true" })
	}
	n.progress = progress{}
	n.entry.Loop.Reset()
	n.entry.HasJoined.Store(false)
	n.entry.WasReady.Store(false)
	n.entry.IsDrained.Store(false)
	n.entry.HasExitClaim.Store(false)
	n.entry.StopVerdict.Store(hoststate.StopRefused)
	n.entry.PID.Store(0)
	reapMemoryHolder(int(n.entry.MemoryHolderPID.Swap(0)))
	switch {
	case s.table.IsStopping.Load() || s.table.IsShutDown.Load():
		n.entry.Phase.Store(hoststate.PhaseRestarting)
	case c.crashCount < maxCrashCount:
		n.entry.Phase.Store(hoststate.PhaseRestarting)
		n.entry.RestartCount.Add(1)
		s.logger.Warn("node ended; restarting it", "process", c.name, "error", exitError, "crash_count", c.crashCount)
	default:
		n.entry.Phase.Store(hoststate.PhaseDown)
		s.logger.Error("node crashed repeatedly and stays down, so that its replicas are rebuilt elsewhere; SIGHUP to the supervisor starts it again",
			"process", c.name, "error", exitError, "crash_count", c.crashCount)
		if !slices.ContainsFunc(s.nodes, func(n *supervisedNode) bool { return n.plan.servesClients() && !n.isDown() }) {
			// Clients would wait in a backlog that nothing reads, instead of trying another host.
			s.ports.closeClientPorts()
		}
	}
}

func (s *supervisor) reviveNodes() {
	if err := s.ports.bindClientPorts(time.Now()); err != nil {
		s.logger.Error("the nodes stay down", "error", err)
		return
	}
	for _, n := range s.nodes {
		if n.isDown() {
			n.crashCount = 0
			n.entry.RestartCount.Add(1)
			n.entry.Phase.Store(hoststate.PhaseRestarting)
		}
	}
}

// announceReadiness tells systemd when all nodes are first ready, so that `systemctl restart` returns only
// when the next host may be restarted. A node that stays down does not count, because systemd delivers
// `systemctl reload`, which starts that node again, only to a unit that is ready.
func (s *supervisor) announceReadiness() {
	isReady := func(n *supervisedNode) bool { return n.entry.WasReady.Load() }
	isStarting := func(n *supervisedNode) bool { return !isReady(n) && !n.isDown() }
	if s.isReady || slices.ContainsFunc(s.nodes, isStarting) || !slices.ContainsFunc(s.nodes, isReady) {
		return
	}
	s.isReady = true
	s.logger.Info("host ready")
	s.notifySystemd(daemon.SdNotifyReady)
}

func (s *supervisor) notifySystemd(state string) {
	if _, err := daemon.SdNotify(false, state); err != nil {
		s.logger.Warn("systemd notification failed", "error", err)
	}
}

// drainNodes lets the nodes move their clients and leaderships away, and waits for their exits. If
// needsConfirmation is set, the brokers keep their replicas after that drain until the stop is still safe.
func (s *supervisor) drainNodes(needsConfirmation bool) {
	s.logger.Info("host stopping")
	start := time.Now()
	s.table.MayExit.Store(!needsConfirmation)
	s.table.IsStopping.Store(true)
	s.ports.closeClientPorts()
	for _, n := range s.nodes {
		// The nodes of a cluster that shuts down exit by themselves, and one of them may still answer the operator.
		if !s.table.IsShutDown.Load() {
			n.sendSignal(syscall.SIGTERM)
		}
		// A hung node has already lost its clients and leaderships, and would only use up --shutdown-timeout.
		if n.progress.isHung(gatewayKillTickCount) {
			n.sendSignal(syscall.SIGKILL)
		}
	}
	timeout := s.config.Node.ShutdownTimeout + exitAllowance
	if needsConfirmation {
		s.waitForConfirmation(timeout)
		timeout = max(timeout-time.Since(start), exitAllowance)
	}
	if !s.superviseFor(timeout, s.haveNodesExitedOrHung) {
		s.logger.Warn("killing the nodes that have not stopped in time", "shutdown_timeout", s.config.Node.ShutdownTimeout)
	}
	s.logger.Info("host stopped", "duration", time.Since(start))
}

// superviseFor reports whether condition has held within timeout.
func (s *supervisor) superviseFor(timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return s.superviseUntil(ctx, nil, condition) == nil
}

// isAwaited is false once a node of a stopping host has exited or hangs.
func (n *supervisedNode) isAwaited() bool {
	return n.process != nil && n.progress.stalledTickCount < drainStallTickCount
}

func (s *supervisor) haveNodesExitedOrHung() bool {
	return !slices.ContainsFunc(s.nodes, (*supervisedNode).isAwaited)
}

// reapMemoryHolder follows the exit of a node. As process 1 of a container, the supervisor has then adopted the node's
// holder, which would stay a zombie. Otherwise the wait fails at once.
func reapMemoryHolder(processID int) {
	if processID != 0 {
		holder, _ := os.FindProcess(processID) // It never fails on Unix.
		go func() {
			_, _ = holder.Wait()
			_ = holder.Release()
		}()
	}
}

// killChildren returns after every child's exit, so that a successor finds the ports and the data directories free.
func (s *supervisor) killChildren() {
	children := []*child{&s.admin}
	for _, n := range s.nodes {
		children = append(children, &n.child)
	}
	children = slices.DeleteFunc(children, func(c *child) bool { return c.process == nil })
	for _, c := range children {
		c.sendSignal(syscall.SIGKILL)
	}
	for range children {
		exited := <-s.exits
		exited.child.recordExit(time.Now(), exited.err)
	}
}

// pinNodeThread limits the calling thread to the CPUs of the node with index. It reads them at each start, because
// a container's cpuset can change at any time. Pinning only lowers latency, so a failure does not prevent the start.
func (s *supervisor) pinNodeThread(index int) {
	cpus, err := affinity.ListCPUs()
	if err == nil {
		err = affinity.PinThread(DivideCPUs(cpus, len(s.config.Nodes))[index])
	}
	if err != nil {
		s.logger.Warn("the node starts without pinned CPUs", "process", s.config.Nodes[index].Name, "error", err)
	}
}

func (s *supervisor) prepareChildren() error {
	for index := range s.config.Nodes {
		n := &supervisedNode{plan: &s.config.Nodes[index], entry: s.table.AddNode(s.config.Nodes[index].Name)}
		n.child = child{name: n.plan.Name, arguments: s.config.buildNodeArguments(index, s.ports)}
		n.pinThread = func() { s.pinNodeThread(index) }
		n.listFiles = func() []*os.File {
			files := []*os.File{s.tableFile, nil, s.ports.nodeAdmins[index].file}
			if n.plan.servesClients() {
				files = append(files, s.ports.client.file, s.ports.mqtt.file, s.ports.webSocket.file)
			}
			return files
		}
		if n.plan.servesClients() {
			s.table.ServesClients.Store(true)
		}
		s.nodes = append(s.nodes, n)
	}
	if s.ports.admin.file == nil {
		return nil
	}
	arguments, err := s.config.buildAdminArguments(s.ports)
	s.admin = child{name: "admin", arguments: arguments, listFiles: func() []*os.File { return []*os.File{s.tableFile, nil, s.ports.admin.file} }}
	return err
}
