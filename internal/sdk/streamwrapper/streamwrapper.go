// Package streamwrapper gives the command line access to the sockets of a client.Conn. A custom dialer would disable
// the resolution of host names.
package streamwrapper

import (
	"context"
	"net"
)

// Func returns the replacement of a dialed stream, below TLS. It closes stream if it fails.
type Func func(stream net.Conn) (net.Conn, error)

type contextKey struct{}

// NewContext makes the Conn of a client.Connect with the returned context call wrap after each dial.
func NewContext(ctx context.Context, wrap Func) context.Context {
	return context.WithValue(ctx, contextKey{}, wrap)
}

// FromContext returns the argument of NewContext, or nil.
func FromContext(ctx context.Context) Func {
	wrap, _ := ctx.Value(contextKey{}).(Func)
	return wrap
}
