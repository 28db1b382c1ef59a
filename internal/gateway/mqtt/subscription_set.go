package mqtt

import (
	"cmp"
	"math/bits"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// maxFilterCount limits a connection's wildcard subscriptions, each of which can have a cursor per shard.
const maxFilterCount = 128

// maxUnindexedCount saves a phone's connection the memory of a map, for its subscriptions and for its receipts.
const maxUnindexedCount = 8

// subscriptionSet has a connection's subscriptions, and is the egress.Sink of those to topics.
//
// Invariant: the counts and sizes below are sums over byID, which MeasureUsage reads in constant time.
type subscriptionSet struct {
	client  *client
	session *session
	outbox  *outbox
	// byID has nil at each of freeIDs. It starts in firstByID.
	byID      []*subscription
	firstByID [2]*subscription
	freeIDs   []uint32
	// byFilter is nil until byID exceeds maxUnindexedCount.
	byFilter   map[string]*subscription
	savedBytes int32
	// progressBytes and sentTopicBytes are the sums over lastTopics and sent of the subscriptions' retainedProgress.
	progressBytes, sentTopicBytes int32
	// memberBytes is what the shared subscriptions buffer. filterCount includes their memberCount.
	memberBytes int32
	// filterCursorCount is the number of cursors of the wildcards.
	filterCursorCount        int32
	filterCount, memberCount int16
}

func (s *subscriptionSet) countSubscriptions() int { return len(s.byID) - len(s.freeIDs) }

func (s *subscriptionSet) find(text string) *subscription {
	if s.byFilter != nil {
		return s.byFilter[text]
	}
	for _, candidate := range s.byID {
		if candidate != nil && candidate.filter == text {
			return candidate
		}
	}
	return nil
}

func (s *subscriptionSet) add(added *subscription) {
	if s.byID == nil {
		s.byID = s.firstByID[:0]
	}
	if len(added.cursors) == 1 {
		added.cursors = append(added.topicCursor[:0], added.cursors[0])
	}
	if last := len(s.freeIDs) - 1; last >= 0 {
		added.id, s.freeIDs = s.freeIDs[last], s.freeIDs[:last]
	} else {
		added.id, s.byID = uint32(len(s.byID)), append(s.byID, nil)
	}
	if s.byID[added.id] != nil {
		invariant.Panicf("subscription %q takes id=%d, which is in use", added.filter, added.id)
	}
	added.set, s.byID[added.id] = s, added
	s.outbox.subscriptionCount = int32(len(s.byID))
	if s.byFilter != nil {
		s.byFilter[added.filter] = added
	} else if len(s.byID) > maxUnindexedCount {
		// byID grows only while it has no nil.
		s.byFilter = make(map[string]*subscription)
		for _, existing := range s.byID {
			s.byFilter[existing.filter] = existing
		}
	}
	s.savedBytes += countSavedBytes(added.filter, len(added.cursors))
	s.progressBytes += added.retainedProgress.getByteCount()
	s.outbox.window.updateCrashReset()
	s.outbox.window.usedIDRanges |= getIDRangeBit(added.idBase)
	s.client.usesNoLocal = s.client.usesNoLocal || added.options&packet.OptionNoLocal != 0
	if readsAllShards(added.filter) {
		s.filterCount++
		s.filterCursorCount += int32(len(added.cursors))
	}
	if isShared(added.filter) {
		s.memberCount++
	}
}

func (s *subscriptionSet) remove(removed *subscription) {
	if s.byID[removed.id] != removed {
		invariant.Panicf("subscription %q with id=%d is removed twice", removed.filter, removed.id)
	}
	delete(s.byFilter, removed.filter)
	s.byID[removed.id], s.freeIDs = nil, append(s.freeIDs, removed.id)
	s.savedBytes -= countSavedBytes(removed.filter, len(removed.cursors))
	s.outbox.window.usedIDRanges &^= getIDRangeBit(removed.idBase)
	switch {
	case removed.member != nil:
		removed.member.leave()
		s.filterCount--
		s.memberCount--
	case removed.feed != nil:
		removed.feed.Close()
		s.filterCount--
		s.filterCursorCount -= int32(len(removed.cursors))
	default:
		s.client.server.gateway.Egress.Unsubscribe(&s.client.subscriber, removed.id)
	}
	s.outbox.removeLatestSource(removed)
	s.outbox.dropDeliveries(removed)
	removed.cancelRetainedScan()
	removed.resetRetainedProgress()
	removed.isRemoved, removed.cursors = true, nil
	if removed.handleConfirmation != nil {
		s.client.server.schedule(0, removed.handleConfirmation)
	}
}

// resume adds the subscriptions of a stored session, after the window's resume.
func (s *subscriptionSet) resume(stored []*subscription) {
	for _, resumed := range stored {
		resumed.sentUntilUnixMicro = s.outbox.window.sentUntilUnixMicro
		resumed.firstShard, _ = s.client.server.findFirstShard(resumed.filter)
		s.add(resumed)
	}
}

// startResumedSubscriptions follows the CONNACK.
func (s *subscriptionSet) startResumedSubscriptions() {
	for _, resumed := range s.byID {
		if resumed.lacksRetained {
			resumed.lacksRetained = false
			resumed.addRetainedScan()
		}
		s.outbox.updateLatestSource(resumed)
		s.startSubscription(resumed)
	}
}

// stopAll ends all deliveries, and keeps the cursors for the session.
func (s *subscriptionSet) stopAll() {
	s.client.server.gateway.Egress.RemoveSubscriber(&s.client.subscriber)
	for _, stopped := range s.byID {
		if stopped != nil && stopped.feed != nil {
			stopped.feed.Close()
		}
		if source := s.outbox.latest.find(stopped); source != nil {
			source.close()
		}
		if stopped != nil && stopped.member != nil {
			stopped.member.stopPatternCheck()
			stopped.member.dropEarlyPubacks()
			stopped.member.Close(s.client.selectMemberCloseReason(), nil)
		}
	}
}

// revokeForbiddenSubscriptions follows a token refresh, and ends the session if it removes any. The others still get
// their backlog. If there are none, it returns the cause with which the caller closes the connection.
func (s *subscriptionSet) revokeForbiddenSubscriptions() (closeCause *packet.Error) {
	for _, existing := range s.byID {
		if existing == nil {
			continue
		}
		if refusal := s.client.checkFilter(existing.filter); refusal != nil {
			closeCause = cmp.Or(closeCause, refusal)
			s.remove(existing)
		}
	}
	if closeCause == nil {
		return nil
	}
	s.outbox.endSessionAfterBacklog(lossCause{err: closeCause, isRefusal: true})
	if s.countSubscriptions() > 0 {
		return nil
	}
	return closeCause
}

// drawIDBase returns 0 if no range is free. The random start separates the topics that own a range in turn.
func (s *subscriptionSet) drawIDBase() uint16 {
	index := bits.TrailingZeros8(^s.outbox.window.usedIDRanges)
	if index >= idRangeCount {
		return 0
	}
	return uint16(pooledIDCount + 1 + index*idRangeSize + s.client.server.random.IntN(idRangeSize))
}
