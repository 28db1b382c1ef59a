package auth

import "fmt"

// maxRate keeps the arithmetic of a token bucket within 64 bits.
const maxRate = 1 << 50

// Limits bound what all connections of a token's subject may do together. A zero field is unlimited.
type Limits struct {
	PublishesPerSecond int64 `json:"publishes_per_second,omitempty"`
	// BytesPerSecond counts published payloads.
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
	Connections    int   `json:"connections,omitempty"`
}

func (l *Limits) validate() error {
	if min(l.PublishesPerSecond, l.BytesPerSecond, int64(l.Connections)) < 0 || max(l.PublishesPerSecond, l.BytesPerSecond) > maxRate {
		return fmt.Errorf("limits are publishes_per_second=%d, bytes_per_second=%d and connections=%d, expected 0 (unlimited) to %d",
			l.PublishesPerSecond, l.BytesPerSecond, l.Connections, int64(maxRate))
	}
	return nil
}
