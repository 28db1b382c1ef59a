package transport

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/invariant"
	"github.com/hivelane/hivelane/internal/stream"
)

const (
	ringEntryCount = 16
	ringOpSend     = 26
	ringOpReceive  = 27
)

type ringSubmission struct {
	opCode, flags uint8
	priority      uint16
	descriptor    int32
	offset        uint64
	address       uint64
	length        uint32
	messageFlags  uint32
	userData      uint64
	_             [3]uint64
}

type ringCompletion struct {
	userData uint64
	result   int32
	flags    uint32
}

// ring submits a batch of non-blocking socket calls in one io_uring_enter, which completes them all.
type ring struct {
	descriptor     uintptr
	submissionTail *uint32
	completionHead *uint32
	submissions    *[ringEntryCount]ringSubmission
	completions    *[2 * ringEntryCount]ringCompletion
	count          uint32
	conns          [ringEntryCount]*conn
	buffers        [ringEntryCount][]byte
	readBuffers    [ringEntryCount][maxClientReadBytes]byte
}

func newRing() *ring {
	var parameters [30]uint32 // struct io_uring_params
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringEntryCount, uintptr(unsafe.Pointer(&parameters)), 0)
	shared, sharedErr := unix.Mmap(int(descriptor), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	entries, entriesErr := unix.Mmap(int(descriptor), 0x10000000, ringEntryCount*64, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if errno != 0 || sharedErr != nil || entriesErr != nil {
		invariant.Panicf("set up io_uring: %v, %v, %v", errno, sharedErr, entriesErr)
	}
	getField := func(index int) unsafe.Pointer { return unsafe.Pointer(&shared[parameters[index]]) }
	for index := range uint32(ringEntryCount) {
		(*[ringEntryCount]uint32)(getField(16))[index] = index
	}
	return &ring{
		descriptor: descriptor, submissionTail: (*uint32)(getField(11)), completionHead: (*uint32)(getField(20)),
		submissions: (*[ringEntryCount]ringSubmission)(unsafe.Pointer(&entries[0])), completions: (*[2 * ringEntryCount]ringCompletion)(getField(25)),
	}
}

func (r *ring) add(opCode uint8, c *conn, buffer []byte) {
	r.submissions[(*r.submissionTail+r.count)%ringEntryCount] = ringSubmission{
		opCode: opCode, descriptor: int32(c.descriptor), address: uint64(uintptr(unsafe.Pointer(&buffer[0]))),
		length: uint32(len(buffer)), messageFlags: unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL, userData: uint64(r.count),
	}
	r.conns[r.count], r.buffers[r.count] = c, buffer
	r.count++
}

func (r *ring) submit(complete func(c *conn, buffer []byte, byteCount int, err error)) {
	count := r.count
	if r.count = 0; count == 0 {
		return
	}
	atomic.AddUint32(r.submissionTail, count)
	if submitted, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, uintptr(count), uintptr(count), 1, 0, 0); submitted != uintptr(count) {
		invariant.Panicf("io_uring_enter submitted %d of %d: %v", submitted, count, errno)
	}
	for range count {
		completion := r.completions[*r.completionHead%(2*ringEntryCount)]
		atomic.AddUint32(r.completionHead, 1)
		byteCount, err := convertResult(uintptr(completion.result), 0, unix.Errno(max(0, -completion.result)))
		complete(r.conns[completion.userData], r.buffers[completion.userData], byteCount, err)
	}
}

// readBatch serves up to maxCount clients and returns how many it served.
func (r *ring) readBatch(l *Loop, maxCount int) int {
	count := min(maxCount, ringEntryCount)
	for range count {
		c := l.reader.clients.Pop()
		if c.inReadQueue = false; !c.paused && !c.resumed && !c.closing {
			r.add(ringOpReceive, c, r.readBuffers[r.count][:])
		}
	}
	r.submit((*conn).completeRead)
	return count
}

// writeBatch serves up to maxCount connections of one queue and returns how many it served.
func (r *ring) writeBatch(l *Loop, urgency stream.Urgency, maxCount int) int {
	count := min(maxCount, ringEntryCount)
	for range count {
		c := l.writer.queues[urgency].Pop()
		if c.closing || c.blocked || c.codec != nil || c.queue.byteCount == 0 || c.queue.head != c.queue.tail {
			c.writeInTurn(urgency)
			continue
		}
		c.inWriteQueue[urgency] = false
		r.add(ringOpSend, c, c.queue.head.getBytes())
	}
	r.submit(func(c *conn, buffer []byte, byteCount int, err error) {
		c.completeWrite(&c.queue, len(buffer), byteCount, err)
		c.endWriteTurn()
	})
	return count
}

func sleepDirectly(duration int64) {
	timespec := unix.NsecToTimespec(duration)
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0)
}

func yieldCore() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

func setCongestionControl(descriptor int) {
	if congestionControl != "" {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
	}
}
