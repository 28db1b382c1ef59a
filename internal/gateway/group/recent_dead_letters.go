package group

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
)

// A dead letter is on the shard of its message, and the cursor that passes it is on the group's home. After a power cut
// each continues from its own file, so the home can have the cursor while the shard has only the message. The progress
// therefore lists each dead letter until the generation that has stored it has also saved it. If the owner finds
// another generation instead, it reads the message and repeats the addition, which has no effect where it has survived.

const (
	// deadLetterSaveDelay exceeds the age of a shard's newest file.
	deadLetterSaveDelay     = 20 * time.Second
	deadLetterCheckInterval = 5 * time.Second
	// These keep the reports of one shard and of one member within the coordinator's limits. At either, the next dead
	// letter waits, and tries again after deadLetterRoomDelay. One whose message would expire meanwhile is not listed.
	maxShardRecentCount  = 2048
	maxMemberRecentCount = 32 << 10
	deadLetterRoomDelay  = time.Second
)

// givenUpMessage has the fields of a dead letter that its message lacks.
type givenUpMessage struct {
	// request is a wire.DeadLetterCommand.Request.
	request          uint64
	reason           string
	attemptCount     uint16
	givenUpUnixMicro int64
}

type recentDeadLetter struct {
	givenUpMessage
	key wire.TopicKey
	// The message is its topic's only one between start and end.
	start, end wire.ShardCursor
	// generation is at most the one that has stored the dead letter. If that still runs at savedAt, it has saved it.
	generation wire.Generation
	savedAt    time.Duration
}

// recentDeadLetters are those of one ownedShard, which checks them while it has any.
type recentDeadLetters struct {
	recentLetters     []*recentDeadLetter
	isCheckingLetters bool
}

func (o *ownedShard) reportRecentDeadLetters(report *wire.ShardReport) {
	var fields []byte
	for _, letter := range o.recentLetters {
		fields = wire.AppendUint16(wire.AppendUint64(fields[:0], letter.request), letter.attemptCount)
		fields = wire.AppendUint32(wire.AppendUint64(fields, uint64(letter.givenUpUnixMicro)), uint32(letter.generation))
		fields = wire.AppendBytes16(fields, letter.reason)
		report.Topics = report.Topics.Add(&wire.BlockedTopic{
			Key: letter.key &^ 1, Cursor: letter.start, LastEnd: letter.end, Failure: fields,
		})
	}
}

func (o *ownedShard) restoreRecentDeadLetter(topic *wire.BlockedTopic) {
	clock, r := o.attachment.member.tier.config.Clock, wire.NewReader(topic.Failure)
	letter := &recentDeadLetter{key: topic.Key | 1, start: topic.Cursor, end: topic.LastEnd}
	letter.request, letter.attemptCount, letter.givenUpUnixMicro = r.ReadUint64(), r.ReadUint16(), int64(r.ReadUint64())
	letter.generation, letter.reason = wire.Generation(r.ReadUint32()), r.ReadString()
	// A delay that started again with each owner would never end for a shard that is often lent.
	age := time.Duration(clock.UnixMicro-letter.givenUpUnixMicro) * time.Microsecond
	letter.savedAt = clock.Now + deadLetterSaveDelay - max(age, 0)
	o.addRecentDeadLetter(letter, 0)
}

func (o *ownedShard) hasRoomForDeadLetter() bool {
	return len(o.recentLetters) < maxShardRecentCount && o.attachment.recentLetterCount < maxMemberRecentCount
}

// canAwaitRoom reports whether the first queued message outlasts the listed dead letters, and a further reread.
func (s *strand) canAwaitRoom() bool {
	remaining := s.retention - s.measureStoredAge(s.readHeadTimestamp())
	return !s.failure.hasReachedGiveUpAge || remaining > deadLetterSaveDelay+maxGiveUpMargin
}

// recordDeadLetter precedes the pass of the first queued message of s.
func (o *ownedShard) recordDeadLetter(s *strand, givenUp givenUpMessage, generation wire.Generation) {
	t, head := s.member.tier, s.queue.getHead()
	if t.config.Routes.GetFinalizedVersion() < wire.Version7 {
		return // A gateway of the previous release would take the element for a topic.
	}
	if !o.hasRoomForDeadLetter() && !s.canAwaitRoom() {
		return
	}
	o.addRecentDeadLetter(&recentDeadLetter{
		givenUpMessage: givenUp, key: s.key, generation: generation, savedAt: t.getTime() + deadLetterSaveDelay,
		start: wire.ShardCursor{Generation: head.end.Generation, Offset: head.startOffset}, end: head.end,
	}, deadLetterCheckInterval)
}

func (o *ownedShard) addRecentDeadLetter(letter *recentDeadLetter, checkDelay time.Duration) {
	o.recentLetters = append(o.recentLetters, letter)
	o.attachment.recentLetterCount++
	if !o.isCheckingLetters {
		o.isCheckingLetters = true
		o.attachment.member.tier.schedule(checkDelay, o.checkRecentDeadLetters)
	}
}

func (o *ownedShard) removeRecentDeadLetters(isRemoved func(*recentDeadLetter) bool) {
	previousCount := len(o.recentLetters)
	if o.recentLetters = slices.DeleteFunc(o.recentLetters, isRemoved); len(o.recentLetters) < previousCount {
		o.attachment.recentLetterCount -= previousCount - len(o.recentLetters)
		o.markChanged()
	}
}

// checkRecentDeadLetters asks the shard for its generation, since a route can be from before a power cut.
func (o *ownedShard) checkRecentDeadLetters() {
	m := o.attachment.member
	if o.isCheckingLetters = len(o.recentLetters) > 0 && m.state < memberClosed; !o.isCheckingLetters {
		return
	}
	sentAt := m.tier.getTime()
	m.tier.propose(o.id, wire.FindPastEndCommand{}.Append(nil), &m.isRemoved, func(answer result) {
		generation := wire.ConvertToShardCursor(answer.position).Generation
		o.removeRecentDeadLetters(func(letter *recentDeadLetter) bool {
			return letter.generation == generation && letter.savedAt <= sentAt
		})
		repair := &deadLetterRepair{shard: o, generation: generation}
		repair.startNextLetter()
	})
}

// deadLetterRepair repeats the additions of the recent dead letters from before generation, one at a time.
type deadLetterRepair struct {
	shard      *ownedShard
	generation wire.Generation
	letter     *recentDeadLetter
}

func (r *deadLetterRepair) startNextLetter() {
	o, m := r.shard, r.shard.attachment.member
	index := slices.IndexFunc(o.recentLetters, func(next *recentDeadLetter) bool { return next.generation < r.generation })
	if index < 0 || m.state >= memberClosed {
		m.tier.schedule(deadLetterCheckInterval, o.checkRecentDeadLetters)
		return
	}
	r.letter = o.recentLetters[index]
	r.readMessage(r.letter.start)
}

func (r *deadLetterRepair) readMessage(cursor wire.ShardCursor) {
	if m := r.shard.attachment.member; m.state < memberClosed {
		topic := wire.ScannedTopic{Key: r.letter.key, End: r.letter.end}
		m.subscription.ReadTopic(filterfeed.TopicRequest{Shard: r.shard.id, Cursor: cursor, ScannedTopic: topic}, r)
	}
}

// HandleTopicDelay implements filterfeed.TopicSink.
func (r *deadLetterRepair) HandleTopicDelay() {}

// HandleTopicPage implements filterfeed.TopicSink.
func (r *deadLetterRepair) HandleTopicPage(page *filterfeed.TopicPage) {
	o, m := r.shard, r.shard.attachment.member
	for message := range page.ListMessages {
		if message.Span.GetEnd() == r.letter.end {
			r.repeatAddition(m.buildDeadLetter(message, r.letter.givenUpMessage))
			return
		}
	}
	if end := page.Range.GetEnd(); end.Compare(r.letter.end) < 0 {
		m.tier.schedule(0, func() { r.readMessage(end) })
		return
	}
	// The message is gone too. If the loss has taken it, the feed gives the notice.
	o.removeRecentDeadLetters(func(letter *recentDeadLetter) bool { return letter == r.letter })
	m.tier.schedule(0, r.startNextLetter)
}

func (r *deadLetterRepair) repeatAddition(addition wire.DeadLetterCommand) {
	o, m := r.shard, r.shard.attachment.member
	m.proposeWhileListed(o.id, addition.Append(nil), func(answer result) {
		if answer.status != wire.StatusAcknowledged {
			m.tier.schedule(deadLetterCheckInterval, o.checkRecentDeadLetters)
			return
		}
		r.letter.generation, r.letter.givenUpUnixMicro = r.generation, m.tier.config.Clock.UnixMicro
		r.letter.savedAt = m.tier.getTime() + deadLetterSaveDelay
		o.markChanged()
		r.startNextLetter()
	})
}
