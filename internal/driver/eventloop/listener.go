package eventloop

import (
	"crypto/tls"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// acceptSlice limits the accepts of one listener in one iteration.
	acceptSlice        = 150 * time.Microsecond
	refusalLogInterval = 10 * time.Second

	// tlsRefusal is a fatal internal_error alert: a refusal must not cost a handshake.
	tlsRefusal       = "\x15\x03\x03\x00\x02\x02\x50"
	websocketRefusal = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Type: text/plain\r\n\r\n" +
		"the node is at its connection limit\n"
)

// ListenerConfig configures a listener for clients.
type ListenerConfig struct {
	// Address is the host and port to bind. Port 0 picks a free one.
	Address string
	// InheritedDescriptor, unless 0, is a listener from BindSharedListener that is already bound to Address.
	InheritedDescriptor int
	// TLS, if set, makes the listener require TLS.
	TLS *tls.Config
	// WebSocket, if set, makes the listener serve WebSocket instead of a raw stream.
	WebSocket *WebSocketConfig
	// ProxyProtocol requires a PROXY header (version 1 or 2) on every connection. Whoever can reach
	// the port can then claim any address, so only the load balancer should.
	ProxyProtocol bool
	// ReusePort lets several processes that all set it share Address; Linux spreads connections over
	// them. It is off by default so that a port in use is an error, not a silent split of the clients.
	ReusePort bool
	// Refusal is sent to a client that arrives at the connection limit. A TLS listener sends an
	// alert instead, and a WebSocket listener status 503.
	Refusal []byte
	// IsForServices puts the handshakes and opening requests of these clients ahead of those of the other listeners.
	// If the process dies, their connections also end first.
	IsForServices bool
}

// Listener accepts client connections for a Loop.
type Listener struct {
	loop    *Loop
	config  ListenerConfig
	address string

	// The loop owns the remaining fields.
	descriptor     int
	accept         stream.Acceptor
	queued, closed bool
	// isDeferred is set while the listener is in siblingSet.deferred.
	isDeferred bool
}

// ListenClients binds a client port. Connections wait in its backlog until Serve is called.
// It may be called from any goroutine, also before Run.
func (l *Loop) ListenClients(config ListenerConfig) (*Listener, error) {
	if config.WebSocket != nil {
		if err := ValidateOrigins(config.WebSocket.AllowedOrigins); err != nil {
			return nil, err
		}
		config.Refusal = []byte(websocketRefusal)
	}
	if config.TLS != nil {
		config.Refusal = []byte(tlsRefusal)
	}
	s := &Listener{loop: l, config: config, address: config.Address, descriptor: config.InheritedDescriptor}
	if config.InheritedDescriptor == 0 {
		var err error
		if s.descriptor, s.address, err = bindListener(l.lifetime, config.Address, config.ReusePort); err != nil {
			return nil, err
		}
	}
	if !l.tryPost(s.register) {
		closeSocket(s.descriptor)
		return nil, ErrLoopStopped
	}
	return s, nil
}

func (s *Listener) register() {
	if err := s.loop.watch(s.descriptor, s); err != nil {
		s.closed = true
		s.loop.logger.Error("client listener failed", "address", s.address, "error", err)
	}
}

// GetAddress returns the bound host and port.
func (s *Listener) GetAddress() string { return s.address }

// Serve starts to accept connections. accept runs on the loop, after a connection's handshakes.
func (s *Listener) Serve(accept stream.Acceptor) {
	s.loop.Post(func() {
		if s.closed {
			return
		}
		s.accept = accept
		s.loop.siblings.servingCount++
		s.handleEvents(eventReadable)
	})
}

// Close releases the port in the loop's next iteration. Accepted connections stay open.
func (s *Listener) Close() { s.loop.Post(s.shutDown) }

func (s *Listener) shutDown() {
	if s.closed {
		return
	}
	s.closed = true
	s.loop.closeDescriptor(s.descriptor)
	if s.accept != nil {
		s.loop.siblings.servingCount--
	}
}

func (s *Listener) handleEvents(events) {
	if !s.queued && s.accept != nil {
		s.queued = true
		s.loop.acceptable.Push(s)
	}
}

func (l *Loop) acceptConnections() {
	l.retryDeferredListeners()
	for remaining := l.acceptable.Len(); remaining > 0; remaining-- {
		s := l.acceptable.Pop()
		s.queued = !s.closed
		for sliceEnd := l.readTime() + acceptSlice; s.queued; {
			s.queued = s.mayAccept() && s.acceptConnection()
			if l.readTime() >= sliceEnd {
				break
			}
		}
		if s.queued {
			l.acceptable.Push(s)
		}
	}
}

// acceptConnection reports whether the backlog may hold another connection.
func (s *Listener) acceptConnection() bool {
	l := s.loop
	descriptor, remote, err := acceptSocket(s.descriptor)
	switch {
	case isRetryable(err):
		return false
	case errors.Is(err, unix.ECONNABORTED):
		return true
	case errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE):
		return s.refuseAtFileLimit(err)
	case err != nil:
		// The next client's arrival is the next attempt.
		l.logRefusal(s, err)
		return false
	case l.statistics.ClientConnectionCount >= l.statistics.MaxClientConnections && !l.evictConnection():
		s.refuse(descriptor, errConnectionLimit)
		return true
	}
	if err := s.admit(descriptor, remote); err != nil {
		l.logRefusal(s, err)
		return true
	}
	l.statistics.AcceptedCount++
	l.statistics.ClientConnectionCount++
	return true
}

var errConnectionLimit = errors.New("connection limit reached")

func (s *Listener) admit(descriptor int, remote netip.AddrPort) error {
	if s.config.IsForServices {
		descriptor = moveToHighRange(descriptor)
	}
	if s.config.TLS != nil || s.config.WebSocket != nil || s.config.ProxyProtocol {
		return s.loop.beginHandshake(s, descriptor, remote)
	}
	c := &conn{loop: s.loop, descriptor: descriptor, remote: remote}
	c.flow.IsService = s.config.IsForServices
	if err := s.loop.watch(descriptor, c); err != nil {
		return err
	}
	s.loop.startConnection(c, s.accept)
	return nil
}

// refuseAtFileLimit frees the spare descriptor to take one client from the backlog, where it would
// otherwise wait without an answer. It reports whether there was one.
func (s *Listener) refuseAtFileLimit(cause error) bool {
	closeSocket(s.loop.spareDescriptor)
	descriptor, _, err := acceptSocket(s.descriptor)
	if err == nil {
		s.refuse(descriptor, cause)
	}
	s.loop.spareDescriptor = openSpareDescriptor()
	return err == nil
}

func (s *Listener) refuse(descriptor int, cause error) {
	if len(s.config.Refusal) > 0 {
		_, _ = writeSocket(descriptor, [][]byte{s.config.Refusal})
	}
	discardInput(descriptor, s.loop.reader.buffer[:])
	closeSocket(descriptor)
	s.loop.logRefusal(s, cause)
}

func (l *Loop) logRefusal(s *Listener, cause error) {
	l.statistics.RefusedCount++
	if l.clock.Now >= l.nextRefusalLog {
		l.nextRefusalLog = l.clock.Now + refusalLogInterval
		l.logger.Warn("refusing new clients", "address", s.address, "error", cause, "refused_count", l.statistics.RefusedCount,
			"connection_count", l.statistics.ClientConnectionCount, "max_connections", l.statistics.MaxClientConnections)
	}
}
