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
	// coversFilter means that every topic of the scan is selected, so no removal needs to be looked for.
	coversFilter bool
	// acknowledgedOffset is the offset in the scanned generation before which no removed message needs a gap notice.
	acknowledgedOffset uint64
	// later has the states of the generations after the scanned one, which may be an archive.
	later []*topic.Shard
}

func (b *Broker) makeLatestSelection(request *scanRequest, scanned wire.Generation) latestSelection {
	selection := latestSelection{filters: request.latestOnly, coversFilter: request.latestOnly.Matches(request.Filter)}
	if len(selection.filters) == 0 {
		return selection
	}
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
	selector.Excluded, selector.HasReadArchives = r.latestOnly, r.hasAllArchives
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
	selector.Excluded = l.filters
	return selector
}

// omitsMessage reports whether a message of scanned is of a selected topic, and is removed or has a successor.
func (l *latestSelection) omitsMessage(scanned *topic.Shard, message *topic.Message) bool {
	if !l.filters.Matches(message.Topic) {
		return false
	}
	return message.Removal != wire.GapNone || hasSuccessor(scanned, message) ||
		slices.ContainsFunc(l.later, func(state *topic.Shard) bool { return hasSuccessor(state, message) })
}

func hasSuccessor(state *topic.Shard, message *topic.Message) bool {
	info, found := state.Lookup(message.Topic)
	return found && info.Head.Sequence > 0 && message.Position.Before(info.Head)
}
