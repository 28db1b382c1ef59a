package supervisor

import (
	"context"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

// startBlockedDrain returns once h drains, which lasts until finishCall. exit receives the result of its process.
func startBlockedDrain(t *testing.T, h *devcluster.Node) (finishCall func(), exit <-chan error) {
	finishCall = startBlockedCall(t, h)
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	t.Cleanup(cancel)
	result := make(chan error, 1)
	go func() { result <- h.Terminate(ctx) }()
	waitUntil(t, "the drain starts", func() bool { return countLogRecords(t, h, "node stopping") > 0 })
	return finishCall, result
}

func TestHungBrokerOfAStoppingHostIsKeptWhileItsStopIsUnsafe(t *testing.T) {
	t.Parallel()
	for name, isDrained := range map[string]bool{"during the drain": false, "after the drain": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hosts := startHosts(t, devcluster.Options{Hosts: 3, Cores: 1, WaitsForSafeStop: true})
			stopping, crashed := hosts[0], hosts[1]
			brokerID := listProcesses(t, stopping)[0].PID
			finishCall, exit := startBlockedDrain(t, stopping)
			requireSuccess(t, crashed.Kill())
			if isDrained {
				finishCall()
				waitUntil(t, "the node has drained", func() bool {
					return countLogRecords(t, stopping, "node drained") > 0
				})
			}
			pauseProcess(t, stopping, brokerID)
			finishCall()
			select {
			case err := <-exit:
				t.Fatalf("the host has exited with %v while another one was down, expected it to keep its broker", err)
			case <-time.After(time.Duration(drainStallTickCount)*tickInterval + 2*exitAllowance):
			}
			requireSuccess(t, stopping.Resume())
			requireSuccess(t, crashed.Start())
			requireSuccess(t, <-exit)
			if countLogRecords(t, stopping, "although it is not safe") > 0 {
				t.Errorf("the stop was not confirmed:\n%s", stopping.ReadLogTail())
			}
		})
	}
}

func TestHostWhoseBrokerHangsDuringTheDrainStopsIfThatIsSafe(t *testing.T) {
	t.Parallel()
	h := startHosts(t, devcluster.Options{Hosts: 3, Cores: 1, WaitsForSafeStop: true})[0]
	brokerID := listProcesses(t, h)[0].PID
	finishCall, exit := startBlockedDrain(t, h)
	pauseProcess(t, h, brokerID)
	finishCall()
	requireSuccess(t, <-exit)
	if countLogRecords(t, h, "the supervisor asks the catalog") == 0 {
		t.Errorf("the host has stopped without a request to the catalog:\n%s", h.ReadLogTail())
	}
}
