package filterfeed

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// checkpointLifetime far exceeds the retention window, so that a service that returns late is told
	// which shards have a gap.
	checkpointLifetime = 7 * 24 * time.Hour
	// maxCheckpointCount limits the checkpoints of one principal on one shard.
	maxCheckpointCount = 4096
	// checkpointRetryDelay paces the reads of an unavailable shard.
	checkpointRetryDelay = 100 * time.Millisecond
)

// proposeRecord answers backpressure as StatusBusy, since failures are repeated.
func (feeds *Feeds) proposeRecord(sink ingress.Sink, shard wire.ShardID, command wire.Command) {
	tag := ingress.Tag{Counter: uint64(shard)}
	feeds.command = command.Append(feeds.command[:0])
	if !feeds.ingress.Propose(sink, tag, shard, feeds.command) {
		sink.HandleResult(tag, wire.StatusBusy, wire.Position{}, nil)
	}
}

// checkpointLoad reads the stored cursors of a subscription. A shard for which no home has one is asked itself, for its
// oldest message or its cursor of peer protocol 5. After the confirmation, each starts when it has answered.
type checkpointLoad struct {
	subscription *Subscription
	id           checkpointID
	pendingCount int
	// precedesConfirmation is set if the client has no cursor yet. Its confirmation has the storedStarts, so that its
	// first cursor states where it starts.
	precedesConfirmation bool
	storedStarts         wire.Spans
	// absentShards have no stored cursor. They wait for the other shards until isOverdue.
	absentShards []absentShard
	isOverdue    bool
	// oldestGeneration is the lowest among the cursors that were read, or 0.
	oldestGeneration wire.Generation
}

type absentShard struct {
	// start states the cursor before the oldest stored message.
	start wire.Span
	// isTruncated means that messages may precede start.
	isTruncated bool
}

func (l *checkpointLoad) startBeforeConfirmation() {
	// The count delays the confirmation until start replaces it.
	l.precedesConfirmation, l.pendingCount = true, 1
	l.subscription.feed.tier.schedule(0, l.start)
}

func (l *checkpointLoad) isPending() bool { return l.pendingCount > 0 && !l.isOverdue }

// delaysConfirmation accepts a nil receiver.
func (l *checkpointLoad) delaysConfirmation() bool {
	return l != nil && l.precedesConfirmation && l.isPending()
}

// appendStarts sets the cursors that were read before the confirmation, and appends them to spans. If the absent shards
// need a notice, all of them follow it: a save of only some could make the next load report the others as lost.
func (l *checkpointLoad) appendStarts(spans wire.Spans) wire.Spans {
	if len(l.prepareNotice().Spans) == 0 {
		for _, absent := range l.absentShards {
			l.storedStarts = l.storedStarts.Add(absent.start)
		}
		l.absentShards = nil
	}
	for start := range l.storedStarts.All() {
		l.subscription.resumeCursor(start)
		spans = spans.Add(l.subscription.prepareCursorSpan(start))
	}
	l.storedStarts = nil
	return spans
}

func (l *checkpointLoad) handleConfirmation() {
	if l.precedesConfirmation {
		l.startAbsentShards()
	} else {
		l.start()
	}
}

func (l *checkpointLoad) start() {
	s := l.subscription
	if s.isClosed {
		return
	}
	var shards []wire.ShardID
	for index := range s.cursors {
		if s.cursors[index].state == cursorUnset {
			shards = append(shards, s.feed.partition.GetShard(index))
		}
	}
	l.pendingCount = len(shards)
	s.feed.tier.schedule(maxStartDelay, func() {
		l.isOverdue = true
		l.deliverStarts()
	})
	if len(shards) == 0 {
		return
	}
	l.readHomes(func(cursors map[wire.ShardID]wire.Span) {
		for _, shard := range shards {
			if stored, found := cursors[shard]; found {
				l.pendingCount--
				l.useCursor(stored)
			}
		}
		for _, shard := range shards {
			if _, found := cursors[shard]; !found {
				l.readCursor(shard)
			}
		}
		l.deliverStarts()
	})
}

func (l *checkpointLoad) readCursor(shard wire.ShardID) {
	if s := l.subscription; !s.isClosed {
		t := s.feed.tier
		t.proposeRecord(l, shard, &wire.RecordCommand{
			Operation: wire.RecordGetOrStart, Key: l.id.makeKey(wire.CheckpointPrefix), Filter: []byte(s.feed.filter),
		})
	}
}

// HandleResult implements ingress.Sink.
func (l *checkpointLoad) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	s, shard := l.subscription, wire.ShardID(tag.Counter)
	if s.isClosed {
		return
	}
	if status != wire.StatusAcknowledged && status != wire.StatusUnknown {
		s.feed.tier.schedule(checkpointRetryDelay, func() { l.readCursor(shard) })
		return
	}
	l.pendingCount--
	if start, isAbsent := s.feed.tier.routes.DecodeOldestCursor(shard, status, position, value); isAbsent {
		l.absentShards = append(l.absentShards, absentShard{start: start, isTruncated: status == wire.StatusUnknown})
		value = nil
	}
	for stored := range wire.Spans(value).All() {
		l.useCursor(stored)
	}
	l.deliverStarts()
}

func (l *checkpointLoad) useCursor(stored wire.Span) {
	if l.oldestGeneration == 0 || stored.Generation < l.oldestGeneration {
		l.oldestGeneration = stored.Generation
	}
	if l.subscription.isConfirmed {
		l.startShard(stored)
	} else {
		l.storedStarts = l.storedStarts.Add(stored)
	}
}

func (l *checkpointLoad) deliverStarts() {
	if l.subscription.isConfirmed {
		l.startAbsentShards()
	} else {
		l.subscription.confirm()
	}
}

// ResumeProposals implements ingress.Sink.
func (l *checkpointLoad) ResumeProposals() {}

// prepareNotice returns one gap notice for all absent shards that had earlier messages. A shard that is newer than
// another's cursor has lost its own, so it starts in that earlier generation, whose scan reports the loss.
func (l *checkpointLoad) prepareNotice() wire.FilterProgress {
	s, notice := l.subscription, wire.FilterProgress{Kind: wire.ProgressGap, Gap: wire.GapNoCheckpoint}
	for index := range l.absentShards {
		switch absent := &l.absentShards[index]; {
		case !absent.isTruncated:
		case l.oldestGeneration != 0 && absent.start.Generation > l.oldestGeneration:
			*absent = absentShard{start: wire.Span{Shard: absent.start.Shard, Generation: l.oldestGeneration}}
		default:
			notice.Spans = notice.Spans.Add(s.prepareCursorSpan(absent.start))
		}
	}
	return notice
}

// startAbsentShards starts the shards without a stored cursor at their oldest stored messages, after their notice.
func (l *checkpointLoad) startAbsentShards() {
	if l.isPending() {
		return
	}
	// Resume repeats a notice that the sink refuses.
	if notice := l.prepareNotice(); len(notice.Spans) > 0 && !l.subscription.deliverProgress(notice) {
		return
	}
	absentShards := l.absentShards
	l.absentShards = nil
	for _, absent := range absentShards {
		l.startShard(absent.start)
	}
}

func (l *checkpointLoad) startShard(start wire.Span) {
	s := l.subscription
	if s.isClosed {
		return
	}
	index := s.feed.partition.GetShardIndex(start.Shard)
	s.resumeCursor(start)
	// The client saves the cursor again, which keeps that of an idle shard from expiring.
	s.deliverProgress(wire.FilterProgress{Spans: wire.Spans(nil).Add(s.prepareCursorSpan(start))})
	s.catchUp(index)
}
