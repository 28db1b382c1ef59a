package mqtt

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

// A new receipt enlarges its session's record, which the shard refuses to a principal at its share. Only a publish
// needs that receipt, so the publish is refused too, and the write is repeated without the new receipts. The cursors
// are thus still saved, and the deliveries keep their reserved space.
//
// Invariant: while receiptTable.saveFailure is set, no attempt is made that a local receipt must precede. Each further
// such publish tries the save again. The exception is the removal of a retained message at QoS 1, which frees memory.
// A client that repeats a refused publish also repeats that removal, and it is stored again, so it stays the last.

// receiptStorage says whether the session's record has a receipt.
type receiptStorage uint8

const (
	receiptStored receiptStorage = iota
	receiptUnsaved
	// receiptInWrite is in the latest record that was built.
	receiptInWrite
)

// markStored follows a successful write. It accepts a nil receiver.
func (t *receiptTable) markStored() {
	for _, next := range t.getList() {
		if next.storage == receiptInWrite {
			next.storage = receiptStored
		}
	}
}

// omitUnsaved follows a write that was refused for its size, and reports whether that had any new receipt. It accepts a
// nil receiver.
func (t *receiptTable) omitUnsaved(status wire.Status) bool {
	if !slices.ContainsFunc(t.getList(), func(next *receipt) bool { return next.storage == receiptInWrite }) {
		return false
	}
	for _, next := range t.list {
		if next.storage != receiptStored {
			next.storage, next.isLocal = receiptUnsaved, true
		}
	}
	t.saveFailure = status
	return true
}

// hasSaveFailure accepts a nil receiver.
func (t *receiptTable) hasSaveFailure() bool { return t != nil && t.saveFailure.IsRefusal() }

// checkReceipts returns the result of an attempt that needs a receipt which could not be saved.
func (p *publisher) checkReceipts(attempt *wire.Publish) (status wire.Status, isBlocked bool) {
	i := p.inbox
	if !i.receipts.hasSaveFailure() || attempt.RetryAgeMillis == wire.LookupRetryAgeMillis {
		return status, false
	}
	if p == i.own && isRemovalAtQoS1(attempt) {
		return status, false
	}
	topicHash := xxhash.Sum64(attempt.Topic)
	isLocalOnTopic := func(next *receipt) bool { return next.isLocal && next.topicHash == topicHash }
	if p != i.named && !slices.ContainsFunc(i.receipts.list, isLocalOnTopic) {
		return status, false
	}
	if status = i.receipts.saveFailure; attempt.RetryAgeMillis > 0 {
		// An earlier attempt may be stored, so a retry waits for the memory, as it does at a broker.
		status = wire.StatusBusy
		i.saveLocalRefusals()
	}
	return status, true
}

func isRemovalAtQoS1(attempt *wire.Publish) bool {
	return len(attempt.Payload) == 0 && attempt.Flags&wire.PublishRetain != 0 && getPublishedQoS(attempt.Flags) == 1
}
