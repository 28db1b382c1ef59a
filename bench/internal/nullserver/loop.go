package nullserver

import (
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	readBufferBytes = 16 << 10
	// maxQueuedBytes of output close a connection, which the audit then reports.
	maxQueuedBytes = 64 << 20
	// A loop never sleeps in epoll_wait, where a client would pay for waking it. With minSpinningCoreCount cores
	// it spins, as a pinned Hivelane node does, because a hypervisor can take long to wake a virtual CPU.
	idleSleep            = 50 * time.Microsecond
	minSpinningCoreCount = 4
	lockAttemptsPerYield = 10_000
)

// loop serves a share of the connections.
type loop struct {
	server *server
	poller *host.Poller
	input  [readBufferBytes]byte
	// content is the encoded wire.Content of the current publish.
	content []byte

	mutex        sync.Mutex // Guards the fields below, and is held for a whole iteration.
	connections  []*connection
	byDescriptor map[int32]*connection
}

type connection struct {
	// The connection's loop owns these fields. unconsumed is the start of a frame, and unsent what the kernel has not accepted.
	socket             host.PolledSocket
	subscriptions      map[uint32]*topic
	unconsumed, unsent []byte
	// mayHaveInput is true from an event until a read finds the socket empty.
	mayHaveInput, isHungUp, hasFailed bool

	hasQueued atomic.Bool
	mutex     sync.Mutex // Guards queued.
	queued    []byte
}

func newLoop(s *server) (*loop, error) {
	poller, err := host.NewBusyPoller()
	return &loop{server: s, poller: poller, byDescriptor: map[int32]*connection{}}, err
}

func (l *loop) adoptSocket(accepted *net.TCPConn) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	socket, err := l.poller.Adopt(accepted)
	if err != nil {
		return err
	}
	c := &connection{socket: socket, subscriptions: map[uint32]*topic{}}
	l.connections, l.byDescriptor[int32(socket.Descriptor)] = append(l.connections, c), c
	return nil
}

func (l *loop) run(ctx context.Context) {
	canSpin := runtime.GOMAXPROCS(0) >= minSpinningCoreCount
	for ctx.Err() == nil {
		if !l.runIteration() && !canSpin {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(idleSleep))), nil) // An interruption only ends the sleep early.
		}
	}
}

func (l *loop) runIteration() (isBusy bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range l.poller.TakeEvents() {
		c := l.byDescriptor[event.Fd]
		c.mayHaveInput, c.isHungUp = true, event.Events&unix.EPOLLRDHUP != 0
	}
	// One read per connection and iteration keeps a backlog of input from starving the writes.
	for _, c := range l.connections {
		if c.mayHaveInput {
			c.hasFailed, isBusy = l.readFrames(c) != nil, true
		}
	}
	l.connections = slices.DeleteFunc(l.connections, func(c *connection) bool {
		if !c.hasFailed && (c.hasQueued.Load() || len(c.unsent) > 0) {
			c.hasFailed, isBusy = c.writeQueued() != nil, true
		}
		if c.hasFailed {
			l.closeConnection(c)
		}
		return c.hasFailed
	})
	return isBusy
}

func (l *loop) closeConnection(c *connection) {
	for id := range c.subscriptions {
		c.unsubscribe(id)
	}
	delete(l.byDescriptor, int32(c.socket.Descriptor))
	c.socket.Close()
}

func (l *loop) readFrames(c *connection) error {
	byteCount, err := c.socket.Read(l.input[:])
	c.mayHaveInput = byteCount == len(l.input) || c.isHungUp
	data := l.input[:byteCount]
	if len(c.unconsumed) > 0 {
		data = append(c.unconsumed, data...)
	}
	for err == nil {
		frameType, body, frameBytes, splitErr := wire.SplitFrame(data, wire.MaxClientBodyBytes)
		if frameBytes == 0 {
			c.unconsumed = append(c.unconsumed[:0], data...)
			return splitErr
		}
		data, err = data[frameBytes:], l.handleFrame(c, frameType, body)
	}
	return err
}

// lockWithoutSleeping is for the locks of the message path, which are held for less than a microsecond.
func lockWithoutSleeping(mutex *sync.Mutex) {
	for attemptCount := 1; !mutex.TryLock(); attemptCount++ {
		if attemptCount%lockAttemptsPerYield == 0 {
			runtime.Gosched()
		}
	}
}

// queueOutput may be called from any loop.
func (c *connection) queueOutput(appendFrame func(buffer []byte) []byte) {
	lockWithoutSleeping(&c.mutex)
	c.queued = appendFrame(c.queued)
	c.hasQueued.Store(true)
	c.mutex.Unlock()
}

func (c *connection) writeQueued() error {
	lockWithoutSleeping(&c.mutex)
	if len(c.unsent) == 0 {
		c.unsent, c.queued = c.queued, c.unsent
		c.hasQueued.Store(false)
	}
	queuedBytes := len(c.queued)
	c.mutex.Unlock()
	if queuedBytes > maxQueuedBytes {
		return errors.New("the client does not read")
	}
	byteCount, err := c.socket.Write(c.unsent)
	c.unsent = append(c.unsent[:0], c.unsent[byteCount:]...)
	return err
}
