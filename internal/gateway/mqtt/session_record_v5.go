package mqtt

import (
	"math"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// A session record of an earlier format lasts until its session resumes or expires, which can take years.

// optionReportedAbsent is a bit that MQTT reserves. Format 5 can have it in a stored subscription.
const optionReportedAbsent packet.Options = 1 << 7

// convertFromVersion5 completes a record in an earlier format.
func (r *sessionRecord) convertFromVersion5(shardCount int) {
	// Such a cluster has no shard keys.
	for _, next := range r.receipts {
		next.shard = wire.FindShardOfHash(next.topicHash, shardCount)
	}
	for _, saved := range r.subscriptions {
		saved.options &^= optionReportedAbsent
	}
	// Format 5 keeps the subscriptions of an unconfirmed session. A SUBSCRIBE now confirms a new one.
	if len(r.subscriptions) > 0 && !r.needsSubscribe {
		r.isUnconfirmed = false
	}
}

// countFreeProgressBytes limits the progress of a scan that has begun in order of name.
func (s *subscription) countFreeProgressBytes() int32 {
	const maxBytesWithProgress = maxSavedSubscriptionBytes + 64<<10
	if s.isInHashOrder {
		return math.MaxInt32
	}
	return maxBytesWithProgress - s.set.savedBytes - s.set.progressBytes
}
