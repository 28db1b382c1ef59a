package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// A repeated wildcard SUBSCRIBE reads the retained messages at cursors that have passed its queued live messages. So
// those leave the backlog until their shard's last page. The pages then have its room, and an unavailable shard delays
// no other.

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

// withholdDeliveries takes the live messages of a wildcard out of its turn, and the retained ones that follow those.
func (b *backlog) withholdDeliveries(source *subscription) {
	if source.turn == nil {
		return
	}
	if b.withheld == nil {
		b.withheld = make(map[withheldKey]*withheldShard)
	}
	for range source.turn.deliveries.Len() {
		next := source.turn.deliveries.Pop()
		key, topic := withheldKey{source, next.cursorIndex}, string(next.topic)
		isAddedCopy := next.kind == kindRetained && b.withheld[key] != nil && len(b.withheld[key].byTopic[topic]) > 0
		if next.kind != kindLive && !isAddedCopy {
			source.turn.deliveries.Push(next)
			continue
		}
		if b.withheld[key] == nil {
			b.withheld[key] = &withheldShard{byTopic: make(map[string][]*delivery)}
		}
		withheld := b.withheld[key]
		withheld.deliveries = append(withheld.deliveries, next)
		withheld.byTopic[topic] = append(withheld.byTopic[topic], next)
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
		case retained.position != earlier.position, earlier.kind != kindLive, o.window.isReservedAtQoS2(earlier):
			// A gap has taken its live copy, or the client may discard that as a repetition.
			var copies []*delivery
			for range retained.countMissingCopies() {
				copies = append(copies, o.copyDelivery(*retained))
				b.withheldBytes += retained.countBytes()
			}
			nextIndex := slices.Index(withheld.deliveries, earlier) + 1
			withheld.deliveries = slices.Insert(withheld.deliveries, nextIndex, copies...)
			withheld.byTopic[topic] = slices.Insert(withheld.byTopic[topic], index+1, copies...)
			o.client.UpdateUsage()
		default:
			earlier.recordLiveCopy()
		}
		return true
	}
	return false
}

// releaseWithheldDeliveries returns those of shard to the turn of source, and reports whether it had any.
func (o *outbox) releaseWithheldDeliveries(source *subscription, shard wire.ShardID) bool {
	b, key := o.backlog, withheldKey{source, shard}
	if b == nil || b.withheld[key] == nil {
		return false
	}
	for _, next := range b.withheld[key].deliveries {
		b.withheldBytes -= next.countBytes()
		o.queueDelivery(next)
	}
	delete(b.withheld, key)
	o.client.server.schedule(0, o.resumeDeliveries)
	return true
}

// withholdAfterEarlier keeps a message of a latest.Window in order with the withheld ones. It returns false if the
// message's shard has none.
func (o *outbox) withholdAfterEarlier(next *delivery) bool {
	b := o.backlog
	if b.getWithheldBytes() == 0 {
		return false
	}
	withheld := b.withheld[withheldKey{next.subscription, next.cursorIndex}]
	if withheld == nil {
		return false
	}
	copied, topic := o.copyDelivery(*next), string(next.topic)
	withheld.deliveries = append(withheld.deliveries, copied)
	withheld.byTopic[topic] = append(withheld.byTopic[topic], copied)
	b.withheldBytes += copied.countBytes()
	o.client.UpdateUsage()
	return true
}
