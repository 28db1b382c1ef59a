package clustertime

import (
	"slices"
	"time"
)

// The age of a message in a later epoch starts at its timestamp, so one machine's wall clock must not decide that. The
// correction is no substitute: it is final, and so misses every later step and drift of the wall clocks.

// medianLifetime ends the use of a median on a node that has lost its peers.
const medianLifetime = 5 * time.Second

// medianClock is the latest median of the machines' wall clocks.
type medianClock struct {
	// epoch is 0 if there is no median.
	epoch int64
	// offset is the median minus the cluster time. measuredAt is the node's monotonic time.
	offset, measuredAt time.Duration
}

// SetWallClocks takes each linked machine's wall clock minus the cluster time, and sorts offsets. faultCount is f.
// With at most 2f machines, it keeps the previous median as far as their clocks include it, or else takes the fastest
// clock, by which no message expires early.
func (c *Clock) SetWallClocks(now time.Duration, offsets []time.Duration, faultCount int) {
	if len(offsets) < 2 {
		return
	}
	slices.Sort(offsets)
	offset := offsets[len(offsets)-1]
	if len(offsets) > 2*faultCount {
		offset = offsets[len(offsets)/2]
	} else if c.median.epoch == c.epoch {
		offset = min(max(c.median.offset, offsets[0]), offset)
	}
	c.median = medianClock{epoch: c.epoch, offset: offset, measuredAt: now}
}

// GetMedianUnixMicro returns unixMicro, the node's wall clock, unless that is over 1 s from the machines' median.
func (c *Clock) GetMedianUnixMicro(now time.Duration, unixMicro int64) int64 {
	if c.median.epoch == 0 || c.median.epoch != c.epoch || now-c.median.measuredAt > medianLifetime {
		return unixMicro
	}
	median := c.GetTime(now).Add(c.median.offset).UnixMicro()
	if max(median-unixMicro, unixMicro-median) <= voteResolution.Microseconds() {
		return unixMicro
	}
	return median
}
