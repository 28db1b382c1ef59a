package group

import (
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
)

// shardReader takes the stream of one shard, in order.
type shardReader interface {
	receiveMessage(message *wire.FilterMessage)
	receiveGap(reason wire.GapReason, span wire.Span)
	// skipTo passes a part that has no message for the group.
	skipTo(end wire.ShardCursor)
}

// feedSink is a Member as a filterfeed.Sink.
type feedSink Member

// checkCapacity leaves a blocked feed blocked, since only Member.Resume continues the subscription.
func (k *feedSink) checkCapacity() bool {
	(*Member)(k).setStalledBytes(k.stalledBytes)
	k.isFeedBlocked = k.isFeedBlocked || !(*Member)(k).hasQueueRoom(1)
	if k.isFeedBlocked {
		k.coordination.handleFullQueues()
	}
	return !k.isFeedBlocked
}

// PrefetchShard implements filterfeed.ShardPrefetcher.
func (k *feedSink) PrefetchShard(stage int, shard wire.ShardID) {
	k.coordination.prefetchReader(stage, shard)
}

// HandleFilterMessage implements filterfeed.Sink.
func (k *feedSink) HandleFilterMessage(received wire.FilterMessage) bool {
	message := &k.tier.receivedMessage
	*message = received
	switch reader := k.coordination.findReader(message.Span.Shard); {
	case reader == nil:
	case (*Member)(k).isOwnDeadLetter(message.Topic):
		// A group whose filter matches its own dead letters would fail on each a second time.
		reader.skipTo(message.Span.GetEnd())
	case !k.checkCapacity():
		return false
	default:
		reader.receiveMessage(message)
	}
	return true
}

// HandleFilterProgress implements filterfeed.Sink.
func (k *feedSink) HandleFilterProgress(frame wire.FilterProgress) bool {
	if frame.Kind == wire.ProgressGap && !k.checkCapacity() {
		return false
	}
	for span := range frame.Spans.All() {
		switch reader := k.coordination.findReader(span.Shard); {
		case reader == nil:
		case frame.Kind == wire.ProgressGap:
			reader.receiveGap(frame.Gap, span)
		default:
			reader.skipTo(span.GetEnd())
		}
	}
	return true
}

// HandleFilterFailure implements filterfeed.Sink.
func (k *feedSink) HandleFilterFailure(err *filterfeed.RequestError) {
	(*Member)(k).fail(Left, err.Status, err.Detail)
}
