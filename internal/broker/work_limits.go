package broker

import (
	"math"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// Admission counts a command's bytes. The limits here cover the small commands that cause a large answer.
const (
	// maxSmallValueBytes is the size up to which the gateway's window of proposals bounds the results well enough.
	maxSmallValueBytes = 4 << 10
)

// computeValueLimit returns the size of the largest Result.Value that may be queued for peer now. Like other reads,
// large values yield to live messages.
func (b *Broker) computeValueLimit(peer link.Session) int {
	if peer != nil && peer.CountQueuedBytes() > b.backlog.gatewayLimitBytes/readBacklogDivisor {
		return maxSmallValueBytes
	}
	return math.MaxInt
}

// limitResult replaces a result that does not fit peer's queue with "busy". Only reads and conflicts have large
// values, so the command can be repeated.
func (b *Broker) limitResult(peer link.Session, result *wire.Result) *wire.Result {
	if len(result.Value) > maxSmallValueBytes && len(result.Value) > b.computeValueLimit(peer) {
		return &wire.Result{Cookie: result.Cookie, Status: wire.StatusBusy}
	}
	return result
}

// limitRetainedValue precedes the application of a record command, and spares the copy of what would not be sent.
func (s *shard) limitRetainedValue(entry *wire.Entry, isAcknowledger bool) {
	limitBytes := topic.NoReader
	if s.mustAnswer(entry, isAcknowledger) {
		limitBytes = s.broker.computeValueLimit(s.broker.links.GetPeer(entry.Origin))
	}
	s.state.LimitRetainedValue(limitBytes)
}
