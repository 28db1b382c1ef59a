package devcluster

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/internal/node/host"
)

// The fault kinds that only a host has. The other kinds affect a host as a whole.
const (
	// FaultKillNode kills the node at Fault.NodeIndex, which the supervisor restarts.
	FaultKillNode FaultKind = "kill-node"
	// FaultPauseNode pauses that node. The watchdog may kill it meanwhile.
	FaultPauseNode FaultKind = "pause-node"
	// FaultCrashLoop kills that node until it stays down.
	FaultCrashLoop FaultKind = "crash-loop"
	// FaultKillSupervisor kills only the supervisor, whose children must then end by themselves.
	FaultKillSupervisor FaultKind = "kill-supervisor"
)

// HostFaultKinds lists the kinds above.
var HostFaultKinds = []FaultKind{FaultKillNode, FaultPauseNode, FaultCrashLoop, FaultKillSupervisor}

// processTimeout limits the wait for a supervisor's reaction.
const processTimeout = 30 * time.Second

// NeedsHost reports whether k is among HostFaultKinds.
func (k FaultKind) NeedsHost() bool { return slices.Contains(HostFaultKinds, k) }

func (f Fault) startHostFault(ctx context.Context, n *Node) (end func() error, err error) {
	if f.NodeIndex >= n.CoreCount {
		return nil, fmt.Errorf("fault %s needs a host with more than %d nodes, and %s has %d", f.Kind, f.NodeIndex, n.Name, n.CoreCount)
	}
	if f.Kind == FaultKillSupervisor {
		ctx, cancel := context.WithTimeout(ctx, processTimeout)
		defer cancel()
		return n.Start, n.KillSupervisor(ctx)
	}
	process, err := n.WaitForProcess(ctx, f.NodeIndex, isRunning)
	if err != nil {
		return nil, err
	}
	if f.Kind == FaultPauseNode {
		return func() error {
			_ = n.SignalProcess(process.PID, syscall.SIGCONT) // It fails if the watchdog has killed the node.
			return n.reviveNode(ctx, f.NodeIndex)
		}, n.SignalProcess(process.PID, syscall.SIGSTOP)
	}
	for {
		killedID := process.PID
		if err := n.SignalProcess(killedID, syscall.SIGKILL); err != nil {
			return nil, err
		}
		process, err = n.WaitForProcess(ctx, f.NodeIndex, func(process host.ProcessStatus) bool {
			return process.State == host.ProcessDown || isRunning(process) && process.PID != killedID
		})
		if err != nil || f.Kind == FaultKillNode || process.State == host.ProcessDown {
			return func() error { return n.reviveNode(ctx, f.NodeIndex) }, err
		}
	}
}

func isRunning(process host.ProcessStatus) bool { return process.State == host.ProcessRunning }

// reviveNode starts a node that stays down, as an operator would.
func (n *Node) reviveNode(ctx context.Context, index int) error {
	process, err := n.WaitForProcess(ctx, index, func(process host.ProcessStatus) bool { return process.State != host.ProcessRestarting })
	if err != nil || isRunning(process) {
		return err
	}
	if err := n.SignalSupervisor(syscall.SIGHUP); err != nil {
		return err
	}
	_, err = n.WaitForProcess(ctx, index, isRunning)
	return err
}

// WaitForProcess polls the host until its node at index meets condition.
func (n *Node) WaitForProcess(ctx context.Context, index int, condition func(host.ProcessStatus) bool) (process host.ProcessStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	for {
		if status, err := n.GetHostStatus(ctx); err == nil {
			process = status.Nodes[index]
			if condition(process) {
				return process, nil
			}
		}
		select {
		case <-ctx.Done():
			return process, fmt.Errorf("wait for node %d of host %s, which is %+v: %w", index, n.Name, process, ctx.Err())
		case <-time.After(readinessPollInterval):
		}
	}
}
