package wire

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
)

const (
	// MessageExpiryHeader holds MQTT's Message Expiry Interval, in decimal seconds.
	MessageExpiryHeader = "$message_expiry"
	// ExpiryStartHeader holds the cluster time at which that interval began, in hexadecimal. A
	// gateway adds it to each message with a MessageExpiryHeader.
	ExpiryStartHeader = "$expiry_start"

	// MaxMessageExpiry is the limit of MQTT.
	MaxMessageExpiry = math.MaxUint32 * time.Second

	clusterTimeBytes = 16
)

// AppendClusterTime appends t in 16 bytes.
func AppendClusterTime(buffer []byte, t clustertime.Time) []byte {
	return AppendUint64(AppendUint64(buffer, uint64(t.Epoch)), uint64(t.Elapsed))
}

// ReadClusterTime reads the result of AppendClusterTime. At the end of the input, it returns the zero Time.
func (r *Reader) ReadClusterTime() clustertime.Time {
	if !r.HasMore() {
		return clustertime.Time{}
	}
	return clustertime.Time{Epoch: int64(r.ReadUint64()), Elapsed: time.Duration(r.ReadUint64())}
}

// appendCorrection appends the last field of a Welcome or a Pong, which is absent if it is 0.
func appendCorrection(buffer []byte, t clustertime.Time) []byte {
	if t.Correction == 0 {
		return buffer
	}
	return AppendUint64(buffer, uint64(t.Correction))
}

func (r *Reader) readCorrection() time.Duration {
	if !r.HasMore() {
		return 0
	}
	return time.Duration(r.ReadUint64())
}

// GetMessageLifetime returns the time from a publish to its expiry, or false if it has no valid
// MessageExpiryHeader. An interval of 0 lasts for 1 s, so that it reaches the connected subscribers.
func (h Headers) GetMessageLifetime() (lifetime time.Duration, found bool) {
	value := h.findValue(MessageExpiryHeader)
	if value == nil {
		return 0, false
	}
	seconds, err := strconv.ParseUint(string(value), 10, 32)
	return time.Duration(max(seconds, 1)) * time.Second, err == nil
}

// FormatMessageExpiry returns the value of a MessageExpiryHeader for lifetime, rounded up to seconds.
func FormatMessageExpiry(lifetime time.Duration) (string, error) {
	if lifetime <= 0 || lifetime > MaxMessageExpiry {
		return "", fmt.Errorf("expiry is %s, expected more than 0 and at most %d seconds", lifetime, uint32(math.MaxUint32))
	}
	return strconv.FormatInt(int64((lifetime+time.Second-1)/time.Second), 10), nil
}

// findValue returns the first value of name, which aliases h, or nil.
func (h Headers) findValue(name string) []byte {
	for headerName, value := range h.All() {
		if string(headerName) == name {
			return value
		}
	}
	return nil
}

// AddExpiryStart appends an ExpiryStartHeader.
func (h Headers) AddExpiryStart(start clustertime.Time) Headers {
	var encoded [clusterTimeBytes]byte
	h = AppendUint16(AppendBytes16(h, ExpiryStartHeader), 2*clusterTimeBytes)
	return hex.AppendEncode(h, AppendClusterTime(encoded[:0], start))
}

// AddQueuedAt appends the ExpiryStartHeader of a client's Publish: the gateway's ClockMillis at which the client queued
// the message, in decimal. A gateway of the previous release removes it. It adds nothing beyond MaxHeadersBytes.
func (h Headers) AddQueuedAt(clockMillis uint32) Headers {
	added := AppendBytes16(AppendBytes16(slices.Clip(h), ExpiryStartHeader), strconv.FormatUint(uint64(clockMillis), 10))
	if len(added) > MaxHeadersBytes {
		return h
	}
	return added
}

// GetQueuedAt returns the argument of AddQueuedAt. It skips a header that a program has copied from a message.
func (h Headers) GetQueuedAt() (clockMillis uint32, found bool) {
	for name, value := range h.All() {
		if string(name) == ExpiryStartHeader && len(value) < 2*clusterTimeBytes {
			parsed, err := strconv.ParseUint(string(value), 10, 32)
			clockMillis, found = uint32(parsed), err == nil
		}
	}
	return clockMillis, found
}

// GetExpiryStart returns the zero Time if h has no valid ExpiryStartHeader.
func (h Headers) GetExpiryStart() clustertime.Time {
	var encoded [clusterTimeBytes]byte
	value := h.findValue(ExpiryStartHeader)
	if len(value) != 2*clusterTimeBytes {
		return clustertime.Time{}
	}
	if _, err := hex.Decode(encoded[:], value); err != nil {
		return clustertime.Time{}
	}
	r := NewReader(encoded[:])
	return r.ReadClusterTime()
}

// OverwriteExpiryStart changes the value of the ExpiryStartHeader in place, if h has one.
func (h Headers) OverwriteExpiryStart(start clustertime.Time) {
	var encoded [clusterTimeBytes]byte
	if value := h.findValue(ExpiryStartHeader); len(value) == 2*clusterTimeBytes {
		hex.Encode(value, AppendClusterTime(encoded[:0], start))
	}
}

// StartExpiry lets the expiry interval of c begin at now, if it has one. It is for a message that does not pass
// ingress, such as a will. It leaves the bytes of the previous Headers unchanged.
func (c *Content) StartExpiry(now clustertime.Time) {
	if c.Headers.findValue(MessageExpiryHeader) == nil {
		return
	}
	c.Headers = slices.Clone(c.Headers)
	if c.Headers.GetExpiryStart().IsZero() {
		c.Headers = c.Headers.AddExpiryStart(now)
	} else {
		c.Headers.OverwriteExpiryStart(now)
	}
}

// ComputeExpiryAge returns how much of a message's expiry interval has passed at now. unixMicro, the caller's wall
// clock, counts only for a message of peer protocol 5, or if now is zero.
func (c *Content) ComputeExpiryAge(now clustertime.Time, unixMicro int64) time.Duration {
	switch start := c.Headers.GetExpiryStart(); {
	case start.IsZero() || now.IsZero():
	case start.Epoch == now.Epoch:
		return max(now.Elapsed-start.Elapsed, 0)
	default:
		// Only a wall clock spans a stop of all nodes. All gateways use the same one, or a message that one has
		// dropped could arrive through another, after its successors.
		unixMicro = now.GetAgreedUnixMicro()
	}
	return max(time.UnixMicro(unixMicro).Sub(time.UnixMicro(c.UnixMicro)), 0)
}

// HasMessageExpired reports whether the lifetime of an encoded Content has passed, by ComputeExpiryAge.
func HasMessageExpired(encodedContent []byte, now clustertime.Time, unixMicro int64) bool {
	var content Content
	_ = content.Decode(encodedContent) // Malformed content has no headers.
	lifetime, found := content.Headers.GetMessageLifetime()
	return found && content.ComputeExpiryAge(now, unixMicro) >= lifetime
}
