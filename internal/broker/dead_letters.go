package broker

import (
	"fmt"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/wire"
)

// Dead letters can stay for weeks, and the quotas of all shards exceed any broker's memory. So they take at most
// maxDeadLetterPercent of the memory limit. From sharedDeadLetterPercent on, a group gets only its first one on a
// shard, which leaves room for the groups that have not caused the shortage.
const (
	sharedDeadLetterPercent = 10
	maxDeadLetterPercent    = 12
)

// admitDeadLetter refuses a new dead letter while the broker has its limit of them.
func (s *shard) admitDeadLetter(encoded []byte) refusal {
	var command wire.DeadLetterCommand
	b, byteCount := s.broker, s.state.EstimateDemand(encoded).ByteCount
	if byteCount == 0 || command.Decode(encoded) != nil || command.Operation != wire.DeadLetterAdd {
		return refusal{}
	}
	limitPercent := int64(sharedDeadLetterPercent)
	if len(s.state.GetDeadLetters().ListLetters(command.Letter.Group.ID)) == 0 {
		limitPercent = maxDeadLetterPercent
	}
	if b.memory.ledger.DeadLetterBytes < b.config.MemoryLimitBytes/100*limitPercent {
		return refusal{}
	}
	b.recordDeadLetterRefusal(command.Letter.Group, "dead letters hold their part of --memory-limit")
	return refusal{status: wire.StatusMemoryLimit}
}

// recordDeadLetterQuota follows the refusal of a wire.DeadLetterCommand in apply.
func (s *shard) recordDeadLetterQuota(encoded []byte) {
	var command wire.DeadLetterCommand
	if command.Decode(encoded) == nil && command.Operation == wire.DeadLetterAdd {
		s.broker.recordDeadLetterRefusal(command.Letter.Group, "a shard is at its quota of dead letters")
	}
}

func (b *Broker) recordDeadLetterRefusal(group wire.DeadLetterGroup, limit string) {
	b.memory.refusals.Record(b.clock.Now, fairshare.NewPrincipal([]byte(group.ID), 0).Key, limit, func() string {
		b.logger.Warn("dead letter refused", "group", group.Name, "group_id", group.ID, "cause", limit)
		return fmt.Sprintf("messages of group %q wait behind one that it cannot give up: %s; "+
			"see `hivelane group redeliver` and `hivelane group discard`", group.Name, limit)
	})
}
