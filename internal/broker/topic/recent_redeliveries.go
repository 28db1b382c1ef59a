package topic

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// A worker names a redelivery by the position of its original, which only the redelivery's content has. Its digest
// can thus also stem from a call for the original, and proves nothing about the topic's earlier redeliveries. So
// ListRemovedHeads names every removed redelivery, and a replica remembers the latest ones for that.

// maxRecentRedeliveryCount limits recentRedeliveries to 4 KiB, for which nobody is charged.
const maxRecentRedeliveryCount = 128

type recentRedelivery struct {
	// position is the redelivery's own, and digest is the wire.ComputeMessageDigest of its original.
	position wire.Position
	digest   uint64
	// previousEndOffset is the offset from which its topic has no earlier redelivery in the same epoch.
	previousEndOffset uint64
}

// recentRedeliveries is local to a replica, oldest first. Any redelivery can be absent, which only causes a gap notice.
type recentRedeliveries []recentRedelivery

func (r *recentRedeliveries) add(added recentRedelivery) {
	if len(*r) == maxRecentRedeliveryCount {
		*r = slices.Delete(*r, 0, 1)
	}
	*r = append(*r, added)
}

// appendRemoved appends the redelivery at last, and the earlier ones of its epoch from offset on. isComplete is false
// if one of them is absent. key is that of their original topic.
func (r recentRedeliveries) appendRemoved(
	heads []wire.RemovedHead, key wire.TopicKey, last wire.Position, offset uint64,
) (_ []wire.RemovedHead, isComplete bool) {
	for _, redelivery := range slices.Backward(r) {
		if redelivery.position != last {
			continue
		}
		heads = append(heads, wire.RemovedHead{Key: key, Digest: redelivery.digest})
		if redelivery.previousEndOffset <= offset {
			return heads, true
		}
		last.Sequence--
	}
	return heads, false
}
