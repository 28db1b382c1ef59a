package clientcore

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway can fail before it has stored an acknowledgment. The message would then be repeated, or give a gap notice
// if it has expired. So a member with a coordinator keeps each success until its gateway has confirmed the storage, and
// reports the others again after its next join.

// unstoredSuccesses belongs to one join. It keeps the newest wire.MaxGroupCallCount.
type unstoredSuccesses struct {
	entries fifo.Queue[sentSuccess]
	// sentFrameCount counts the frames that wire.GroupResultsStored confirms.
	sentFrameCount uint64
	// hasOverflowed means that a success before entries may be unstored.
	hasOverflowed bool
}

// sentSuccess is stored once frameCount frames are.
type sentSuccess struct {
	success
	frameCount uint64
}

func (u *unstoredSuccesses) add(handled success, frameCount uint64) {
	if u.entries.Len() == wire.MaxGroupCallCount {
		u.entries.Pop()
		u.hasOverflowed = true
	}
	u.entries.Push(sentSuccess{handled, frameCount})
}

func (u *unstoredSuccesses) handleConfirmation(body []byte) error {
	var frame wire.GroupResultsStored
	if err := frame.Decode(body); err != nil {
		return err
	}
	for u.entries.Len() > 0 && u.entries.GetPointer(0).frameCount <= frame.FrameCount {
		u.entries.Pop()
		u.hasOverflowed = false
	}
	return nil
}

// keepUnstoredSuccesses follows the end of a join. Their topics count as calls until the report, so that no member gets
// their messages before it.
func (g *groupState) keepUnstoredSuccesses() {
	unstored := &g.join.unstored
	if unstored.entries.Len() == 0 {
		return
	}
	lastTokens, isRunning := make(map[wire.GroupCall]wire.Position), make(map[wire.GroupCall]bool)
	for entry := range unstored.entries.All {
		lastTokens[entry.call] = entry.token
	}
	for _, batch := range g.running {
		for index, key := range batch.keys {
			call := wire.GroupCall{Shard: batch.Messages[index].Shard, Key: key}
			lastTokens[call], isRunning[call] = batch.Messages[index].Token, true
		}
	}
	g.late.isTruncated = unstored.hasOverflowed
	for entry := range unstored.entries.All {
		// A delivery under a later token shows that the report is stored, and may have repeated an earlier message.
		if entry.token != lastTokens[entry.call] {
			continue
		}
		g.late.unstored = append(g.late.unstored, entry.success)
		// The end of a call would release a topic that has another one running.
		if !isRunning[entry.call] {
			g.late.endedCalls = append(g.late.endedCalls, entry.call)
		}
	}
}

// dropOvertakenSuccesses takes wire.GroupEvent.OldestTenure. If the group has removed the member since a success,
// another member may have repeated an earlier message of its topic. The later ones must then be repeated too, or the
// topic would end with an older message. So only the topic's first unstored success counts.
func (a *lateAcknowledgments) dropOvertakenSuccesses(oldestTenure wire.Position) {
	hasEarlier := make(map[wire.GroupCall]bool)
	a.unstored = slices.DeleteFunc(a.unstored, func(handled success) bool {
		isFirst := !hasEarlier[handled.call] && !a.isTruncated
		hasEarlier[handled.call] = true
		wasRemoved := oldestTenure.IsZero() || handled.token.Before(oldestTenure)
		return wasRemoved && !isFirst
	})
}
