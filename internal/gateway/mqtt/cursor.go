package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// sessionCursor is the one form in which a session keeps a topic's wire.Position and a filter's wire.ShardCursor.
// For a filter, Epoch is the generation and Sequence the offset.
type sessionCursor struct{ Epoch, Sequence uint64 }

func (c sessionCursor) precedes(other sessionCursor) bool {
	return wire.Position(c).Before(wire.Position(other))
}

func convertShardCursor(cursor wire.ShardCursor) sessionCursor {
	return sessionCursor(cursor.ConvertToPosition())
}

// The upper half of a filter's Epoch is 0, except in a provisional cursor (wire.MakeProvisionalSpan), where it is the
// Unix time in seconds of the SUBSCRIBE. It is by getCursorTime of the connection that has saved the cursor.
const provisionalTimeShift = 32

// provisionalTimeMargin covers the wait for a confirmation and maxClockOffset.
const provisionalTimeMargin = 2*time.Second + maxClockOffset

// convertToCursor returns the cursor at the end of span.
func (c *connection) convertToCursor(span wire.Span) sessionCursor {
	cursor := convertShardCursor(span.GetEnd())
	if _, isProvisional := span.GetProvisionalClock(); isProvisional {
		cursor.Epoch |= uint64(c.getCursorTime().Add(-provisionalTimeMargin).Unix()) << provisionalTimeShift
	}
	return cursor
}

// convertToSpan is the inverse of convertToCursor.
func (c *connection) convertToSpan(shard wire.ShardID, saved sessionCursor) wire.Span {
	cursor := wire.ConvertToShardCursor(wire.Position(saved))
	if unixSeconds := int64(saved.Epoch >> provisionalTimeShift); unixSeconds != 0 {
		if age := c.getCursorTime().Sub(time.Unix(unixSeconds, 0)); age >= provisionalTimeMargin && age <= wire.MaxProvisionalAge {
			return wire.MakeProvisionalSpan(shard, cursor.Generation, wire.ConvertToClockMillis(c.server.clock.Now-age))
		}
	}
	return wire.MakeEmptySpan(shard, cursor)
}

// hasProvisionalCursor is false for a topic, whose epoch always has an upper half.
func (s *subscription) hasProvisionalCursor() bool {
	return readsAllShards(s.filter) && slices.ContainsFunc(s.cursors, func(cursor sessionCursor) bool { return cursor.Epoch>>provisionalTimeShift != 0 })
}

func (r *sessionRecord) hasProvisionalCursor() bool {
	return slices.ContainsFunc(r.subscriptions, (*subscription).hasProvisionalCursor)
}

// findCursor returns the element of a subscription's cursors for a shard that it reads. It has one cursor, or one for
// each shard.
func findCursor(cursors []sessionCursor, shard wire.ShardID) *sessionCursor {
	if len(cursors) == 1 {
		return &cursors[0]
	}
	return &cursors[shard]
}

// listCursors yields the cursors with their shards. A topic's counts as that of shard 0.
func (s *subscription) listCursors(yield func(wire.ShardID, sessionCursor) bool) {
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
