package mqtt

import (
	"bytes"
	"math"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// Until a cluster is finalized at peer protocol 6, sessions are written in extendedSessionFormat, which the previous
// release reads.

// optionReportedAbsent is a bit that MQTT reserves. The previous release sets it in a stored subscription.
const optionReportedAbsent packet.Options = 1 << 7

// writesVersion6 is also true for a gateway that learns of the finalization from a record, before its routes do.
func (s *session) writesVersion6() bool {
	return s.hasReadVersion6 || s.client.server.gateway.Routes.GetFinalizedVersion() >= wire.Version6
}

// convertFromVersion5 completes a record in an earlier format.
func (r *sessionRecord) convertFromVersion5(shardCount int) {
	// Such a cluster has no shard keys.
	for _, next := range r.receipts {
		next.shard = wire.FindShardOfHash(next.topicHash, shardCount)
	}
	for _, saved := range r.subscriptions {
		saved.options &^= optionReportedAbsent
	}
	// The previous release keeps the subscriptions of an unconfirmed session. A SUBSCRIBE now confirms a new one.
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

// padTopicList appends byteCount bytes that every reader ignores: empty topics of a shard that does not exist, of which
// the last may be truncated. extendedSessionFormat has no field for padding.
func padTopicList(list wire.RetainedProgress, byteCount int) wire.RetainedProgress {
	element := wire.RetainedProgress(nil).Add(math.MaxUint16, "")
	return append(list, bytes.Repeat(element, byteCount/len(element)+1)[:byteCount]...)
}
