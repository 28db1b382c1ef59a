package supervisor

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/hivelane/hivelane/internal/node"
	"github.com/hivelane/hivelane/internal/node/hoststate"
)

// AttachNode connects this process, the node at index, to the supervisor that has started it.
func AttachNode(index int) (*node.Supervision, error) {
	supervision, err := attachChild()
	if err != nil {
		return nil, err
	}
	if nodeCount := int(supervision.Table.NodeCount.Load()); index >= nodeCount {
		return nil, fmt.Errorf("node index %d is not below the host's node count of %d", index, nodeCount)
	}
	supervision.Index = index
	return supervision, nil
}

// attachChild makes this process exit when the supervisor dies. It does not drain then: a new supervisor needs
// the ports, and the other hosts recover from a crash sooner than from a host that is half there.
func attachChild() (*node.Supervision, error) {
	table, err := hoststate.Open()
	if err != nil {
		return nil, err
	}
	restoreProcessName()
	// A terminal sends these to the whole process group, and they are meant for the supervisor.
	signal.Ignore(os.Interrupt, syscall.SIGHUP)
	// A blocking read would hold a thread.
	if err := syscall.SetNonblock(hoststate.ControlDescriptor, true); err != nil {
		return nil, fmt.Errorf("open the pipe from `hivelane serve`: %w", err)
	}
	control := os.NewFile(hoststate.ControlDescriptor, "control pipe")
	requests := map[byte]chan struct{}{
		hoststate.RequestStopVerdict: make(chan struct{}, 1),
		hoststate.RequestKillVerdict: make(chan struct{}, 1),
	}
	go func() {
		for request := make([]byte, 1); ; {
			if _, err := control.Read(request); err != nil {
				os.Exit(1)
			}
			select {
			case requests[request[0]] <- struct{}{}:
			default: // The same request is already pending.
			}
		}
	}()
	return &node.Supervision{
		Table: table, StopRequests: requests[hoststate.RequestStopVerdict], KillRequests: requests[hoststate.RequestKillVerdict],
	}, nil
}
