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
// A first page that is read before the confirmation chooses the cursor, and so omits nothing. With
// startup.readsCurrentValues, no page omits anything and no live message follows, since those would compete with the
// pages of other shards.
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
	// fetchedBytes is the part of pageBytes for the last result of a successorFetch.
	fetchedBytes int
	// fetch is nil until the shard needs one, and then keeps what its round has learned about stalls.
	fetch *successorFetch
	// pageEnd is the afterTopic of the next page.
	pageEnd    []byte
	isLastPage bool
	// reportedGap is the reason of the last notice of missing successors, which covers the shard.
	reportedGap wire.GapReason
	preview     archivePreview
	// mayLackMessages is that of the page. hasReportedStale is set by deliverStaleNotice.
	mayLackMessages, hasReportedStale bool
	// omissions is nil unless the sink has called FindOmittedMessages.
	omissions *omissionSearch
}

// startRetained holds every shard whose pages have not ended. It reads the first pages at once if they may choose the cursors.
func (s *Subscription) startRetained(progress wire.RetainedProgress) {
	s.startup = newStartup(s, true)
	s.startup.readsSuccessors = progress.RequestsSuccessors()
	keys := make([][]byte, len(s.cursors))
	for shard, key := range progress.All() {
		isOwnShard := int(shard) < s.feed.tier.shardCount && s.feed.partition.Contains(shard)
		if string(key) == wire.CurrentValuesRequestKey {
			s.startup.readsCurrentValues = true
		} else if s.start != wire.StartNext && isOwnShard && string(key) != wire.SuccessorRequestKey {
			keys[s.feed.partition.GetShardIndex(shard)] = append([]byte{}, key...)
		}
	}
	for index, key := range keys {
		if end, hasEnded := wire.ParseShardEndKey(key); hasEnded {
			s.startup.shards[index].retained.end = end
			s.cursors[index].isHeld = s.startup.readsCurrentValues
		} else {
			s.startup.holdShard(index).retained = retainedRead{afterTopic: key, needsStreamEnd: key != nil}
		}
	}
	for range s.startup.waiting.Len() {
		s.startup.queueRead(s.startup.waiting.Pop())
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

// canReadPage reports whether the cursor is known or the page can choose it, and no preview is pending.
func (p *shardStartup) canReadPage() bool {
	s := p.startup.subscription
	return (s.isConfirmed || s.start == wire.StartNext) && !p.retained.preview.isPending
}

func (p *shardStartup) preparePageCommand() wire.ListRetainedCommand {
	s := p.startup.subscription
	command := wire.ListRetainedCommand{Filter: []byte(s.feed.filter), AfterTopic: p.retained.afterTopic, IncludesSuccessors: p.startup.readsSuccessors}
	command.IsInHashOrder = p.startup.readsInHashOrder
	p.retained.isFirstPage = !s.isConfirmed
	switch {
	case p.retained.isFirstPage:
		command.Before = streamEnd
	case p.retained.needsStreamEnd:
		command.Before, command.AfterTopic = streamEnd, []byte(wire.AfterAllTopics)
	case p.startup.readsCurrentValues:
		command.Before = streamEnd
	case p.retained.omissions.isReading():
		command.Before, command.AfterTopic = p.retained.omissions.before, p.retained.omissions.afterTopic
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
	var list wire.RetainedList
	if list.Decode(bytes.Clone(value)) != nil {
		return false
	}
	p.recordLackingMessages(&list)
	u.recordPageBytes(len(value) + int(list.SkippedCount)*skippedTopicBytes)
	if (read.isFirstPage && u.subscription.isConfirmed) || (len(list.Messages) > 0 && !u.canBuffer(2*startupWindowBytes)) {
		return false
	}
	switch {
	case read.isFirstPage:
		read.start = cursor
	case !read.omissions.acceptPage(&list), !u.readsCurrentValues && p.startPreview(list.Messages):
		return false
	case cursor.Compare(read.end) > 0:
		read.end = cursor
	}
	read.page, read.pageBytes, read.mayLackMessages = list.Messages, len(value), list.MayLackMessages
	read.omitArchivedMessages()
	read.pageEnd, read.isLastPage = list.ContinueAfter, len(list.ContinueAfter) == 0
	u.chargePage(len(value))
	return true
}

// deliverPage returns false if a part of the page still waits for the sink. It stops at a range of successors.
func (p *shardStartup) deliverPage() bool {
	s, read := p.startup.subscription, &p.retained
	span := wire.MakeEmptySpan(p.getShard(), s.cursors[p.shardIndex].get())
	if !p.reportLackingMessages(span) {
		s.isBlocked = !s.isClosed
		return false
	}
	for ; len(read.page) > 0; read.page = read.page[1:] {
		if read.awaitsSuccessors() {
			return true
		}
		message := &read.page[0]
		isAccepted := p.deliverPageElement(message, span)
		if s.isClosed {
			return false
		}
		if !isAccepted {
			s.isBlocked = true
			if !p.startup.isNodeFull() {
				return false
			}
			p.discardPage()
			return true
		}
		read.omissions.removePosition(message.Position)
		read.afterTopic = wire.MakeRetainedKey(message.Topic, p.startup.readsInHashOrder)
		if p.startup.readsSuccessors {
			read.afterTopic = wire.MakeMessageKey(message.Topic, message.Position)
		}
	}
	p.releasePage(read.pageEnd)
	return true
}

// getPageEnd returns the cursor before which the page has each topic's messages.
func (p *shardStartup) getPageEnd() wire.ShardCursor {
	cursor := p.startup.subscription.cursors[p.shardIndex].get()
	if p.startup.readsCurrentValues && cursor.Compare(p.retained.end) < 0 {
		return p.retained.end
	}
	return cursor
}

// releasePage makes the next page start after afterTopic.
func (p *shardStartup) releasePage(afterTopic []byte) {
	read := &p.retained
	// The copy frees the page.
	read.afterTopic, read.pageEnd, read.page = bytes.Clone(afterTopic), nil, nil
	p.startup.chargePage(-read.pageBytes)
	read.pageBytes, read.fetchedBytes = 0, 0
}

// discardPage leaves the rest of the page to the next one.
func (p *shardStartup) discardPage() {
	p.retained.isLastPage = false
	p.releasePage(p.retained.afterTopic)
}

// deliverPageElement reports whether the sink took a message, or the notice of missing successors.
func (p *shardStartup) deliverPageElement(message *wire.RetainedMessage, span wire.Span) (isAccepted bool) {
	s, read := p.startup.subscription, &p.retained
	statistics := &s.feed.tier.statistics
	switch reason := message.GetGapReason(); {
	case reason == wire.GapRestart:
		return true
	case reason == wire.GapNone && !p.reportPossiblyStale(message, span):
		return false
	case reason == wire.GapNone:
		isAccepted = s.sink.HandleFilterMessage(wire.FilterMessage{Span: span, Position: message.Position, Topic: message.Topic, Content: message.Content})
		if isAccepted {
			statistics.DeliveryCount++
			s.recordListedMessage(p.shardIndex, message)
		}
	case read.reportedGap == reason || read.reportedGap > wire.GapExpired:
		// A notice of expired successors does not cover a loss, which can include a retained message.
		return true
	default:
		notice := wire.FilterProgress{Kind: wire.ProgressGap, Gap: reason, Spans: wire.Spans(nil).Add(span)}
		if reason == wire.GapExpired {
			notice.Kind = wire.ProgressExpiredSuccessors
		}
		if isAccepted = s.sink.HandleFilterProgress(notice); isAccepted {
			read.reportedGap = reason
			statistics.GapCount++
		}
	}
	return isAccepted
}

// ReadInHashOrder lists each shard's retained messages by wire.RetainedHash, and takes the names of the request's
// progress for such hashes. The call must directly follow Subscribe.
func (s *Subscription) ReadInHashOrder() {
	if s.startup != nil {
		s.startup.readsInHashOrder = true
	}
}

// SendShardEnds requests each wire.ProgressRetainedShardEnd without the successors. It must precede the confirmation.
func (s *Subscription) SendShardEnds() {
	if s.startup != nil {
		s.startup.sendsShardEnds = true
	}
}

// deliverShardEnd lets a resume wait for the same end. A new end for each resume might never be reached by a client
// that pauses often. It reports whether the sink took the frame, or needs none.
func (p *shardStartup) deliverShardEnd() bool {
	if !p.startup.readsSuccessors && !p.startup.sendsShardEnds {
		return true
	}
	s := p.startup.subscription
	progress := wire.FilterProgress{Kind: wire.ProgressRetainedShardEnd, Spans: wire.Spans(nil).Add(wire.MakeEmptySpan(p.getShard(), p.retained.end))}
	isAccepted := s.sink.HandleFilterProgress(progress)
	if !isAccepted {
		s.block()
	}
	return isAccepted && !s.isClosed
}

// deliverRetainedEnd follows the last page, and reports whether the sink took the end marker.
func (u *startup) deliverRetainedEnd() bool {
	s := u.subscription
	for index := 0; index < len(u.shards) && !u.readsCurrentValues; index++ {
		if s.canDeliver() && s.cursors[index].get().Compare(u.shards[index].retained.end) < 0 {
			u.isScheduled = true
			s.feed.tier.schedule(retainedEndPollInterval, u.advance)
			return false
		}
	}
	return s.deliverProgress(wire.FilterProgress{Kind: wire.ProgressRetainedEnd})
}
