// Package handoff presents connections that were accepted elsewhere as a net.Listener. It is safe for concurrent use.
package handoff

import (
	"context"
	"net"
)

// Listener passes each offered connection to one call of Accept.
type Listener struct {
	address     net.Addr
	connections chan net.Conn
	lifetime    context.Context
	cancel      context.CancelFunc
}

// NewListener returns a listener that also closes when ctx ends.
func NewListener(ctx context.Context, address net.Addr) *Listener {
	l := &Listener{address: address, connections: make(chan net.Conn)}
	l.lifetime, l.cancel = context.WithCancel(ctx)
	return l
}

// GetLifetime returns a context that ends when the listener closes.
func (l *Listener) GetLifetime() context.Context { return l.lifetime }

// OfferConnection waits until Accept takes conn. It closes conn if ctx ends or the listener closes first.
func (l *Listener) OfferConnection(ctx context.Context, conn net.Conn) {
	select {
	case l.connections <- conn:
		return
	case <-ctx.Done():
	case <-l.lifetime.Done():
	}
	_ = conn.Close()
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener. Accepted connections stay open.
func (l *Listener) Close() error {
	l.cancel()
	return nil
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return l.address }
