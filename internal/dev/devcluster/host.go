package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"

	"github.com/hivelane/hivelane/internal/node/host"
)

// maxCrashReportBytes is how much of the log before a failure an error repeats.
const maxCrashReportBytes = 4 << 10

// IsHost reports whether n is a `hivelane serve` with its node processes. Kill, Pause and Resume then act
// on all of them, and Terminate on the supervisor.
func (n *Node) IsHost() bool { return n.CoreCount > 0 }

// planHosts returns the hosts with their names, roles and machines.
func (o *Options) planHosts() (hosts []*Node) {
	for index := range o.Hosts {
		name := "host-" + strconv.Itoa(index)
		hosts = append(hosts, &Node{
			NodeState: NodeState{
				Name: name, Machine: name, Zone: o.getZone(index), Roles: []string{RoleBroker, RoleIngress, RoleEgress},
			},
			CoreCount: o.getCoreCount(),
		})
	}
	return hosts
}

func (o *Options) getCoreCount() int { return cmp.Or(o.Cores, 1) }

// GetHostStatus returns the processes of a running host.
func (n *Node) GetHostStatus(ctx context.Context) (status host.Status, err error) {
	body, err := n.FetchAdminPath(ctx, host.StatusPath)
	if err != nil {
		return status, fmt.Errorf("list the processes of host %s: %w", n.Name, err)
	}
	err = json.Unmarshal(body, &status)
	return status, err
}

// SignalProcess sends signal to one process of a host.
func (n *Node) SignalProcess(processID int, signal syscall.Signal) error {
	// The process group proves that the ID still belongs to this host.
	if group, err := syscall.Getpgid(processID); processID <= 0 || err != nil || group != n.GetPID() {
		return fmt.Errorf("host %s has no process with PID %d", n.Name, processID)
	}
	return syscall.Kill(processID, signal)
}

// KillSupervisor sends SIGKILL to a host's supervisor alone, and waits until all of its children have ended too.
func (n *Node) KillSupervisor(ctx context.Context) error {
	p, err := n.signalExit(syscall.SIGKILL)
	if err != nil {
		return err
	}
	select {
	case <-p.exited:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("processes of host %s outlive their supervisor: %w", n.Name, ctx.Err())
	}
}

// CheckHostLogs returns an error for each host that has restarted a node which had failed by itself. No fault
// causes an exit code, and Options.OnUnexpectedExit sees only the supervisors.
func (c *Cluster) CheckHostLogs() error {
	var errs []error
	for _, n := range c.Nodes {
		log, err := os.ReadFile(n.LogPath)
		if err != nil || !n.IsHost() {
			continue
		}
		log = log[min(n.initialLogBytes, int64(len(log))):]
		if index := bytes.Index(log, []byte(`"exit status `)); index >= 0 {
			line, _, _ := bytes.Cut(log[index:], []byte("\n"))
			errs = append(errs, fmt.Errorf("a process of host %s failed by itself:\n%s%s", n.Name, log[max(index-maxCrashReportBytes, 0):index], line))
		}
	}
	return errors.Join(errs...)
}

// listNodeStates returns a host's nodes as the state file lists them. Their ports are the host's, and only
// the host's command starts them. It returns nothing while the host does not answer.
func (n *Node) listNodeStates(ctx context.Context) (states []NodeState) {
	status, _ := n.GetHostStatus(ctx)
	for _, process := range status.Nodes {
		state := n.NodeState
		state.Name, state.Roles, state.PID = process.Name, process.Roles, process.PID
		state.PeerAddress, state.DataDirectory = process.PeerAddress, process.DataDirectory
		if !state.HasRole(RoleIngress) {
			state.ClientAddress, state.MQTTAddress, state.WebSocketURL = "", "", ""
		}
		states = append(states, state)
	}
	return states
}
