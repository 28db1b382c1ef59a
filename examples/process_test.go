// Package examples tests the ride of docs/tutorial.md, with its programs as processes and its page in Chromium.
package examples

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/browsertest"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

const (
	repositoryRoot = ".."
	// debianPython is the interpreter for which Debian installs python3-paho-mqtt.
	debianPython = "/usr/bin/python3"
	// outputTimeout includes the tutorial's build on a busy machine.
	outputTimeout = 3 * time.Minute
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

// requireLibraries skips the test without Paho and MQTT.js, except in CI.
func requireLibraries(t *testing.T) {
	t.Helper()
	_, err := os.Stat(filepath.Join(repositoryRoot, "node_modules/mqtt"))
	if err == nil {
		err = exec.Command(debianPython, "-c", "import paho.mqtt").Run()
	}
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("MQTT.js (npm ci) or python3-paho-mqtt is not installed: %v", err)
	}
}

// makeCommand returns a command that runs in the repository's root, without the caller's HIVELANE_* variables.
// Its Go builds share their compiled packages with the test.
func makeCommand(environment []string, program string, arguments ...string) *exec.Cmd {
	goFlags := "GOFLAGS=" + os.Getenv("GOFLAGS") + " -pgo=off"
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		goFlags += " -race"
	}
	inherited := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "HIVELANE_") })
	command := exec.Command(program, arguments...)
	command.Dir = repositoryRoot
	command.Env = slices.Concat(inherited, []string{goFlags, "GORACE=atexit_sleep_ms=0"}, environment)
	return command
}

// process is a running command, with its stdout and stderr.
type process struct {
	t       *testing.T
	command *exec.Cmd
	// exited is closed after the process has exited.
	exited chan struct{}

	// mutex guards output.
	mutex  sync.Mutex
	output bytes.Buffer
}

// startProcess runs command in a process group of its own, which is killed at the end of the test.
func startProcess(t *testing.T, command *exec.Cmd) *process {
	t.Helper()
	p := &process{t: t, command: command, exited: make(chan struct{})}
	command.Stdout, command.Stderr = p, p
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = command.Wait() // ProcessState has the result.
		close(p.exited)
	}()
	t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The group may be empty.
		<-p.exited
		if t.Failed() || strings.Contains(p.getOutput(), "DATA RACE") {
			t.Errorf("output of %s:\n%s", command, p.getOutput())
		}
	})
	return p
}

func (p *process) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(data)
}

func (p *process) getOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

func (p *process) sendSignal(signal syscall.Signal) {
	p.t.Helper()
	if err := p.command.Process.Signal(signal); err != nil {
		p.t.Fatal(err)
	}
}

// waitForOutput waits until the output from offset on contains text count times.
func (p *process) waitForOutput(offset int, text string, count int) {
	p.t.Helper()
	timeout := time.After(outputTimeout)
	for hasExited := false; strings.Count(p.getOutput()[offset:], text) < count; {
		if hasExited {
			p.t.Fatalf("the process ended with %s, expected the output %q %d times", p.command.ProcessState, text, count)
		}
		select {
		case <-p.exited:
			hasExited = true
		case <-timeout:
			p.t.Fatalf("timeout after %s, expected the output %q %d times", outputTimeout, text, count)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

var pageURLPattern = regexp.MustCompile(`Open (http://\S+)\n`)

// riderPage is the page of examples/rider in a browser.
type riderPage struct {
	*browsertest.Page
}

func (p riderPage) waitForText(id, pattern string) {
	p.WaitUntil(fmt.Sprintf("new RegExp(%q).test(document.getElementById(%q).textContent)", "^"+pattern+"$", id))
}

// waitForEvents waits until the page lists exactly the expected events.
func (p riderPage) waitForEvents(expected ...string) {
	p.WaitUntil(fmt.Sprintf(`[...document.querySelectorAll("#events li")].map((item) => item.textContent).join() === %q`,
		strings.Join(expected, ",")))
}

func (p riderPage) waitForLocation(x float64) {
	p.WaitUntil(fmt.Sprintf(`document.getElementById("driver").getAttribute("cx") === "%v"`, x))
}

// completedRideEvents are the page's events after a trip with the driver ann.
var completedRideEvents = []string{
	"Your driver is on the way (driver: ann)", "You are on your way (driver: ann)", "You have arrived (driver: ann)",
}
