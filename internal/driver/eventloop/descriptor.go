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
