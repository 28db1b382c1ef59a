package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxDigestBytes limits a shard's late acknowledgments. Further ones are dropped, so their messages are repeated.
	maxDigestBytes = 8192 * wire.MessageDigestBytes
	// digestCheckInterval exceeds any lag of an open feed, so an idle shard has then read all acknowledged messages.
	digestCheckInterval = 15 * time.Second
)

// lateDigests names messages that a worker has handled after their cursor was stored.
type lateDigests struct {
	encoded []byte
	unread  map[uint64]bool
	// repeatedKeys has the topics of which another message has been delivered. All that follow it must then be too.
	repeatedKeys map[wire.TopicKey]bool
}

func (o *ownedShard) addDigests(digests []byte) {
	if len(digests) == 0 {
		return
	}
	if o.late == nil {
		o.late = &lateDigests{unread: make(map[uint64]bool), repeatedKeys: make(map[wire.TopicKey]bool)}
		o.scheduleDigestCheck(o.late)
	}
	if len(o.late.encoded)+len(digests) <= maxDigestBytes {
		o.late.encoded = append(o.late.encoded, digests...)
		for r := wire.NewReader(digests); r.HasMore(); {
			o.late.unread[r.ReadUint64()] = true
		}
	}
}

// scheduleDigestCheck drops the digests of messages that the cursor had passed already.
func (o *ownedShard) scheduleDigestCheck(late *lateDigests) {
	m := o.attachment.member
	head := m.subscription.GetHead(o.id)
	m.tier.schedule(digestCheckInterval, func() {
		switch {
		case o.late != late || o.isReleased || m.state >= memberClosed:
		case head.Generation != 0 && o.findOldestCursor().Compare(head) >= 0:
			o.late = nil
			o.markChanged()
		default:
			o.scheduleDigestCheck(late)
		}
	})
}

func (o *ownedShard) passAcknowledgedEntries(s *strand) {
	hasPassed := false
	for o.late != nil && s != o.notice && s.queue != nil && s.head == headUnlisted {
		head := *s.queue.getHead()
		topic, _ := s.queue.getHeadData()
		digest := wire.ComputeMessageDigest(topic, head.position)
		if !o.late.unread[digest] || o.late.repeatedKeys[s.key] || s.inFlightCount > 0 {
			o.late.repeatedKeys[s.key] = true
			break
		}
		if !o.canSend(s, head.end) {
			break
		}
		if delete(o.late.unread, digest); len(o.late.unread) == 0 {
			o.late = nil
		}
		s.popEntry()
		s.passEntry(head.end)
		hasPassed = true
	}
	if hasPassed {
		s.continueIfIdle()
	}
}

func (o *ownedShard) hasAcknowledgedEntries() bool { return o.late != nil }
