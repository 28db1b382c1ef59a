package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"sync"
	"testing"

	"github.com/hivelane/hivelane/internal/testing/devclustertest"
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

// killedProcessStatus matches the status of a process that has exited, or whose pending signals include SIGKILL.
var killedProcessStatus = regexp.MustCompile(`State:\t[ZX]|Threads:\t0|Pnd:\t\w{13}[13579bdf]`)

func TestConnectionOfAKilledMemberOutlastsItsHandler(t *testing.T) {
	ctx, f := startAdministeredCluster(t)
	f.publish(ctx, t, "job/1", "started")
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	// The handler is an orphan, which only the search finds.
	command := `exec 4>&1; (timeout 60 sh -c 'sleep 0.2; echo $$; sleep 60; true' >&4 &) 6>&1 | cat`
	process := exec.CommandContext(ctx, devclustertest.BuildBinary(t), "sub", "job/+", "--group", "workers", "--server", proxy.Addr().String(), "--exec", command)
	stdout, _ := process.StdoutPipe()
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	var connectionMutex sync.Mutex
	go forwardConnections(proxy, f.servers[0], &connectionMutex)
	var handlerID int
	_, err = fmt.Fscan(stdout, &handlerID)
	_ = process.Process.Kill()
	connectionMutex.Lock()
	status, readErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", handlerID))
	connectionMutex.Unlock()
	_ = process.Wait()
	if err != nil || readErr == nil && !killedProcessStatus.Match(status) {
		t.Errorf("the start gave error %v, and the handler had the status %.80q when the connection ended; expected no error and a killed handler", err, status)
	}
}

// forwardConnections forwards one connection at a time to server, and holds connectionMutex until its client has closed it.
func forwardConnections(proxy net.Listener, server string, connectionMutex *sync.Mutex) {
	for {
		downstream, err := proxy.Accept()
		if err != nil {
			return
		}
		connectionMutex.Lock()
		if upstream, err := net.Dial("tcp", server); err == nil {
			go func() { _, _ = io.Copy(downstream, upstream) }()
			_, _ = io.Copy(upstream, downstream)
			upstream.Close()
		}
		downstream.Close()
		connectionMutex.Unlock()
	}
}
