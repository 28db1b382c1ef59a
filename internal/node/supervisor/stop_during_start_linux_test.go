package supervisor

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/savedir"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// blockSavedFile replaces a saved file of a stopped host with a pipe, on which its broker's next start blocks.
// waitForReader returns once that has happened, and its result lets the start continue with the original file.
func blockSavedFile(t *testing.T, h *devcluster.Node) (waitForReader func() (unblock func())) {
	paths, err := filepath.Glob(filepath.Join(h.DataDirectory, "*", savedir.Name, "*"))
	requireSuccess(t, err)
	index := slices.IndexFunc(paths, func(path string) bool {
		_, hasStates := saved.IsRecordFile(filepath.Base(path))
		return hasStates
	})
	if index < 0 {
		t.Fatalf("none of %q has states", paths)
	}
	path, originalPath := paths[index], filepath.Join(t.TempDir(), "original")
	requireSuccess(t, os.Rename(path, originalPath))
	requireSuccess(t, syscall.Mkfifo(path, 0o600))
	return func() func() {
		var pipe *os.File
		waitUntil(t, "the broker reads its file", func() bool {
			pipe, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			return err == nil
		})
		return func() {
			requireSuccess(t, os.Rename(originalPath, path))
			requireSuccess(t, pipe.Close())
		}
	}
}

// From the second start on, the brokers also hold the archives of earlier shutdowns.
func TestHostsThatAreTerminatedDuringTheirStartStopInTurn(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{
		Hosts: 3, Cores: 1, Shards: 8, WaitsForSafeStop: true, NodeArguments: []string{"--spin=off"},
	})
	hosts := cluster.Nodes
	expectOutput(t, "acknowledged", "pub", "trip/1", "first", "--json", "--server", hosts[0].ClientAddress)
	for range 2 {
		ctx := newTestContext(t)
		requireSuccess(t, cluster.ShutDown(ctx))
		var waits []func() func()
		for _, h := range hosts {
			waits = append(waits, blockSavedFile(t, h))
			requireSuccess(t, h.Start())
		}
		var unblocks []func()
		for _, waitForReader := range waits {
			unblocks = append(unblocks, waitForReader())
		}
		var restarts sync.WaitGroup
		for _, h := range hosts {
			stopCount := countLogRecords(t, h, "host stopping")
			restarts.Go(func() {
				if err := h.Terminate(ctx); err != nil {
					t.Errorf("%v:\n%s", err, h.ReadLogTail())
				} else if err := h.Start(); err != nil {
					t.Error(err)
				}
			})
			waitUntil(t, "the drain starts", func() bool { return countLogRecords(t, h, "host stopping") > stopCount })
		}
		for _, unblock := range unblocks {
			unblock()
		}
		if restarts.Wait(); t.Failed() {
			return
		}
		requireSuccess(t, cluster.WaitUntilReady(ctx))
		output, _ := runCommand(t, "status", "--json", "--admin", hosts[0].AdminAddress)
		if strings.Contains(output, "messages_lost") {
			t.Fatalf("the status reports a loss: %s", output)
		}
		expectOutput(t, "first", "sub", "trip/1", "--earliest", "--count", "1", "--server", hosts[0].ClientAddress)
	}
}
