package httppublish

import (
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// A request must reach its shard while that still has the key of a copy that the client sent later, which it
// keeps for more than wire.MaxRetryAge + wire.MaxTransitAge + wire.MaxLinkAge. Those three bound the request's
// known age, its unknown wait in a paused gateway's socket, and publishTimeout.
const (
	maxRequestAge = wire.MaxRetryAge
	_             = uint64(wire.MaxTransitAge - stream.MinLongPause)
	_             = uint64(wire.MaxLinkAge - publishTimeout)
)

// identifyMessage sets message's counter and returns its producer. An idempotency key is a producer with one
// publish, so the shard answers a repetition, from any gateway, with the first position.
//
// Before wire.Version7, a fingerprint omits the expiry. A retry can follow the finalize, or reach a gateway that has
// yet to learn of it. So a key that conflicts is tried again with the other version's fingerprint.
func (c *connection) identifyMessage(message *producer.Request, includesExpiry bool) (producerID uint64) {
	key := c.request.idempotencyKey
	if key == "" {
		c.lastCounter++
		message.Counter = c.lastCounter
		return c.BindProducer(c.producer)
	}
	message.Counter = computeFingerprint(message, c.request, includesExpiry)
	message.Flags |= wire.PublishFingerprint
	digest := sha256.Sum256([]byte(key))
	return c.BindProducer(binary.LittleEndian.Uint64(digest[:]))
}

// computeFingerprint omits the other headers, because each attempt may have its own traceparent. The hash need not
// resist collisions, since only the key's own subject could cause one.
func computeFingerprint(message *producer.Request, r *request, includesExpiry bool) uint64 {
	seed := uint64(message.Flags)
	if includesExpiry {
		seed |= wire.Version7 << 32
	}
	digest := xxhash.NewWithSeed(seed)
	if message.Flags&wire.PublishConditional != 0 {
		_, _ = digest.Write(wire.AppendPosition(nil, r.expectedRetained))
	}
	if includesExpiry {
		_, _ = digest.Write(wire.AppendBytes16(nil, r.expirySeconds))
	}
	_, _ = digest.Write(message.Payload) // A hash never fails.
	return digest.Sum64()>>1 + wire.UnknownFingerprint + 1
}

// checkRequestAge refuses a request that its client may have repeated on another gateway long ago.
func (c *connection) checkRequestAge(clock *stream.Clock, handshakeTimeout time.Duration) *failure {
	// A connection that waited in the accept queue during the pause can take a whole handshake to get here.
	if pauseEnd := clock.LongPauseEndedAt; pauseEnd > 0 && c.acceptedAt < pauseEnd+handshakeTimeout {
		return newFailure(http.StatusServiceUnavailable,
			"the gateway was paused for more than %s, and the request may be that old", stream.MinLongPause)
	}
	if c.acceptDelay >= stream.MinLongPause {
		return newFailure(http.StatusServiceUnavailable,
			"the connection has waited for a gateway for more than %s, and the request may be that old", stream.MinLongPause)
	}
	if c.request.idempotencyKey != "" && clock.Now-c.requestStartedAt > maxRequestAge {
		return newFailure(http.StatusServiceUnavailable,
			"the request has an Idempotency-Key, and began more than %s ago", maxRequestAge)
	}
	return nil
}
