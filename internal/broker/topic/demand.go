package topic

import (
	"bytes"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/wire"
)

// recordGrowthStepBytes is the unit in which the growth of a record counts, so that a principal at its
// limit can still update its sessions.
const recordGrowthStepBytes = 1 << 10

// exemptSessionCount is the number of an owner's records up to which a shard does not count a new, small MQTT session.
// Every connection has one, and a principal at its limit must connect to remove its retained messages.
const exemptSessionCount = 4

// removalReservationTimeout ends a reservation whose removal was lost, or refused in apply.
const removalReservationTimeout = 100 * time.Millisecond

// Demand is what a command would add to a shard's memory.
type Demand struct {
	// Principal aliases the command.
	Principal fairshare.Principal
	// ByteCount is 0 for a read, a removal, a renewal or a duplicate.
	ByteCount int64
	// ExemptBytes is the growth of a record, or the size of a session, that ByteCount omits.
	ExemptBytes int64
	// RestoredBytes is the size of a record that replaces an inheritedHead. ByteCount omits it, since the topic exists.
	RestoredBytes int64
	// IsConnectionState means that the command adds a small MQTT session, will or fence, without which a client cannot go on.
	IsConnectionState bool
	// IsOptional means that the command has wire.RecordGrowsOptionally.
	IsOptional bool
	// FollowsUnappliedWrite means that the command replaces a record's version that this replica has yet to apply.
	// ByteCount then includes the growth of that write.
	FollowsUnappliedWrite bool
	// IsRetry means that an earlier copy of a publish may be in a log.
	IsRetry bool
	// IsTakeoverNotice means that a publish closes a replaced MQTT connection.
	IsTakeoverNotice bool
}

// EstimateDemand examines a publish or a record command before it is appended.
func (s *Shard) EstimateDemand(command []byte) Demand {
	var publish wire.PublishCommand
	var record wire.RecordCommand
	switch kind := wire.CommandKind(command[0]); {
	case kind == wire.CommandPublish && publish.Decode(command) == nil:
		return Demand{
			Principal: decodePublishPrincipal(&publish), ByteCount: s.estimatePublishBytes(&publish), IsRetry: publish.RetryAgeMillis > 0,
			IsTakeoverNotice: bytes.HasPrefix(publish.Topic, []byte(wire.TakeoverTopicPrefix)), IsConnectionState: publish.RetryAgeMillis == wire.LookupRetryAgeMillis,
		}
	case kind == wire.CommandRecord && record.Decode(command) == nil:
		return s.estimateRecordDemand(&record)
	case kind == wire.CommandRecordBatch:
		return s.estimateBatchDemand(command)
	case kind == wire.CommandGroup:
		return s.estimateGroupDemand(command)
	case kind == wire.CommandDeadLetter:
		return s.estimateDeadLetterDemand(command)
	}
	return Demand{}
}

// EstimateTouchDemand examines a subscriber's touch of the topic name.
func (s *Shard) EstimateTouchDemand(name []byte, principal fairshare.Principal) Demand {
	if s.earlierHeads.findTopicSlot(name) != noSlot {
		return Demand{Principal: principal, RestoredBytes: s.EstimateTouchBytes(name)}
	}
	return Demand{Principal: principal, ByteCount: s.EstimateTouchBytes(name)}
}

// EstimateTouchBytes returns the size of the record that a touch of the topic would create, or 0.
func (s *Shard) EstimateTouchBytes(name []byte) int64 {
	if _, record := s.topics.find(name); record != nil {
		return 0
	}
	return countTopicBytes(len(name))
}

func (s *Shard) estimatePublishBytes(publish *wire.PublishCommand) int64 {
	if key, isRaised := findShardFence(publish); isRaised && s.getLastCounter(key) == 0 {
		return producerChargeBytes
	}
	if publish.RetryAgeMillis == wire.LookupRetryAgeMillis {
		return 0
	}
	key := makeProducerKey(publish)
	if producer := s.producers.find(key, key.hash()); producer != nil && publish.Counter <= producer.latest.lastCounter {
		return 0
	}
	byteCount := int64(len(publish.Content)) + producerChargeBytes + s.EstimateTouchBytes(publish.Topic)
	if publish.Flags&wire.PublishRetain == 0 {
		return byteCount
	}
	if s.findExemptRemoval(publish) != nil {
		return 0
	}
	return byteCount + countRetainedBytes(publish.Topic, publish.Content)
}

// findExemptRemoval returns the retained message that publish removes, if no limit may refuse that. Retained messages
// may never expire, so the refusals could otherwise be permanent. A removal is stored with its headers, which must
// therefore be no larger than what it frees.
func (s *Shard) findExemptRemoval(publish *wire.PublishCommand) *retainedEntry {
	var content wire.Content
	if publish.Flags&wire.PublishRetain == 0 || content.Decode(publish.Content) != nil || len(content.Payload) > 0 {
		return nil
	}
	stored := s.retained.find(publish.Topic)
	if stored != nil && int64(len(content.Headers)) <= countRetainedBytes(stored.Topic, stored.Content) {
		return stored
	}
	return nil
}

// ReserveRemoval returns false if command is an exempt removal of a message whose removal was admitted shortly before
// now, which is the leader's clock. Only the first of them frees anything, so the others wait until it is applied.
func (s *Shard) ReserveRemoval(command []byte, now time.Duration) bool {
	var publish wire.PublishCommand
	if wire.CommandKind(command[0]) != wire.CommandPublish || publish.Decode(command) != nil {
		return true
	}
	if stored := s.findExemptRemoval(&publish); stored != nil {
		if now < stored.reservedUntil {
			return false
		}
		stored.reservedUntil = now + removalReservationTimeout
	}
	return true
}

func (s *Shard) estimateRecordDemand(command *wire.RecordCommand) Demand {
	if command.Operation == wire.RecordChangeCheckpoint {
		return s.estimateCheckpointDemand(command)
	}
	if command.Operation == wire.RecordGetRetained {
		return s.EstimateTouchDemand(command.Key, decodeOwner(command.Owner))
	}
	demand := Demand{Principal: decodeOwner(command.Owner), ByteCount: s.estimateRecordBytes(command)}
	isWrite := command.Operation == wire.RecordPut || command.Operation == wire.RecordSwap
	if stored := s.records.byKey[string(command.Key)]; isWrite && stored != nil && demand.ByteCount == 0 {
		demand.ExemptBytes = max(int64(len(command.Value)-len(stored.value)), 0)
	}
	isSession := bytes.HasPrefix(command.Key, []byte(wire.SessionKeyPrefix))
	if isSession && isWrite && isFirstPadding(s.records.byKey[string(command.Key)], command.Value) {
		demand.ByteCount, demand.ExemptBytes = 0, demand.ExemptBytes+demand.ByteCount
	}
	demand.IsOptional = isWrite && len(command.WillTopic) == 0 && command.WillFlags&wire.RecordGrowsOptionally != 0
	demand.FollowsUnappliedWrite = command.Operation == wire.RecordSwap && s.isUnappliedVersion(command.Expected)
	isNewAndSmall := isWrite && s.records.byKey[string(command.Key)] == nil && demand.ByteCount < recordGrowthStepBytes
	demand.IsConnectionState = isNewAndSmall && len(command.Owner) > 0 && (isSession || len(command.WillTopic) > 0)
	if demand.IsConnectionState && isSession && s.records.byOwner[string(command.Owner)].count < exemptSessionCount {
		demand.ByteCount, demand.ExemptBytes = 0, demand.ByteCount
	}
	return demand
}

// isFirstPadding reports whether value gives a session the space for its QoS 2 deliveries, which the formats before 6
// lack. No gateway writes those any more, so this growth happens once for each such record. stored may be nil.
func isFirstPadding(stored *keyedRecord, value []byte) bool {
	const firstPaddedFormat, maxGrowthBytes = 6, 2 << 10
	return stored != nil && len(stored.value) > 0 && stored.value[0] < firstPaddedFormat &&
		len(value) <= len(stored.value)+maxGrowthBytes
}

// isUnappliedVersion can be true on a leader, since a follower acknowledges a write before the leader applies it.
func (s *Shard) isUnappliedVersion(version wire.RecordVersion) bool {
	isWritten := version.GetGeneration() == s.config.Generation && !version.IsFence() && !version.IsInherited()
	return isWritten && version.Sequence > s.records.lastVersion
}

func (s *Shard) estimateRecordBytes(command *wire.RecordCommand) int64 {
	if command.Operation == wire.RecordPut || command.Operation == wire.RecordSwap {
		stored := s.records.byKey[string(command.Key)]
		storedBytes := stored.getUsage().bytes
		writtenBytes := int64(len(command.Key)+len(command.Owner)+len(command.Value)+len(command.WillTopic)) + entryOverheadBytes
		if stored == nil || writtenBytes/recordGrowthStepBytes > storedBytes/recordGrowthStepBytes {
			return writtenBytes - storedBytes
		}
	}
	return 0
}
