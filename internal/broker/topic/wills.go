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
