package topic

import "github.com/hivelane/hivelane/internal/wire"

// A generation that starts after a loss may lack the last writes of its predecessor. So each retained message from
// before the loss has wire.Content.IsPossiblyStale, until the topic's next retained publish replaces it. The mark is in
// the content, so snapshots, later inheritances and every kind of read carry it without code of their own.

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
