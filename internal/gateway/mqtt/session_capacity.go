package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// A session's record grows with its deliveries in flight, and no QoS 2 delivery proceeds without a save. A shard can
// refuse any write that enlarges a record, and refuses no other. So a session reserves space in advance, by padding
// its record. The size of the stored value is its capacity, within which a write always succeeds.
//
// A write asks for the size of a growthLevel, or keeps as much of the capacity as it can use. After a refusal it is
// repeated at the next level, without the details that do not fit.

// growthLevel is what a write may enlarge its record for.
type growthLevel uint8

const (
	// growthOptional covers all details, and a larger window than the deliveries in flight need. Brokers that are
	// short of memory refuse it to everybody.
	growthOptional growthLevel = iota
	// growthReserved covers one predecessor, and a window of minWindowCount in a session with QoS 2. A SUBSCRIBE never
	// goes below it.
	growthReserved
	// growthEssential covers only the subscriptions with their retained progress, the receipts and the QoS 2
	// deliveries in flight.
	growthEssential
)

const (
	// deliverySlotBytes is the space of a QoS 2 delivery, and of the arrival that its cursor may need.
	deliverySlotBytes = savedPacketIDBytes + savedSourceBytes + savedArrivalBytes
	minWindowCount    = 16
	// Beyond its window, a session has one QoS 2 delivery at a time in spareSlotCount further slots. It must not wait
	// instead: the window may be full of earlier connections' deliveries, whose repetitions are queued behind that one.
	spareSlotCount = 8
)

// recordCapacity is the space that a session has on its shard.
type recordCapacity struct {
	// storedBytes is the size of the value at session.version.
	storedBytes int32
	// subscriptionBytes is subscriptionSet.savedBytes at that write.
	subscriptionBytes int32
	// windowCount deliveries fit both the stored value and the write in flight.
	windowCount uint16
	// firstLevel is where a write starts. It is growthReserved from a refusal until the next save interval.
	firstLevel growthLevel
}

// recordSizes describes one state of a session.
type recordSizes struct {
	// baseBytes is the size without deliveries and details.
	baseBytes int
	// byLevel has the size that each growthLevel asks for, in descending order.
	byLevel [growthEssential + 1]int
}

// measure takes a record whose encoding has encodedBytes.
func (r *sessionRecord) measure(encodedBytes int) recordSizes {
	exactlyOnceBytes := 0
	for _, saved := range r.packetIDs {
		if saved.stage != stageAwaitsPuback {
			exactlyOnceBytes += saved.countBytes()
		}
	}
	essentialBytes := encodedBytes
	for _, detail := range recordDetails {
		essentialBytes -= detail.countBytes(r)
	}
	for _, saved := range r.subscriptions {
		essentialBytes += saved.countReservedProgressBytes()
	}
	sizes := recordSizes{baseBytes: essentialBytes - exactlyOnceBytes}
	reservedBytes := essentialBytes + savedPredecessorBytes
	optionalBytes := max(reservedBytes, encodedBytes)
	isAtQoS2 := func(next *subscription) bool { return next.options.GetQoS() == 2 }
	if exactlyOnceBytes > 0 || slices.ContainsFunc(r.subscriptions, isAtQoS2) {
		windowCount := len(r.packetIDs)
		if r.owner != 0 {
			// The window doubles with each save for as long as the deliveries fill it.
			windowCount += min(windowCount, r.exactlyOnceWindow)
		}
		reservedBytes = max(reservedBytes, sizes.baseBytes+(minWindowCount+spareSlotCount)*deliverySlotBytes)
		optionalBytes = max(optionalBytes, reservedBytes, sizes.baseBytes+(windowCount+spareSlotCount)*deliverySlotBytes)
	}
	sizes.byLevel = [...]int{optionalBytes, reservedBytes, essentialBytes}
	return sizes
}

// selectSize returns the size of a write at level.
func (s recordSizes) selectSize(level growthLevel, storedBytes int32) int {
	return min(s.byLevel[growthOptional], max(s.byLevel[level], int(storedBytes)), wire.MaxRecordValueBytes)
}

// countWindow returns the window of a record of byteCount.
func (s recordSizes) countWindow(byteCount int) uint16 {
	return uint16(max((byteCount-s.baseBytes)/deliverySlotBytes-spareSlotCount, 0))
}

// sizedRecord is the value of one write.
type sizedRecord struct {
	recordSizes
	value             []byte
	subscriptionBytes int32
	// isGrowthOptional means that the write is larger than it would be at growthReserved.
	isGrowthOptional bool
}

// encodeAtCapacity pads or shortens record to the size of level. The next call overwrites the bytes of the value.
func (s *session) encodeAtCapacity(record *sessionRecord, level growthLevel) sizedRecord {
	capacity := &s.capacity
	scratch := &s.client.server.sessionValue
	*scratch = record.encodeIn(*scratch)
	sized := sizedRecord{value: *scratch, subscriptionBytes: record.subscriptionBytes}
	sized.recordSizes = record.measure(len(sized.value))
	byteCount := sized.selectSize(level, capacity.storedBytes)
	if byteCount != len(sized.value) {
		record.resize(len(sized.value), byteCount)
		*scratch = record.encodeIn(*scratch)
		sized.value = *scratch
	}
	sized.isGrowthOptional = byteCount > sized.selectSize(growthReserved, capacity.storedBytes)
	capacity.windowCount = min(capacity.windowCount, sized.countWindow(len(sized.value)))
	return sized
}

// recordStoredSize follows a successful write.
func (c *recordCapacity) recordStoredSize(stored sizedRecord) (hasWindowGrown bool) {
	previousCount := c.windowCount
	c.storedBytes, c.subscriptionBytes = int32(len(stored.value)), stored.subscriptionBytes
	c.windowCount = stored.countWindow(len(stored.value))
	return c.windowCount > previousCount
}

// reduceGrowth follows a write that was refused for its size, and returns the level at which to repeat it.
func (s *session) reduceGrowth(refused sizedRecord, status wire.Status) (level growthLevel, canRepeat bool) {
	s.capacity.firstLevel = growthReserved
	if refused.isGrowthOptional || s.source.omitNewReceipts(status) {
		return growthReserved, true
	}
	hasReduced, hasNewSubscriptions := s.source.reduceSubscriptions(s.capacity)
	if hasReduced {
		return growthReserved, true
	}
	// New subscriptions must not take the space of the deliveries.
	isSmaller := refused.selectSize(growthEssential, s.capacity.storedBytes) < len(refused.value)
	return growthEssential, isSmaller && !hasNewSubscriptions
}

// recordDetail is a part of a record without which the next connection repeats more, but misses no message. The
// predecessors are one too: without them, only unacknowledged publishes can be dropped.
type recordDetail struct {
	countBytes func(r *sessionRecord) int
	// remove frees at least excessBytes, or all of the detail.
	remove func(r *sessionRecord, excessBytes int)
}

// recordDetails is in the order of removal.
var recordDetails = [...]recordDetail{
	{countBytes: (*sessionRecord).countQoS1IDBytes, remove: (*sessionRecord).removeQoS1IDs},
	makeSubscriptionDetail(
		func(saved *subscription) int {
			return (len(saved.gapReceipts) + len(saved.acknowledgedEnds)) * savedArrivalBytes
		},
		func(saved *subscription) { saved.gapReceipts, saved.acknowledgedEnds = nil, nil }),
	makeSubscriptionDetail(
		func(saved *subscription) int {
			return len(saved.arrivedUntil)*savedArrivalBytes + saved.omittedMessages.countMessages()*savedOmissionBytes
		},
		func(saved *subscription) { saved.arrivedUntil, saved.omittedMessages = nil, nil }),
	makeSubscriptionDetail(
		func(saved *subscription) int { return len(saved.retainedProgress.encodeArrivedTopics()) },
		func(saved *subscription) { saved.retainedProgress.arrivedTopics = nil }),
	// In hash order, this one is within the reservation.
	makeSubscriptionDetail(
		func(saved *subscription) int { return len(saved.retainedProgress.encodeLastTopics()) },
		func(saved *subscription) { saved.retainedProgress = nil }),
	{countBytes: (*sessionRecord).countPredecessorBytes, remove: (*sessionRecord).removePredecessors},
}

func makeSubscriptionDetail(countBytes func(saved *subscription) int, remove func(saved *subscription)) recordDetail {
	return recordDetail{
		countBytes: func(r *sessionRecord) (byteCount int) {
			for _, saved := range r.subscriptions {
				byteCount += countBytes(saved)
			}
			return byteCount
		},
		remove: func(r *sessionRecord, excessBytes int) {
			for index := 0; index < len(r.subscriptions) && excessBytes > 0; index++ {
				if byteCount := countBytes(r.subscriptions[index]); byteCount > 0 {
					excessBytes -= byteCount
					remove(r.subscriptions[index])
				}
			}
		},
	}
}

func (r *sessionRecord) countQoS1IDBytes() (byteCount int) {
	for _, saved := range r.packetIDs {
		if saved.stage == stageAwaitsPuback {
			byteCount += saved.countBytes()
		}
	}
	return byteCount
}

// removeQoS1IDs starts with the oldest, which are the most likely to have been acknowledged by the next resume.
func (r *sessionRecord) removeQoS1IDs(excessBytes int) {
	r.packetIDs = slices.DeleteFunc(r.packetIDs, func(saved savedPacketID) bool {
		isRemoved := excessBytes > 0 && saved.stage == stageAwaitsPuback
		if isRemoved {
			excessBytes -= saved.countBytes()
		}
		return isRemoved
	})
}

// resize changes the size of the record's encoding from encodedBytes to byteCount, which covers all but its details.
func (r *sessionRecord) resize(encodedBytes, byteCount int) {
	for _, detail := range recordDetails {
		if encodedBytes > byteCount {
			detailBytes := detail.countBytes(r)
			detail.remove(r, encodedBytes-byteCount)
			encodedBytes -= detailBytes - detail.countBytes(r)
		}
	}
	r.paddingBytes = max(byteCount-encodedBytes, 0)
}
