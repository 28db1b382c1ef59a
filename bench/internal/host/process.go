package host

import (
	"fmt"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/affinity"
)

// FormatCores returns a core list in the syntax of taskset, such as "0-3,8".
func FormatCores(cores []int) string {
	var ranges []string
	for first := 0; first < len(cores); {
		last := first
		for last+1 < len(cores) && cores[last+1] == cores[last]+1 {
			last++
		}
		text := strconv.Itoa(cores[first])
		if last > first {
			text += "-" + strconv.Itoa(cores[last])
		}
		ranges, first = append(ranges, text), last+1
	}
	return strings.Join(ranges, ",")
}

// Scheduling says where and with which priority a process runs.
type Scheduling struct {
	Cores []int // empty: the cores of the parent
	// IsBackground selects SCHED_IDLE: every ordinary process preempts this one at once.
	IsBackground bool
}

// Process is a child process that ends when its parent does.
type Process struct {
	command *exec.Cmd
	// Exited is closed once the process has been reaped.
	Exited chan struct{}
}

// StartProcess starts command. The process has its own process group, so that a terminal's SIGINT reaches
// only the parent, which then ends its children in order.
func StartProcess(command *exec.Cmd, scheduling Scheduling) (*Process, error) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	process := &Process{command: command, Exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The child inherits the scheduling of this thread and receives Pdeathsig when this thread ends.
		// The thread is never unlocked, so the runtime discards it afterwards.
		runtime.LockOSThread()
		defer close(process.Exited)
		err := scheduling.applyToThread()
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
			_ = command.Wait() // Callers learn of a failure from their connection to the process.
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	return process, nil
}

func (s Scheduling) applyToThread() error {
	if err := affinity.PinThread(s.Cores); err != nil {
		return err
	}
	// The default slack of 50 µs would be added to each sleep of a Timer.
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("set the timer slack: %w", err)
	}
	if s.IsBackground {
		if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
			return fmt.Errorf("select SCHED_IDLE: %w", err)
		}
	}
	return nil
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	<-p.Exited
}

// Usage is the resource usage of a process.
type Usage struct {
	CPUTime      time.Duration
	RSSBytes     uint64
	PeakRSSBytes uint64
}

// ReadUsage returns the usage of a running process.
func ReadUsage(processID int) (Usage, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := process.NewStatus()
	return Usage{time.Duration(stat.CPUTime() * float64(time.Second)), status.VmRSS, status.VmHWM}, err
}

// ReadOwnCPUTime returns the user and system time of this process.
func ReadOwnCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// CoreTimes are sums over a set of cores, in seconds since boot.
type CoreTimes struct {
	Busy  float64 // running any process or interrupt
	Steal float64 // runnable while the hypervisor ran something else
}

// ReadCoreTimes returns the times of the given cores.
func ReadCoreTimes(cores []int) (CoreTimes, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return CoreTimes{}, err
	}
	stat, err := filesystem.Stat()
	if err != nil {
		return CoreTimes{}, err
	}
	var times CoreTimes
	for _, core := range cores {
		cpu := stat.CPU[int64(core)]
		times.Busy += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		times.Steal += cpu.Steal
	}
	return times, nil
}

// CountDataPackets returns the number of TCP segments with new data that all programs of this network
// namespace have sent. Over loopback, that is about the number of their writes.
func CountDataPackets() (float64, error) {
	process, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	counters, err := process.Netstat()
	if err != nil || counters.TCPOrigDataSent == nil {
		return 0, err
	}
	return *counters.TCPOrigDataSent, nil
}
