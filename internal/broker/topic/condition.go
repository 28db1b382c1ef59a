package topic

import (
	"cmp"

	"github.com/hivelane/hivelane/internal/wire"
)

// A conditional publish and a read of a retained message are log entries, and both see the message through
// findLiveRetained. So they are linearizable, and agree on its expiry.
//
// A publish whose condition fails is recorded in its producer's runs as an accepted one is. Otherwise a delayed copy
// could succeed after the refusal, once the retained message is removed. The record also lets its successors pass.

// conflictCreation is the run.creation of such a publish. A topic's creation is at least 1.
const conflictCreation = 0

// findLiveRetained returns the zero value if the topic has no retained message, or one that awaits its expiry's sweep.
func (s *Shard) findLiveRetained(name []byte) wire.RetainedMessage {
	if message := s.retained.find(name); message != nil && message.expiresAt > s.now {
		return message.RetainedMessage
	}
	return wire.RetainedMessage{}
}

// applyRetainedRead returns a value that is valid until the next Apply.
func (s *Shard) applyRetainedRead(name []byte) (wire.Status, wire.Position, []byte) {
	message := s.findLiveRetained(name)
	return wire.StatusAcknowledged, message.Position, message.Content
}

func (s *Shard) meetsCondition(publish *wire.PublishCommand) bool {
	return cmp.Or(s.findLiveRetained(publish.Topic).Position, wire.AbsentRetained) == publish.ExpectedRetained
}

// repeatOutcome answers the repetition of a publish to name that is on record.
func (s *Shard) repeatOutcome(name []byte, creation uint32, taggedSequence uint64) (wire.Status, wire.Position) {
	if creation == conflictCreation {
		return wire.StatusConditionFailed, s.findLiveRetained(name).Position
	}
	return wire.StatusAcknowledged, s.makeAcceptedPosition(creation, taggedSequence)
}
