package gateway

import (
	"cmp"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/wire"
)

// The default limits. They contain a faulty client and are above what a backend service needs; a
// gateway that faces the Internet should lower them.
const (
	DefaultMaxPayloadBytes      = wire.MaxPayloadBytes
	DefaultMaxSubscriptionCount = 500_000
	DefaultMaxPublishRate       = 5_000_000
	DefaultHandshakeTimeout     = 10 * time.Second
)

// DefaultMaxSessionExpiry outlasts a phone's time without a network. A longer limit costs the brokers memory
// for each abandoned session, and for each topic that a session has subscribed to within the limit.
const DefaultMaxSessionExpiry = 2 * time.Hour

// maxSessionExpiryLimit keeps the time to live of a session's records within what a shard accepts.
const maxSessionExpiryLimit = 10 * 365 * 24 * time.Hour

// The values of Config.ForbiddenPublishAction.
const (
	// ForbiddenPublishClose is the default. The client repeats the publish on each of its next connections.
	ForbiddenPublishClose = "close"
	// ForbiddenPublishDrop ends that loop by acknowledging a publish that is not stored. It is off because that is a
	// false acknowledgment. Turn it on if MQTT 3.1.1 clients cannot avoid such publishes (journal/mqtt-stock-clients.md).
	ForbiddenPublishDrop = "drop"
)

// unlimitedMemoryBytes is the default of Config.MemoryLimitBytes.
const unlimitedMemoryBytes = 1 << 50

// Config holds the limits of a gateway and of each client connection. A zero field has its default.
type Config struct {
	// Verifier authenticates clients. Without one, every client may do everything.
	Verifier auth.Verifier
	// MemoryLimitBytes is the memory of the whole gateway. UsesTLS selects what a connection costs.
	MemoryLimitBytes int64
	UsesTLS          bool
	// MaxPayloadBytes limits a publish's payload, and with it the size of a frame.
	MaxPayloadBytes      int
	MaxSubscriptionCount int
	// MaxPublishRate is in publishes per second, with a burst of one second.
	MaxPublishRate int
	// HandshakeTimeout limits the time from the connection to its accepted hello.
	HandshakeTimeout time.Duration
	// MaxSessionExpiry limits the time for which an MQTT session outlives its connection.
	MaxSessionExpiry time.Duration
	// OffersTopicAliases lets MQTT 5 clients replace the topic of a publish by 2 bytes. It is off because Paho Java
	// repeats such a publish without its topic after a reconnect, which loses it. Turn it on if no client uses that
	// library (journal/mqtt-stock-clients.md).
	OffersTopicAliases bool
	// ForbiddenPublishAction applies to a forbidden or invalid MQTT publish that cannot get a reason code.
	ForbiddenPublishAction string
}

// Validate checks that each limit is in its range.
func (c Config) Validate() error {
	switch {
	case c.MaxPayloadBytes < 0 || c.MaxPayloadBytes > wire.MaxPayloadBytes:
		return fmt.Errorf("payload limit is %d bytes, expected 1 to %d", c.MaxPayloadBytes, wire.MaxPayloadBytes)
	case c.MaxSubscriptionCount < 0:
		return fmt.Errorf("subscription limit is %d, expected a positive number", c.MaxSubscriptionCount)
	case c.MaxPublishRate < 0:
		return fmt.Errorf("publish rate limit is %d per second, expected a positive number", c.MaxPublishRate)
	case c.HandshakeTimeout < 0:
		return fmt.Errorf("handshake timeout is %s, expected a positive duration", c.HandshakeTimeout)
	case c.MaxSessionExpiry != 0 && (c.MaxSessionExpiry < time.Second || c.MaxSessionExpiry > maxSessionExpiryLimit):
		return fmt.Errorf("session expiry limit is %s, expected 1s to %s", c.MaxSessionExpiry, maxSessionExpiryLimit)
	}
	return nil
}

func (c Config) applyDefaults() Config {
	c.MemoryLimitBytes = cmp.Or(c.MemoryLimitBytes, unlimitedMemoryBytes)
	c.MaxPayloadBytes = cmp.Or(c.MaxPayloadBytes, DefaultMaxPayloadBytes)
	c.MaxSubscriptionCount = cmp.Or(c.MaxSubscriptionCount, DefaultMaxSubscriptionCount)
	c.MaxPublishRate = cmp.Or(c.MaxPublishRate, DefaultMaxPublishRate)
	c.HandshakeTimeout = cmp.Or(c.HandshakeTimeout, DefaultHandshakeTimeout)
	c.MaxSessionExpiry = cmp.Or(c.MaxSessionExpiry, DefaultMaxSessionExpiry)
	return c
}
