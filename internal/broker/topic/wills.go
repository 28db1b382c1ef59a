package topic

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// BuildWillCancellations returns at most maxCount commands, each of which cancels a pending will of one of
// the sorted subjects. It visits every keyed record.
func (s *Shard) BuildWillCancellations(subjects []string, maxCount int) (commands [][]byte) {
	for _, record := range s.records.queue {
		if len(commands) == maxCount {
			break
		}
		var content wire.Content
		if len(record.willTopic) == 0 || content.Decode(record.value) != nil {
			continue
		}
		if _, isListed := slices.BinarySearch(subjects, string(content.Publisher)); isListed {
			// The empty record is the one that a published will leaves, and stops a delayed copy of its creation.
			command := wire.RecordCommand{
				Operation: wire.RecordPut, Key: []byte(record.key), Owner: []byte(record.owner),
				TimeToLiveMillis: uint64(producerLifetime.Milliseconds()),
			}
			commands = append(commands, command.Append(nil))
		}
	}
	return commands
}

// splitWill returns the encoded Content of a will, its publish flags, and its fence, which may be zero.
func (s *Shard) splitWill(record *keyedRecord) ([]byte, wire.PublishFlags, wire.WillFence) {
	if record.willFlags&wire.WillFenced == 0 || s.GetVersion() < wire.VersionWillFence {
		return record.value, record.willFlags, wire.WillFence{}
	}
	content, fence := wire.SplitWillFence(record.value)
	return content, record.willFlags &^ wire.WillFenced, fence
}

// publishFencedWill reports whether it has stored will as a publish of the fence's producer. That fails if a later
// connection has published on the topic, which is a fence as well, or if the topic is at its quota.
func (s *Shard) publishFencedWill(will wire.PublishCommand, fence wire.WillFence) bool {
	if fence.Counter == 0 {
		return false
	}
	will.Producer, will.Counter = fence.Producer, fence.Counter
	status, _ := s.applyPublish(will.Append(nil))
	return status == wire.StatusAcknowledged
}
