package egress

import (
	"fmt"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxTurnBytes is the most that one subscription receives before the next one's turn. Each message
	// counts messageOverheadBytes more, which take as long to copy as a delivery takes.
	maxTurnBytes         = 64 << 10
	messageOverheadBytes = 512
)

// progress says why advanceCursor stopped.
type progress uint8

const (
	// progressCaughtUp means that the next event comes from the feed.
	progressCaughtUp progress = iota
	// progressInterrupted means that the sink is full or the turn is over.
	progressInterrupted
	progressNeedsFetch
)

// advanceCursor confirms a subscription if it can, and delivers from the cache for one turn.
func (e *Egress) advanceCursor(s *Subscription) progress {
	t := e.getTopic(s)
	if s.cursor.IsZero() && s.start == wire.StartEarliest && e.routes.MayHaveArchives(t.shard, wire.GetGeneration(t.head)) {
		// The first page moves the cursor to the oldest stored message, and confirms the subscription there.
		s.cursor = wire.Position{Epoch: wire.MakeEpoch(wire.FirstGeneration, 0)}
	}
	if t.isOpen {
		if e.getSubscriber(s).Skip == SkipArchives {
			e.skipArchives(s)
		}
		if !s.isConfirmed {
			e.resolveStart(s)
		}
		if s.isConfirmed {
			s.isAtReplicaHead = false
			if s.cursor == t.head {
				return progressCaughtUp
			}
		}
	}
	if e.getSubscriber(s).Skip == SkipToNewest {
		e.skipToNewest(s)
	}
	for turnBytes := 0; turnBytes < maxTurnBytes; {
		content, found := e.findMessage(s)
		if !found {
			if e.needsFetch(s) {
				return progressNeedsFetch
			}
			return progressCaughtUp
		}
		e.confirmSubscription(s)
		if !e.deliverMessage(s, content) {
			if lag := e.lags.load(s.lag); lag != nil {
				lag.oldestUnixMicro = wire.ReadTimestamp(content)
			}
			break
		}
		turnBytes += messageOverheadBytes + len(content)
	}
	return progressInterrupted
}

// resolveStart sets the cursor from an open feed. A start at a retained message is confirmed only
// once that message has been found, so that its expiry is no gap.
func (e *Egress) resolveStart(s *Subscription) {
	newest := e.GetNewestPosition(s)
	if s.cursor.IsZero() {
		s.cursor = newest
		switch {
		case s.start == wire.StartEarliest:
			s.cursor.Sequence = 0
		case s.start != wire.StartLatest:
		case newest.Sequence > 0:
			s.cursor.Sequence--
		case e.routes.MayHaveArchives(e.getTopic(s).shard, wire.GetGeneration(newest)):
			s.cursor = wire.BeforeLatestArchived
		}
	}
	if s.cursor == newest || s.start == wire.StartAfter && s.cursor.Before(newest) {
		e.confirmSubscription(s)
	}
}

func (e *Egress) skipToNewest(s *Subscription) {
	newest := e.GetNewestPosition(s)
	if s.isConfirmed && s.cursor.Epoch == newest.Epoch && s.cursor.Sequence < newest.Sequence {
		s.cursor.Sequence = newest.Sequence - 1
	}
}

func (e *Egress) skipArchives(s *Subscription) {
	if newest := e.GetNewestPosition(s); !s.cursor.IsZero() && wire.GetGeneration(s.cursor) < wire.GetGeneration(newest) {
		s.cursor = wire.Position{Epoch: newest.Epoch}
	}
}

func (e *Egress) confirmSubscription(s *Subscription) {
	if !s.isConfirmed {
		s.isConfirmed = true
		e.getSubscriber(s).Sink.ConfirmSubscription(s)
	}
}

func (e *Egress) needsFetch(s *Subscription) bool {
	t := e.getTopic(s)
	switch {
	case s.cursor.IsZero():
		return t.isLeaderless && s.start == wire.StartEarliest
	case s.cursor.Before(t.head):
		return true
	case t.isOpen:
		// Either the source lags or the client has invented its cursor.
		return !s.isConfirmed && t.getNewestPosition().Before(s.cursor)
	}
	return t.isLeaderless && !s.isAtReplicaHead
}

// applyPage handles what a fetch says besides its messages. It returns false if that ends the subscription.
func (e *Egress) applyPage(s *Subscription, p *page) bool {
	switch {
	case s.cursor != p.after:
		return true
	case p.isBeyondHead:
		detail := fmt.Sprintf("position %s is after the last message of topic %q", s.cursor, e.GetTopicName(s))
		e.getSubscriber(s).Sink.FailSubscription(s, wire.StatusInvalid, detail)
		e.removeSubscription(s)
		return false
	case !s.isConfirmed && s.start != wire.StartAfter && !p.hasSkippedSurvivor:
		s.cursor = p.start
	case !s.isConfirmed && s.cursor == wire.BeforeLatestArchived:
		// That marker is no position of the topic, so the client must not get it.
		s.cursor.Sequence = 0
	}
	e.confirmSubscription(s)
	s.isAtReplicaHead = p.isEmpty()
	if p.start.Before(s.cursor) {
		invariant.Panicf("topic %q: a page that starts at %s would move the cursor back from %s",
			e.GetTopicName(s), p.start, s.cursor)
	}
	if s.cursor != p.start {
		s.cursor = p.start
		if p.gapReason != wire.GapRestart {
			e.statistics.GapCount++
		}
		e.getSubscriber(s).Sink.ReportGap(s, p.gapReason)
	}
	return true
}
