package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

func (s *Shard) applyPublish(command []byte, hint Hint) (wire.Status, wire.Position) {
	var publish wire.PublishCommand
	if publish.Decode(command) != nil || !s.isValidPublish(&publish) {
		return wire.StatusInvalid, wire.Position{}
	}
	if key, isRaised := findShardFence(&publish); isRaised {
		if s.raiseFence(key, &publish); s.getLastCounter(key) < publish.Fence.FirstCounter {
			return wire.StatusMemoryLimit, wire.Position{}
		}
	}
	slot, record := s.topics.findWithHint(publish.Topic, hint.getTopicSlot())
	key := producerKey{publish.Producer, getTopicHash(publish.Topic, record)}
	producer := s.producers.findWithHint(key, hint.getProducerSlot())
	fenceKey := producerKey{publish.Fence.Producer, key.topicHash}

	var lastCounter uint64
	if producer != nil {
		lastCounter = producer.latest.lastCounter
	}
	switch {
	case publish.Flags&wire.PublishFingerprint != 0 && producer != nil:
		return s.compareFingerprint(producer.latest, &publish)
	case publish.Counter <= lastCounter:
		if creation, sequence, found := s.producers.findAccepted(producer, publish.Counter); found {
			return s.repeatOutcome(publish.Topic, creation, sequence)
		}
		return wire.StatusUnknown, wire.Position{}
	case isFenced(publish.Fence, fenceKey, s.getLastCounter):
		return wire.StatusTooOld, wire.Position{}
	}
	if status := s.checkNewPublish(&publish, record, lastCounter); status != wire.StatusAcknowledged {
		return status, wire.Position{}
	}

	hasConflict := publish.IsConditional() && !s.meetsCondition(&publish)
	if record == nil && !hasConflict {
		slot, record = s.findOrCreateTopic(publish.Topic, decodePublishPrincipal(&publish))
	}
	if (record == nil && !hasConflict) || (producer == nil && s.producers.isFull()) {
		return wire.StatusMemoryLimit, wire.Position{}
	}
	if producer == nil {
		producer = s.addProducer(key, &publish)
	}
	outcome := run{publish.Counter, 0, s.computeRunExpiry(producer, publish.RememberedSeconds), conflictCreation, 1}
	if !hasConflict {
		outcome.lastSequence, outcome.creation = record.chain.Sequence+1, record.creation
	}
	s.recordRun(producer, outcome, min(publish.LowestCounter, publish.Counter))
	if publish.Fence.FirstCounter != 0 {
		s.raiseFence(fenceKey, &publish)
	}
	if hasConflict {
		return s.repeatOutcome(publish.Topic, conflictCreation, 0)
	}
	return wire.StatusAcknowledged, s.appendMessage(slot, record, &publish)
}

// findShardFence returns the key of the fence that covers all topics, and whether publish is a lookup that raises it.
func findShardFence(publish *wire.PublishCommand) (key producerKey, isRaised bool) {
	return producerKey{producer: publish.Fence.Producer}, publish.RetryAgeMillis == wire.LookupRetryAgeMillis && publish.Fence.FirstCounter != 0
}

// isFenced reports whether a later connection has raised the fence of the topic, which has topicKey, or that of the shard.
func isFenced(fence wire.ConnectionFence, topicKey producerKey, getLastCounter func(producerKey) uint64) bool {
	return fence.LastCounter != 0 && max(getLastCounter(topicKey), getLastCounter(producerKey{producer: fence.Producer})) >= fence.LastCounter
}

func (s *Shard) isValidPublish(publish *wire.PublishCommand) bool {
	return isValidName(publish.Topic) && len(publish.Content) <= wire.MaxClientBodyBytes && publish.PreviousCounter < publish.Counter
}

// checkNewPublish decides on a publish that is neither on record nor fenced. record is nil for a new topic.
func (s *Shard) checkNewPublish(publish *wire.PublishCommand, record *topicRecord, lastCounter uint64) wire.Status {
	switch {
	case publish.RetryAgeMillis > 0 && !s.remembersAttempts(time.Duration(publish.RetryAgeMillis)*time.Millisecond):
		return wire.StatusUnknown
	case publish.PreviousCounter > lastCounter:
		return wire.StatusPredecessorMissing
	case !s.hasQuota(record, publish):
		return wire.StatusTopicQuota
	}
	return wire.StatusAcknowledged
}

// addProducer charges the record to the principal of publish.
func (s *Shard) addProducer(key producerKey, publish *wire.PublishCommand) *producerRecord {
	producer, principal := s.producers.add(s.config.Pool, s.producers.used.FindFirstClear(), key), decodePublishPrincipal(publish)
	producer.principal = principal.Key
	s.chargeRecord(principal, producerChargeBytes)
	s.scheduleSweep(&s.producers.sweep, producerLifetime, key.topicHash)
	return producer
}

func (s *Shard) recordRun(producer *producerRecord, accepted run, lowestCounter uint64) {
	previousBytes := s.producers.countProducerBytes(producer)
	s.producers.recordAccepted(producer, accepted, lowestCounter, s.now)
	if growthBytes := s.producers.countProducerBytes(producer) - previousBytes; growthBytes != 0 {
		s.chargeRecord(fairshare.Principal{Key: producer.principal}, growthBytes)
	}
}

// getLastCounter returns 0 if key has no record.
func (s *Shard) getLastCounter(key producerKey) uint64 {
	if producer := s.producers.find(key, key.hash()); producer != nil {
		return producer.latest.lastCounter
	}
	return 0
}

// raiseFence gives the producer of a publish's fence a run without positions. It can move the other records.
func (s *Shard) raiseFence(key producerKey, publish *wire.PublishCommand) {
	producer := s.producers.find(key, key.hash())
	if producer == nil && !s.producers.isFull() {
		producer = s.addProducer(key, publish)
	}
	if producer != nil && producer.latest.lastCounter < publish.Fence.FirstCounter {
		s.recordRun(producer, run{lastCounter: publish.Fence.FirstCounter, expiresAt: s.computeRunExpiry(producer, 0)}, 0)
	}
}

// computeRunExpiry returns the expiry of the producer's next run. Expiries never decrease, because a record ends with its latest run.
func (s *Shard) computeRunExpiry(producer *producerRecord, rememberedSeconds uint32) time.Duration {
	return max(s.now+max(producerLifetime, time.Duration(rememberedSeconds)*time.Second), producer.latest.expiresAt)
}

// settlePublishes needs no earlier sweep, since a table is swept at least once per producerLifetime.
func (s *Shard) settlePublishes(command wire.SettlePublishesCommand) {
	key := producerKey{command.Producer, command.TopicHash}
	producer := s.producers.find(key, key.hash())
	if producer == nil || command.RememberedSeconds == 0 && producer.latest.lastCounter > command.LastCounter {
		return
	}
	updateExpiry := func(accepted *run) {
		if command.RememberedSeconds == 0 {
			accepted.expiresAt = min(accepted.expiresAt, s.now+max(producerLifetime, s.config.Retention))
		} else {
			accepted.expiresAt = max(accepted.expiresAt, s.now+time.Duration(command.RememberedSeconds)*time.Second)
		}
	}
	updateExpiry(&producer.latest)
	runs := s.producers.getHistory(producer)
	for index := range runs {
		updateExpiry(&runs[index])
	}
}

// compareFingerprint answers a publish with wire.PublishFingerprint whose producer has an accepted one.
func (s *Shard) compareFingerprint(accepted run, publish *wire.PublishCommand) (wire.Status, wire.Position) {
	if accepted.lastCounter != publish.Counter && accepted.lastCounter != wire.UnknownFingerprint {
		return wire.StatusConflict, wire.Position{}
	}
	if accepted.length == 0 {
		return wire.StatusUnknown, wire.Position{}
	}
	return s.repeatOutcome(publish.Topic, accepted.creation, accepted.lastSequence)
}

// remembersAttempts reports whether an accepted first attempt of that age would still be on record.
func (s *Shard) remembersAttempts(retryAge time.Duration) bool {
	return retryAge <= maxRetryAge && s.getTimeSinceLoss() >= retryAge
}

func (s *Shard) hasQuota(record *topicRecord, publish *wire.PublishCommand) bool {
	chain := &retention.Chain{}
	if record != nil {
		chain = &record.chain
	}
	hasQuota := s.store.HasQuota(chain, len(publish.Content))
	if !hasQuota && len(s.removals.rules) > 0 {
		removedOffset, _ := s.removals.findRemovedOffset(publish.Topic)
		hasQuota = s.store.RecountQuota(chain, len(publish.Content), removedOffset)
	}
	if !hasQuota && s.HasDelayedExpiry(s.now) {
		s.cancelExpiryDelay()
		return s.hasQuota(record, publish)
	}
	if !hasQuota {
		return s.findExemptRemoval(publish) != nil
	}
	return publish.Flags&wire.PublishRetain == 0 || s.retained.hasQuota(s.makeRetainedEntry(publish, wire.Position{}))
}

func (s *Shard) appendMessage(slot int, record *topicRecord, publish *wire.PublishCommand) wire.Position {
	s.store.UpdateTimeMark(s.now)
	offset := s.store.Append(&record.chain, slot, publish.Content)
	s.history.add(offset^uint64(slot)<<40, uint64(s.now))
	if offset == s.store.GetStartOffset() {
		s.deadline = min(s.deadline, s.getWindowDeadline())
		s.restartSampling()
	}
	if record.chain.IsHeadIndexed() {
		s.eraseIndexEntries(publish.Topic, record)
	}
	if chunkCount := countChunkStarts(offset, s.store.GetEndOffset()); chunkCount > 0 {
		principal := decodePublishPrincipal(publish)
		byteCount := chunkCount * retention.ChunkBytes
		erasedBytes := min(byteCount, byteCount*erasedMessageBytes/(s.store.GetEndOffset()-offset))
		s.addStreamCharge(principal, streamCharge{offset, principal.Key, uint32(slot), uint32(byteCount), uint32(erasedBytes)})
	}
	record.expiresAt = max(record.expiresAt, s.now+s.topicLifetime)
	position := s.getHead(record)
	if publish.Flags&wire.PublishRetain != 0 {
		s.storeRetained(s.makeRetainedEntry(publish, position), offset)
		s.deadline = min(s.deadline, s.retained.deadline)
	}
	if s.config.Observer != nil {
		// A copy of the whole structure would wait for the stores above, which miss the cache.
		message := s.config.MessageStorage
		message.Tag, message.Topic, message.Position, message.Content = record.tag, publish.Topic, position, publish.Content
		message.Offset, message.EndOffset = offset, s.store.GetEndOffset()
		s.config.Observer.HandleMessage(message)
	}
	return position
}
