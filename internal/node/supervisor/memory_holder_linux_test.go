//go:build amd64 || arm64

package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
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

// isExecutableBusyAfter reports whether a node's holder still maps the executable after stopNode.
func isExecutableBusyAfter(t *testing.T, stopNode func(*devcluster.Node) error) bool {
	n := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 4}).Nodes[0]
	holderID, err := strconv.Atoi(strings.Join(listChildIDs(t, n.GetPID()), " "))
	requireSuccess(t, err)
	holder, err := os.FindProcess(holderID)
	requireSuccess(t, err)
	// The stop keeps the holder from exiting by itself before the check.
	requireSuccess(t, holder.Signal(syscall.SIGSTOP))
	defer func() { _ = holder.Kill() }()
	requireSuccess(t, stopNode(n))
	_, err = os.Readlink(fmt.Sprintf("/proc/%d/exe", holderID))
	return err == nil
}

func TestMemoryHolderEndsBeforeAPlannedExit(t *testing.T) {
	t.Parallel()
	if isExecutableBusyAfter(t, func(n *devcluster.Node) error { return n.Terminate(t.Context()) }) {
		t.Error("the holder maps the executable after the node's exit")
	}
}

func TestExecutableIsFreeAfterAKill(t *testing.T) {
	t.Parallel()
	isBusy := isExecutableBusyAfter(t, (*devcluster.Node).Kill)
	knownbug.Expect(t, "HOS9-2b", isBusy, "isBusy=%t after the node's exit", isBusy)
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
