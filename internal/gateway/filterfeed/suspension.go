package filterfeed

import (
	"slices"
	"time"
)

// A subscription that is behind discards the live messages and scans for them later, so each crosses the link twice.
// Above half of the link's capacity it would never catch up. So a feed whose subscriptions gain slowly closes the
// shards in which all of them are more than one scan behind. It opens a shard again when a cursor nears the last known
// head, which gives the next head. That is the same transition as in a failover, so it can skip no message.

const (
	suspensionMeasureDuration = 100 * time.Millisecond
	// maxSuspensionDuration bounds the age of the heads, and the delay of whatever needs an open feed.
	maxSuspensionDuration = 2 * time.Second
)

// suspensionState cycles through its values. The last two end by a timer.
type suspensionState uint8

const (
	suspensionIdle suspensionState = iota
	suspensionMeasuring
	suspensionActive
)

// isGainingSlowly takes the bytes that a subscription has scanned, and those that its feed has received meanwhile.
func isGainingSlowly(scannedBytes, liveBytes int) bool { return scannedBytes < liveBytes+liveBytes/2 }

// needsLiveMessages is false only for a subscription that would discard those of the shard at index.
func (s *Subscription) needsLiveMessages(index int) bool {
	if s.isClosed {
		return false
	}
	cursor, shard := &s.cursors[index], &s.feed.shards[index]
	isFarBehind := cursor.generation == shard.generation && cursor.offset+maxScanCostBytes < shard.offset
	return !isFarBehind || !s.isConfirmed || s.startup != nil || s.latest != nil
}

// isDiscardedByAll leaves out a feed with many subscriptions, whose scans far exceed it.
func (f *feed) isDiscardedByAll(index int) bool {
	needsLiveMessages := func(s *Subscription) bool { return s.needsLiveMessages(index) }
	return !f.needsSweep() && !slices.ContainsFunc(f.subscriptions, needsLiveMessages)
}

func (f *feed) shouldSuspend(index int) bool {
	return f.suspension == suspensionActive && f.isDiscardedByAll(index)
}

// updateSuspension follows a move of a cursor or of the head.
func (f *feed) updateSuspension(index int) {
	if f.suspension == suspensionActive && f.shards[index].isSuspended != f.isDiscardedByAll(index) {
		f.markChanged()
	}
}

// handleDiscardedMessage measures whether a suspension would help.
func (f *feed) handleDiscardedMessage(index int) {
	if f.suspension != suspensionIdle || !f.isDiscardedByAll(index) {
		return
	}
	f.suspension = suspensionMeasuring
	initialLiveBytes, initialScannedBytes := f.liveBytes, f.scannedBytes
	f.tier.schedule(suspensionMeasureDuration, func() {
		scannedBytes := int(f.scannedBytes-initialScannedBytes) / max(len(f.subscriptions), 1)
		// The lag of a subscription that has stopped reading is measured by the live messages.
		if scannedBytes == 0 || !isGainingSlowly(scannedBytes, int(f.liveBytes-initialLiveBytes)) {
			f.suspension = suspensionIdle
			return
		}
		f.suspension = suspensionActive
		f.markChanged()
		f.tier.schedule(maxSuspensionDuration, func() {
			f.suspension = suspensionIdle
			f.markChanged()
		})
	})
}
