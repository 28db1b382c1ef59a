package host

import (
	"math"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// idlePolicyDelay lets the thread of CloseSocketsBeforeMemory hand over the runtime's processor at its normal priority.
const idlePolicyDelay = 100 * time.Millisecond

// CloseSocketsBeforeMemory lets peers and clients notice this process's death at once. Call it once.
//
// The last thread of a dying process frees the memory, at 150 ms per GB, and only then closes the descriptors. So
// this starts a thread that has no descriptors and the lowest priority. If it ends last, the others have closed the
// sockets already. That is likely if the process has one core; otherwise nothing changes (journal/stalls.md).
func CloseSocketsBeforeMemory() {
	threadID := startThreadWithoutDescriptors()
	time.AfterFunc(idlePolicyDelay, func() { _ = unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0) })
}

func startThreadWithoutDescriptors() (threadID int) {
	started := make(chan int, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		// The main thread's descriptors are those of /proc/PID/fd. No other goroutine runs on it while it is locked.
		if unix.Gettid() == unix.Getpid() {
			started <- startThreadWithoutDescriptors()
			return
		}
		var signals unix.Sigset_t
		for index := range signals.Val {
			signals.Val[index]--
		}
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &signals, nil) // It fails only for an invalid argument.
		started <- unix.Gettid()
		dropDescriptorsAndSleep()
	}()
	return <-started
}

// dropDescriptorsAndSleep has no preemption point, because the runtime's scheduler uses descriptors. Before
// Linux 5.9, the thread keeps them.
//
//go:nosplit
//go:norace
func dropDescriptorsAndSleep() {
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOSE_RANGE, 0, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE)
	for {
		_, _, _ = syscall.Syscall6(unix.SYS_PPOLL, 0, 0, 0, 0, 0, 0)
	}
}
