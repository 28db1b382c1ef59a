package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A filter's cursor is stored as a wire.Position whose epoch is the generation. The upper half of the epoch
// is 0, except in a provisional cursor (wire.MakeProvisionalSpan), where it is the Unix time in seconds of the
// SUBSCRIBE. That has to be the wall clock, since the session may resume on any gateway.
const provisionalTimeShift = 32

// provisionalTimeMargin covers the wait for a confirmation and maxClockOffset.
const provisionalTimeMargin = 2*time.Second + maxClockOffset

// convertToCursor returns the cursor at the end of span.
func (s *Server) convertToCursor(span wire.Span) wire.Position {
	cursor := span.GetEnd().ConvertToPosition()
	if _, isProvisional := span.GetProvisionalClock(); isProvisional {
		cursor.Epoch |= uint64(time.UnixMicro(s.clock.UnixMicro).Add(-provisionalTimeMargin).Unix()) << provisionalTimeShift
	}
	return cursor
}

// convertToSpan is the inverse of convertToCursor.
func (s *Server) convertToSpan(shard wire.ShardID, position wire.Position) wire.Span {
	cursor := wire.ConvertToShardCursor(position)
	if unixSeconds := int64(position.Epoch >> provisionalTimeShift); unixSeconds != 0 {
		if age := time.UnixMicro(s.clock.UnixMicro).Sub(time.Unix(unixSeconds, 0)); age >= provisionalTimeMargin && age <= wire.MaxProvisionalAge {
			return wire.MakeProvisionalSpan(shard, cursor.Generation, wire.ConvertToClockMillis(s.clock.Now-age))
		}
	}
	return wire.MakeEmptySpan(shard, cursor)
}
