package nullserver

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	readBufferBytes = 64 << 10
	// maxQueuedBytes of output close a connection, which the audit then reports.
	maxQueuedBytes = 64 << 20
	// A loop does not sleep in epoll_wait, where a client would pay for waking it.
	idleSleep = 50 * time.Microsecond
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
	hasFailed          bool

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
	for ctx.Err() == nil {
		if !l.runIteration() {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(idleSleep))), nil) // An interruption only ends the sleep early.
		}
	}
}

func (l *loop) runIteration() (isBusy bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range l.poller.TakeEvents() {
		c := l.byDescriptor[event.Fd]
		c.hasFailed, isBusy = l.readFrames(c) != nil || event.Events&unix.EPOLLRDHUP != 0, true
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
	for {
		byteCount, err := c.socket.Read(l.input[:])
		if byteCount == 0 {
			return err
		}
		data := l.input[:byteCount]
		if len(c.unconsumed) > 0 {
			data = append(c.unconsumed, data...)
		}
		for {
			frameType, body, frameBytes, err := wire.SplitFrame(data, wire.MaxClientBodyBytes)
			if err == nil && frameBytes == 0 {
				break
			}
			if err == nil {
				err = l.handleFrame(c, frameType, body)
			}
			if err != nil {
				return err
			}
			data = data[frameBytes:]
		}
		c.unconsumed = append(c.unconsumed[:0], data...)
		if byteCount < len(l.input) {
			return nil
		}
	}
}

// queueOutput may be called from any loop.
func (c *connection) queueOutput(appendFrame func(buffer []byte) []byte) {
	c.mutex.Lock()
	c.queued = appendFrame(c.queued)
	c.hasQueued.Store(true)
	c.mutex.Unlock()
}

func (c *connection) writeQueued() error {
	c.mutex.Lock()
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
