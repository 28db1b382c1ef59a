package eventloop

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/internal/driver/admission"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

// peerHandshakeTimeout limits the TCP and TLS handshakes and the preamble of a peer connection.
const peerHandshakeTimeout = 3 * time.Second

// Service is the preamble byte with which the dialer of a peer port selects what it talks to.
type Service byte

// The services of a peer port. No text protocol and no TLS record starts with one of these bytes.
const (
	ServiceLink Service = 0xa1 + iota
	ServiceCatalogRPC
	ServiceCatalogRaft
	ServiceTelemetry
	serviceEnd
)

// PeerTLS returns the current mutual TLS configuration, which serves for dialing and for accepting.
// A nil PeerTLS means plain TCP.
type PeerTLS func() *tls.Config

// peerConn is a blocking peer connection, which the loop can adopt if it is a link.
type peerConn struct {
	// Conn is socket, or the TLS connection on top of it.
	net.Conn
	socket *net.TCPConn
	codec  *codec // Nil without TLS.
	// releaseSlot is nil unless the connection has been admitted.
	releaseSlot func()
}

// The TLS connection sits on a recordConn, which leaves these to the owner of the socket.
func (p *peerConn) LocalAddr() net.Addr                  { return p.socket.LocalAddr() }
func (p *peerConn) RemoteAddr() net.Addr                 { return p.socket.RemoteAddr() }
func (p *peerConn) SetDeadline(deadline time.Time) error { return p.socket.SetDeadline(deadline) }
func (p *peerConn) SetReadDeadline(deadline time.Time) error {
	return p.socket.SetReadDeadline(deadline)
}
func (p *peerConn) SetWriteDeadline(deadline time.Time) error {
	return p.socket.SetWriteDeadline(deadline)
}

func (p *peerConn) Close() error {
	p.ReleaseSlot()
	return p.socket.Close()
}

// ReleaseSlot implements admission.Conn.
func (p *peerConn) ReleaseSlot() {
	if p.releaseSlot != nil {
		p.releaseSlot()
	}
}

// slicedHandshake is the socket during a TLS handshake. It waits for the time slice before the cryptography of each
// flight, which is what the other end sends between two writes of this one.
type slicedHandshake struct {
	ctx        context.Context
	socket     io.ReadWriter
	hasWritten bool
}

func (h *slicedHandshake) Read(buffer []byte) (int, error) {
	byteCount, err := h.socket.Read(buffer)
	if err == nil && h.hasWritten {
		h.hasWritten = false
		admission.WaitForTimeSlice()
		err = h.ctx.Err()
	}
	return byteCount, err
}

func (h *slicedHandshake) Write(data []byte) (int, error) {
	h.hasWritten = true
	return h.socket.Write(data)
}

// negotiatePeer secures socket with newTLSConn (tls.Client or tls.Server) and then runs
// exchangePreamble. Their records pass through transport. It closes socket if either fails or ctx ends first.
func negotiatePeer(ctx context.Context, socket *net.TCPConn, transport io.ReadWriter, peerTLS PeerTLS,
	newTLSConn func(net.Conn, *tls.Config) *tls.Conn, exchangePreamble func(net.Conn) error,
) (*peerConn, error) {
	p := &peerConn{Conn: socket, socket: socket}
	if peerTLS != nil {
		p.codec = newCodec(&slicedHandshake{ctx: ctx, socket: transport})
		defer func() { p.codec.records.handshake = socket }()
		p.codec.tls = newTLSConn(&p.codec.records, peerTLS())
		p.Conn = p.codec.tls // Its first read or write performs the handshake.
	}
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	err := exchangePreamble(p)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return p, nil
}

// PeerDialer connects to other nodes' peer ports. It is safe for concurrent use.
type PeerDialer struct {
	TLS PeerTLS
	// SourceIP, if set, is the local address of the connections.
	SourceIP net.IP
	// LookupHost, if set, replaces the system's resolver.
	LookupHost LookupFunc
}

// DialService connects to a service of the peer port at address.
func (d PeerDialer) DialService(ctx context.Context, address string, service Service) (net.Conn, error) {
	p, err := d.dial(ctx, address, service)
	if err != nil {
		return nil, err
	}
	return p, nil
}

func (d PeerDialer) dial(ctx context.Context, address string, service Service) (*peerConn, error) {
	ctx, cancel := context.WithTimeout(ctx, peerHandshakeTimeout)
	defer cancel()
	records, err := d.listRecords(ctx, address)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return dialFirst(ctx, records, func(ctx context.Context, record string) (*peerConn, error) { return d.dialRecord(ctx, record, service) })
}

func (d PeerDialer) dialRecord(ctx context.Context, address string, service Service) (*peerConn, error) {
	var dialer net.Dialer
	if d.SourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: d.SourceIP}
	}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	p, err := negotiatePeer(ctx, socket.(*net.TCPConn), socket, d.TLS, service.newTLSClient, func(conn net.Conn) error {
		_, err := conn.Write([]byte{byte(service)})
		if isRefusal(err) {
			return admission.ErrBusy
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("handshake with peer %s (tls=%t): %w", address, d.TLS != nil, admission.MarkNoAnswer(err))
	}
	return p, nil
}

// DialPeer implements stream.Network.
func (l *Loop) DialPeer(address string, accept stream.Acceptor, fail func(err error)) {
	l.goroutines.Go(func() {
		if l.dialRing(address, accept, fail) {
			return
		}
		p, err := l.config.PeerDialer.dial(l.lifetime, address, ServiceLink)
		if hasNoListener(err) {
			err = fmt.Errorf("%w: %w", stream.ErrNoListener, err)
		} else if errors.Is(err, admission.ErrBusy) || errors.Is(err, syscall.ECONNREFUSED) {
			err = fmt.Errorf("%w: %w", stream.ErrRefused, err)
		}
		if err != nil {
			l.Post(func() { fail(err) })
			return
		}
		l.adoptPeer(p, accept, fail)
	})
}

// hasNoListener reports whether the result of dialFirst has a refused connection for each address record.
func hasNoListener(err error) bool {
	joined, isJoined := err.(interface{ Unwrap() []error })
	return isJoined && !slices.ContainsFunc(joined.Unwrap(), func(failure error) bool {
		return !errors.Is(failure, syscall.ECONNREFUSED)
	})
}

// adoptPeer moves a link connection to the loop, where it calls accept or fail. It runs off the loop.
func (l *Loop) adoptPeer(p *peerConn, accept stream.Acceptor, fail func(err error)) {
	c := &conn{loop: l, codec: p.codec, remote: getAddrPort(p.RemoteAddr().(*net.TCPAddr)), isPeer: true}
	var err error
	if c.descriptor, err = detachDescriptor(p.socket); err != nil {
		l.Post(func() { fail(err) })
		return
	}
	if !l.tryPost(func() {
		if err := l.watch(c.descriptor, c); err != nil {
			fail(err)
			return
		}
		l.startConnection(c, accept)
	}) {
		closeSocket(c.descriptor)
	}
}
