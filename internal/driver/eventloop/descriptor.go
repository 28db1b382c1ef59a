package eventloop

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxReservedDescriptors are kept from clients, for peers, the admin port and files.
	maxReservedDescriptors = 1200
	// maxPreallocatedDescriptors take 2 MiB of kernel memory.
	maxPreallocatedDescriptors = 1 << 18
	// maxHighDescriptorEnd limits Loop.watchers, which is indexed by descriptor, to 1 MiB on a node with few clients.
	maxHighDescriptorEnd = 1 << 16
)

// openSpareDescriptor returns -1, which is harmless to close, if the process is at its file limit.
func openSpareDescriptor() int {
	descriptor, _ := unix.Open(os.DevNull, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return descriptor
}

// CheckConnectionLimit returns an error if the file limit does not allow Config.MaxClientConnections.
func CheckConnectionLimit(maxClientConnections int) error {
	_, _, err := divideFileLimit(maxClientConnections)
	return err
}

// LowerConnectionLimit reduces the limit of client connections to at most maxCount. It must precede Run.
func (l *Loop) LowerConnectionLimit(maxCount int) {
	l.statistics.MaxClientConnections = min(l.statistics.MaxClientConnections, maxCount)
}

// divideFileLimit returns the limit of client connections, which is requested or for 0 the highest
// possible, and the number of descriptors that are kept from clients.
func divideFileLimit(requested int) (connectionLimit, reserved int, err error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, 0, fmt.Errorf("read the file limit: %w", err)
	}
	fileLimit := int(min(limit.Cur, math.MaxInt32))
	reserved = min(maxReservedDescriptors, fileLimit/4)
	if requested < 0 || requested > fileLimit-reserved {
		return 0, 0, fmt.Errorf("connection limit %d is not between 0 and %d, which the file limit of %d leaves for clients",
			requested, fileLimit-reserved, fileLimit)
	}
	return cmp.Or(requested, fileLimit-reserved), reserved, nil
}

// growDescriptorTable makes the kernel allocate room for descriptorCount descriptors now. Linux
// otherwise doubles the table inside an accept, and waits there for an RCU grace period of many
// milliseconds. A failure costs only that.
func growDescriptorTable(anyDescriptor, descriptorCount int) {
	if last, err := unix.FcntlInt(uintptr(anyDescriptor), unix.F_DUPFD_CLOEXEC, min(descriptorCount, maxPreallocatedDescriptors)-1); err == nil {
		closeSocket(last)
	}
}

// duplicateDescriptor returns the lowest free descriptor as a duplicate of descriptor.
func duplicateDescriptor(descriptor int) (int, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	return duplicate, os.NewSyscallError("fcntl", err)
}

// getHighDescriptorRange returns the descriptors that phones take last. It is empty if the file limit is unknown.
func getHighDescriptorRange() (first, end int) {
	connectionLimit, reserved, _ := divideFileLimit(0)
	end = min(connectionLimit+reserved, maxHighDescriptorEnd)
	return end - reserved, end
}

// duplicateToHighRange returns a duplicate of descriptor, which is in getHighDescriptorRange unless that is full.
//
// Linux closes a dead process's sockets from the highest descriptor down, and takes 25 µs for each. Peers and services
// would otherwise learn of a crash only after all phones, which usually connected later (journal/handshakes.md).
func duplicateToHighRange(descriptor int) (int, error) {
	first, end := getHighDescriptorRange()
	if duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, first); err == nil {
		if duplicate < end {
			return duplicate, nil
		}
		closeSocket(duplicate)
	}
	return duplicateDescriptor(descriptor)
}

// moveToHighRange replaces descriptor by the result of duplicateToHighRange, unless the process is at its file limit.
func moveToHighRange(descriptor int) int {
	duplicate, err := duplicateToHighRange(descriptor)
	if err != nil {
		return descriptor
	}
	closeSocket(descriptor)
	return duplicate
}
