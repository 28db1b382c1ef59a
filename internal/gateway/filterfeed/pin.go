package filterfeed

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A consumer, which is a group or a checkpoint, pins its filter (wire.PinCommand). If it returns after the retention
// window, it then gets a gap notice only where a match has expired, instead of wherever any message has. It pins when
// it stops, and periodically before that, since its gateway may die. Brokers may refuse a pin.
const (
	// pinLifetime is shorter than that of the cursors, since a pin can be neither deleted nor evicted.
	pinLifetime = 24 * time.Hour
	// PinRenewalInterval is the time between the pins of a running consumer.
	PinRenewalInterval = time.Hour
)

// BuildConsumerPin returns the pin of pattern for an encoded principal, or nil if shard needs or permits none.
func (feeds *Feeds) BuildConsumerPin(principal, pattern string, shard wire.ShardID) *wire.PinCommand {
	if feeds.routes.GetFinalizedVersion() < wire.VersionConsumerPins || !filter.CanMatchShard(pattern, shard, feeds.shardCount) {
		return nil
	}
	return &wire.PinCommand{
		Filter: []byte(filter.EnsureWildcard(pattern)), Owner: []byte(wire.GroupOwnerPrefix + principal), Lifetime: pinLifetime,
	}
}

// ignoredResult is the ingress.Sink of a command whose failure needs no action.
type ignoredResult struct{}

// HandleResult implements ingress.Sink.
func (ignoredResult) HandleResult(ingress.Tag, wire.Status, wire.Position, []byte) {}

// ResumeProposals implements ingress.Sink.
func (ignoredResult) ResumeProposals() {}

// pinCheckpoint proposes in a later task, since its caller may be inside a call of the ingress tier.
func (s *Subscription) pinCheckpoint() {
	t, principal, pattern := s.feed.tier, s.principal, s.feed.filter
	partition, shardCount := s.feed.partition, len(s.cursors)
	t.schedule(0, func() {
		for index := range shardCount {
			shard := partition.GetShard(index)
			if pin := t.BuildConsumerPin(principal, pattern, shard); pin != nil {
				t.proposeRecord(ignoredResult{}, shard, pin)
			}
		}
	})
}

// scheduleCheckpointPin repeats pinCheckpoint, first after delay, until the subscription closes.
func (s *Subscription) scheduleCheckpointPin(delay time.Duration) {
	s.feed.tier.schedule(min(delay, PinRenewalInterval), func() {
		if !s.isClosed {
			s.pinCheckpoint()
			s.scheduleCheckpointPin(PinRenewalInterval)
		}
	})
}
