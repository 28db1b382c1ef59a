package supervisor

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newSelfCommand runs this very executable, also after an upgrade has replaced its file.
func newSelfCommand(arguments []string) (*exec.Cmd, error) {
	return &exec.Cmd{Path: "/proc/self/exe", Args: append([]string{os.Args[0]}, arguments...)}, nil
}

// restoreProcessName replaces "exe", the name that newSelfCommand gives a process in `ps` and `top`.
func restoreProcessName() {
	_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // The name is only for display.
}

// startOnThread starts command, which is killed when the calling thread ends.
// The signal also reaches a paused child, which would not notice the end of its control pipe.
func startOnThread(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command.Start()
}

// hasRunnableThread reports whether a thread of the process runs or waits for a CPU. The loop's goroutine may wait for
// any of them. It returns false for a process that has just ended.
func (c *child) hasRunnableThread() bool {
	if c.process == nil {
		return false
	}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", c.process.Pid))
	return slices.ContainsFunc(paths, func(path string) bool {
		// The state follows the thread's name, which is in parentheses and may contain any character (proc_pid_stat(5)).
		stat, _ := os.ReadFile(path)
		return bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" R"))
	})
}

// readCPUTime returns 0 for a process that has ended.
func (c *child) readCPUTime() time.Duration {
	if c.process == nil {
		return 0
	}
	// This is the ID that clock_getcpuclockid(3) computes: the inverted PID, above the number of the scheduler's clock.
	const clockTypeBitCount, schedulerClock = 3, 2
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(int32(^c.process.Pid<<clockTypeBitCount|schedulerClock), &cpuTime)
	return time.Duration(cpuTime.Nano())
}
