package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

// pendingGap is a gap whose notice the client has not acknowledged. The saved cursors precede it, so that the next
// connection repeats the notice. It holds back no other cursor, since that would repeat completed QoS 2 deliveries.
type pendingGap struct {
	// id is the cursorBefore.Sequence of the notice.
	id            uint64
	cursorsBefore []indexedCursor
}

type indexedCursor struct {
	index  wire.ShardID
	cursor sessionCursor
}

// pendingGaps lists a subscription's gaps in order.
type pendingGaps []pendingGap

// addPendingGap precedes the move of the cursors of spans, which is nil for a topic. It returns the notice's origin.
func (s *subscription) addPendingGap(spans wire.Spans) origin {
	var added pendingGap
	if count := len(s.pendingGaps); count > 0 {
		added.id = s.pendingGaps[count-1].id + 1
	}
	if spans == nil {
		added.cursorsBefore = []indexedCursor{{0, s.cursors[0]}}
	}
	for span := range spans.All() {
		added.cursorsBefore = append(added.cursorsBefore, indexedCursor{span.Shard, *findCursor(s.cursors, span.Shard)})
	}
	s.pendingGaps = append(s.pendingGaps, added)
	return origin{subscription: s, kind: kindGapNotice, cursorBefore: sessionCursor{Sequence: added.id}}
}

func (s *subscription) removePendingGap(notice *origin) {
	count := len(s.pendingGaps)
	s.pendingGaps = slices.DeleteFunc(s.pendingGaps, func(gap pendingGap) bool { return gap.id == notice.cursorBefore.Sequence })
	if len(s.pendingGaps) != count-1 {
		invariant.Panicf("subscription %q completes gap notice %d, which is not pending", s.filter, notice.cursorBefore.Sequence)
	}
}

// rewindCursors moves cursors back to before the gaps.
func (g pendingGaps) rewindCursors(cursors []sessionCursor) {
	for _, gap := range slices.Backward(g) {
		for _, before := range gap.cursorsBefore {
			*findCursor(cursors, before.index) = before.cursor
		}
	}
}
