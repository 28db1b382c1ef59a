package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/hostaddress"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	minKeepalive = 10 * time.Millisecond
	maxKeepalive = time.Hour
	maxNameBytes = 256
)

// Option configures a Conn.
type Option func(*connSettings)

type connSettings struct {
	core        clientcore.Config
	transport   transportOptions
	tokenSource TokenSource
	replyPrefix string
}

type transportOptions struct {
	dialer func(ctx context.Context, address string) (net.Conn, error)
	// resolve is nil with a custom dialer, which may reach names that this host cannot resolve.
	resolve   func(ctx context.Context, address string) ([]string, error)
	tlsConfig *tls.Config
}

// WithKeepalive sets the idle time after which the client pings. It leaves a server that sends nothing
// for two intervals after a ping. The default of 500 ms suits services; phones should use 30 s or more.
// With several servers and at most the default, the client pings after at most 200 ms without input.
// Whatever the interval, a request to a silent server makes the client dial another after about 1.1 s.
func WithKeepalive(interval time.Duration) Option {
	return func(s *connSettings) { s.core.Keepalive = interval }
}

// WithPublishTimeout bounds the time for which a publish is retried. The default is 30 s and the
// limit is 2 minutes. A publish that is still unsent at half of the timeout is refused. So are the
// oldest ones, earlier, while an overload keeps a backlog growing that has not filled the buffer. The timeout
// does not run while a publish waits behind others that are being acknowledged, as on a slow link.
func WithPublishTimeout(timeout time.Duration) Option {
	return func(s *connSettings) { s.core.PublishTimeout = timeout }
}

// WithPublishBuffer bounds the bytes of unresolved publishes, each counted with 128 bytes of
// overhead. A publish waits while the buffer is full. The default is 16 MiB. Once it has been full, an
// overload also limits it to what is acknowledged in a quarter of the publish timeout.
func WithPublishBuffer(sizeBytes int) Option {
	return func(s *connSettings) { s.core.MaxBufferedBytes = sizeBytes }
}

// WithDialer replaces the default TCP dialer. It gets the addresses as they are listed, so it resolves
// host names itself. WithTLS applies on top of it.
func WithDialer(dial func(ctx context.Context, address string) (net.Conn, error)) Option {
	return func(s *connSettings) { s.transport.dialer, s.transport.resolve = dial, nil }
}

// WithTLS encrypts the connection unless config is nil. ServerName defaults to the dialed host.
// Without a ClientSessionCache, a reconnect resumes the previous TLS session, on any gateway.
func WithTLS(config *tls.Config) Option {
	return func(s *connSettings) { s.transport.tlsConfig = addSessionCache(config) }
}

// WithToken authenticates with a JWT. See also Conn.RefreshToken and WithTokenSource.
func WithToken(token string) Option { return func(s *connSettings) { s.core.Token = token } }

// WithTokenSource authenticates with the JWTs of source, and refreshes each on the open connection
// after two thirds of its remaining lifetime, or when a server refuses it. Once connected, the Conn keeps
// trying with new tokens until Close.
func WithTokenSource(source TokenSource) Option {
	return func(s *connSettings) { s.tokenSource = source }
}

// WithName names the client in the server's logs.
func WithName(name string) Option { return func(s *connSettings) { s.core.Name = name } }

// WithLogger logs connects and disconnects. By default nothing is logged. The logger must not use
// the Conn.
func WithLogger(logger *slog.Logger) Option { return func(s *connSettings) { s.core.Logger = logger } }

func resolveOptions(servers []string, options []Option) (*connSettings, error) {
	s := &connSettings{transport: transportOptions{dialer: dialTCP, resolve: hostaddress.Resolve}, core: clientcore.Config{
		Keepalive: clientcore.DefaultKeepalive, PublishTimeout: producer.DefaultTimeout, MaxBufferedBytes: producer.DefaultMaxBufferedBytes,
	}, replyPrefix: defaultReplyPrefix}
	for _, option := range options {
		option(s)
	}
	for _, server := range servers {
		if _, _, err := net.SplitHostPort(server); err != nil {
			return nil, fmt.Errorf("server %q is not a HOST:PORT: %w", server, err)
		}
	}
	if err := wire.ValidateTopic([]byte(makeReplyTopic(s.replyPrefix))); err != nil {
		return nil, fmt.Errorf("reply prefix %.200q: %w", s.replyPrefix, err)
	}
	switch config := &s.core; {
	case len(servers) == 0:
		return nil, errors.New("the list of servers is empty")
	case s.transport.dialer == nil:
		return nil, errors.New("the dialer is nil")
	case config.Keepalive < minKeepalive || config.Keepalive > maxKeepalive:
		return nil, fmt.Errorf("keepalive is %v, expected %v to %v", config.Keepalive, minKeepalive, maxKeepalive)
	case config.PublishTimeout <= 0 || config.PublishTimeout > wire.MaxRetryAge:
		return nil, fmt.Errorf("publish timeout is %v, expected above 0 and at most %v", config.PublishTimeout, wire.MaxRetryAge)
	case config.MaxBufferedBytes <= 0:
		return nil, fmt.Errorf("publish buffer has %d bytes, expected at least 1", config.MaxBufferedBytes)
	case len(config.Name) > maxNameBytes:
		return nil, fmt.Errorf("client name has %d bytes, above the limit of %d bytes", len(config.Name), maxNameBytes)
	}
	return s, validateToken(s.core.Token)
}

func validateToken(token string) error {
	if len(token) > math.MaxUint16 {
		return fmt.Errorf("token has %d bytes, above the limit of %d bytes", len(token), math.MaxUint16)
	}
	return nil
}

// ValidateOptions checks the arguments of Connect without connecting, so that a program can tell a
// configuration error from an outage.
func ValidateOptions(servers []string, options ...Option) error {
	_, err := resolveOptions(servers, options)
	return err
}
