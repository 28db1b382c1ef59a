package client

import "time"

// minSuspension is the smallest lead of the wall clock that is taken for a suspension.
const minSuspension = time.Second

// clock is monotonic time that also covers the host's suspensions. Go's monotonic clock stops during
// one, which would let a laptop repeat a publish after the cluster has forgotten its first attempt.
// A forward step of the wall clock is taken for a suspension, and only makes timeouts early.
type clock struct {
	base time.Time
	// offset is the time at base.
	offset time.Duration
}

func newClock() clock { return clock{base: time.Now()} }

// getTime reads only the monotonic clock.
func (c *clock) getTime() time.Duration { return c.offset + time.Since(c.base) }

// synchronize returns the time, including any suspension since the previous call.
func (c *clock) synchronize() time.Duration {
	now := time.Now()
	elapsed := now.Sub(c.base)
	if wallElapsed := time.Duration(now.UnixNano() - c.base.UnixNano()); wallElapsed > elapsed+minSuspension {
		elapsed = wallElapsed
	}
	c.base, c.offset = now, c.offset+elapsed
	return c.offset
}
