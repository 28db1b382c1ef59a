package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// A pending entry is a filter of a SUBSCRIBE or an UNSUBSCRIBE that a session stores before it has taken effect, as
// while its shard is unavailable. The next connection completes it as a request without an answer.

const (
	// maxPendingEntryBytes limits the pending entries of a record. On overflow, the session stays unconfirmed.
	maxPendingEntryBytes = 64 << 10
	// savedEntryBytes is the size of one besides its filter.
	savedEntryBytes = 2 + 1 + 4 + 1 + 16 + 1
)

// hasTakenEffect reports whether a save needs no pending entry for e.
func (e *entry) hasTakenEffect() bool {
	if e.state != entryDone {
		return !e.isUnsubscribe && !e.isSubscription()
	}
	lacksCursors := e.target != nil && !e.target.isRemoved && e.target.handleConfirmation != nil
	return !lacksCursors
}

func appendPendingEntries(buffer []byte, entries []*entry) []byte {
	buffer = wire.AppendUint16(buffer, uint16(len(entries)))
	for _, next := range entries {
		buffer = wire.AppendUint32(append(wire.AppendBytes16(buffer, next.Text), byte(next.Options)), next.identifier)
		buffer = wire.AppendPosition(wire.AppendBool(buffer, next.isUnsubscribe), next.after)
		buffer = wire.AppendBool(buffer, next.isLatestRequested)
	}
	return buffer
}

func readPendingEntries(r *wire.Reader) (entries []*entry) {
	for count := r.ReadUint16(); count > 0 && r.HasMore(); count-- {
		next := &entry{Filter: packet.Filter{Text: r.ReadString(), Options: packet.Options(r.ReadUint8())}}
		next.identifier, next.isUnsubscribe, next.after = r.ReadUint32(), r.ReadBool(), r.ReadPosition()
		next.isLatestRequested = r.ReadBool()
		entries = append(entries, next)
	}
	return entries
}

// resumePendingEntries follows the CONNACK.
func (q *requestQueue) resumePendingEntries() {
	entries := slices.Clone(q.set.session.confirmation.entries)
	if len(entries) > 0 {
		q.queueRequest(&request{entries: entries, isResumed: true})
	}
}

// completeResumedRequest replaces the answer. If the request has a refusal, the client learns of it by the end of its
// session, and gets its reason when it subscribes again.
func (q *requestQueue) completeResumedRequest(completed *request) {
	for _, next := range completed.entries {
		if next.reason.IsFailure() {
			q.set.outbox.endSessionForEntry(next.detail)
		}
	}
}

// hasResumedRequest accepts a nil receiver.
func (q *requestPipeline) hasResumedRequest() bool {
	return q != nil && slices.ContainsFunc(q.batch, func(next *request) bool { return next.isResumed })
}
