package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// A repeated wildcard SUBSCRIBE reads the retained messages at cursors that have passed its queued live messages. So
// those leave the backlog until their shard's last page. The pages then have its room, and an unavailable shard delays
// no other. A topic's messages do the same if they reach the head of the backlog before its retained message is queued.

type withheldKey struct {
	source *subscription
	shard  wire.ShardID
}

// withheldShard has the deliveries of one withheldKey in order, and byTopic the same for each topic.
type withheldShard struct {
	deliveries []*delivery
	byTopic    map[string][]*delivery
}

// getWithheldBytes accepts a nil receiver.
func (b *backlog) getWithheldBytes() int {
	if b == nil {
		return 0
	}
	return b.withheldBytes
}

// isAtWithheldLimit bounds withheldBytes, to which each SUBSCRIBE can add a backlog. At the limit, messages that the
// client has no room for wait behind their cursors, so that no further backlog forms. It accepts a nil receiver.
func (b *backlog) isAtWithheldLimit() bool { return b.getWithheldBytes() >= maxSharedBacklogBytes }

// canBeWithheld includes a topic's gap notices, which have a position among its messages.
func (d *delivery) canBeWithheld() bool {
	return d.kind == kindLive || (d.kind == kindGapNotice && d.subscription.feed == nil)
}

// withholdDeliveries needs a backlog.
func (s *subscription) withholdDeliveries() {
	b := s.set.outbox.backlog
	if s.backlogBytes == 0 {
		return
	}
	if b.withheld == nil {
		b.withheld = make(map[withheldKey]*withheldShard)
	}
	for range b.deliveries.Len() {
		next := b.deliveries.Pop()
		if next.subscription != s || !next.canBeWithheld() {
			b.deliveries.Push(next)
			continue
		}
		key := withheldKey{s, next.cursorIndex}
		if b.withheld[key] == nil {
			b.withheld[key] = &withheldShard{byTopic: make(map[string][]*delivery)}
		}
		withheld, topic := b.withheld[key], string(next.topic)
		withheld.deliveries, withheld.byTopic[topic] = append(withheld.deliveries, next),
			append(withheld.byTopic[topic], next)
		b.chargeDelivery(next, -1)
		b.withheldBytes += next.countBytes()
	}
}

// mergeWithheldDeliveries returns false if retained precedes all withheld messages of its topic, and is to be sent.
func (o *outbox) mergeWithheldDeliveries(retained *delivery) bool {
	b := o.backlog
	if b.getWithheldBytes() == 0 {
		return false
	}
	withheld := b.withheld[withheldKey{retained.subscription, retained.cursorIndex}]
	if withheld == nil {
		return false
	}
	topic := string(retained.topic)
	for index, earlier := range slices.Backward(withheld.byTopic[topic]) {
		switch {
		case retained.position.Before(earlier.position):
			continue
		case retained.position != earlier.position:
			// A gap has taken its live copy.
			copied := o.copyDelivery(*retained)
			withheld.deliveries = slices.Insert(withheld.deliveries, slices.Index(withheld.deliveries, earlier)+1, copied)
			withheld.byTopic[topic] = slices.Insert(withheld.byTopic[topic], index+1, copied)
			b.withheldBytes += copied.countBytes()
			o.client.UpdateUsage()
		case earlier.kind == kindLive:
			earlier.recordLiveCopy()
		}
		return true
	}
	return false
}

// releaseWithheldDeliveries returns those of shard to the backlog, and reports whether it had any.
func (s *subscription) releaseWithheldDeliveries(shard wire.ShardID) bool {
	key := withheldKey{s, shard}
	b := s.set.outbox.backlog
	if b == nil || b.withheld[key] == nil {
		return false
	}
	for _, next := range b.withheld[key].deliveries {
		b.withheldBytes -= next.countBytes()
		b.deliveries.Push(next)
		b.chargeDelivery(next, 1)
	}
	delete(b.withheld, key)
	s.set.client.server.schedule(0, s.set.outbox.resumeDeliveries)
	return true
}

// releaseTopicDeliveries precedes queueRetained, which searches only the backlog. It does nothing for a filter.
func (s *subscription) releaseTopicDeliveries() {
	if b := s.set.outbox.backlog; s.feed == nil && b != nil && b.withheld[withheldKey{source: s}] != nil {
		// A gap notice that has been queued since must stay behind the others.
		s.withholdDeliveries()
		s.releaseWithheldDeliveries(0)
	}
}

// listDeliveries is an iterator over the queued and the withheld deliveries. The live ones of a cursor are either
// all queued or all withheld, and so in order. It accepts a nil receiver.
func (b *backlog) listDeliveries(yield func(*delivery) bool) {
	if b == nil {
		return
	}
	for index := range b.deliveries.Len() {
		if !yield(b.deliveries.Get(index)) {
			return
		}
	}
	for _, withheld := range b.withheld {
		for _, next := range withheld.deliveries {
			if !yield(next) {
				return
			}
		}
	}
}
