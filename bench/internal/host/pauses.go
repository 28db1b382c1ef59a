package host

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/affinity"
)

const (
	// probeInterval is the sleep of each probe thread. It costs a core about 0.3%, and a measured pause
	// is short by up to this much.
	probeInterval = 5 * time.Millisecond
	// minProbePause exceeds the time slice for which the kernel lets a busy server delay the probe.
	minProbePause = 5 * time.Millisecond
)

// Pause is a time for which a thread that only sleeps got no CPU.
type Pause struct {
	Core int
	// Start is a value of ReadClock.
	Start, Duration time.Duration
}

// RecordPauses is the body of a PauseProbe's process. It runs a sleeping thread on each of its cores until
// input ends, and then writes their pauses to output.
func RecordPauses(input io.Reader, output io.Writer) error {
	cores, err := affinity.ListCPUs()
	if err != nil {
		return err
	}
	// Each thread keeps its processor while it sleeps, so nothing in the runtime delays it.
	runtime.GOMAXPROCS(len(cores) + 1)
	debug.SetGCPercent(-1)
	var isStopped atomic.Bool
	var threads sync.WaitGroup
	pauses, errs := make([][]Pause, len(cores)), make([]error, len(cores))
	for index, core := range cores {
		threads.Go(func() { pauses[index], errs[index] = probeCore(core, &isStopped) })
	}
	_, inputErr := io.Copy(io.Discard, input)
	isStopped.Store(true)
	threads.Wait()
	return errors.Join(inputErr, errors.Join(errs...), json.NewEncoder(output).Encode(slices.Concat(pauses...)))
}

func probeCore(core int, isStopped *atomic.Bool) (pauses []Pause, err error) {
	runtime.LockOSThread()
	if err := (Scheduling{Cores: []int{core}}).applyToThread(); err != nil {
		return nil, err
	}
	for !isStopped.Load() {
		if start, duration := sleepUntilPause(isStopped); duration >= minProbePause {
			pauses = append(pauses, Pause{Core: core, Start: start, Duration: duration})
		}
	}
	return pauses, nil
}

// sleepUntilPause returns the first delay of at least minProbePause, or the last one once isStopped is set.
// It has no preemption point, at which the runtime would pass the goroutine between threads every 10 ms.
//
//go:nosplit
func sleepUntilPause(isStopped *atomic.Bool) (start, duration time.Duration) {
	var before, after unix.Timespec
	interval := unix.Timespec{Nsec: int64(probeInterval)}
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&before)), 0)
	for duration < minProbePause && !isStopped.Load() {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&interval)), 0, 0)
		_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&after)), 0)
		start = time.Duration(before.Sec*1e9+before.Nsec) + probeInterval
		duration = time.Duration(after.Sec*1e9+after.Nsec) - start
		before = after
	}
	return start, duration
}

// PauseProbe is a process that does nothing. Its pauses are those of the host, and not of the programs under test.
type PauseProbe struct {
	process *Process
	input   io.Closer
	output  bytes.Buffer
}

// StartPauseProbe starts command, which must call RecordPauses, on cores. The caller must call Stop.
func StartPauseProbe(command []string, cores []int) (*PauseProbe, error) {
	p := &PauseProbe{}
	child := exec.Command(command[0], command[1:]...)
	// The runtime would otherwise interrupt each thread 100 times per second to preempt it.
	child.Env = append(os.Environ(), "GODEBUG=asyncpreemptoff=1")
	child.Stdout, child.Stderr = &p.output, os.Stderr
	var err error
	if p.input, err = child.StdinPipe(); err != nil {
		return nil, err
	}
	if p.process, err = StartProcess(child, Scheduling{Cores: cores}); err != nil {
		return nil, err
	}
	return p, nil
}

// Stop ends the process and returns its pauses in the order of their starts.
func (p *PauseProbe) Stop() ([]Pause, error) {
	_ = p.input.Close() // It fails only if the process has exited.
	<-p.process.Exited
	var pauses []Pause
	if err := json.Unmarshal(p.output.Bytes(), &pauses); err != nil {
		return nil, fmt.Errorf("read the result of the pause probe: %w", err)
	}
	slices.SortFunc(pauses, func(a, b Pause) int { return cmp.Compare(a.Start, b.Start) })
	return pauses, nil
}
