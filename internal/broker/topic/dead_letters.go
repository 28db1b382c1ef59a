package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/deadletter"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// This file joins a deadletter.Store to its shard. A dead letter is on the shard of its topic, so one log entry can
// both append its redelivery and mark it.

const (
	// One command lists or redelivers dead letters until it has deadLetterBatchBytes, which bounds its pause.
	deadLetterBatchBytes = 64 << 10
	// discardBatchCount is the number of dead letters that one command discards.
	discardBatchCount = 2048
	// deadLetterLifetime outlasts a group with a coordinator, whose members renew its dead letters.
	deadLetterLifetime = wire.GroupRecordLifetime + 2*wire.GroupRenewalInterval
)

// ChargeDeadLetter implements deadletter.Ledger.
func (l *Ledger) ChargeDeadLetter(principal fairshare.Principal, byteCount int64) {
	l.DeadLetterBytes += byteCount
	l.ChargeTable(principal, byteCount)
}

// GetDeadLetters returns the shard's dead letters. The caller only reads them.
func (s *Shard) GetDeadLetters() *deadletter.Store { return &s.deadLetters }

func (s *Shard) applyDeadLetter(encoded []byte) (wire.Status, wire.Position, []byte) {
	var command wire.DeadLetterCommand
	if command.Decode(encoded) != nil {
		return wire.StatusInvalid, wire.Position{}, nil
	}
	status, value := s.runDeadLetterCommand(&command)
	s.history.add(uint64(status), uint64(s.deadLetters.CountBytes()))
	s.updateDeadline()
	return status, wire.Position{}, value
}

func (s *Shard) runDeadLetterCommand(command *wire.DeadLetterCommand) (status wire.Status, value []byte) {
	if command.Operation > wire.DeadLetterRenew && s.version < wire.Version7 {
		return wire.StatusInvalid, nil
	}
	listBounded := func() []*wire.DeadLetter {
		if command.Operation == wire.DeadLetterRedeliver || command.Operation == wire.DeadLetterCountRedeliverable {
			return s.deadLetters.ListRedeliverable(command.GroupID, command.Bound, s.now)
		}
		return s.deadLetters.ListRange(command.GroupID, wire.Position{}, command.Bound)
	}
	switch command.Operation {
	case wire.DeadLetterAdd:
		return s.addDeadLetter(command), nil
	case wire.DeadLetterList:
		remaining := s.deadLetters.ListRange(command.GroupID, command.Bound, wire.MaxDeadLetterID)
		for _, letter := range selectDeadLetterBatch(remaining) {
			value = letter.Append(value)
		}
		return wire.StatusAcknowledged, value
	case wire.DeadLetterRedeliver:
		if status := s.redeliverDeadLetters(selectDeadLetterBatch(listBounded()), command); status.IsRefusal() {
			return status, nil
		}
	case wire.DeadLetterDiscard:
		if letters := listBounded(); len(letters) > 0 {
			s.deadLetters.RemoveThrough(command.GroupID, letters[min(len(letters), discardBatchCount)-1].ID)
		}
	case wire.DeadLetterRenew:
		s.deadLetters.ExtendGroup(command.GroupID, s.now+deadLetterLifetime)
	case wire.DeadLetterSettle:
		for r := wire.NewReader(command.Digests); r.HasMore(); {
			s.deadLetters.Settle(command.GroupID, r.ReadUint64())
		}
	case wire.DeadLetterCount, wire.DeadLetterCountRedeliverable:
	default:
		return wire.StatusInvalid, nil
	}
	var progress wire.DeadLetterProgress
	if letters := listBounded(); len(letters) > 0 {
		progress = wire.DeadLetterProgress{Count: len(letters), LastID: letters[len(letters)-1].ID}
	}
	return wire.StatusAcknowledged, progress.Append(nil)
}

// selectDeadLetterBatch returns the first of letters, up to the one that reaches deadLetterBatchBytes.
func selectDeadLetterBatch(letters []*wire.DeadLetter) []*wire.DeadLetter {
	count := 0
	for byteCount := int64(0); count < len(letters) && byteCount < deadLetterBatchBytes; count++ {
		byteCount += deadletter.CountLetterBytes(letters[count])
	}
	return letters[:count]
}

// addDeadLetter remembers its request as a producer for as long as the message is stored, and so can be given up again.
func (s *Shard) addDeadLetter(command *wire.DeadLetterCommand) wire.Status {
	letter := &command.Letter
	expiresAt := s.findGroupExpiry(letter.Group.ID)
	if command.HasCoordinator {
		expiresAt = s.now + deadLetterLifetime
	}
	switch {
	case !deadletter.IsValid(letter):
		return wire.StatusInvalid
	case !s.needsDeadLetter(command):
		return wire.StatusAcknowledged
	case expiresAt == 0:
		// The command may have been in transit while its group was deleted.
		return wire.StatusConflict
	case s.producers.isFull():
		return wire.StatusMemoryLimit
	}
	status := wire.StatusAcknowledged
	if s.deadLetters.Contains(letter) {
		// The stored one may be that of a deleted group with the same ID, whose discard is still to come.
		s.deadLetters.Reopen(letter, expiresAt)
	} else {
		status = s.deadLetters.Add(*letter, expiresAt)
	}
	if status == wire.StatusAcknowledged {
		request := wire.PublishCommand{Producer: command.Request, Content: letter.Content}
		producer := s.addProducer(producerKey{producer: command.Request}, &request)
		rememberedSeconds := uint32((s.topicLifetime + time.Second - 1) / time.Second)
		s.recordRun(producer, run{lastCounter: 1, expiresAt: s.computeRunExpiry(producer, rememberedSeconds)}, 0)
	}
	return status
}

// needsDeadLetter is false for a repetition, and for a message that was purged while its member had it.
func (s *Shard) needsDeadLetter(command *wire.DeadLetterCommand) bool {
	key := producerKey{producer: command.Request}
	keepsStored := s.version < wire.Version7 && s.deadLetters.Contains(&command.Letter)
	if keepsStored || s.producers.find(key, key.hash()) != nil {
		return false
	}
	for _, rule := range s.removals.rules {
		purgeEnd := wire.ShardCursor{Generation: s.config.Generation, Offset: rule.endOffset}
		precedesPurge := rule.reason == wire.GapPurged && command.End.Compare(purgeEnd) <= 0
		if precedesPurge && filter.Match([]byte(rule.filter), []byte(command.Letter.Topic)) {
			return false
		}
	}
	return true
}

// redeliverDeadLetters takes the oldest dead letters of one group. It stops at the first whose topic is full.
func (s *Shard) redeliverDeadLetters(letters []*wire.DeadLetter, command *wire.DeadLetterCommand) (status wire.Status) {
	for _, letter := range letters {
		if status = s.appendRedelivery(letter, command); status != wire.StatusAcknowledged {
			break
		}
		if s.version < wire.Version7 {
			s.deadLetters.RemoveThrough(letter.Group.ID, letter.ID)
			continue
		}
		// A message outlasts its retention by up to 5%.
		retention := s.findRetention([]byte(letter.Topic))
		s.deadLetters.MarkRedelivered(letter, s.now+retention+retention/16)
	}
	return status
}

func (s *Shard) appendRedelivery(letter *wire.DeadLetter, command *wire.DeadLetterCommand) wire.Status {
	var content wire.Content
	_ = content.Decode(letter.Content) // deadletter.IsValid has decoded it.
	content.UnixMicro = command.UnixMicro
	content.StartExpiry(command.ClusterTime)
	publish := wire.PublishCommand{
		Topic: wire.FormatRedeliveryTopic(letter.Group.ID, []byte(letter.Topic)), Content: content.Append(nil),
	}
	if _, record := s.topics.find(publish.Topic); !s.hasQuota(record, &publish) {
		return wire.StatusTopicQuota
	}
	slot, record := s.findOrCreateTopic(publish.Topic, decodePublishPrincipal(&publish))
	if record == nil {
		return wire.StatusMemoryLimit
	}
	var redelivery recentRedelivery
	if record.chain.Sequence > 0 {
		redelivery.previousEndOffset = record.chain.GetHeadOffset() + 1
	}
	redelivery.position = s.appendMessage(slot, record, &publish)
	redelivery.digest = wire.ComputeMessageDigest([]byte(letter.Topic), letter.Position)
	s.redeliveries.add(redelivery)
	return wire.StatusAcknowledged
}

// getDeadLetterDeadline is stream.Never while the shard inherits, since the groups' records may be incomplete.
func (s *Shard) getDeadLetterDeadline() time.Duration {
	if s.isInheriting {
		return stream.Never
	}
	return s.deadLetters.GetDeadline()
}

func (s *Shard) expireDeadLetters() {
	if s.now >= s.getDeadLetterDeadline() {
		s.deadLetters.Expire(s.now, s.findGroupExpiry)
	}
}

func (s *Shard) estimateDeadLetterDemand(encoded []byte) Demand {
	var command wire.DeadLetterCommand
	switch {
	case command.Decode(encoded) != nil:
	case command.Operation == wire.DeadLetterRedeliver && s.version >= wire.Version7:
		return s.estimateRedeliveryDemand(&command)
	case command.Operation != wire.DeadLetterAdd:
	case s.needsDeadLetter(&command) && !s.deadLetters.Contains(&command.Letter):
		return Demand{
			Principal: fairshare.DecodePrincipal([]byte(command.Letter.Principal)),
			ByteCount: deadletter.CountLetterBytes(&command.Letter) + producerChargeBytes,
		}
	}
	return Demand{}
}

// estimateRedeliveryDemand charges the copies of a batch to the principal of its first dead letter.
func (s *Shard) estimateRedeliveryDemand(command *wire.DeadLetterCommand) (demand Demand) {
	letters := selectDeadLetterBatch(s.deadLetters.ListRedeliverable(command.GroupID, command.Bound, s.now))
	for _, letter := range letters {
		demand.Principal = fairshare.DecodePrincipal([]byte(letters[0].Principal))
		demand.ByteCount += int64(len(letter.Content))
	}
	return demand
}

// applyUnprovenDeadLetter omits a redelivery, which needs a position. Its dead letters stay, and can be redelivered
// again.
func (s *Shard) applyUnprovenDeadLetter(encoded []byte) {
	var command wire.DeadLetterCommand
	if command.Decode(encoded) == nil && command.Operation != wire.DeadLetterRedeliver {
		s.runDeadLetterCommand(&command)
	}
}

var deadLetterSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte { return s.deadLetters.AppendHeader(buffer) },
	readHeader:   func(s *Shard, r *wire.Reader) (uint64, error) { return s.deadLetters.ReadHeader(r), nil },
	findEntry:    func(s *Shard, index int) int { return findBelow(index, s.deadLetters.CountLetters()) },
	appendEntry:  func(s *Shard, buffer []byte, index int) []byte { return s.deadLetters.AppendEntry(buffer, index, 0) },
	readEntry:    func(s *Shard, r *wire.Reader) error { return s.deadLetters.ReadEntry(r, 0) },
}
