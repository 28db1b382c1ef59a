package target

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
)

// phoneLoop drives the SDK's protocol core for all the phones of a process from one goroutine.
//
// A real phone has a processor of its own. Here, thousands share one, and each message finds its phone's
// goroutine and connection out of the cache. The loop has no goroutine per phone, and overlaps the cache
// misses of a batch of sockets (journal/benchmark-generator.md).
type phoneLoop struct {
	poller *host.Poller

	// mutex guards the remaining fields and all phones. It is held during calls to a Handler or a Completion.
	mutex   sync.Mutex
	sockets []*phoneSocket // by descriptor
	// deadlines may have entries that an earlier one of the same phone has replaced.
	deadlines     timer.Queue[*phone]
	timer         *time.Timer
	timerDeadline time.Duration
	input         [64 << 10]byte
	output        []byte
}

// getPhoneLoop starts the process's loop on its first call.
var getPhoneLoop = sync.OnceValues(func() (*phoneLoop, error) {
	poller, err := host.NewPoller()
	if err != nil {
		return nil, err
	}
	l := &phoneLoop{poller: poller, timerDeadline: stream.Never}
	l.timer = time.AfterFunc(stream.Never, l.handleTimer)
	go l.run()
	return l, nil
})

// phoneSocket is the driver's state of one clientcore.Connection.
type phoneSocket struct {
	host.PolledSocket
	phone      *phone
	connection *clientcore.Connection
	// unconsumed is the start of a frame, and unsent what the kernel has not accepted.
	unconsumed, unsent []byte
	// dialErr means that there is no descriptor.
	dialErr            error
	isOpened, isClosed bool
}

func (l *phoneLoop) run() {
	for {
		events, err := l.poller.WaitForEvents()
		if err != nil {
			panic(fmt.Errorf("wait for the sockets of phones: %w", err))
		}
		l.mutex.Lock()
		for _, event := range events {
			if s := l.sockets[event.Fd]; s != nil {
				prefetch.Value(s)
				prefetch.Value(s.connection)
				s.phone.prefetchState()
			}
		}
		for _, event := range events {
			// An event of a descriptor that was closed and reused meanwhile only causes an empty read.
			if s := l.sockets[event.Fd]; s != nil {
				now := host.ReadClock()
				if event.Events != unix.EPOLLOUT {
					l.readSocket(now, s, event.Events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0)
				}
				l.pollPhone(now, s.phone)
			}
		}
		l.mutex.Unlock()
	}
}

// readSocket takes a short read as proof that the socket is empty, unless the end of the stream may follow.
func (l *phoneLoop) readSocket(now time.Duration, s *phoneSocket, isHungUp bool) {
	for hasInput := true; hasInput && !s.isClosed; {
		byteCount, err := s.Read(l.input[:])
		if err != nil {
			s.connection.HandleClose(now, err)
		}
		if byteCount == 0 {
			return
		}
		data := l.input[:byteCount]
		if len(s.unconsumed) > 0 {
			data = append(s.unconsumed, data...)
		}
		s.unconsumed = append(s.unconsumed[:0], data[s.connection.HandleData(now, data):]...)
		hasInput = isHungUp || byteCount == len(l.input)
	}
}

// pollPhone follows every call to a phone's core.
func (l *phoneLoop) pollPhone(now time.Duration, p *phone) {
	deadline := p.core.Poll(now)
	for slices.ContainsFunc(p.core.GetConnections(), func(connection *clientcore.Connection) bool {
		return l.writeSocket(now, connection.DriverState.(*phoneSocket))
	}) {
		deadline = p.core.Poll(now)
	}
	if deadline < p.deadline {
		p.deadline = deadline
		l.deadlines.Add(deadline, p)
		l.armTimer(now)
	}
}

// writeSocket reports whether it called the core.
func (l *phoneLoop) writeSocket(now time.Duration, s *phoneSocket) (needsPoll bool) {
	if !s.isOpened {
		// Until the handshake of TCP has ended, the first frame stays in unsent.
		s.isOpened = true
		s.connection.HandleOpen()
	}
	data, err := s.unsent, s.dialErr
	if needsPoll = len(data) == 0 && s.connection.HasOutput(); needsPoll {
		l.output = s.connection.AppendOutput(now, l.output[:0])
		data = l.output
	}
	if len(data) > 0 && err == nil {
		var byteCount int
		byteCount, err = s.Write(data)
		s.unsent = append(s.unsent[:0], data[byteCount:]...)
		needsPoll = needsPoll || len(s.unsent) == 0
	}
	if err != nil {
		s.connection.HandleClose(now, err)
	}
	return needsPoll || err != nil
}

func (l *phoneLoop) armTimer(now time.Duration) {
	if deadline := l.deadlines.GetDeadline(); deadline < l.timerDeadline {
		l.timerDeadline = deadline
		l.timer.Reset(deadline - now)
	}
}

func (l *phoneLoop) handleTimer() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := host.ReadClock()
	for p, found := l.deadlines.TakeExpired(now); found; p, found = l.deadlines.TakeExpired(now) {
		if p.deadline <= now {
			p.deadline = stream.Never
			l.pollPhone(now, p)
		}
	}
	l.timerDeadline = stream.Never
	l.armTimer(now)
}

// phoneDriver is a phone as a clientcore.Driver.
type phoneDriver phone

func (d *phoneDriver) Dial(connection *clientcore.Connection) {
	l, s := d.loop, &phoneSocket{phone: (*phone)(d), connection: connection}
	connection.DriverState = s
	if s.PolledSocket, s.dialErr = d.dial(l.poller, d.preference.replaceAddress(connection.Address)); s.dialErr == nil {
		l.sockets = append(l.sockets, make([]*phoneSocket, max(s.Descriptor+1-len(l.sockets), 0))...)
		l.sockets[s.Descriptor] = s
	}
}

func (d *phoneDriver) Close(connection *clientcore.Connection) {
	s := connection.DriverState.(*phoneSocket)
	if s.isClosed = true; s.dialErr == nil {
		d.loop.sockets[s.Descriptor] = nil
		s.Close()
	}
}

func (*phoneDriver) IsReadPaused(*clientcore.Connection) bool { return false }
