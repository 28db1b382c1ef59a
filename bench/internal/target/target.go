// Package target adapts the client library of each product to the interface that the generator drives.
// Connections are safe for concurrent use.
package target

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/hivelane/hivelane/bench/internal/host"
)

// Position is the number that a product gives a message. It is zero if the product gives none.
type Position struct {
	Epoch    uint64
	Sequence uint64
}

// Compare orders positions by epoch, then by sequence.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Sequence, other.Sequence))
}

// Numbering says what the positions of a product mean.
type Numbering int

const (
	// Unnumbered messages are checked by publisher and counter alone.
	Unnumbered Numbering = iota
	// Increasing numbers order a topic, but other topics use the numbers in between.
	Increasing
	// Consecutive numbers order a topic and have no gaps.
	Consecutive
)

// Guarantees are the promises against which a product is checked.
type Guarantees struct {
	Numbering Numbering
	// CanResume is false if a reconnect starts a new subscription, which expects nothing from the offline time.
	CanResume bool
	// ConfirmationDelay is how long after its confirmation a subscription may still miss messages.
	ConfirmationDelay time.Duration
}

// Outcome is the result of a publish.
type Outcome uint8

// The outcomes of a publish.
const (
	Unknown Outcome = iota
	Acknowledged
	Refused
)

// Completion receives the outcome of one publish, on any goroutine.
type Completion interface {
	Complete(outcome Outcome, position Position)
	Prefetcher
}

// Handler receives the events of one subscription, one at a time and possibly before Subscribe returns.
type Handler interface {
	// HandleMessage must not retain payload.
	HandleMessage(position Position, payload []byte)
	// HandleNotice reports that the messages strictly between after and next were missed.
	HandleNotice(after, next Position)
	// HandleFailure reports that the product ended the subscription.
	HandleFailure(err error)
	Prefetcher
}

// Prefetcher is a receiver whose memory is probably out of the cache.
type Prefetcher interface {
	// Prefetch starts to load the memory that the next event reaches through depth pointers. It is called for
	// each depth below prefetchDepthCount in turn, and dereferences only what the earlier calls have loaded.
	Prefetch(depth int)
}

const prefetchDepthCount = 3

// Subscription is a confirmed subscription.
type Subscription struct {
	// Start is the position after which delivery begins, or zero if the product does not say.
	Start Position
	Close func()
}

// Connection is one client connection. It reconnects by itself after a server fault.
type Connection interface {
	// Publish copies payload and calls completion at most once. It blocks only while the library's buffer is full.
	Publish(ctx context.Context, topic string, payload []byte, completion Completion)
	// Subscribe returns once the subscription is confirmed. It resumes after the given position unless that is nil.
	Subscribe(ctx context.Context, topic string, after *Position, handler Handler) (Subscription, error)
	Close()
}

// SocketDescriber is a Connection that can report the state of its sockets.
type SocketDescriber interface {
	// DescribeSocket may be called only from a Handler or a Completion of the connection.
	DescribeSocket() string
}

// Addresses are those of a cluster's servers.
type Addresses struct {
	Publish, Subscribe []string
	// MQTT is for the phones of a Config with PhonesUseMQTT.
	MQTT []string
	// Weights, if set, has the share of the clients for each index of the lists, which then have the same servers.
	Weights []int
}

// DialFunc opens the TCP connection of a client.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// DialPolledFunc starts the TCP connection of a client that has an event loop.
type DialPolledFunc func(poller *host.Poller, address string) (host.PolledSocket, error)

// ConnectOptions describe one connection.
type ConnectOptions struct {
	// Addresses are in order of preference. The slice is shared and must not be modified.
	Addresses []string
	Dial      DialFunc
	// DialPolled is nil if the workload interferes with the socket, which only Dial supports, or needs the whole SDK.
	DialPolled DialPolledFunc
	IsPhone    bool
	// Keepalive is 0 for the library's default.
	Keepalive time.Duration
	// TLSSessions, if set, lets the connection resume the TLS session of the same client's previous one.
	TLSSessions tls.ClientSessionCache
	// RealPhone is nil for a clean session. It requires Hivelane with PhonesUseMQTT.
	RealPhone *RealPhone
}

// addTLSSessions returns nil if config is nil.
func (o *ConnectOptions) addTLSSessions(config *tls.Config) *tls.Config {
	config = config.Clone()
	if config != nil {
		config.ClientSessionCache = o.TLSSessions
	}
	return config
}

// Client opens connections to one product.
type Client interface {
	Connect(ctx context.Context, options ConnectOptions) (Connection, error)
	GetGuarantees() Guarantees
}
