package supervisor

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/internal/node/hoststate"
)

const (
	// maxCrashCount is the number of crashes in a row after which a node stays down. Each start of a
	// broker restarts its --repair-delay, so one in a crash loop would keep its shards under-replicated forever.
	maxCrashCount = 3
	// stableRunTime is how long a process must run for its crash not to be in a row with the previous one.
	stableRunTime = time.Minute
	// restartDelay applies from the second crash in a row, so that a cause such as a port in use can end.
	restartDelay = time.Second
	// adminRestartDelay applies instead to the admin process, whose silence makes a balancer close the host's clients.
	adminRestartDelay = tickInterval / 2
)

// child is a process that the supervisor starts, and starts again.
type child struct {
	name      string
	arguments []string
	// pinThread, unless it is nil, limits the calling thread to the CPUs of the next process.
	pinThread func()
	// listFiles returns the descriptors from hoststate.TableDescriptor on, with nil for hoststate.ControlDescriptor.
	listFiles func() []*os.File

	// process and control are nil unless the child runs.
	process *os.Process
	control *os.File

	startedAt, startAt time.Time
	crashCount         int
	isStopRequested    bool
}

func (c *child) isDue() bool {
	return c.arguments != nil && c.process == nil && !time.Now().Before(c.startAt)
}

// start starts a process, and sends its end to exits.
func (c *child) start(exits chan<- exit) error {
	c.startedAt = time.Now()
	command, err := newSelfCommand(c.arguments)
	if err != nil {
		return err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	command.Stdout, command.Stderr, command.ExtraFiles = os.Stdout, os.Stderr, c.listFiles()
	command.ExtraFiles[hoststate.ControlDescriptor-hoststate.TableDescriptor] = reader
	// The settings of the environment are among the arguments, and only the supervisor notifies systemd.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "HIVELANE_") || strings.HasPrefix(variable, "NOTIFY_SOCKET=")
	})
	started := make(chan error)
	go c.runCommand(command, started, exits)
	if err := <-started; err != nil {
		writer.Close()
		return err
	}
	c.process, c.control = command.Process, writer
	return nil
}

func (c *child) runCommand(command *exec.Cmd, started chan<- error, exits chan<- exit) {
	// A process inherits its CPU affinity from the thread that starts it, and on Linux it is killed when that
	// thread ends. The thread is never unlocked, so it ends with this goroutine.
	runtime.LockOSThread()
	if c.pinThread != nil {
		c.pinThread()
	}
	err := startOnThread(command)
	started <- err
	if err == nil {
		exits <- exit{c, command.Wait()}
	}
}

// recordExit counts the crash, if the process did not exit with code 0, and schedules the next start.
func (c *child) recordExit(now time.Time, exitError error) {
	if c.control != nil {
		c.control.Close()
	}
	c.process, c.control, c.isStopRequested = nil, nil, false
	if exitError == nil || now.Sub(c.startedAt) >= stableRunTime {
		c.crashCount = 0
	}
	if exitError != nil {
		c.crashCount++
	}
	if c.crashCount > 1 {
		c.startAt = now.Add(restartDelay)
	}
}

// sendSignal ignores errors: the only possible one is that the process has just ended.
func (c *child) sendSignal(signal syscall.Signal) {
	if c.process != nil {
		_ = c.process.Signal(signal)
	}
}

// requestStopVerdict asks each process once.
func (c *child) requestStopVerdict() {
	if c.control != nil && !c.isStopRequested {
		c.isStopRequested = true
		c.sendRequest(hoststate.RequestStopVerdict)
	}
}

// sendRequest never blocks, because requests are repeated only to a process that runs and so empties the pipe.
func (c *child) sendRequest(request byte) {
	_, _ = c.control.Write([]byte{request}) // It fails only if the process has just ended.
}

// exit is the end of a child's process. err is nil for exit code 0.
type exit struct {
	child *child
	err   error
}
