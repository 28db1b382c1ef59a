package topic

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// recordGrowthStepBytes is the unit in which the growth of a record counts, so that a principal at its
// limit can still update its sessions.
const recordGrowthStepBytes = 1 << 10

// Demand is what a command would add to a shard's memory.
type Demand struct {
	// Principal aliases the command.
	Principal fairshare.Principal
	// ByteCount is 0 for a read, a removal, a renewal or a duplicate.
	ByteCount int64
	// IsRetry means that an earlier copy of a publish may be in a log.
	IsRetry bool
	// IsNewLease means that the command would create a consumer group's lease record.
	IsNewLease bool
	// OwnedLeaseCount is set with IsNewLease. It counts the lease records that the command's owner has on the shard.
	OwnedLeaseCount int
}

// EstimateDemand examines a publish or a record command before it is appended.
func (s *Shard) EstimateDemand(command []byte) Demand {
	var publish wire.PublishCommand
	var record wire.RecordCommand
	switch kind := wire.CommandKind(command[0]); {
	case kind == wire.CommandPublish && publish.Decode(command) == nil:
		return Demand{Principal: decodePublishPrincipal(&publish), ByteCount: s.estimatePublishBytes(&publish), IsRetry: publish.RetryAgeMillis > 0}
	case kind == wire.CommandRecord && record.Decode(command) == nil:
		return s.estimateRecordDemand(&record)
	}
	return Demand{}
}

// EstimateTouchBytes returns the size of the record that a touch of the topic would create, or 0.
func (s *Shard) EstimateTouchBytes(name []byte) int64 {
	if _, record := s.topics.find(name); record != nil {
		return 0
	}
	return countTopicBytes(len(name))
}

func (s *Shard) estimatePublishBytes(publish *wire.PublishCommand) int64 {
	var target lookup
	target.compute(publish)
	if producer := s.producers.find(target.key, target.producerHash); producer != nil && publish.Counter <= producer.latest.lastCounter {
		return 0
	}
	byteCount := int64(len(publish.Content)) + producerChargeBytes + s.EstimateTouchBytes(publish.Topic)
	if publish.Flags&wire.PublishRetain == 0 {
		return byteCount
	}
	// Retained messages may never expire, so refusing their removal could make the refusals permanent.
	if _, stored := s.retained.find(publish.Topic); stored != nil && !hasPayload(publish.Content) {
		return 0
	}
	return byteCount + countRetainedBytes(publish.Topic, publish.Content)
}

func (s *Shard) estimateRecordDemand(command *wire.RecordCommand) Demand {
	// A group's members stop without their gateway's heartbeat record, which is small and expires within seconds.
	if bytes.HasPrefix(command.Key, []byte(wire.GroupHeartbeatPrefix)) {
		return Demand{}
	}
	demand := Demand{Principal: decodeOwner(command.Owner), ByteCount: s.estimateRecordBytes(command)}
	isLease := bytes.HasPrefix(command.Key, []byte(wire.GroupLeasePrefix))
	demand.IsNewLease = isLease && demand.ByteCount > 0 && s.records.byKey[string(command.Key)] == nil
	if demand.IsNewLease {
		demand.OwnedLeaseCount = int(s.records.byOwner[string(command.Owner)].count)
	}
	return demand
}

func (s *Shard) estimateRecordBytes(command *wire.RecordCommand) int64 {
	switch command.Operation {
	case wire.RecordPut, wire.RecordSwap:
		stored := s.records.byKey[string(command.Key)]
		storedBytes := stored.getUsage().bytes
		writtenBytes := int64(len(command.Key)+len(command.Owner)+len(command.Value)+len(command.WillTopic)) + entryOverheadBytes
		if stored == nil || writtenBytes/recordGrowthStepBytes > storedBytes/recordGrowthStepBytes {
			return writtenBytes - storedBytes
		}
	case wire.RecordGetRetained:
		return s.EstimateTouchBytes(command.Key)
	case wire.RecordPin:
		pattern := string(command.Key)
		if _, found := s.filterPins.find(pattern); !found && filter.HasWildcard(pattern) {
			return countPinBytes(pattern)
		}
	}
	return 0
}
