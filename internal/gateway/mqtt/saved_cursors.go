package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// recordScratch holds the latest record that was built for a write, which is encoded before the next one is built.
// The records would otherwise be a quarter of a gateway's garbage.
type recordScratch struct {
	record sessionRecord
	// copies and list serve a session with up to maxUnindexedCount subscriptions.
	copies [maxUnindexedCount]subscription
	list   [maxUnindexedCount]*subscription
}

// takeSubscriptions returns space for count copies, and a list of as many nil pointers.
func (r *recordScratch) takeSubscriptions(count int) (space []subscription, list []*subscription) {
	if count > len(r.list) {
		return make([]subscription, count), make([]*subscription, count)
	}
	clear(r.list[:])
	return r.copies[:count], r.list[:count]
}

// listAcknowledgedCursors returns copies of the subscriptions, whose cursors precede every message and
// gap notice that the client has yet to acknowledge. The next call for any connection overwrites them.
func (s *subscriptionSet) listAcknowledgedCursors() []*subscription {
	space, copies := s.client.server.recordScratch.takeSubscriptions(len(s.byID))
	for id, original := range s.byID {
		// A filter without its first cursors would resume at the oldest stored messages.
		if original == nil || original.handleConfirmation != nil {
			continue
		}
		saved := &space[id]
		*saved = subscription{
			filter: original.filter, options: original.options, identifier: original.identifier, idBase: original.idBase,
			lacksRetained: original.lacksRetained || original.hasRetainedScan,
			isInHashOrder: original.isInHashOrder, isLatestRequested: original.isLatestRequested,
		}
		saved.cursors = append(saved.topicCursor[:0], original.cursors...)
		original.pendingGaps.rewindCursors(saved.cursors)
		copies[id] = saved
	}
	var latestOnly []origin
	for unacknowledged := range s.outbox.listUnacknowledged {
		switch source := unacknowledged.subscription; {
		case source.isRemoved:
		case unacknowledged.kind == kindRetained:
			copies[source.id].lacksRetained = true
		case unacknowledged.kind == kindLive && unacknowledged.latestID != 0:
			latestOnly = append(latestOnly, *unacknowledged)
		case unacknowledged.kind == kindLive:
			copies[source.id].rewindCursor(unacknowledged.cursorIndex, unacknowledged.cursorBefore)
		}
	}
	for _, unacknowledged := range latestOnly {
		source := unacknowledged.subscription
		source.rewindForLatestOnly(copies[source.id], unacknowledged.cursorIndex, unacknowledged.cursorBefore)
	}
	for id, saved := range copies {
		if saved != nil {
			s.byID[id].rewindForHeldMessages(saved)
		}
	}
	for id, saved := range copies {
		if saved != nil && s.byID[id].isRetainedOmittedAfter(saved.cursors) {
			saved.lacksRetained = true
		}
	}
	s.recordArrivals(copies)
	for id, saved := range copies {
		if saved != nil {
			s.byID[id].saveRetainedProgress(saved)
			saved.gapReceipts = s.byID[id].gapReceipts.selectValid(saved.cursors)
		}
	}
	return slices.DeleteFunc(copies, func(saved *subscription) bool { return saved == nil })
}

// rewindCursor moves one cursor of a saved subscription back to before, unless it precedes that.
func (s *subscription) rewindCursor(cursorIndex wire.ShardID, before wire.Position) {
	if cursor := findCursor(s.cursors, cursorIndex); before.Before(*cursor) {
		*cursor = before
	}
}

// A resumed session reads again from its saved cursors, but must not repeat a QoS 0 message (MQTT 4.3.1). After a
// gateway's death, it cannot know which of those after the last save have arrived. It then repeats them, to lose none.

// recordArrivals sets arrivedUntil, retainedRequest and omittedMessages in copies, the subscriptions to save, which are
// indexed by ID and may be nil.
func (s *subscriptionSet) recordArrivals(copies []*subscription) {
	type cursorKey struct {
		source *subscription
		index  wire.ShardID
	}
	firstUndelivered := map[cursorKey]wire.Position{}
	for undelivered := range s.outbox.listUndelivered {
		// The deliveries of one cursor are listed in order, apart from latest-only ones, which are always repeated.
		key := cursorKey{undelivered.subscription, undelivered.cursorIndex}
		if _, found := firstUndelivered[key]; !found && undelivered.kind == kindLive && undelivered.latestID == 0 {
			firstUndelivered[key] = undelivered.cursorBefore
		}
		if source := undelivered.subscription; undelivered.kind == kindRetained && !source.isRemoved {
			copies[source.id].retainedRequest = source.retainedRequest
		}
	}
	for id, saved := range copies {
		if saved == nil {
			continue
		}
		source := s.byID[id]
		for shard, arrivedUntil := range source.listCursors {
			if first, found := firstUndelivered[cursorKey{source, shard}]; found {
				arrivedUntil = first
			}
			ownArrivedUntil := arrivedUntil
			if inherited := source.arrivedUntil[shard]; arrivedUntil.Before(inherited) {
				arrivedUntil = inherited
			}
			if findCursor(saved.cursors, shard).Before(arrivedUntil) {
				saved.setArrivedUntil(shard, arrivedUntil)
			}
			if source.lacksRetained || source.hasRetainedScan ||
				source.isRetainedOmittedAfter([]wire.Position{ownArrivedUntil}) {
				saved.retainedRequest = source.retainedRequest
			}
			if len(source.omittedMessages) > 0 {
				source.saveOmittedMessages(saved, shard, ownArrivedUntil)
			}
		}
	}
}

func (s *subscription) setArrivedUntil(cursorIndex wire.ShardID, cursor wire.Position) {
	if s.arrivedUntil == nil {
		s.arrivedUntil = make(map[wire.ShardID]wire.Position)
	}
	s.arrivedUntil[cursorIndex] = cursor
}
