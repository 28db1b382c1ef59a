package filterfeed

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// A page omits the retained messages that follow the cursor, but a re-created shard does not know the offsets of those that
// it has inherited. So if the cursor is of an earlier generation, a second subscription first reads the archives from there.

// archivePreview is one shard's part of that read.
type archivePreview struct {
	// endGeneration is the generation at which it ends, or 0 if no page has needed it.
	endGeneration wire.Generation
	isPending     bool
	// sequences has the last retained message of each epoch, which identifies a topic within its shard.
	sequences map[uint64]uint64
}

// startPreview reports whether the page with messages needs a preview, after which it must be read again.
func (p *shardStartup) startPreview(messages []wire.RetainedMessage) bool {
	u, s := p.startup, p.startup.subscription
	cursor, route := s.cursors[p.shardIndex].get(), s.feed.tier.routes.GetRoute(p.getShard())
	mayFollowCursor := func(message wire.RetainedMessage) bool {
		generation := wire.GetGeneration(message.Position)
		return cursor.Generation <= generation && generation < route.Generation
	}
	if !route.HasArchives() || p.retained.preview.endGeneration == route.Generation || !slices.ContainsFunc(messages, mayFollowCursor) {
		return false
	}
	if u.previewer == nil {
		var err *RequestError
		if u.previewer, err = s.feed.tier.SubscribeSelected(u, s.principal, s.feed.filter); err != nil {
			// At the node's limit of cursors, a wait might never end.
			return false
		}
	}
	p.retained.preview = archivePreview{endGeneration: route.Generation, isPending: true, sequences: map[uint64]uint64{}}
	u.previewer.OpenShard(p.getShard(), cursor, 0)
	return true
}

// omitArchivedMessages removes the retained messages that the stream will deliver, with their successors.
func (read *retainedRead) omitArchivedMessages() {
	var omittedTopic []byte
	read.page = slices.DeleteFunc(read.page, func(message wire.RetainedMessage) bool {
		// The position of a gap or a range can follow the cursor, unlike the successors before it.
		isMessage := message.GetGapReason() == wire.GapNone && !message.IsSuccessorRange()
		sequence, found := read.preview.sequences[message.Position.Epoch]
		if isMessage && found && sequence >= message.Position.Sequence {
			omittedTopic = message.Topic
		}
		return bytes.Equal(message.Topic, omittedTopic)
	})
	if end := (wire.ShardCursor{Generation: read.preview.endGeneration}); omittedTopic != nil && end.Compare(read.end) > 0 {
		read.end = end
	}
}

// advancePreview returns the preview of the span's shard, or nil if that has ended.
func (u *startup) advancePreview(span wire.Span) *archivePreview {
	preview := &u.shards[u.subscription.feed.partition.GetShardIndex(span.Shard)].retained.preview
	if preview.isPending && span.Generation >= preview.endGeneration {
		preview.isPending = false
		u.previewer.CloseShard(span.Shard)
	}
	if !preview.isPending {
		return nil
	}
	return preview
}

// HandleFilterMessage implements Sink for the previewer.
func (u *startup) HandleFilterMessage(message wire.FilterMessage) bool {
	var content wire.Content
	if preview := u.advancePreview(message.Span); preview != nil && content.Decode(message.Content) == nil && content.Flags&wire.PublishRetain != 0 {
		preview.sequences[message.Position.Epoch] = message.Position.Sequence
	}
	return true
}

// HandleFilterProgress implements Sink for the previewer.
func (u *startup) HandleFilterProgress(progress wire.FilterProgress) bool {
	for span := range progress.Spans.All() {
		u.advancePreview(span)
	}
	return true
}

// HandleFilterFailure implements Sink for the previewer, whose invalid cursor is the subscription's too.
func (u *startup) HandleFilterFailure(err *RequestError) { u.subscription.fail(err) }

func (u *startup) closePreviewer() {
	if u.previewer != nil {
		u.previewer.Close()
	}
}
