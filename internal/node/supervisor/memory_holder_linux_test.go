//go:build amd64 || arm64

package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func listChildIDs(t *testing.T, processID int) (childIDs []string) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", processID))
	requireSuccess(t, err)
	for _, path := range paths {
		text, _ := os.ReadFile(path) // A thread may have ended.
		childIDs = append(childIDs, strings.Fields(string(text))...)
	}
	return childIDs
}

// Without a holder, Linux frees the memory before it closes the clients' sockets. Timing that would take gigabytes.
func TestUnsupervisedBrokerWithClientsHasAMemoryHolder(t *testing.T) {
	t.Parallel()
	n := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 4}).Nodes[0]
	childIDs := listChildIDs(t, n.GetPID())
	if len(childIDs) != 1 {
		t.Errorf("the node has the children %v, expected its holder", childIDs)
	}
}

func TestBrokerWithClientsHasAMemoryHolder(t *testing.T) {
	t.Parallel()
	h := startHosts(t, devcluster.Options{Hosts: 1, Replicas: 1, Cores: 1})[0]
	nodeID := listProcesses(t, h)[0].PID
	childIDs := listChildIDs(t, nodeID)
	if len(childIDs) != 1 {
		t.Fatalf("the node has the children %v, expected its holder", childIDs)
	}
	requireSuccess(t, h.SignalProcess(nodeID, syscall.SIGKILL))
	waitUntil(t, "the holder has released the memory", func() bool {
		mappings, _ := os.ReadFile("/proc/" + childIDs[0] + "/maps")
		return len(mappings) == 0
	})
}

func TestAdoptedMemoryHolderLeavesNoZombie(t *testing.T) {
	t.Parallel()
	holder := exec.Command("true")
	requireSuccess(t, holder.Start())
	reapMemoryHolder(holder.Process.Pid)
	waitUntil(t, "the process is reaped", func() bool {
		return errors.Is(syscall.Kill(holder.Process.Pid, 0), syscall.ESRCH)
	})
}
