package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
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
// Unix time in seconds of the SUBSCRIBE. That has to be the wall clock, since any gateway may resume the session.
const provisionalTimeShift = 32

// provisionalTimeMargin covers the wait for a confirmation and maxClockOffset.
const provisionalTimeMargin = 2*time.Second + maxClockOffset

// convertToCursor returns the cursor at the end of span.
func (s *Server) convertToCursor(span wire.Span) sessionCursor {
	cursor := convertShardCursor(span.GetEnd())
	if _, isProvisional := span.GetProvisionalClock(); isProvisional {
		cursor.Epoch |= uint64(time.UnixMicro(s.clock.UnixMicro).Add(-provisionalTimeMargin).Unix()) << provisionalTimeShift
	}
	return cursor
}

// convertToSpan is the inverse of convertToCursor.
func (s *Server) convertToSpan(shard wire.ShardID, saved sessionCursor) wire.Span {
	cursor := wire.ConvertToShardCursor(wire.Position(saved))
	if unixSeconds := int64(saved.Epoch >> provisionalTimeShift); unixSeconds != 0 {
		if age := time.UnixMicro(s.clock.UnixMicro).Sub(time.Unix(unixSeconds, 0)); age >= provisionalTimeMargin && age <= wire.MaxProvisionalAge {
			return wire.MakeProvisionalSpan(shard, cursor.Generation, wire.ConvertToClockMillis(s.clock.Now-age))
		}
	}
	return wire.MakeEmptySpan(shard, cursor)
}

func (c sessionCursor) isProvisional() bool { return c.Epoch>>provisionalTimeShift != 0 }

func (r *sessionRecord) hasProvisionalCursor() bool {
	return slices.ContainsFunc(r.subscriptions, func(saved *subscription) bool { return slices.ContainsFunc(saved.cursors, sessionCursor.isProvisional) })
}

// shiftProvisionalCursors translates them to a wall clock that is behind the writer's by at least clockLag. An earlier
// start is harmless, so a negative clockLag changes nothing: it may be an outage that the record's age omits.
func (r *sessionRecord) shiftProvisionalCursors(clockLag time.Duration) {
	if clockLag < maxClockOffset {
		return
	}
	for _, saved := range r.subscriptions {
		for index, cursor := range saved.cursors {
			if cursor.isProvisional() {
				// Without its time, the cursor starts at the oldest message.
				saved.cursors[index].Epoch -= min(uint64(clockLag/time.Second)+1, cursor.Epoch>>provisionalTimeShift) << provisionalTimeShift
			}
		}
	}
}
