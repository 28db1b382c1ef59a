package group

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxDigestCount limits a shard's late acknowledgments, and the topics that its report lists beside them. Beyond it
	// they are dropped, so their messages are repeated.
	maxDigestCount = 8192
	maxDigestBytes = maxDigestCount * wire.MessageDigestBytes
	// digestCheckInterval exceeds any lag of an open feed, so an idle shard has then read all acknowledged messages.
	digestCheckInterval = 15 * time.Second
)

// lateDigests names messages that a worker has handled after their cursor was stored. Once a topic has had another
// message, all that follow it must be delivered too, or the topic would end with an older one. A digest does not tell
// its topic, so both are numbered by the shard's late reports: a message is passed only if its report has arrived after
// its topic's last delivery.
type lateDigests struct {
	reportCount uint32
	// unread has the number of each digest's report, from 1. deliveredKeys has the reportCount at a topic's delivery.
	unread        map[uint64]uint32
	deliveredKeys map[wire.TopicKey]uint32
}

// canPass reports whether a message needs no delivery. It accepts a nil receiver.
func (l *lateDigests) canPass(key wire.TopicKey, digest uint64) bool {
	return l != nil && l.unread[digest] > l.deliveredKeys[key]
}

// encode returns a wire.ShardProgress.Digests.
func (l *lateDigests) encode() []byte {
	return appendReportNumbers(appendReportNumbers(nil, l.unread), l.deliveredKeys)
}

func appendReportNumbers[Key ~uint64](buffer []byte, numbers map[Key]uint32) []byte {
	buffer = wire.AppendUint32(buffer, uint32(len(numbers)))
	for _, key := range slices.Sorted(maps.Keys(numbers)) {
		buffer = wire.AppendUint32(wire.AppendUint64(buffer, uint64(key)), numbers[key])
	}
	return buffer
}

// readReportNumbers adds to numbers, and returns the highest.
func readReportNumbers[Key ~uint64](r *wire.Reader, numbers map[Key]uint32) (highest uint32) {
	for count := r.ReadUint32(); count > 0 && r.HasMore(); count-- {
		key, number := Key(r.ReadUint64()), r.ReadUint32()
		numbers[key], highest = number, max(highest, number)
	}
	return highest
}

func newLateDigests() *lateDigests {
	return &lateDigests{unread: make(map[uint64]uint32), deliveredKeys: make(map[wire.TopicKey]uint32)}
}

// restoreDigests takes the wire.ShardProgress.Digests of the shard's grant.
func (o *ownedShard) restoreDigests(encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	r, late := wire.NewReader(encoded), newLateDigests()
	late.reportCount = max(readReportNumbers(&r, late.unread), readReportNumbers(&r, late.deliveredKeys))
	o.late = late
	o.scheduleDigestCheck(late)
}

// addDigests takes those of one late report.
func (o *ownedShard) addDigests(digests []byte) {
	if o.late == nil {
		o.late = newLateDigests()
		defer o.scheduleDigestCheck(o.late)
	}
	o.late.reportCount++
	for r := wire.NewReader(digests); r.HasMore() && len(o.late.unread) < maxDigestCount; {
		// A repeated report must not revive a digest that a delivery has overtaken.
		if digest := r.ReadUint64(); o.late.unread[digest] == 0 {
			o.late.unread[digest] = o.late.reportCount
		}
	}
}

// encodeDigests returns the wire.ShardProgress.Digests of a report. Most digests name messages that the cursor had
// passed already. So only an owner's last report carries them with deliveredKeys, which lists each busy topic.
func (o *ownedShard) encodeDigests(isLastReport bool) []byte {
	if l := o.late; l != nil && (len(l.deliveredKeys) == 0 || (isLastReport && len(l.deliveredKeys) <= maxDigestCount)) {
		return l.encode()
	}
	return nil
}

// scheduleDigestCheck drops the digests of the reports so far, once the cursor has passed their messages.
func (o *ownedShard) scheduleDigestCheck(late *lateDigests) {
	m, reportCount := o.attachment.member, late.reportCount
	head := m.subscription.GetHead(o.id)
	m.tier.schedule(digestCheckInterval, func() {
		if o.late != late || m.state >= memberClosed {
			return
		}
		if head.Generation != 0 && o.findOldestCursor().Compare(head) >= 0 {
			maps.DeleteFunc(late.unread, func(_ uint64, number uint32) bool { return number <= reportCount })
			maps.DeleteFunc(late.deliveredKeys, func(_ wire.TopicKey, number uint32) bool { return number <= reportCount })
			o.markChanged()
		}
		if len(late.unread) == 0 {
			o.late = nil
		} else {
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
		if !o.late.canPass(s.key, digest) || s.inFlightCount > 0 {
			o.late.deliveredKeys[s.key] = o.late.reportCount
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
