package eventloop

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/hivelane/hivelane/internal/driver/admission"
	"github.com/hivelane/hivelane/internal/driver/handoff"
	"github.com/hivelane/hivelane/internal/driver/ring"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

const acceptRetryDelay = 50 * time.Millisecond

// PeerPort accepts the connections of other nodes and routes each by its preamble byte.
// It closes a connection to a service that nothing serves.
type PeerPort struct {
	listener   *net.TCPListener
	peerTLS    PeerTLS
	logger     *slog.Logger
	logSampler rate.Sometimes
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// ringHost and ringListener are set by ListenRings.
	ringHost     *ring.Host
	ringListener net.Listener
	// unidentified has the connections that have not sent their preamble.
	unidentified IdleSet
	// The limiters are immutable, and have the services of protocolNames. unknownLimiters are for the dialers whose
	// token helloTokens lacks.
	limiters, unknownLimiters map[Service]*admission.Limiter
	helloTokens               helloTokenSet

	mutex    sync.Mutex // Guards handlers.
	handlers map[Service]func(*peerConn)
}

// ListenPeers binds the peer port and starts to accept connections.
func ListenPeers(address string, peerTLS PeerTLS, logger *slog.Logger) (*PeerPort, error) {
	listener, err := listenTCP(context.Background(), address, func(int) error { return nil })
	if err != nil {
		return nil, err
	}
	p := &PeerPort{
		listener:   listener,
		peerTLS:    peerTLS,
		logger:     cmp.Or(logger, slog.Default()),
		logSampler: rate.Sometimes{Interval: refusalLogInterval},
		handlers:   make(map[Service]func(*peerConn)),

		limiters: newLimiters(), unknownLimiters: newLimiters(),
	}
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	p.goroutines.Go(func() { p.acceptConnections(listener, p.routeConnection) })
	return p, nil
}

func newLimiters() map[Service]*admission.Limiter {
	return map[Service]*admission.Limiter{ServiceCatalogRPC: admission.NewLimiter(), ServiceLink: admission.NewLimiter()}
}

// GetAddress returns the bound host and port.
func (p *PeerPort) GetAddress() string { return p.listener.Addr().String() }

// ServeLinks hands link connections to loop, on which accept runs.
func (p *PeerPort) ServeLinks(loop *Loop, accept stream.Acceptor) {
	p.setHandler(ServiceLink, func(conn *peerConn) {
		loop.adoptPeer(conn, accept, func(err error) { p.logFailure(conn.RemoteAddr(), err) })
	})
	if p.ringListener != nil {
		p.goroutines.Go(func() { p.serveRings(loop, accept) })
	}
}

// GetListener returns a listener for the connections of service. It replaces any earlier one.
func (p *PeerPort) GetListener(service Service) net.Listener {
	serviceListener := handoff.NewListener(p.lifetime, p.listener.Addr())
	p.setHandler(service, func(conn *peerConn) {
		ctx, cancel := context.WithTimeout(p.lifetime, peerHandshakeTimeout)
		defer cancel()
		serviceListener.OfferConnection(ctx, conn)
	})
	return serviceListener
}

// Close releases the port and closes its listeners. Accepted connections stay open.
func (p *PeerPort) Close() error {
	p.cancel()
	err := p.listener.Close()
	if p.ringListener != nil {
		err = errors.Join(err, p.ringListener.Close())
	}
	p.goroutines.Wait()
	return err
}

func (p *PeerPort) getHandler(service Service) func(*peerConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.handlers[service]
}

func (p *PeerPort) setHandler(service Service, handler func(*peerConn)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handlers[service] = handler
}

// acceptConnections runs negotiate for each connection, on its own goroutine and within peerHandshakeTimeout.
func (p *PeerPort) acceptConnections(listener net.Listener, negotiate func(context.Context, net.Conn) error) {
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			p.logFailure(nil, err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		p.unidentified.admit(socket)
		p.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(p.lifetime, peerHandshakeTimeout)
			defer cancel()
			// Port probes connect and close without a byte.
			if err := negotiate(ctx, socket); err != nil && !errors.Is(err, io.EOF) && p.lifetime.Err() == nil {
				p.logFailure(socket.RemoteAddr(), err)
			}
		})
	}
}

func (p *PeerPort) routeConnection(ctx context.Context, socket net.Conn) error {
	var preamble [1]byte
	slot := &slotRequest{port: p, socket: socket.(*net.TCPConn)}
	newTLSServer := func(conn net.Conn, config *tls.Config) *tls.Conn { return slot.newTLSServer(ctx, conn, config) }
	conn, err := negotiatePeer(ctx, slot.socket, slot, p.peerTLS, newTLSServer, func(conn net.Conn) error {
		if _, err := io.ReadFull(conn, preamble[:]); err != nil {
			return err
		}
		if service := Service(preamble[0]); service < ServiceLink || service >= serviceEnd {
			return fmt.Errorf("preamble %#02x names no service: the dialer is not a node, or only it has credentials", preamble[0])
		}
		return nil
	})
	p.unidentified.remove(socket)
	if err != nil {
		slot.releaseSlot()
		return err
	}
	if err := slot.admitService(ctx, conn, Service(preamble[0])); err != nil {
		_ = conn.Close()
		return err
	}
	handler := p.getHandler(Service(preamble[0]))
	if handler == nil {
		return conn.Close()
	}
	handler(conn)
	return nil
}

func (p *PeerPort) logFailure(remote net.Addr, err error) {
	p.logSampler.Do(func() {
		p.logger.Warn("peer connection refused", "remote_address", remote, "tls", p.peerTLS != nil, "error", err)
	})
}
