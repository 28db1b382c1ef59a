package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestCommandEndsWithAKilledSub(t *testing.T) {
	testCommandEndsWithAKilledSub(t, "timeout 60 sh -c '%s'; echo survived")
}

func TestOrphanedHandlerEndsWithAKilledSub(t *testing.T) {
	// The handler gets its input only after its parent has exited.
	testCommandEndsWithAKilledSub(t, "exec 4>&1; (sleep 0.2; cat) | (exec 3<&0; timeout 60 sh -c '%s' <&3 >&4 &) 6>&1 | cat")
}

func testCommandEndsWithAKilledSub(t *testing.T, linuxCommandFormat string) {
	t.Parallel()
	f := &groupFixture{cluster: devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 4})}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f.servers = f.cluster.GetClientAddresses(devcluster.RoleEgress)
	f.conn = f.connect(ctx, t)
	f.publish(ctx, t, "job/1", "started")
	command := "(cat; sleep 20; echo survived); true"
	if runtime.GOOS == "linux" {
		command = fmt.Sprintf(linuxCommandFormat, command)
	}
	process := exec.CommandContext(ctx, devclustertest.BuildBinary(t),
		"sub", "job/+", "--group", "workers", "--server", f.servers[0], "--exec", command)
	process.Env = []string{}
	stdout, _ := process.StdoutPipe()
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	_, err := fmt.Fscanf(stdout, "started\n")
	_ = process.Process.Kill()
	// The pipe ends once every process that has inherited it is gone.
	rest, _ := io.ReadAll(stdout)
	_ = process.Wait()
	if err != nil || len(rest) > 0 {
		t.Errorf("the command printed %q after the kill, and its start gave error %v, expected neither", rest, err)
	}
}

func TestWatchdogIgnoresTheShellsReadTimeout(t *testing.T) {
	t.Setenv("TMOUT", "1")
	process := exec.Command("bash", "-c", "sleep 1.5")
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := runWithWatchdog(process, new(sharedSockets), 0); err != nil {
		t.Errorf("runWithWatchdog() = %v, expected nil", err)
	}
}

func TestWatchdogKillsTheCommandBeforeItSearchesAllProcesses(t *testing.T) {
	process := exec.Command("sleep", "60")
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	watchdog := exec.Command("/bin/sh", "-x", "-c", watchdogScript, "watchdog", "none")
	watchdog.Stdin = strings.NewReader(fmt.Sprintln(process.Process.Pid))
	trace, _ := watchdog.CombinedOutput()
	beforeSearch, _, hasSearched := strings.Cut(string(trace), "list_orphans")
	if err := process.Wait(); err == nil || !hasSearched || !strings.Contains(beforeSearch, "kill -s KILL") {
		t.Errorf("the command ended with %v, and the trace before the search is %q; expected a kill in it", err, beforeSearch)
	}
}

func TestCommandRunsUnderALowLimitOfOpenFiles(t *testing.T) {
	ctx, f := startAdministeredCluster(t)
	f.publish(ctx, t, "job/1", "handled")
	script := `ulimit -n 64; exec "$0" sub job/1 --earliest --count 1 --exec cat --server "$1"`
	output, err := exec.CommandContext(ctx, "/bin/sh", "-c", script, devclustertest.BuildBinary(t), f.servers[0]).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "handled") {
		t.Errorf("sub printed %q and ended with %v, expected the payload and no error", output, err)
	}
}

func TestWatchdogSearchesOnlyAfterTheOthersHaveSignaled(t *testing.T) {
	process := exec.Command("sleep", "60")
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	reader, writer, err := os.Pipe()
	if err = errors.Join(err, process.Start()); err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript, "watchdog", "none")
	watchdog.Stdin, watchdog.ExtraFiles = strings.NewReader(fmt.Sprintln(process.Process.Pid)), []*os.File{reader, writer}
	if err := watchdog.Start(); err != nil {
		t.Fatal(err)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = watchdog.Wait() // Its last kill has no target.
	}()
	_ = process.Wait()
	select {
	case <-ended:
		t.Error("the watchdog has ended while another holds the pipe, expected it to wait")
	case <-time.After(time.Second):
	}
	writer.Close()
	<-ended
}
