package filterfeed

import (
	"bytes"
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxFirstPageDelay is how long the confirmation waits for first pages.
	maxFirstPageDelay = 500 * time.Millisecond
	// retainedEndPollInterval paces the wait for the live messages that pages have omitted.
	retainedEndPollInterval = 5 * time.Millisecond
)

// streamEnd is clamped to the end of any shard's stream.
var streamEnd = wire.ShardCursor{Generation: math.MaxUint32, Offset: math.MaxUint64}

// retainedRead pages through the retained messages that precede a shard's cursor. One that follows the
// cursor is omitted and arrives as a live message, so none is repeated or out of order.
//
// A first page that is read before the confirmation chooses the cursor, and so omits nothing.
type retainedRead struct {
	// isFirstPage is set while the read is to choose the cursor, and start once it has.
	isFirstPage bool
	start       wire.ShardCursor
	// end is the cursor from which the omitted messages have been delivered.
	end wire.ShardCursor
	// needsStreamEnd is set in a resumed read, whose earlier pages may have omitted any message so far.
	needsStreamEnd bool
	afterTopic     []byte
	// page has the messages that the sink has yet to take, out of pageBytes.
	page      []wire.RetainedMessage
	pageBytes int
	// pageEnd is the afterTopic of the next page.
	pageEnd    []byte
	isLastPage bool
}

// startRetained holds every shard. It reads the first pages at once if they may choose the cursors.
func (s *Subscription) startRetained(progress wire.RetainedProgress) {
	s.startup = newStartup(s, true)
	for index := range s.cursors {
		s.startup.holdShard(index)
	}
	for shard, lastTopic := range progress.All() {
		if s.start != wire.StartNext && int(shard) < s.feed.tier.shardCount && s.feed.partition.Contains(shard) {
			s.startup.shards[s.feed.partition.GetShardIndex(shard)].retained = retainedRead{afterTopic: bytes.Clone(lastTopic), needsStreamEnd: true}
		}
	}
	s.feed.tier.schedule(maxFirstPageDelay, s.startup.scheduleAdvance)
}

// isReadingFirstPages reports whether the confirmation should wait. It accepts a nil receiver.
func (u *startup) isReadingFirstPages() bool {
	return u != nil && u.subscription.start == wire.StartNext && u.slotCount+u.waiting.Len() > 0 && u.canBuffer(startupWindowBytes) &&
		u.subscription.feed.tier.clock.Now-u.subscription.openedAt < maxFirstPageDelay
}

// getChosenStart returns the cursor that a first page has chosen, or zero. It accepts a nil receiver.
func (u *startup) getChosenStart(index int) wire.ShardCursor {
	if u == nil {
		return wire.ShardCursor{}
	}
	return u.shards[index].retained.start
}

// canReadPage reports whether the cursor is known or the page can choose it.
func (p *shardStartup) canReadPage() bool {
	s := p.startup.subscription
	return s.isConfirmed || s.start == wire.StartNext
}

func (p *shardStartup) preparePageCommand() wire.ListRetainedCommand {
	s := p.startup.subscription
	command := wire.ListRetainedCommand{Filter: []byte(s.feed.filter), AfterTopic: p.retained.afterTopic}
	p.retained.isFirstPage = !s.isConfirmed
	switch {
	case p.retained.isFirstPage:
		command.Before = streamEnd
	case p.retained.needsStreamEnd:
		command.Before, command.AfterTopic = streamEnd, []byte(wire.AfterAllTopics)
	default:
		command.Before = s.cursors[p.shardIndex].get()
	}
	return command
}

// acceptPage returns false if the shard needs another read first.
func (p *shardStartup) acceptPage(cursor wire.ShardCursor, value []byte) bool {
	u, read := p.startup, &p.retained
	if read.needsStreamEnd {
		read.end, read.needsStreamEnd = cursor, false
		// With this head, a scan reaches end without waiting for a watermark. The shard is in the partition.
		_, _ = u.subscription.feed.recordSpan(wire.MakeEmptySpan(p.getShard(), cursor))
		return false
	}
	u.pageBytes = max(u.pageBytes+(len(value)-u.pageBytes)/8, minPageBytes)
	var list wire.RetainedList
	if read.isFirstPage && u.subscription.isConfirmed || len(value) > 0 && !u.canBuffer(2*startupWindowBytes) || list.Decode(bytes.Clone(value)) != nil {
		return false
	}
	if read.isFirstPage {
		read.start = cursor
	} else if cursor.Compare(read.end) > 0 {
		read.end = cursor
	}
	read.page, read.pageBytes = list.Messages, len(value)
	read.pageEnd, read.isLastPage = list.ContinueAfter, len(list.ContinueAfter) == 0
	u.chargePage(len(value))
	return true
}

// deliverPage returns false if a part of the page still waits for the sink.
func (p *shardStartup) deliverPage() bool {
	s, read := p.startup.subscription, &p.retained
	statistics, span := &s.feed.tier.statistics, wire.MakeEmptySpan(p.getShard(), s.cursors[p.shardIndex].get())
	for ; len(read.page) > 0; read.page = read.page[1:] {
		message := &read.page[0]
		isAccepted := s.sink.HandleFilterMessage(wire.FilterMessage{Span: span, Position: message.Position, Topic: message.Topic, Content: message.Content})
		if s.isClosed {
			return false
		}
		if !isAccepted {
			s.isBlocked = true
			if !p.startup.isNodeFull() {
				return false
			}
			read.pageEnd, read.isLastPage = read.afterTopic, false
			break
		}
		read.afterTopic = message.Topic
		statistics.DeliveryCount++
	}
	// The copy frees the page.
	read.afterTopic, read.pageEnd, read.page = bytes.Clone(read.pageEnd), nil, nil
	p.startup.chargePage(-read.pageBytes)
	return true
}

// deliverRetainedEnd follows the last page, and reports whether the sink took the end marker.
func (u *startup) deliverRetainedEnd() bool {
	s := u.subscription
	for index := range u.shards {
		if s.canDeliver() && s.cursors[index].get().Compare(u.shards[index].retained.end) < 0 {
			u.isScheduled = true
			s.feed.tier.schedule(retainedEndPollInterval, u.advance)
			return false
		}
	}
	return s.deliverProgress(wire.FilterProgress{Kind: wire.ProgressRetainedEnd})
}
