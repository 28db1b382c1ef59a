package transport

import (
	"io"
	"os"
	"time"

	"github.com/hivelane/hivelane/internal/fifo"
)

const (
	// One read takes at most this much, so that a connection cannot hog an iteration.
	maxPeerReadBytes   = 256 << 10
	maxClientReadBytes = 64 << 10
	// readSlice limits the client reads of one iteration, and notifySlice its other handler calls.
	readSlice   = 250 * time.Microsecond
	notifySlice = 250 * time.Microsecond
	// sharedReadCount takes the place of readSlice while two threads are active.
	sharedReadCount = 12
	// minReadBytes is the room below which a batch leaves its remaining reads for the next one.
	minReadBytes = 16 << 10
)

// reader holds the connections that have bytes to read, and a buffer that they share.
type reader struct {
	peers, clients fifo.Queue[*conn]
	// plaintext receives what TLS decrypts, and the input that a close discards.
	plaintext [maxPeerReadBytes]byte
}

func (r *reader) hasWork() bool { return r.peers.Len()+r.clients.Len() > 0 }

func (c *conn) scheduleRead() {
	if c.inReadQueue || c.isReading || !c.readable || c.paused || c.closing {
		return
	}
	c.inReadQueue = true
	if c.isPeer {
		c.loop.reader.peers.Push(c)
	} else {
		c.loop.reader.clients.Push(c)
	}
}

// readConnections reads ready clients in turn for one slice, and then every ready peer once. Peers
// come last so that what they send is forwarded and delivered without waiting for the slice.
func (t *thread) readConnections() {
	r := &t.reader
	if r.clients.Len() > sharedReadCount {
		t.requestHelp()
	}
	if t.isSharing() {
		// The other thread has left these writes, since this one had their sockets.
		t.planPeerWrites()
		for range min(r.clients.Len(), sharedReadCount) {
			t.planRead(r.clients.Pop())
		}
		for r.peers.Len() > 0 {
			t.planRead(r.peers.Pop())
		}
		if len(t.reads)+len(t.writes) > 0 {
			t.runBatch()
		}
		return
	}
	t.runForSlice(readSlice, r.clients.Len(), func() { t.planRead(r.clients.Pop()) })
	for range r.peers.Len() {
		t.planRead(r.peers.Pop())
		t.runBatch()
	}
}

// readCall is one read of a batch.
type readCall struct {
	conn *conn
	// data aliases the thread's buffer. It is nil if the batch had no room for the read.
	data   []byte
	isFull bool
	err    error
}

func (t *thread) planRead(c *conn) {
	c.inReadQueue = false
	// After a resume, the unconsumed bytes come first: the socket may hold only the end of the stream.
	if !c.paused && !c.resumed && !c.closing {
		// An event that arrives during the call sets readable again.
		c.isReading, c.readable = true, false
		t.reads = append(t.reads, readCall{conn: c})
	}
}

// execute returns the part of buffer that it has not used.
func (r *readCall) execute(buffer []byte) (rest []byte) {
	if len(buffer) < minReadBytes {
		return buffer
	}
	maxBytes := min(len(buffer), maxClientReadBytes)
	if r.conn.isPeer {
		maxBytes = min(len(buffer), maxPeerReadBytes)
	}
	byteCount, err := readSocket(r.conn.descriptor, buffer[:maxBytes])
	r.data, r.isFull, r.err = buffer[:byteCount:byteCount], byteCount == maxBytes, err
	return buffer[byteCount:]
}

func (r *readCall) finish() {
	c := r.conn
	c.isReading = false
	if r.data != nil {
		c.loop.statistics.ReadCount++
		c.loop.statistics.ReadBytes += uint64(len(r.data))
	}
	switch {
	case c.closing:
		c.scheduleNotification()
	case isRetryable(r.err):
	case len(r.data) > 0:
		// A short read emptied the socket, which saves the call that would confirm it.
		c.readable, c.hasNewInput = c.readable || r.isFull || c.hungUp, true
		c.receive(r.data)
	case r.data == nil || c.paused || c.resumed:
		// The end of the stream is read again once the handler has seen the bytes before it.
		c.readable = true
	case r.err != nil:
		c.closeWithError(os.NewSyscallError("read", r.err))
	default:
		c.closeWithError(io.EOF)
	}
	c.scheduleRead()
}

// receive passes bytes from the socket to the handler. It may overwrite data.
func (c *conn) receive(data []byte) {
	if c.codec == nil {
		c.deliver(data)
		return
	}
	c.codec.decode(c, data)
	c.closeIfInputEnded()
}

// deliver offers data to the handler, without a copy if nothing is left over from earlier reads.
func (c *conn) deliver(data []byte) {
	switch {
	case c.closing || len(data) == 0:
	case c.unconsumed != nil || c.paused:
		c.unconsumed = appendToChunk(c.unconsumed, data)
		c.offerUnconsumed()
	default:
		if rest := data[c.handler.HandleData(data):]; len(rest) > 0 {
			c.unconsumed = appendToChunk(nil, rest)
		}
	}
}

func (c *conn) offerUnconsumed() {
	if c.unconsumed == nil || c.paused {
		return
	}
	c.unconsumed.offset += c.handler.HandleData(c.unconsumed.getBytes())
	if len(c.unconsumed.getBytes()) == 0 {
		releaseChunk(c.unconsumed)
		c.unconsumed = nil
	}
}

// closeIfInputEnded closes a connection whose TLS or WebSocket stream has ended, unless the handler
// has paused and so has yet to see the bytes before the end.
func (c *conn) closeIfInputEnded() {
	if c.codec != nil && c.codec.inputErr != nil && !c.paused && !c.resumed {
		c.closeWithError(c.codec.inputErr)
	}
}
