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
	lastTokens, isRunning := make(map[wire.GroupCall]wire.Position), make(map[wire.GroupCall]bool)
	for entry := range unstored.entries.All {
		lastTokens[entry.call] = entry.token
	}
	for _, batch := range g.running {
		if batch.state != callRunning {
			continue
		}
		for index, key := range batch.keys {
			call := wire.GroupCall{Shard: batch.Messages[index].Shard, Key: key}
			lastTokens[call], isRunning[call] = batch.Messages[index].Token, true
		}
	}
	hasEarlier := make(map[wire.GroupCall]bool)
	checkPredecessor := func(call wire.GroupCall) bool {
		hasPredecessor := hasEarlier[call] || unstored.hasOverflowed
		hasEarlier[call] = true
		return hasPredecessor
	}
	for entry := range unstored.entries.All {
		// A delivery under a later token shows that the report is stored, and may have repeated an earlier message.
		if entry.token != lastTokens[entry.call] {
			continue
		}
		kept := entry.success
		kept.hasPredecessor = checkPredecessor(entry.call) || kept.hasPredecessor
		g.late.unstored = append(g.late.unstored, kept)
		// The end of a call would release a topic that has another one running.
		if !isRunning[entry.call] {
			g.late.endedCalls = append(g.late.endedCalls, entry.call)
		}
	}
	for _, batch := range g.running {
		if batch.join != g.join {
			continue
		}
		batch.isFirstUnstored = make([]bool, len(batch.keys))
		for index, key := range batch.keys {
			batch.isFirstUnstored[index] = !checkPredecessor(wire.GroupCall{Shard: batch.Messages[index].Shard, Key: key})
		}
	}
}

// dropOvertakenSuccesses takes wire.GroupEvent.MembershipStart. If a success has not kept other members from its topic
// until now, one of them may have repeated an earlier message. The later ones must then be repeated too, or the topic
// would end with an older message. So only the topic's first unstored success counts.
func (a *lateAcknowledgments) dropOvertakenSuccesses(membershipStart wire.Position) {
	isOvertaken := func(handled success) bool {
		return handled.hasPredecessor && (a.hasAnnounced || handled.hasTimedOut || handled.token.Before(membershipStart))
	}
	a.unstored, a.interrupted = slices.DeleteFunc(a.unstored, isOvertaken), slices.DeleteFunc(a.interrupted, isOvertaken)
}
