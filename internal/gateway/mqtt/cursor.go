package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A session keeps each cursor as a wire.Position. For a filter, Epoch is the shard's generation and Sequence its
// offset.

// The upper half of a filter's Epoch is 0, except in a provisional cursor (wire.MakeProvisionalSpan), where it is the
// Unix time in seconds of the SUBSCRIBE. It is by getCursorTime of the connection that has saved the cursor.
const provisionalTimeShift = 32

// provisionalTimeMargin covers the wait for a confirmation and maxClockOffset.
const provisionalTimeMargin = 2*time.Second + maxClockOffset

// convertToCursor returns the cursor at the end of span.
func (s *session) convertToCursor(span wire.Span) wire.Position {
	cursor := span.GetEnd().ConvertToPosition()
	if _, isProvisional := span.GetProvisionalClock(); isProvisional {
		cursor.Epoch |= uint64(s.getCursorTime().Add(-provisionalTimeMargin).Unix()) << provisionalTimeShift
	}
	return cursor
}

// convertToSpan is the inverse of convertToCursor.
func (s *session) convertToSpan(shard wire.ShardID, saved wire.Position) wire.Span {
	cursor := wire.ConvertToShardCursor(saved)
	if unixSeconds := int64(saved.Epoch >> provisionalTimeShift); unixSeconds != 0 {
		age := s.getCursorTime().Sub(time.Unix(unixSeconds, 0))
		if age >= provisionalTimeMargin && age <= wire.MaxProvisionalAge {
			return wire.MakeProvisionalSpan(shard, cursor.Generation, wire.ConvertToClockMillis(s.client.server.clock.Now-age))
		}
	}
	return wire.MakeEmptySpan(shard, cursor)
}

// hasProvisionalCursor is false for a topic, whose epoch always has an upper half.
func (s *subscription) hasProvisionalCursor() bool {
	return readsAllShards(s.filter) && slices.ContainsFunc(s.cursors, func(cursor wire.Position) bool {
		return cursor.Epoch>>provisionalTimeShift != 0
	})
}

func (r *sessionRecord) hasProvisionalCursor() bool {
	return slices.ContainsFunc(r.subscriptions, (*subscription).hasProvisionalCursor)
}

// findCursor returns the element of a subscription's cursors for a shard that it reads. It has one cursor, or one for
// each shard.
func findCursor(cursors []wire.Position, shard wire.ShardID) *wire.Position {
	if len(cursors) == 1 {
		return &cursors[0]
	}
	return &cursors[shard]
}

// listCursors yields the cursors with their shards. A topic's counts as that of shard 0.
func (s *subscription) listCursors(yield func(wire.ShardID, wire.Position) bool) {
	for index, cursor := range s.cursors {
		if !yield(s.firstShard+wire.ShardID(index), cursor) {
			return
		}
	}
}

// findFirstShard returns subscription.firstShard for the text of a SUBSCRIBE, and whether a shard key confines it.
func (s *Server) findFirstShard(text string) (shard wire.ShardID, isConfined bool) {
	if !filter.HasWildcard(text) {
		return 0, false
	}
	return s.gateway.Cluster.FindFilterShard([]byte(text))
}
