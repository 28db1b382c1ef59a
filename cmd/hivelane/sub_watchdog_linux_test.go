package main

import (
	"fmt"
	"io"
	"os/exec"
	"testing"

	"github.com/hivelane/hivelane/internal/testing/devcluster/devclustertest"
)

func TestWatchdogKillsNoDaemon(t *testing.T) {
	ctx, f := startAdministeredCluster(t)
	f.publish(ctx, t, "job/1", "started")
	// The command prints its input only once the daemon has its session and no parent.
	command := `exec 4>&1; (setsid sh -c 'exec >&4; sleep 2; echo survived' &) | cat; cat; sleep 60`
	process := exec.CommandContext(ctx, devclustertest.BuildBinary(t), "sub", "job/1", "--earliest", "--server", f.servers[0], "--exec", command)
	stdout, _ := process.StdoutPipe()
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	_, err := fmt.Fscanf(stdout, "started\n")
	_ = process.Process.Kill()
	rest, _ := io.ReadAll(stdout)
	_ = process.Wait()
	if err != nil || string(rest) != "survived\n" {
		t.Errorf("the daemon printed %q after the kill, and the start gave error %v, expected one line and no error", rest, err)
	}
}
