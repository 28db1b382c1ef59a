package mqtt

import (
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxReceiptCount is above the Receive Maximum, of which an MQTT 3.1.1 client does not learn.
const maxReceiptCount = 4 * maxPendingAckCount

// receipt ties the packet identifier of a QoS 2 publish to its counter. A persistent session saves it
// before the first attempt, so that another gateway repeats the publish with the same counter and the
// shard recognizes the duplicate.
type receipt struct {
	packetID uint16
	// counter is 0 if the client supplies its own.
	counter uint64
	// unixMicro is the cluster time of the first attempt.
	unixMicro int64
	// digest (extended) identifies the message, and is 0 if the record lacks it.
	digest uint64
	// topicHash (extended) is the XXH64 of the topic's name, and is 0 if the record lacks it.
	topicHash uint64
	// shard (version 6) is that of the topic.
	shard wire.ShardID
	// position (extended) is set with isPublished.
	position    wire.Position
	isPublished bool
	// refusal (extended) is the failure code of a refused publish, whose packet identifier may be free already.
	refusal packet.Reason
	// isOrphaned means that the client may have discarded the publish, as after Session Present = 0. If not, it
	// repeats it with the DUP flag.
	isOrphaned bool
	// isInherited (extended) keeps an orphaned receipt in the record: its shard was re-created, and its client was not
	// told to discard it.
	isInherited bool
	// isLocal keeps a refusal out of the record (refusals.go).
	isLocal bool
	// isUnresolved means that this connection's producer has the publish.
	isUnresolved bool
}

func (r *receipt) isRefused() bool { return r.refusal.IsFailure() }

// receiptTable has the QoS 2 publishes that await their PUBREL, in order of counter, and the refusals (refusals.go).
type receiptTable []*receipt

func (t *receiptTable) countBytes() int { return len(*t)*receiptBytes + cap(*t)*8 }

func (t *receiptTable) find(packetID uint16) *receipt {
	for _, candidate := range *t {
		if candidate.packetID == packetID {
			return candidate
		}
	}
	return nil
}

// remove accepts nil.
func (t *receiptTable) remove(removed *receipt) {
	if index := slices.Index(*t, removed); index >= 0 {
		*t = slices.Delete(*t, index, index+1)
	}
}

// makeRoom reports whether packetID can have a receipt. At the limit, it drops those that await no PUBREL.
func (t *receiptTable) makeRoom(packetID uint16) bool {
	if len(*t) >= maxReceiptCount {
		*t = slices.DeleteFunc(*t, func(next *receipt) bool { return next.isOrphaned || next.isRefused() })
	}
	return len(*t) < maxReceiptCount || t.find(packetID) != nil
}

// getLowestCounter returns the lowest counter that the client may still repeat.
func (t *receiptTable) getLowestCounter() uint64 {
	for _, candidate := range *t {
		if candidate.counter != 0 {
			return candidate.counter
		}
	}
	return math.MaxUint64
}

func (t *receiptTable) hasLocalRefusal(topic []byte) bool {
	if len(*t) == 0 {
		return false
	}
	topicHash := xxhash.Sum64(topic)
	return slices.ContainsFunc(*t, func(next *receipt) bool { return next.isLocal && next.topicHash == topicHash })
}

// adoptReceipts replaces the receipts with those that a handshake keeps of stored.
func (i *inbox) adoptReceipts(stored *sessionRecord, kept continuation) {
	if i.receipts = nil; kept != continueNothing {
		i.receipts = stored.receipts
	}
	for _, adopted := range i.receipts {
		adopted.isOrphaned = adopted.isOrphaned || kept != continueSession
	}
}

// addToRecord precedes each write of the session.
func (i *inbox) addToRecord(record *sessionRecord) {
	if i.session.getStateLifetime() == 0 {
		return
	}
	// The next connection could not tell these from the other receipts, or does not need them.
	record.receipts = slices.DeleteFunc(slices.Clone(i.receipts), func(next *receipt) bool {
		isMarked := record.isUnconfirmed || next.isInherited
		return (next.isOrphaned && !isMarked) || next.isLocal
	})
	i.renewRememberedTopics(record)
}
