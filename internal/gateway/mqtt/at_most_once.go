package mqtt

import "github.com/hivelane/hivelane/internal/wire"

// A resumed session reads again from its saved cursors, but must not repeat a QoS 0 message (MQTT 4.3.1).

// mayRepeatAtMostOnce reports whether a previous connection delivered the message, or may have before its
// gateway died. A client with positions has asked to miss nothing, and recognizes a repetition.
func (c *connection) mayRepeatAtMostOnce(next *delivery, content *wire.Content) bool {
	source := next.subscription
	isResumed := source.sentUntilUnixMicro != 0 || source.arrivedUntil != nil
	if !isResumed || next.kind != kindLive || c.sendsPositions {
		return false
	}
	return content.UnixMicro <= c.outbox.atMostOnceUntilUnixMicro || !source.arrivedUntil[next.cursorIndex].precedes(next.cursorAfter)
}

// recordArrivals sets arrivedUntil in copies, the subscriptions to save, which are indexed by ID and may be nil.
func (c *connection) recordArrivals(copies []*subscription) {
	type cursorKey struct {
		source *subscription
		index  wire.ShardID
	}
	firstUndelivered := map[cursorKey]sessionCursor{}
	for undelivered := range c.outbox.listUndelivered {
		// The deliveries of one cursor are listed in order.
		key := cursorKey{undelivered.subscription, undelivered.cursorIndex}
		if _, found := firstUndelivered[key]; !found && undelivered.kind == kindLive {
			firstUndelivered[key] = undelivered.cursorBefore
		}
	}
	for id, saved := range copies {
		if saved == nil {
			continue
		}
		source := c.subscriptions.byID[id]
		for index, arrivedUntil := range source.cursors {
			shard := wire.ShardID(index)
			if first, found := firstUndelivered[cursorKey{source, shard}]; found {
				arrivedUntil = first
			}
			if inherited := source.arrivedUntil[shard]; arrivedUntil.precedes(inherited) {
				arrivedUntil = inherited
			}
			if saved.cursors[index].precedes(arrivedUntil) {
				saved.setArrivedUntil(shard, arrivedUntil)
			}
		}
	}
}

func (s *subscription) setArrivedUntil(cursorIndex wire.ShardID, cursor sessionCursor) {
	if s.arrivedUntil == nil {
		s.arrivedUntil = make(map[wire.ShardID]sessionCursor)
	}
	s.arrivedUntil[cursorIndex] = cursor
}
