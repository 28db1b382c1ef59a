package client

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
)

const (
	// A read buffer grows when a read fills it and shrinks after a run of small reads, so that an idle
	// connection holds little memory.
	minReadBufferBytes    = 2 << 10
	maxReadBufferBytes    = 128 << 10
	readBufferGrowth      = 4
	smallReadsUntilShrink = 16
)

// writeBuffers are held only during a write.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// socket drives one connection of the core. It has one goroutine that reads; a second one exists
// only while there is something to write, and sends in one write all that was queued meanwhile.
type socket struct {
	conn       *Conn
	connection *clientcore.Connection
	// runWriter is writeAll, stored so that starting a writer allocates nothing.
	runWriter func()
	// isDispatching is true while the reader is away from the socket.
	isDispatching atomic.Bool

	// Conn.mutex guards the remaining fields. stream is set before the reader or a writer starts.
	cancelDial context.CancelFunc
	stream     net.Conn
	isWriting  bool
	isClosed   bool
}

func getSocket(connection *clientcore.Connection) *socket { return connection.DriverState.(*socket) }

// socketDriver is a Conn as a clientcore.Driver, which keeps those methods out of the public API.
type socketDriver Conn

func (d *socketDriver) Dial(connection *clientcore.Connection) {
	ctx, cancel := context.WithCancel(context.Background())
	s := &socket{conn: (*Conn)(d), connection: connection, cancelDial: cancel}
	s.runWriter, connection.DriverState = s.writeAll, s
	d.goroutines.Go(func() { s.open(ctx) })
}

func (d *socketDriver) Close(connection *clientcore.Connection) {
	s := getSocket(connection)
	s.isClosed = true
	if s.stream == nil {
		s.cancelDial()
		return
	}
	// Closing a TLS stream writes an alert, which can block.
	d.goroutines.Go(func() { s.stream.Close() })
}

func (d *socketDriver) IsReadPaused(connection *clientcore.Connection) bool {
	return getSocket(connection).isDispatching.Load()
}

func (s *socket) open(ctx context.Context) {
	c := s.conn
	stream, err := s.dial(ctx)
	c.mutex.Lock()
	defer c.pollAndUnlock()
	s.cancelDial()
	switch {
	case err != nil:
		s.connection.HandleClose(c.clock.getTime(), err)
	case s.isClosed:
		c.goroutines.Go(func() { stream.Close() })
	default:
		s.stream, s.cancelDial = stream, nil
		s.connection.HandleOpen()
		// The reader is a new goroutine, since the dial has grown this one's stack.
		c.goroutines.Go(s.readAll)
	}
}

func (s *socket) fail(err error) {
	if errors.Is(err, io.EOF) {
		err = nil
	}
	s.conn.mutex.Lock()
	s.connection.HandleClose(s.conn.clock.getTime(), err)
	s.conn.pollAndUnlock()
}

func (s *socket) readAll() {
	buffer := make([]byte, minReadBufferBytes)
	var filledBytes, smallReadCount int
	for {
		readBytes, err := s.stream.Read(buffer[filledBytes:])
		data := buffer[:filledBytes+readBytes]
		rest := data[s.process(data):]
		if err != nil {
			s.fail(err)
			return
		}
		smallReadCount++
		if len(data) > len(buffer)/readBufferGrowth {
			smallReadCount = 0
		}
		switch {
		case len(rest) == len(buffer) || len(data) == len(buffer) && len(buffer) < maxReadBufferBytes:
			// The frame size limit bounds the growth for one large frame.
			buffer = make([]byte, len(buffer)*readBufferGrowth)
		case smallReadCount >= smallReadsUntilShrink && len(buffer) > minReadBufferBytes:
			buffer, smallReadCount = make([]byte, len(buffer)/readBufferGrowth), 0
		case len(rest) == len(data):
			filledBytes = len(rest)
			continue
		}
		filledBytes = copy(buffer, rest)
	}
}

// process passes data to the core and runs the resulting callbacks, whose arguments alias data. While the callQueue
// is active, it waits for no callback.
func (s *socket) process(data []byte) (consumedBytes int) {
	c := s.conn
	s.isDispatching.Store(true)
	defer s.isDispatching.Store(false)
	if c.lockActiveQueue() {
		defer c.pollAndUnlock()
		return s.connection.HandleData(c.clock.getTime(), data)
	}
	c.dispatchMutex.Lock()
	c.mutex.Lock()
	now := c.clock.getTime()
	consumedBytes = s.connection.HandleData(now, data)
	c.hasDispatcher = true
	c.poll(now)
	c.dispatchAndUnlock()
	return consumedBytes
}

// startWriter runs under Conn.mutex.
func (s *socket) startWriter() {
	if !s.isWriting && s.connection.HasOutput() {
		s.isWriting = true
		s.conn.goroutines.Add(1)
		go s.runWriter()
	}
}

func (s *socket) writeAll() {
	c := s.conn
	defer c.goroutines.Done()
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	for {
		c.mutex.Lock()
		if !s.connection.HasOutput() {
			s.isWriting = false
			c.mutex.Unlock()
			return
		}
		now := c.clock.synchronize()
		*buffer = s.connection.AppendOutput(now, (*buffer)[:0])
		c.poll(now)
		c.mutex.Unlock()
		if _, err := s.stream.Write(*buffer); err != nil {
			s.fail(err)
			return
		}
	}
}
