package broker

import (
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// latestSelection applies a wire.LatestScan to the matches of one scan. The zero value selects no topic.
type latestSelection struct {
	filters filter.List
	// coversFilter means that every topic of the scan is selected, so no removal needs to be looked for.
	coversFilter bool
	// current is the state of the shard's current generation, or nil. The scan may be of an archive.
	current *topic.Shard
}

func (b *Broker) makeLatestSelection(request *scanRequest) latestSelection {
	selection := latestSelection{filters: request.latestOnly, coversFilter: request.latestOnly.Matches(request.Filter)}
	if len(selection.filters) == 0 {
		return selection
	}
	if s := b.shards[request.Shard]; s != nil && s.group.HasState() {
		selection.current = &s.state
	}
	return selection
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
	hasLaterGeneration := l.current != nil && l.current != scanned
	return message.Removal != wire.GapNone || hasSuccessor(scanned, message) ||
		(hasLaterGeneration && hasSuccessor(l.current, message))
}

func hasSuccessor(state *topic.Shard, message *topic.Message) bool {
	info, found := state.Lookup(message.Topic)
	return found && info.Head.Sequence > 0 && message.Position.Before(info.Head)
}
