package mqtt

import "github.com/hivelane/hivelane/internal/wire"

// A resumed session reads again from its saved cursors, but must not repeat a QoS 0 message (MQTT 4.3.1). After a
// gateway's death, it cannot know which of those after the last save have arrived. It then repeats them, to lose none.

// hasArrivedAtMostOnce reports whether a previous connection is known to have delivered the message. A client with
// positions has asked to miss nothing, and recognizes a repetition.
func (c *connection) hasArrivedAtMostOnce(next *delivery) bool {
	if next.kind == kindRetained {
		return !c.sendsPositions && next.subscription.hasRetainedArrived(next.cursorIndex, next.topic)
	}
	arrivedUntil, found := next.subscription.arrivedUntil[next.cursorIndex]
	return found && next.kind == kindLive && !c.sendsPositions && !arrivedUntil.precedes(next.cursorAfter)
}

// recordArrivals sets arrivedUntil, repeatsRetained and omittedMessages in copies, the subscriptions to save, which are indexed by ID and may be nil.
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
		if source := undelivered.subscription; undelivered.kind == kindRetained && !source.isRemoved {
			copies[source.id].repeatsRetained = source.repeatsRetained
		}
	}
	for id, saved := range copies {
		if saved == nil {
			continue
		}
		source := c.subscriptions.byID[id]
		for shard, arrivedUntil := range source.listCursors {
			if first, found := firstUndelivered[cursorKey{source, shard}]; found {
				arrivedUntil = first
			}
			ownArrivedUntil := arrivedUntil
			if inherited := source.arrivedUntil[shard]; arrivedUntil.precedes(inherited) {
				arrivedUntil = inherited
			}
			if findCursor(saved.cursors, shard).precedes(arrivedUntil) {
				saved.setArrivedUntil(shard, arrivedUntil)
			}
			if source.lacksRetained || source.hasRetainedScan || source.isRetainedOmittedAfter([]sessionCursor{ownArrivedUntil}) {
				saved.repeatsRetained = source.repeatsRetained
			}
			if len(source.omittedMessages) > 0 {
				source.saveOmittedMessages(saved, shard, ownArrivedUntil)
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
