package filterfeed

import "github.com/hivelane/hivelane/internal/wire"

// SubscribeSelected opens a subscription that reads only the shards given to OpenShard. It has a feed of
// its own, so the brokers send no other shard's messages for it.
func (feeds *Feeds) SubscribeSelected(sink Sink, principal, pattern string) (*Subscription, *RequestError) {
	feeds.lastSelectionID++
	request := wire.SubscribeFilter{Start: wire.StartEarliest, Partition: wire.AllShards, Filter: []byte(pattern)}
	s, err := feeds.subscribe(sink, principal, &request, feeds.lastSelectionID)
	for index := 0; err == nil && index < len(s.cursors); index++ {
		s.cursors[index].isHeld = true
	}
	return s, err
}

// AcceptRedeliveries passes the redeliveries of a consumer group to the sink, under their original topics.
func (s *Subscription) AcceptRedeliveries(groupID string) { s.groupID = groupID }

// SkipRedeliveriesBefore takes a wire.GroupUpdate.RedeliveryStart.
func (s *Subscription) SkipRedeliveriesBefore(unixMicro int64) { s.redeliveryStart = unixMicro }

// isEarlierRedelivery follows restoreRedelivery.
func isEarlierRedelivery(message *wire.FilterMessage, redeliveryStart int64) bool {
	return message.IsRedelivery && redeliveryStart != 0 && wire.ReadTimestamp(message.Content) < redeliveryStart
}

// OpenShard starts a shard's messages after cursor, for which receipt is valid. No Sink method may call it.
func (s *Subscription) OpenShard(shard wire.ShardID, cursor wire.ShardCursor, receipt wire.GapReceipt) {
	s.remainingScanCount = len(s.cursors)
	s.startShard(shard, cursor, receipt)
}

func (s *Subscription) startShard(shard wire.ShardID, cursor wire.ShardCursor, receipt wire.GapReceipt) {
	if s.isClosed {
		return
	}
	s.cursors[shard].isHeld = false
	s.resumeCursor(wire.MakeCursorSpan(shard, cursor, receipt))
	s.feed.markChanged()
	s.catchUp(int(shard))
}

// ContinueShard is OpenShard for a sink that has kept everything up to its CloseShard, which cursor follows.
func (s *Subscription) ContinueShard(shard wire.ShardID, cursor wire.ShardCursor) {
	s.startShard(shard, cursor, s.removalChecks[int(shard)].GetReceipt())
}

// CloseShard stops a shard's messages. The progress of a scan's result that is being delivered may still follow.
func (s *Subscription) CloseShard(shard wire.ShardID) {
	if !s.isClosed {
		s.cursors[shard].isHeld = true
		s.feed.markChanged()
	}
}

// GetHead returns the furthest cursor that a broker has reported for an open shard.
func (s *Subscription) GetHead(shard wire.ShardID) wire.ShardCursor {
	if s.isClosed {
		return wire.ShardCursor{}
	}
	return s.feed.shards[shard].getHead()
}

// needsShard reports whether a subscription needs the feed of the shard at index.
func (f *feed) needsShard(index int) bool {
	isSuspended := f.shards[index].isSuspended
	if len(f.subscriptions) == 0 || f.selectionID == 0 {
		return len(f.subscriptions) > 0 && !isSuspended
	}
	s := f.subscriptions[0]
	return (!s.cursors[index].isHeld && !isSuspended) || s.delayedReadCounts[wire.ShardID(index)] > 0
}
