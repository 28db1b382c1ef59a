package client

import (
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/wire"
)

// WithExpiry gives the message an expiry interval, rounded up to seconds, which starts when the publish is queued. MQTT
// subscribers do not get the message afterwards, and a retained message is removed. The interval of a conditional
// publish starts only when it is stored. See GetRemainingLifetime.
func WithExpiry(lifetime time.Duration) PublishOption {
	value, err := wire.FormatMessageExpiry(lifetime)
	return PublishOption{isHeader: true, name: wire.MessageExpiryHeader, value: value, err: err}
}

// GetRemainingLifetime returns how much of message's expiry interval is left, or false if it has none. The result is
// at most 0 once the message has expired. The SDK delivers expired messages too, so a handler that must not act late
// calls this first. It uses the cluster's own clock, so the wall clock of this machine does not matter.
func (c *Conn) GetRemainingLifetime(message Message) (remaining time.Duration, hasExpiry bool) {
	lifetime, hasExpiry := message.Headers.encoded.GetMessageLifetime()
	if !hasExpiry {
		return 0, false
	}
	now := time.Now()
	content := wire.Content{UnixMicro: message.Timestamp.UnixMicro(), Headers: message.Headers.encoded}
	return lifetime - content.ComputeExpiryAge(c.clusterClock.estimateTime(now), now.UnixMicro()), true
}

// clockDriftDivisor slows a clusterClock by more than two machines' clocks drift apart.
const clockDriftDivisor = 2000

// clusterClock is a lower bound of the cluster time. A pong can wait behind deliveries for long, so it keeps the best
// reading and not the latest.
type clusterClock struct {
	// mutex guards the other fields. No other mutex is locked while it is held.
	mutex   sync.Mutex
	reading clustertime.Time
	readAt  time.Time
}

func (c *clusterClock) addReading(reading clustertime.Time) {
	now := time.Now()
	estimate := c.estimateTime(now)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if reading.Epoch != estimate.Epoch || reading.Elapsed > estimate.Elapsed {
		c.reading, c.readAt = reading, now
	}
	c.reading.Correction = reading.Correction
}

func (c *clusterClock) estimateTime(now time.Time) clustertime.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	elapsed := now.Sub(c.readAt)
	return c.reading.Add(elapsed - elapsed/clockDriftDivisor)
}
