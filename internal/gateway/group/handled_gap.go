package group

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// A message can expire during a call whose gateway fails. The next owner then finds a gap, and gets the worker's
// success as a late digest. The gap needs no notice if the broker names the last removed message of each of its topics,
// and each has such a digest: a worker starts a message only after its topic's earlier ones are finished. That does
// not hold for redeliveries, so the broker names each of them.
//
// Only a reread passes a gap, since it waits for the call of its topic. The feed must not, so it gives each named
// topic a strand that has yet to read the gap, and continues.

// isGapHandled reports whether a gap with heads needs no notice. No cursor may pass another notice that waits.
func (o *ownedShard) isGapHandled(heads []wire.RemovedHead) bool {
	isUnhandled := func(head wire.RemovedHead) bool { return !o.late.canPass(head.Key, head.Digest) }
	return len(heads) > 0 && o.notice == nil && !slices.ContainsFunc(heads, isUnhandled)
}

// mayBeHandled reports whether isGapHandled can hold once the calls of other attachments have ended.
func (o *ownedShard) mayBeHandled(heads []wire.RemovedHead) bool {
	isUnhandled := func(head wire.RemovedHead) bool {
		return !o.isKeyHeld(head.Key) && !o.late.canPass(head.Key, head.Digest)
	}
	hasRoom := o.canAddStrand() && len(o.strands)+len(heads) <= maxShardStrandCount
	return len(heads) > 0 && o.notice == nil && hasRoom && !slices.ContainsFunc(heads, isUnhandled)
}

// leaveGapToRereads moves the front to end, as if the topics of heads had let their removed messages pass.
func (o *ownedShard) leaveGapToRereads(heads []wire.RemovedHead, end wire.ShardCursor) {
	var behind []*strand
	for _, head := range heads {
		s := o.findStrand(head.Key)
		if s == nil {
			s = o.startStrand(head.Key, end)
		} else {
			o.updateReceivedEnd(s)
			s.lastEnd = end
		}
		if s.isReceiving() {
			behind = append(behind, s)
		}
	}
	o.front = end
	for _, s := range behind {
		if s.isReceiving() {
			// The strand reads again once it has finished its earlier messages.
			s.closeFeed()
			s.continueIfIdle()
		}
	}
	// A head can follow end, where no reread looks for it. The gap's receipt would then hide it from the feed too, so the
	// feed starts again without that, until all heads have their digests.
	if !o.isGapHandled(heads) {
		o.stopReading()
		o.hasOpened = false
		o.scheduleStart()
	}
}
