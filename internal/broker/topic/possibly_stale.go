package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A generation that starts after a loss may lack the last writes of its predecessor. So each retained message from
// before the loss has wire.Content.IsPossiblyStale, until the topic's next retained publish replaces it. The mark is in
// the content, so snapshots, later inheritances and every kind of read carry it without code of their own.

// absenceMarkDuration is how long after a loss an answer of absence is marked. No message can carry that mark, and no
// write can end it for all topics, since the names of the lost ones are unknown.
const absenceMarkDuration = 7 * 24 * time.Hour

// markPossiblyStale marks every retained message of an earlier generation. It follows any start from state that may
// lack acknowledged writes.
func (s *Shard) markPossiblyStale() {
	if s.followsRestart() {
		return
	}
	for _, message := range s.retained.messages {
		if wire.GetGeneration(message.Position) < s.config.Generation {
			wire.MarkPossiblyStale(message.Content)
		}
	}
}

// MayHaveLostKey reports whether command, which has resulted in status and position, has an idempotency key that an
// earlier generation may have accepted. A key is repeated within wire.MaxRetryAge.
func (s *Shard) MayHaveLostKey(command []byte, status wire.Status, position wire.Position) bool {
	if s.getTimeSinceLoss() >= wire.MaxRetryAge {
		return false
	}
	// An acknowledgment with an earlier generation's position is that of the first copy. A conflict has the position of
	// another message, which shows nothing.
	if status != wire.StatusConditionFailed && wire.GetGeneration(position) != s.config.Generation {
		return false
	}
	var publish wire.PublishCommand
	return publish.Decode(command) == nil && publish.Flags&wire.PublishFingerprint != 0
}

// MarkPossiblyStaleResult adds a mark to the result of command, which Apply has just returned, if that rests on the
// absence of a retained message, or on one from before a loss. It changes no state.
func (s *Shard) MarkPossiblyStaleResult(command []byte, result *wire.Result) {
	followsLoss := s.getTimeSinceLoss() < absenceMarkDuration
	if !followsLoss || s.version < wire.Version7 || result.Status != wire.StatusAcknowledged {
		return
	}
	var publish wire.PublishCommand
	var record wire.RecordCommand
	switch kind := wire.CommandKind(command[0]); {
	case kind == wire.CommandPublish && publish.Decode(command) == nil && publish.IsConditional():
		if s.mayHaveLostCondition(&publish, result.Position) {
			result.Value = wire.AddMark(result.Value, wire.PossiblyStaleState)
		}
	case kind != wire.CommandRecord || record.Decode(command) != nil:
	case record.Operation == wire.RecordReadRetained && s.mayLackRetained(record.Key):
		result.Value = wire.AddMark(nil, wire.PossiblyStaleState)
	case record.Operation == wire.RecordGetRetained && record.ConvertToGetRetained().OmitsMessage:
	case record.Operation == wire.RecordGetRetained, record.Operation == wire.RecordListRetainedBefore,
		record.Operation == wire.RecordListRetainedByHash:
		if filter.HasWildcard(string(record.Key)) || s.mayLackRetained(record.Key) {
			result.Value = wire.MarkLackingList(result.Value)
		}
	}
}

// mayHaveLostCondition takes a conditional publish that has succeeded at position.
func (s *Shard) mayHaveLostCondition(publish *wire.PublishCommand, position wire.Position) bool {
	if publish.ExpectedRetained != wire.AbsentRetained {
		return wire.GetGeneration(publish.ExpectedRetained) < s.getFirstCompleteGeneration()
	}
	removal := s.findRemovalSinceLoss(publish.Topic)
	return removal.IsZero() || removal == position
}

func (s *Shard) mayLackRetained(name []byte) bool {
	return s.findLiveRetained(name).Position.IsZero() && s.findRemovalSinceLoss(name).IsZero()
}

// findRemovalSinceLoss returns the position of a removal that has made the topic's state certain again, or zero.
func (s *Shard) findRemovalSinceLoss(name []byte) wire.Position {
	if entry := s.retained.tombstones.byTopic[string(name)]; entry != nil &&
		entry.start.Generation >= s.getFirstCompleteGeneration() {
		return entry.Position
	}
	return wire.Position{}
}
