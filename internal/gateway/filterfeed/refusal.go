package filterfeed

import (
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// sendUpdate has the feed charged to the principal of its oldest subscription.
func (f *feed) sendUpdate(peer link.Session, update *wire.UpdateFilterFeed) {
	// Through memory, the plain bytes cost less than their packing.
	update.IsPacked = peer.GetVersion() >= wire.Version7 && !peer.IsLocal()
	buffer := peer.Buffer(len(update.Filter) + len(update.Added) + len(update.Removed))
	if len(f.subscriptions) > 0 && f.subscriptions[0].principal != "" {
		oldest := f.subscriptions[0]
		isNew := !f.wasRequested && !oldest.hasCursors
		charged := wire.ChargedFilterFeed{Principal: []byte(oldest.principal), IsNew: isNew, Update: *update}
		buffer = charged.Append(buffer)
	} else {
		buffer = update.Append(buffer)
	}
	peer.Commit(buffer, stream.Immediate)
}

// handleRefusal ends the refused principal's subscriptions to a filter, and asks again for the others.
func (feeds *Feeds) handleRefusal(peer link.Session, body []byte) error {
	var refusal wire.FilterRefusal
	if err := refusal.Decode(body); err != nil {
		return err
	}
	f := feeds.feedsByID[refusal.ID]
	if f == nil {
		return nil
	}
	source := feeds.sources.findID(peer)
	for span := range refusal.Spans.All() {
		index, err := f.recordSpan(wire.Span{Shard: span.Shard})
		if err != nil {
			return err
		}
		if shard := &f.shards[index]; shard.source == source {
			shard.source, shard.isOpen = noSource, false
		}
	}
	// The refusal may be older than a later request to the same broker, which must not stay open.
	peer.Send(&wire.UpdateFilterFeed{ID: f.id, Removed: refusal.Spans})
	for _, s := range f.subscriptions {
		if !s.isClosed && s.principal == string(refusal.Principal) {
			s.fail(&RequestError{Status: refusal.Status, Detail: refusal.Detail})
		}
	}
	f.wasRequested = false
	f.markChanged()
	return nil
}
