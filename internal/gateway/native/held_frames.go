package native

import (
	"github.com/hivelane/hivelane/internal/wire"
)

// A filter that refuses a message discards its scan results, and a slow link's send window takes only a small part of
// them. So the frames of an ordinary filter wait in its sink, where answers and other subscriptions can pass them.
//
// Invariant: a sink with held frames is in filterSet.blocked, and sends no other frame before them.
const (
	// maxHeldBytes limits the held frames of a connection. On overflow, its filters fall back to scans.
	maxHeldBytes = 512 << 10
	// heldShareBytes is what each filter can hold although the others have reached that limit.
	heldShareBytes = 16 << 10
)

// selectRoute decides whether a frame of about byteCount bytes is sent, held or refused.
func (k *filterSink) selectRoute(byteCount int) (isAccepted, isHeld bool) {
	c := k.connection
	if len(k.heldFrames) == 0 && k.checkCapacity() {
		return true, false
	}
	// Groups and latest-only subscriptions write other frames in between.
	isOrdinary := k.group == nil && k.latest == nil
	hasShare := c.filters.heldBytes+byteCount <= maxHeldBytes || len(k.heldFrames)+byteCount <= heldShareBytes
	isHeld = isOrdinary && hasShare && c.CanBuffer(byteCount)
	return isHeld, isHeld
}

func (k *filterSink) routeProgress(progress *wire.FilterProgress, isHeld bool) {
	if progress.ID = k.id; isHeld {
		k.setHeldFrames(progress.Append(k.heldFrames))
	} else {
		k.sendProgress(progress)
	}
}

// setHeldFrames charges the change to the connection.
func (k *filterSink) setHeldFrames(frames []byte) {
	k.connection.filters.heldBytes += len(frames) - len(k.heldFrames)
	if k.heldFrames = frames; len(frames) == 0 {
		k.heldFrames = nil
	}
	k.connection.UpdateUsage()
}

// sendHeldFrames reports whether none is left. Otherwise the sink is in filterSet.blocked again.
func (k *filterSink) sendHeldFrames() (isComplete bool) {
	c, frames := k.connection, k.heldFrames
	for len(frames) > 0 && k.checkCapacity() {
		_, _, frameBytes, _ := wire.SplitFrame(frames, wire.MaxClientBodyBytes)
		c.FinishDelivery(c.BeginDelivery(0, frameBytes), frames[:frameBytes])
		frames = frames[frameBytes:]
	}
	k.setHeldFrames(frames)
	return len(frames) == 0
}
