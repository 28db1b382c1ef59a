package link

import (
	"sort"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// pauseHistory has this node's recent pauses, so that a round trip can leave them out. Discarding the round trips that
// span a pause would hide a slow host from a node that is paused more often than that host answers.
type pauseHistory struct {
	// pauses has those within wire.MaxLinkAge of the latest. An older echo ends its session.
	pauses fifo.Queue[pauseRecord]
	// pausedTime is stream.Clock.PausedTime after the last of pauses.
	pausedTime time.Duration
}

type pauseRecord struct{ resumedAt, earlierPausedTime time.Duration }

// recordPauses counts the pauses since the previous call as one.
func (h *pauseHistory) recordPauses(clock *stream.Clock) {
	if clock.PausedTime == h.pausedTime {
		return
	}
	h.pauses.Push(pauseRecord{resumedAt: clock.ResumedAt, earlierPausedTime: h.pausedTime})
	h.pausedTime = clock.PausedTime
	for h.pauses.Get(0).resumedAt < clock.ResumedAt-wire.MaxLinkAge {
		h.pauses.Pop()
	}
}

// sumPausesSince returns for how long this node was paused after start, an earlier value of clock.Now.
func (h *pauseHistory) sumPausesSince(clock *stream.Clock, start time.Duration) time.Duration {
	h.recordPauses(clock)
	index := sort.Search(h.pauses.Len(), func(index int) bool { return h.pauses.Get(index).resumedAt > start })
	if index == h.pauses.Len() {
		return 0
	}
	return h.pausedTime - h.pauses.Get(index).earlierPausedTime
}
