package target

import (
	"cmp"
	"crypto/tls"
	"iter"
	"net"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/internal/base/prefetch"
)

// socketHandler receives the bytes of a loopSocket.
type socketHandler interface {
	// handleData returns the size of the complete frames, which it has consumed.
	handleData(now time.Duration, data []byte) (consumedBytes int)
	// appendRoutes appends the routes of the messages in data, if it can find them cheaply.
	appendRoutes(routes []*messageRoute, data []byte) []*messageRoute
}

// loopSocket is a connection on the eventLoop, with or without TLS. The owner's poll handles err.
type loopSocket struct {
	socket  host.PolledSocket
	owner   *loopEntry
	handler socketHandler
	tls     *tlsLayer
	// unconsumed is the start of a frame, and unsent what the kernel has not accepted.
	unconsumed, unsent []byte
	err                error
	// isClosed is also true if the dial failed at once.
	isClosed bool
	// hasEvent is set once TCP's handshake has succeeded or failed.
	hasEvent bool
}

// open starts to connect. Until the handshake of TCP has ended, the first write stays in unsent.
func (s *loopSocket) open(dial DialPolledFunc, address string, tlsConfig *tls.Config) {
	l := s.owner.loop
	s.socket, s.err = dial(l.poller, address)
	if s.err != nil {
		s.isClosed = true
		return
	}
	l.sockets = append(l.sockets, make([]*loopSocket, max(s.socket.Descriptor+1-len(l.sockets), 0))...)
	l.sockets[s.socket.Descriptor] = s
	if tlsConfig != nil {
		s.startTLS(addServerName(tlsConfig, address))
	}
}

func (s *loopSocket) close() {
	if s.isClosed {
		return
	}
	s.isClosed, s.err = true, cmp.Or(s.err, net.ErrClosed)
	if s.tls != nil && s.tls.isHandshaking {
		s.tls.stopHandshake()
	}
	s.owner.loop.sockets[s.socket.Descriptor] = nil
	s.socket.Close()
}

func (s *loopSocket) getError() error { return s.err }

func (s *loopSocket) prefetchState() {
	s.owner.client.prefetchState()
	prefetch.Value(s.tls)
}

// appendRoutes shows the handler only input that starts with a frame.
func (s *loopSocket) appendRoutes(routes []*messageRoute, input []byte) []*messageRoute {
	if s.tls != nil {
		prefetch.Value(s.tls.stream)
	}
	if s.tls != nil || len(s.unconsumed) > 0 {
		input = nil
	}
	return s.handler.appendRoutes(routes, input)
}

func (s *loopSocket) read(buffer []byte) []byte {
	byteCount, err := s.socket.Read(buffer)
	s.err = cmp.Or(s.err, err)
	return buffer[:byteCount]
}

// handleEvent takes the result of the first read. A short read proves that the socket is empty, unless the
// end of the stream may follow.
func (s *loopSocket) handleEvent(now time.Duration, input []byte, isHungUp bool) {
	s.hasEvent = true
	if len(s.unsent) > 0 {
		s.unsent = append(s.unsent[:0], s.writeToKernel(s.unsent)...)
	}
	for isFirstRead := true; len(input) > 0; isFirstRead = false {
		if s.tls != nil {
			s.decryptInput(now, input)
		} else {
			s.deliverData(now, input, isFirstRead && len(s.unconsumed) == 0)
		}
		if s.isClosed || !isHungUp && len(input) < readBytes {
			return
		}
		input = s.read(s.owner.loop.moreInput[:])
	}
}

func (s *loopSocket) deliverData(now time.Duration, data []byte, isPrefetched bool) {
	if len(s.unconsumed) > 0 {
		data = append(s.unconsumed, data...)
	}
	if !isPrefetched {
		l := s.owner.loop
		l.routes = s.handler.appendRoutes(l.routes[:0], data)
		prefetchRoutes(l.routes)
	}
	s.unconsumed = append(s.unconsumed[:0], data[s.handler.handleData(now, data):]...)
}

func (s *loopSocket) isWritable() bool {
	return s.err == nil && len(s.unsent) == 0 && (s.tls == nil || !s.tls.isHandshaking)
}

// write requires isWritable.
func (s *loopSocket) write(data []byte) {
	if s.tls == nil {
		s.sendBytes(data)
	} else if _, err := s.tls.stream.Write(data); err != nil {
		s.err = cmp.Or(s.err, err)
	}
}

func (s *loopSocket) sendBytes(data []byte) {
	if len(s.unsent) == 0 {
		data = s.writeToKernel(data)
	}
	s.unsent = append(s.unsent, data...)
}

func (s *loopSocket) writeToKernel(data []byte) (rest []byte) {
	if s.err != nil || len(data) == 0 {
		return nil
	}
	var byteCount int
	byteCount, s.err = s.socket.Write(data)
	return data[byteCount:]
}

// tlsLayer is the net.Conn beneath a loopSocket's TLS stream. Its calls never block: crypto/tls can repeat a
// read after a temporary error, except in the handshake, which therefore runs as a coroutine.
type tlsLayer struct {
	net.Conn // nil: crypto/tls calls only Read and Write.
	socket   *loopSocket
	stream   *tls.Conn
	// ciphertext is the input that stream has not read.
	ciphertext []byte

	isHandshaking     bool
	suspendHandshake  func(struct{}) bool
	continueHandshake func() (struct{}, bool)
	stopHandshake     func()
}

func (s *loopSocket) startTLS(config *tls.Config) {
	t := &tlsLayer{socket: s, isHandshaking: true}
	s.tls, t.stream = t, tls.Client(t, config)
	t.continueHandshake, t.stopHandshake = iter.Pull(func(yield func(struct{}) bool) {
		t.suspendHandshake = yield
		err := t.stream.Handshake()
		s.err, t.isHandshaking = cmp.Or(s.err, err), false
	})
	t.continueHandshake()
}

func (s *loopSocket) decryptInput(now time.Duration, ciphertext []byte) {
	t, plaintext := s.tls, s.owner.loop.plaintext[:]
	t.ciphertext = ciphertext
	if t.isHandshaking {
		t.continueHandshake()
	}
	for !t.isHandshaking && !s.isClosed {
		byteCount, err := t.stream.Read(plaintext)
		if byteCount > 0 {
			s.deliverData(now, plaintext[:byteCount], false)
		}
		if err == syscall.EAGAIN { //nolint:errorlint // crypto/tls returns the error of Read as it is.
			return
		}
		if err != nil {
			s.err = cmp.Or(s.err, err)
			return
		}
	}
}

func (t *tlsLayer) Read(buffer []byte) (int, error) {
	for len(t.ciphertext) == 0 {
		if !t.isHandshaking {
			return 0, syscall.EAGAIN
		}
		if !t.suspendHandshake(struct{}{}) {
			return 0, net.ErrClosed
		}
	}
	byteCount := copy(buffer, t.ciphertext)
	t.ciphertext = t.ciphertext[byteCount:]
	return byteCount, nil
}

func (t *tlsLayer) Write(ciphertext []byte) (int, error) {
	t.socket.sendBytes(ciphertext)
	return len(ciphertext), nil
}
