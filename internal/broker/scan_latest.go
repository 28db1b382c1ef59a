package broker

import (
	"math"
	"slices"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// latestSelection applies a wire.LatestScan to the matches of one scan. The zero value selects no topic.
type latestSelection struct {
	filters filter.List
	// unreported selects the topics whose removed messages need no notice. It is filters, or nil.
	unreported filter.List
	// coversFilter means that every topic of the scan is unreported, so no removal needs to be looked for.
	coversFilter bool
	// acknowledgedOffset is the offset in the scanned generation before which no removed message needs a gap notice.
	acknowledgedOffset uint64
	// later has the states of the generations after the scanned one, which may be an archive.
	later []*topic.Shard
}

func (b *Broker) makeLatestSelection(request *scanRequest, scanned wire.Generation) latestSelection {
	selection := latestSelection{filters: request.latestOnly, unreported: request.listUnreported()}
	if len(selection.filters) == 0 {
		return selection
	}
	selection.coversFilter = selection.unreported.Matches(request.Filter)
	if end := request.acknowledgedEnd; end.Generation == scanned {
		selection.acknowledgedOffset = end.Offset
	} else if end.Generation > scanned {
		selection.acknowledgedOffset = math.MaxUint64
	}
	for _, archived := range b.listLaterArchives(request.Shard, scanned) {
		// Any other archive may lack its newest messages.
		if archived.state.IsStopped() {
			selection.later = append(selection.later, &archived.state)
		}
	}
	if s := b.shards[request.Shard]; s != nil && s.group.HasState() && s.generation > scanned {
		selection.later = append(selection.later, &s.state)
	}
	return selection
}

// explainGap is topic.Shard.ExplainScanGap for the request's cursor, on the state of a later generation.
func (r *scanRequest) explainGap(state *topic.Shard, generation wire.Generation) wire.GapReason {
	selector := makeSelector(r)
	selector.Excluded, selector.HasReadArchives = r.listUnreported(), r.hasAllArchives
	switch reason := state.ExplainScanGap(selector, r.Cursor); {
	case reason != wire.GapExpired || r.acknowledgedEnd.Compare(r.Cursor) <= 0:
		return reason
	case r.acknowledgedEnd.Generation >= generation:
		return wire.GapRestart
	}
	return state.ExplainScanGap(selector, r.acknowledgedEnd)
}

// excludeFrom returns the selector of the topics whose removed messages need a gap notice.
func (l *latestSelection) excludeFrom(selector topic.Selector) topic.Selector {
	selector.Excluded = l.unreported
	return selector
}

// omitsMessage reports whether a message of scanned is of a selected topic, and is removed or has a successor.
func (l *latestSelection) omitsMessage(scanned *topic.Shard, message *topic.Message) bool {
	if !l.filters.Matches(message.Topic) {
		return false
	}
	return (message.Removal != wire.GapNone && l.unreported != nil) || hasSuccessor(scanned, message) ||
		slices.ContainsFunc(l.later, func(state *topic.Shard) bool { return hasSuccessor(state, message) })
}

func hasSuccessor(state *topic.Shard, message *topic.Message) bool {
	info, found := state.Lookup(message.Topic)
	return found && info.Head.Sequence > 0 && message.Position.Before(info.Head)
}

// listUnreported returns the filters of the topics whose removed messages need no notice.
func (r *scanRequest) listUnreported() filter.List {
	if r.reportsRemovals {
		return nil
	}
	return r.latestOnly
}

// scanWithExpiredState is scanShard with the expired state of the latest-only topics before the other messages. If the
// shard cannot list that state, their removed messages are a gap, as for any other topic.
func (b *Broker) scanWithExpiredState(request *scanRequest) wire.ScanResult {
	result, cursor := b.scanShard(request), request.Cursor
	// A reader without a cursor has no state, and one with a notice of a loss may have later state than the shard.
	needsState := request.acceptsExpiredState && len(request.latestOnly) > 0 && cursor.Generation != 0 &&
		result.Gap != wire.GapLost
	end := result.Range.GetEnd()
	if !needsState || result.Status != wire.FetchServed || end.Compare(cursor) <= 0 {
		return result
	}
	state, current := b.findState(request.Shard, end.Generation), b.shards[request.Shard]
	// A notice of the loss follows an archive that was not stopped.
	endsInLoss := !state.IsStopped() && (current == nil || current.generation != end.Generation)
	if endsInLoss || !state.HasRemovedMessagesAfter(cursor) {
		return result
	}
	if current == nil || !current.group.HasState() || current.state.IsInheriting() || current.lacksAnyPurge() {
		return wire.ScanResult{Status: wire.FetchUnavailable}
	}
	scanned := topic.ScannedRange{State: state, Filter: request.Filter, Start: cursor, EndOffset: end.Offset}
	messages, isComplete := current.state.ListExpiredState(&scanned, request.latestOnly)
	switch {
	case !isComplete:
		request.reportsRemovals, request.acknowledgedEnd = true, wire.ShardCursor{}
		return b.scanShard(request)
	case len(messages) > 0 && !current.hasReached(request.minEnd):
		return wire.ScanResult{Status: wire.FetchUnavailable}
	}
	var frames []byte
	span := wire.MakeEmptySpan(request.Shard, cursor)
	for _, message := range messages {
		frame := wire.FilterMessage{Span: span, Position: message.Position, Topic: message.Topic, Content: message.Content}
		frames = frame.Append(frames)
	}
	if len(frames) > 0 {
		result.Messages = append(frames, result.Messages...)
	}
	return result
}

func (s *shard) hasReached(cursor wire.ShardCursor) bool {
	return cursor.Compare(wire.ShardCursor{Generation: s.generation, Offset: s.state.GetEndOffset()}) <= 0
}
