package topic

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// UnprovenWrites applies the commands at the end of a fenced replica's log, which may have been acknowledged. If one was not,
// its writer has no outcome, and it may take effect too. No message is stored, since another leader may have given its position
// to a different one.
type UnprovenWrites struct {
	shard *Shard
	// lastCounters has the producers' counters that the publishes so far would have raised. The shard's records must not
	// have them, or a repetition of a publish that was never committed could not succeed.
	lastCounters map[producerKey]uint64
}

// NewUnprovenWrites must follow the last call of Apply.
func (s *Shard) NewUnprovenWrites() *UnprovenWrites {
	return &UnprovenWrites{shard: s, lastCounters: make(map[producerKey]uint64)}
}

// ApplyCommand takes the commands in log order.
func (u *UnprovenWrites) ApplyCommand(encoded []byte) {
	switch s, kind := u.shard, wire.CommandKind(encoded[0]); {
	case s.isInheriting || s.isStopped || s.version == wire.InitialShardVersion:
	case kind == wire.CommandRecord:
		s.applyUnprovenRecord(encoded)
	case kind == wire.CommandRecordBatch:
		for command := range wire.RecordBatch(encoded).All() {
			s.applyUnprovenRecord(command)
		}
	case kind == wire.CommandDeadLetter:
		s.applyUnprovenDeadLetter(encoded)
	case kind == wire.CommandPublish:
		u.applyPublish(encoded)
	}
}

func (u *UnprovenWrites) getLastCounter(key producerKey) uint64 {
	return max(u.lastCounters[key], u.shard.getLastCounter(key))
}

// applyPublish has the two effects that need no position: the removal of a retained message, and the use of an idempotency key.
func (u *UnprovenWrites) applyPublish(encoded []byte) {
	var publish wire.PublishCommand
	if publish.Decode(encoded) != nil || !u.shard.isValidPublish(&publish) {
		return
	}
	if key, isRaised := findShardFence(&publish); isRaised {
		u.lastCounters[key] = max(u.lastCounters[key], publish.Fence.FirstCounter)
	}
	key := makeProducerKey(&publish)
	s, fenceKey := u.shard, producerKey{publish.Fence.Producer, key.topicHash}
	lastCounter, hasKey := u.getLastCounter(key), publish.Flags&wire.PublishFingerprint != 0
	isRepetition := publish.Counter <= lastCounter || hasKey && lastCounter > 0
	isReplaced := isFenced(publish.Fence, fenceKey, u.getLastCounter)
	if _, record := s.topics.find(publish.Topic); isRepetition || isReplaced || s.checkNewPublish(&publish, record, lastCounter) != wire.StatusAcknowledged {
		return
	}
	u.lastCounters[key] = publish.Counter
	u.lastCounters[fenceKey] = max(u.lastCounters[fenceKey], publish.Fence.FirstCounter)
	// A condition cannot be checked, since the retained messages of the earlier unproven publishes are not stored.
	if publish.Flags&wire.PublishRetain != 0 && !publish.IsConditional() && !hasPayload(publish.Content) {
		s.retained.put(s.makeRetainedEntry(&publish, wire.Position{}))
	}
	if hasKey && !s.producers.isFull() {
		// A repetition of a run without positions is answered "unknown".
		producer := s.addProducer(key, &publish)
		s.recordRun(producer, run{lastCounter: publish.Counter, expiresAt: s.computeRunExpiry(producer, 0)}, 0)
	}
}

func (s *Shard) applyUnprovenRecord(encoded []byte) {
	var command wire.RecordCommand
	if command.Decode(encoded) != nil {
		return
	}
	stored, written := s.records.byKey[string(command.Key)], keyedRecord{value: command.Value, willTopic: command.WillTopic, willFlags: command.WillFlags}
	_, fence := written.splitWill()
	isOtherConnection := func(will *keyedRecord) bool {
		_, other := will.splitWill()
		return other.Producer != fence.Producer
	}
	isDue := func(will *keyedRecord) bool { return will != nil && len(will.willTopic) > 0 && will.expiresAt <= s.now }
	isWillDue := isDue(stored) || isDue(s.records.byKey[string(command.ReplacedWill.Key)])
	endsWillNow := command.ReplacedWill.IsDue || (command.Operation == wire.RecordRenew && command.TimeToLiveMillis == 0)
	if isWillDue || endsWillNow || slices.ContainsFunc(s.records.willsBySession[fence.Session], isOtherConnection) {
		return
	}
	writes := []wire.RecordOperation{wire.RecordPut, wire.RecordSwap, wire.RecordRenew, wire.RecordDelete, wire.RecordDeleteFenced}
	if slices.Contains(writes, command.Operation) {
		s.applyRecord(encoded)
	}
}
