package supervisor

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// resetWorkerCount goroutines share the connections, because one needs about 27 µs for each.
const resetWorkerCount = 4

// resetConnections resets the TCP connections that process has accepted on localPorts, for as long as isHung holds.
//
// The process cannot cooperate, so this one copies its descriptors with pidfd_getfd. That needs Linux 5.6 and the
// permission to trace a child, which takes no capability unless kernel.yama.ptrace_scope is above 1. The default
// seccomp profiles of Docker and containerd allow the call only in a container that has CAP_SYS_PTRACE.
func resetConnections(process *os.Process, localPorts []int, isHung func() bool) (resetCount int, err error) {
	entries, err := os.ReadDir("/proc/" + strconv.Itoa(process.Pid) + "/fd")
	if err != nil {
		return 0, err
	}
	var totalCount atomic.Int64
	handleError := process.WithHandle(func(processDescriptor uintptr) {
		var workers errgroup.Group
		for part := range slices.Chunk(entries, len(entries)/resetWorkerCount+1) {
			workers.Go(func() error {
				for index := 0; index < len(part) && isHung(); index++ {
					descriptor, _ := strconv.Atoi(part[index].Name()) // The kernel lists only numbers.
					isReset, err := resetConnection(int(processDescriptor), descriptor, localPorts)
					if err != nil {
						return err
					}
					if isReset {
						totalCount.Add(1)
					}
				}
				return nil
			})
		}
		err = workers.Wait()
	})
	return int(totalCount.Load()), errors.Join(err, handleError)
}

// resetConnection does nothing unless the other process's descriptor is a connection on one of localPorts.
func resetConnection(processDescriptor, descriptor int, localPorts []int) (isReset bool, err error) {
	socket, err := unix.PidfdGetfd(processDescriptor, descriptor, 0)
	if errors.Is(err, unix.EBADF) {
		return false, nil // A goroutine of the process that still runs has closed it.
	} else if err != nil {
		return false, os.NewSyscallError("pidfd_getfd", err)
	}
	defer unix.Close(socket)
	// The listeners have the same ports, but no peer.
	_, peerError := unix.Getpeername(socket)
	if isClient := peerError == nil && slices.Contains(localPorts, getLocalPort(socket)); !isClient {
		return false, nil
	}
	// Connecting to AF_UNSPEC sends a reset and discards both queues. After shutdown(2), the FIN would wait behind unsent
	// deliveries, and a node that resumes would read requests that the client has since repeated elsewhere.
	address := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	_, _, errorNumber := unix.Syscall(unix.SYS_CONNECT, uintptr(socket), uintptr(unsafe.Pointer(&address)), unsafe.Sizeof(address))
	if errorNumber != 0 {
		return false, os.NewSyscallError("connect", errorNumber)
	}
	return true, nil
}

// getLocalPort returns -1 for a socket that has no port.
func getLocalPort(socket int) int {
	address, _ := unix.Getsockname(socket) // address is nil after an error.
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return address.Port
	case *unix.SockaddrInet6:
		return address.Port
	}
	return -1
}
