package subscription

import (
	"cmp"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// HistoryQuery selects a topic's stored messages. The zero value selects all.
type HistoryQuery struct {
	After wire.Position
	// SinceUnixMicro starts with the first message that has this timestamp or a later one.
	SinceUnixMicro int64
	// Limit is 0, or the number of messages after which the read ends.
	Limit int
}

// ParseSince accepts a time in RFC 3339, or a duration before now.
func ParseSince(text string, now time.Time) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return now.Add(-age), nil
	}
	since, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return since, fmt.Errorf("%.100q is neither a duration such as 5m, nor a time such as 2027-01-08T18:16:44Z", text)
	}
	return since, nil
}

// History turns a subscription into a read with an end. Its owner subscribes at GetStart, passes on the confirmation,
// the gaps and the messages, and unsubscribes once IsComplete is true, which can be at once.
type History struct {
	// cursor is zero until the oldest stored message is known.
	cursor, end wire.Position
	windowStart time.Time
	// sinceUnixMicro is 0 once a message has reached it, so that the result has no hole.
	sinceUnixMicro      int64
	limit, messageCount int
}

// NewHistory returns an error if query.After is not a position of the topic. isAfterExpired means that the topic's
// record has expired since then, with any later messages. The History is then complete.
func NewHistory(query HistoryQuery, bounds wire.HistoryBounds) (h History, isAfterExpired bool, err error) {
	h = History{
		cursor: cmp.Or(query.After, bounds.Start), sinceUnixMicro: query.SinceUnixMicro, limit: query.Limit,
		end:         cmp.Or(bounds.Head, wire.Position{Epoch: wire.MakeEpoch(bounds.RecreatedGeneration, 0)}),
		windowStart: time.UnixMicro(bounds.WindowStartUnixMicro),
	}
	if !bounds.Head.IsZero() && bounds.Head.Before(query.After) {
		if bounds.Head.Sequence == 0 {
			h.cursor = bounds.Head // The read itself has created the record, so nothing is known of the position.
			return h, true, nil
		}
		return h, false, fmt.Errorf("position %s is after the topic's last message, %s", query.After, bounds.Head)
	}
	skipped := wire.Position{Epoch: bounds.Head.Epoch, Sequence: bounds.SkippedSequence}
	if skipped.Sequence > 0 && h.cursor.Before(skipped) {
		h.cursor = skipped
	}
	return h, bounds.Head.IsZero() && !query.After.IsZero() && h.IsComplete(), nil
}

// GetStart returns the Start and After fields of the subscription.
func (h *History) GetStart() (wire.Start, wire.Position) {
	if h.cursor.IsZero() {
		return wire.StartEarliest, h.cursor
	}
	return wire.StartAfter, h.cursor
}

// CountRemainingMessages returns how many more messages the query selects at most, or 0 if it has no limit.
func (h *History) CountRemainingMessages() int { return max(h.limit-h.messageCount, 0) }

// GetCursor returns the position up to which the read has got, or zero.
func (h *History) GetCursor() wire.Position { return h.cursor }

// GetWindowStart returns the time from which a missing message is a gap. It is final once the cursor is not zero.
func (h *History) GetWindowStart() time.Time { return h.windowStart }

// IsComplete reports whether the read has reached the head or its limit.
func (h *History) IsComplete() bool {
	return !h.cursor.Before(h.end) || (h.limit > 0 && h.messageCount == h.limit)
}

// Confirm processes a confirmation that has arrived delay after the request for the bounds. A subscription from the
// oldest stored message reports nothing that was removed meanwhile. So the window then starts later by delay, and the
// result is the reason of a gap if the head's epoch has ended.
func (h *History) Confirm(start wire.Position, delay time.Duration) wire.GapReason {
	if h.cursor.IsZero() {
		h.windowStart = h.windowStart.Add(delay)
	}
	h.cursor = start
	switch {
	case h.end.Sequence == 0 || start.Epoch <= h.end.Epoch:
		return wire.GapNone
	case wire.GetGeneration(start) == wire.GetGeneration(h.end):
		return wire.GapExpired
	}
	return wire.GapLost
}

// MoveCursor processes a gap.
func (h *History) MoveCursor(cursor wire.Position) { h.cursor = cursor }

// AdvanceToMessage processes a message, and reports whether the query selects it.
func (h *History) AdvanceToMessage(position wire.Position, unixMicro int64) (isSelected bool) {
	h.cursor = position
	if h.sinceUnixMicro > 0 && unixMicro < h.sinceUnixMicro {
		return false
	}
	h.sinceUnixMicro = 0
	h.messageCount++
	return true
}
