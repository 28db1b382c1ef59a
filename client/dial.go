package client

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/internal/driver/tcpack"
)

// A lookup for a server that has an address already is limited, so that an outage of the name service does
// not prevent a failover. After that address has failed, the lookup has time for a resolver's retry, and
// still leaves a part of the handshake timeout to the dial.
const (
	knownAddressLookupTimeout  = 300 * time.Millisecond
	failedAddressLookupTimeout = 6 * time.Second
)

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	// The protocol's own keepalive makes TCP's redundant.
	dialer := net.Dialer{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) { tcpack.DelayAcknowledgments(int(descriptor)) })
	}}
	return dialer.DialContext(ctx, "tcp", address)
}

// dial returns a stream to the socket's server, once there is a token to send on it.
func (s *socket) dial(ctx context.Context) (net.Conn, error) {
	transport := &s.conn.transport
	s.conn.reloadToken(ctx)
	if err := s.conn.tokens.waitForToken(ctx); err != nil {
		return nil, err
	}
	address, err := s.resolveAddress(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := transport.dialer(ctx, address)
	if err == nil && s.conn.wrapStream != nil {
		stream, err = s.conn.wrapStream(stream)
	}
	if err != nil || transport.tlsConfig == nil {
		return stream, err
	}
	s.conn.mutex.Lock()
	s.connection.HandleConnect()
	s.conn.pollAndUnlock()

	config := transport.tlsConfig
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(s.connection.Address) // resolveOptions has checked the address.
	}
	encrypted := tls.Client(stream, config)
	if err := encrypted.HandshakeContext(ctx); err != nil {
		stream.Close()
		return nil, err
	}
	return encrypted, nil
}

// resolveAddress looks up the server's name for each dial, since its records change when servers move.
func (s *socket) resolveAddress(ctx context.Context) (string, error) {
	c := s.conn
	if c.transport.resolve == nil {
		return s.connection.Address, nil
	}
	c.mutex.Lock()
	knownAddress, hasDialFailed := s.connection.GetResolvedAddress(), s.connection.HasPreviousDialFailed()
	c.mutex.Unlock()
	if knownAddress != "" {
		timeout := knownAddressLookupTimeout
		if hasDialFailed {
			timeout = failedAddressLookupTimeout
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	addresses, err := c.transport.resolve(ctx, s.connection.Address)
	if err != nil && knownAddress != "" {
		return knownAddress, nil
	} else if err != nil {
		return "", err
	}
	c.mutex.Lock()
	defer c.pollAndUnlock()
	return s.connection.HandleResolution(addresses), nil
}
