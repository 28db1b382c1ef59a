package host

import (
	"fmt"
	"runtime"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// The calibration loop takes some tens of milliseconds. Its times are comparable only while these values stay fixed.
const (
	calibrationIterationCount = 100_000
	calibrationBufferBytes    = 4 << 20
	calibrationBlockBytes     = 1 << 10
)

// TimeCalibrationLoop returns the CPU time of a fixed loop of hashing, dependent memory reads and system calls, on a
// thread that is restricted to cores unless that is empty. CPU time excludes other threads on the same core, so the
// result describes the speed of the core, which on a virtual machine varies without steal time.
func TimeCalibrationLoop(cores ...int) (elapsed time.Duration, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		// The thread is never unlocked, so it ends with this goroutine, and its affinity with it.
		runtime.LockOSThread()
		if err = (Scheduling{Cores: cores}).applyToThread(); err == nil {
			elapsed, err = runCalibrationLoop()
		}
	}()
	<-done
	return elapsed, err
}

func runCalibrationLoop() (time.Duration, error) {
	buffer := make([]byte, calibrationBufferBytes+calibrationBlockBytes)
	TouchPages(buffer)
	start, err := readThreadCPUTime()
	if err != nil {
		return 0, err
	}
	var hash uint64
	for range calibrationIterationCount {
		block := buffer[hash%calibrationBufferBytes:][:calibrationBlockBytes]
		block[0]++
		hash = xxhash.Sum64(block) + hash>>1
		unix.Getppid()
	}
	end, err := readThreadCPUTime()
	return end - start, err
}

func readThreadCPUTime() (time.Duration, error) {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
		return 0, fmt.Errorf("read the CPU time of a thread: %w", err)
	}
	return time.Duration(now.Nano()), nil
}
