package eventloop

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// Each delivery of a fan-out at QoS 1 brings an acknowledgment, whose read takes half as long as the write. Nothing
// waits for those reads, so they follow the fan-out. They then delay neither its later subscribers nor the publishers.
const (
	maxReadPostponement = 100 * time.Millisecond
	// Only a read that follows minReadInterval without one is postponed, so a client that waits for the effect of each
	// acknowledgment keeps its rate.
	minReadInterval = 2 * maxReadPostponement
	// postponedReadSlice limits these reads in one iteration.
	postponedReadSlice = 100 * time.Microsecond
)

type postponedRead struct {
	conn     *conn
	deadline time.Duration
}

// SetInputPostponable implements stream.InputPostponer.
func (c *conn) SetInputPostponable(isPostponable bool) {
	if c.isInputPostponable = isPostponable; !isPostponable {
		c.scheduleRead()
	}
}

// postponeRead takes each event that announces input. A second one, or the client's close, is never postponed.
func (c *conn) postponeRead() (isPostponed bool) {
	if !c.isInputPostponable {
		return false
	}
	now := c.loop.clock.Now
	nowMillis := uint32(now.Milliseconds())
	isSparse := time.Duration(nowMillis-c.inputMillis)*time.Millisecond >= minReadInterval
	c.inputMillis = nowMillis
	if !isSparse || c.hungUp || c.inReadQueue || !c.loop.scheduler.HasWork(stream.FanOut) {
		return false
	}
	c.loop.reader.postponed.Push(postponedRead{conn: c, deadline: now + maxReadPostponement})
	return true
}

// readPostponed makes the reads that are due. A connection that has been read meanwhile is skipped.
func (l *Loop) readPostponed() {
	queue := &l.reader.postponed
	if queue.Len() == 0 {
		return
	}
	isFanningOut := l.scheduler.HasWork(stream.FanOut)
	sliceEnd := l.readTime() + postponedReadSlice
	for queue.Len() > 0 && (!isFanningOut || l.clock.Now >= queue.Get(0).deadline) {
		if c := queue.Pop().conn; c.readable && !c.inReadQueue {
			c.ReadOnce()
		}
		if l.readTime() >= sliceEnd {
			return
		}
	}
}
