package wire

import (
	"strconv"
	"time"
)

// MessageExpiryHeader holds MQTT's Message Expiry Interval, in decimal seconds.
const MessageExpiryHeader = "$message_expiry"

// GetMessageLifetime returns the time from a publish to its expiry, or false if it has no valid
// MessageExpiryHeader. An interval of 0 lasts for 1 s, so that it reaches the connected subscribers.
func (h Headers) GetMessageLifetime() (lifetime time.Duration, found bool) {
	for name, value := range h.All() {
		if string(name) == MessageExpiryHeader {
			seconds, err := strconv.ParseUint(string(value), 10, 32)
			return time.Duration(max(seconds, 1)) * time.Second, err == nil
		}
	}
	return 0, false
}

// HasMessageExpired reports whether the lifetime of an encoded Content has passed at unixMicro.
func HasMessageExpired(encodedContent []byte, unixMicro int64) bool {
	var content Content
	_ = content.Decode(encodedContent) // Malformed content has no headers.
	lifetime, found := content.Headers.GetMessageLifetime()
	return found && unixMicro-content.UnixMicro >= lifetime.Microseconds()
}
