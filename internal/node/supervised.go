package node

import (
	"context"
	"net"
	"os"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/node/hoststate"
)

// Supervision connects a node to the `hivelane serve` that has started it. Such a node binds only its peer
// port: it inherits the other listeners, and its Config has the host's addresses for them.
type Supervision struct {
	Table *hoststate.Table
	// Index is the node's index in Table.Nodes.
	Index int
	// StopRequests receives a value when the supervisor needs to know whether the host may stop.
	StopRequests <-chan struct{}
	// KillRequests receives a value when it needs to know whether it may kill a hung sibling.
	KillRequests <-chan struct{}
}

func (s *Supervision) getEntry() *hoststate.Node { return &s.Table.Nodes[s.Index] }

// InheritAdminListener returns the listener at hoststate.AdminDescriptor.
func InheritAdminListener() (net.Listener, error) {
	file := os.NewFile(hoststate.AdminDescriptor, "admin listener")
	defer file.Close()
	return net.FileListener(file)
}

// listSiblingProblems describes the host's nodes that stay down.
func (n *node) listSiblingProblems() (problems []problem.Problem) {
	if n.config.Supervision == nil {
		return nil
	}
	for _, name := range n.config.Supervision.Table.ListDownNodes() {
		problems = append(problems, problem.New(problem.CrashLoop, "node %s crashed three times in a row and stays down; "+
			"find the cause in its host's log, and then send SIGHUP to that `hivelane serve`", name))
	}
	return problems
}

// isHostStopping reports whether the supervisor has finished its wait for a safe stop. A SIGTERM before that is
// from another sender, such as a service manager that signals every process, so the broker must wait by itself.
func (n *node) isHostStopping() bool {
	return n.config.Supervision != nil && n.config.Supervision.Table.IsStopping.Load()
}

// announceJoin makes the supervisor wait for this broker's verdict before a stop. It returns false if the supervisor
// has decided without it. The node must then exit before it reports its files, which would get it replicas.
func (n *node) announceJoin() bool {
	if supervision := n.config.Supervision; supervision != nil {
		supervision.getEntry().HasJoined.Store(true)
	}
	return !n.isHostStopping()
}

// hostServesClients reports whether a load balancer may judge this node's host by the node's readiness.
func (n *node) hostServesClients() bool {
	return n.config.servesClients() || n.config.Supervision != nil && n.config.Supervision.Table.ServesClients.Load()
}

// isAboutToExit is catalog.Config.IsStopping.
func (n *node) isAboutToExit() bool {
	supervision, isSuspended := n.config.Supervision, n.isStopSuspended.Load()
	switch {
	case n.isStopping.Load() && !isSuspended:
		return true
	case supervision == nil:
		return false
	case isSuspended && n.isHostStopping():
		return supervision.Table.IsNodeExiting(supervision.Index)
	case n.engine.Load() == nil && supervision.Table.AreNodesDrained.Load():
		// A broker whose start is blocked gets no refusal, and would keep a claim for as long as its siblings wait.
		return supervision.Table.IsNodeExiting(supervision.Index)
	default:
		return supervision.Table.IsNodeStopping(supervision.Index)
	}
}

// mayHostExit reports whether the wait that follows the drain of the whole host has ended.
func (n *node) mayHostExit() bool {
	return n.isHostStopping() && n.config.Supervision.Table.MayExit.Load()
}

// answerStopRequest publishes, from the supervisor's request until ctx ends, whether this broker's host may stop.
// The supervisor has the timeout, and sends SIGTERM to all nodes at once.
func (n *node) answerStopRequest(ctx context.Context) {
	supervision := n.config.Supervision
	select {
	case <-supervision.StopRequests:
	case <-ctx.Done():
		return
	}
	verdict := &supervision.getEntry().StopVerdict
	// A broker without replicas goes on asking, because its siblings may have some.
	publishVerdict := func(refusal error) bool {
		if n.canSkipSafeStop(ctx, refusal) {
			verdict.Store(hoststate.StopWaitUnneeded)
		} else {
			verdict.Store(hoststate.StopRefused)
		}
		return false
	}
	reserve := func(ctx context.Context) error {
		// The supervisor reads no verdict any more, and a further request would keep the turn from other hosts.
		if n.isHostStopping() {
			return nil
		}
		return n.agent.ReserveMachineStop(ctx, func(isClaimed bool) {
			if isClaimed {
				verdict.Store(hoststate.StopClaimed)
			} else {
				verdict.Store(hoststate.StopRefused)
			}
		})
	}
	if n.waitForStopAdmission(ctx, reserve, publishVerdict) == "" {
		verdict.Store(hoststate.StopAdmitted)
	}
}

// answerKillRequests asks the catalog, on the supervisor's behalf, whether a hung sibling may stop. It runs until ctx ends.
func (n *node) answerKillRequests(ctx context.Context) {
	table := n.config.Supervision.Table
	for {
		select {
		case <-n.config.Supervision.KillRequests:
		case <-ctx.Done():
			return
		}
		for index := range table.NodeCount.Load() {
			sibling, name := &table.Nodes[index], table.GetName(index)
			requestTick := sibling.KillRequestTick.Load()
			if requestTick == 0 {
				continue
			}
			if err := n.agent.ReserveBrokerStop(ctx, name); err != nil {
				n.logger.Warn("a hung broker of this host is not killed, because that is not safe", "hung_node", name, "reason", err)
				continue
			}
			sibling.AdmittedKillTick.Store(requestTick)
		}
	}
}
