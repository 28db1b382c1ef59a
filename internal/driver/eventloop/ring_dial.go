package eventloop

import (
	"context"
	"errors"
	"net"

	"github.com/hivelane/hivelane/internal/driver/ring"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

// dialRing reports whether it has completed the dial. If not, the link uses TCP. It runs off the loop.
func (l *Loop) dialRing(address string, accept stream.Acceptor, fail func(err error)) bool {
	if l.config.Rings == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(l.lifetime, peerHandshakeTimeout)
	defer cancel()
	channel, err := l.config.Rings.Dial(ctx, address)
	switch {
	case err == nil:
		l.adoptRing(channel, accept, fail)
	case ctx.Err() != nil:
		// The node is paused or has not joined yet. Its peer port would not serve the link either.
		l.Post(func() { fail(err) })
	case errors.Is(err, ring.ErrNoListener):
		return false
	default:
		l.logger.Warn("no ring with a node of this machine, dialing its peer port", "address", address, "error", err)
		return false
	}
	return true
}

// adoptRing is adoptPeer for a ring.
func (l *Loop) adoptRing(channel *ring.Channel, accept stream.Acceptor, fail func(err error)) {
	c := &conn{loop: l, isPeer: true}
	c.ring = &ringEnd{Channel: channel, conn: c}
	var err error
	if c.descriptor, err = detachDescriptor(channel.Socket); err != nil {
		channel.Unmap()
		l.Post(func() { fail(err) })
		return
	}
	if !l.tryPost(func() {
		// Each wake-up that the other end reads would make the socket writable, and wake this loop in turn.
		if err := l.watchFor(eventReadable, c.descriptor, c.ring); err != nil {
			channel.Unmap()
			fail(err)
			return
		}
		l.statistics.RingCount++
		c.ring.startPolling()
		l.startConnection(c, accept)
	}) {
		closeSocket(c.descriptor)
		channel.Unmap()
	}
}

// ListenRings lets the nodes of host link to this one, whose advertised address is address, by shared
// memory. It must precede ServeLinks; until then, dialers wait.
func (p *PeerPort) ListenRings(host *ring.Host, address string) error {
	listener, err := host.Listen(address)
	if err != nil {
		return err
	}
	p.ringHost, p.ringListener = host, listener
	return nil
}

func (p *PeerPort) serveRings(loop *Loop, accept stream.Acceptor) {
	p.acceptConnections(p.ringListener, func(ctx context.Context, socket net.Conn) error {
		channel, err := p.ringHost.Accept(ctx, socket.(*net.UnixConn))
		if err == nil {
			loop.adoptRing(channel, accept, func(err error) { p.logFailure(nil, err) })
		}
		return err
	})
}
