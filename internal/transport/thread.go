package transport

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// MaxThreadCount is the limit of Config.ThreadCount. The machine runs on one thread at a time, for about
	// a third of a saturated thread's time, so a third thread would mostly wait.
	MaxThreadCount = 2
	// maxLockSpin covers the other thread's usual turn. Sleeping on the mutex costs both threads about 50 µs.
	maxLockSpin = 500 * time.Microsecond
	// maxStandbySpin keeps a thread that has run out of work ready for the next burst.
	maxStandbySpin = time.Millisecond
	// monitorInterval is the runtime monitor's own period.
	monitorInterval = 10 * time.Millisecond
)

// thread runs a Loop's iterations. It holds Loop.turn except during batches of socket calls, which take most
// of a busy node's time, so a second thread nearly doubles the capacity (journal/threads.md).
//
// A thread that works alone makes batches of one call, and only such a thread waits for events.
type thread struct {
	*Loop
	reads   []readCall
	writes  []writeCall
	vectors [][]byte
	// buffer receives the reads of one batch.
	buffer        []byte
	nextMonitorAt time.Duration
}

func newThread(l *Loop) *thread { return &thread{Loop: l, buffer: make([]byte, 2*maxPeerReadBytes)} }

func (t *thread) isSharing() bool { return t.activeThreadCount > 1 }

// runBatch makes the planned calls, and then handles their results.
func (t *thread) runBatch() {
	if !t.isSharing() {
		t.makeCalls()
	} else {
		t.turn.Unlock()
		t.makeCalls()
		if len(t.reads) == 0 {
			t.yieldProcessor()
		}
		t.takeTurn()
	}
	for index := range t.writes {
		t.writes[index].finish()
	}
	for index := range t.reads {
		t.reads[index].finish()
	}
	clear(t.writes)
	clear(t.reads)
	clear(t.vectors)
	t.writes, t.reads, t.vectors = t.writes[:0], t.reads[:0], t.vectors[:0]
}

// runForSlice plans and makes up to maxCount calls, one at a time, until slice has passed.
func (t *thread) runForSlice(slice time.Duration, maxCount int, planCall func()) {
	if maxCount == 0 {
		return
	}
	sliceEnd := t.readTime() + slice
	for range maxCount {
		planCall()
		if t.runBatch(); t.readTime() >= sliceEnd {
			return
		}
	}
}

// makeCalls may run beside the other thread, so it touches only the batch.
func (t *thread) makeCalls() {
	for index := range t.writes {
		t.writes[index].execute()
	}
	buffer := t.buffer
	for index := range t.reads {
		buffer = t.reads[index].execute(buffer)
	}
}

func (t *thread) takeTurn() {
	for start := t.readTime(); !t.turn.TryLock(); {
		if t.readTime()-start >= maxLockSpin {
			t.turn.Lock()
			break
		}
	}
	t.updateClock()
}

// requestHelp activates the thread that is on standby, if there is one.
func (t *thread) requestHelp() {
	if t.activeThreadCount < t.config.ThreadCount {
		t.activeThreadCount++
		t.activations <- struct{}{}
	}
}

// standBy returns after the other thread's requestHelp.
func (t *thread) standBy() {
	t.activeThreadCount--
	t.turn.Unlock()
	if t.maySpin {
		for end := t.readTime() + maxStandbySpin; len(t.activations) == 0 && t.readTime() < end; {
			runtime.Gosched()
		}
	}
	<-t.activations
	t.takeTurn()
}

// yieldProcessor lets other goroutines run while both threads are active.
func (t *thread) yieldProcessor() {
	runtime.Gosched()
	if now := t.readTime(); now >= t.nextMonitorAt {
		// With every processor busy, only the runtime's monitor polls the network for other goroutines, and
		// only an ordinary system call wakes it. This one fails at once.
		t.nextMonitorAt = now + monitorInterval
		_ = unix.Close(-1)
	}
}
