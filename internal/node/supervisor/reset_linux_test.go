package supervisor

import (
	"errors"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/host"
)

func TestBusyProcessIsRunnableUntilItIsStopped(t *testing.T) {
	command := exec.Command("/bin/sh", "-c", "while :; do :; done")
	requireSuccess(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	busy := &child{process: command.Process}
	waitUntil(t, "the process is runnable", busy.hasRunnableThread)
	requireSuccess(t, command.Process.Signal(syscall.SIGSTOP))
	waitUntil(t, "the stopped process is not runnable", func() bool { return !busy.hasRunnableThread() })
}

// Both clusters wait for maxStallTickCount, so they run at the same time.
func TestHungBrokerLosesItsClientsButNoReplicaThatIsNeeded(t *testing.T) {
	t.Parallel()
	pauseNodeWithClient := func(h *devcluster.Node) (index int) {
		expectOutput(t, "acknowledged", "pub", "trip/42", "first", "--json", "--server", h.ClientAddress)
		hasClient := func(process host.ProcessStatus) bool { return process.ConnectionCount > 0 }
		waitUntil(t, "the publisher has left", func() bool { return !slices.ContainsFunc(listProcesses(t, h), hasClient) })
		client := connectMQTT(t, h.MQTTAddress)
		waitUntil(t, "a node has the client", func() bool {
			index = slices.IndexFunc(listProcesses(t, h), hasClient)
			return index >= 0
		})
		pid := listProcesses(t, h)[index].PID
		pauseProcess(t, h, pid)
		if _, err := client.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("the client of the hung node read %v, expected a reset", err)
		}
		if process := listProcesses(t, h)[index]; process.PID != pid {
			t.Fatalf("the hung node is %+v, expected PID %d", process, pid)
		}
		return index
	}
	alone := startHosts(t, devcluster.Options{Hosts: 1, Cores: 2, Replicas: 1})[0]
	pauseNodeWithClient(alone)
	replicated := startHosts(t, devcluster.Options{Hosts: 3, Cores: 2})[0]
	hungIndex := pauseNodeWithClient(replicated)
	connectMQTT(t, replicated.MQTTAddress)

	waitUntil(t, "the replicated broker is killed", func() bool { return listProcesses(t, replicated)[hungIndex].WatchdogKillCount == 1 })
	waitUntil(t, "the kill of the other is refused", func() bool { return countLogRecords(t, alone, "is not killed") > 0 })
	requireSuccess(t, alone.Resume())
	if killCount := countLogRecords(t, alone, "killed a hung node"); killCount != 0 {
		t.Errorf("the broker with the only replicas was killed %d times", killCount)
	}
	for _, h := range []*devcluster.Node{alone, replicated} {
		requireSuccess(t, h.WaitUntilReady(newTestContext(t)))
		expectOutput(t, "first", "sub", "trip/42", "--earliest", "--count=1", "--server", h.ClientAddress)
	}
}

func TestOnlyBrokerOfAHostIsKilledOnceThatIsSafe(t *testing.T) {
	t.Parallel()
	alone := startHosts(t, devcluster.Options{Hosts: 1, Cores: 1, Replicas: 1})[0]
	pauseNodes(t, alone)
	replicated := startHosts(t, devcluster.Options{Hosts: 3, Cores: 1})[0]
	pauseNodes(t, replicated)
	waitUntil(t, "the replicated broker is killed", func() bool {
		return listProcesses(t, replicated)[0].WatchdogKillCount == 1
	})
	requireSuccess(t, replicated.WaitUntilReady(newTestContext(t)))
	waitUntil(t, "the other kill is refused", func() bool { return countLogRecords(t, alone, "is not killed") > 0 })
	if killCount := countLogRecords(t, alone, "killed a hung node"); killCount != 0 {
		t.Errorf("the broker with the only replicas was killed %d times", killCount)
	}
}
