package host

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timestampReader reads with recvmsg, which also returns the time at which the kernel received the data.
type timestampReader struct {
	transfer  *transfer
	recordLag func(lag time.Duration)
	message   unix.Msghdr
	vector    unix.Iovec
	control   struct {
		header  unix.Cmsghdr
		arrival unix.Timespec
	}
}

func (r *timestampReader) callKernel(descriptor uintptr) bool {
	r.vector.Base = &r.transfer.buffer[0]
	r.vector.SetLen(len(r.transfer.buffer))
	r.message = unix.Msghdr{Iov: &r.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&r.control))}
	r.message.SetControllen(int(unsafe.Sizeof(r.control)))
	count, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&r.message)), 0)
	r.transfer.count, r.transfer.errno = int(count), errno
	if errno == 0 && r.message.Controllen > 0 {
		r.recordLag(time.Since(time.Unix(r.control.arrival.Unix())))
	}
	return errno != unix.EAGAIN
}
