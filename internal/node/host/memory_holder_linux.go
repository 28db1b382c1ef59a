//go:build amd64 || arm64

package host

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// The holder reads these from the shared address space, so they are never modified.
var (
	holderName = [16]byte([]byte("hivelane-memory\x00"))
	// holderExitDelay lets the ending process close its sockets before the holder needs their common core.
	holderExitDelay = unix.Timespec{Nsec: 100e6}
)

// cloneHolder returns the ID of the new process, or a negative error number. The process closes all its
// descriptors but pipeDescriptor, and exits exitDelay after the end of that pipe.
func cloneHolder(pipeDescriptor int, name *[16]byte, exitDelay *unix.Timespec) (result int)

// StartMemoryHolder makes this process's sockets close as soon as it dies. Call it once. Whoever adopts the holder
// after that death must wait for processID.
//
// Linux frees the memory of a process before it closes its descriptors, which takes 150 ms per GB, and an MQTT client
// reconnects only then (journal/stalls.md). The holder is a second process in the same address space. It does nothing
// but outlive this one, so that its own exit frees the memory. It is in assembly because no Go code can run in it.
func StartMemoryHolder() (processID int, err error) {
	// Only the exit of this process closes the write end.
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return 0, fmt.Errorf("create the memory holder's pipe: %w", err)
	}
	defer unix.Close(pipe[0])

	// The holder has no stack for a signal handler, so it inherits a mask that blocks every signal.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allSignals, previousMask unix.Sigset_t
	allSignals.Val[0] = ^uint64(0)
	// These calls fail only for invalid arguments.
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &allSignals, &previousMask)
	result := cloneHolder(pipe[0], &holderName, &holderExitDelay)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previousMask, nil)
	if result < 0 {
		return 0, fmt.Errorf("start the memory holder: %w", unix.Errno(-result))
	}
	return result, nil
}

// StopMemoryHolder ends the holder before a planned exit. It would otherwise keep the executable busy after that.
func StopMemoryHolder(processID int) {
	// These calls cannot fail for a child that has not been waited for. It sends no SIGCHLD, so the wait needs WALL.
	_ = unix.Kill(processID, unix.SIGKILL)
	_, _ = unix.Wait4(processID, nil, unix.WALL, nil)
}
