// Package clustertime is the clock that all nodes of a cluster share, so that one can measure the time since an event
// on another. Wall clocks cannot do that, because they differ and step, and log time omits outages.
//
// Cluster time is the monotonic time since the first node started. Each node advances its copy by its own monotonic
// clock, and raises it to every reading that a peer sends. A new node starts at 0, so it follows the others and moves
// nobody. The time lasts while any node runs; after that, a new epoch begins.
//
// Invariants: a node's Elapsed never falls, and never exceeds that of the fastest clock in the cluster. Once it has
// merged a peer's reading, it is behind that peer by at most the reading's delay. The package is sans-I/O.
package clustertime

import "time"

// tieMargin is the difference up to which two epochs count as equally old. It exceeds the delay of a reading, so nodes
// that start together agree on one of their epochs.
const tieMargin = time.Second

// Time is a reading of the cluster's clock. The zero Time is no reading.
type Time struct {
	// Epoch is the first node's Unix time at its start, in microseconds. Times of different epochs are not comparable.
	Epoch   int64
	Elapsed time.Duration
	// Correction is the Offset of the epoch's Correction at this reading. No stored Time has one.
	Correction time.Duration
}

// IsZero reports whether t is no reading.
func (t Time) IsZero() bool { return t.Epoch == 0 }

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time {
	return Time{t.Epoch, t.Elapsed + duration, t.Correction}
}

// Sub returns the difference of the UnixMicro of t and other.
func (t Time) Sub(other Time) time.Duration {
	return time.Duration(t.UnixMicro()-other.UnixMicro()) * time.Microsecond
}

// UnixMicro returns t as one number. Within an epoch, the difference of two is exact. Between epochs, it is only as
// good as the wall clocks of their first nodes.
func (t Time) UnixMicro() int64 { return t.Epoch + t.Elapsed.Microseconds() }

// GetAgreedUnixMicro returns the wall clock of most machines. Unlike UnixMicro, it can jump within an epoch.
func (t Time) GetAgreedUnixMicro() int64 { return t.UnixMicro() + t.Correction.Microseconds() }

// Clock is one node's copy of the cluster's clock. The parameter now is always that node's monotonic time.
type Clock struct {
	epoch int64
	// offset is Elapsed minus the monotonic time.
	offset time.Duration
	// highestReading enters offset only in Advance. The node may have been paused between its last reading of the
	// monotonic clock and the arrival of a peer's reading, and would then move the whole cluster ahead by that pause.
	highestReading time.Duration
	ballot         ballot
	median         medianClock
}

// Advance follows each reading of the machine's clocks.
func (c *Clock) Advance(now time.Duration, unixMicro int64) {
	if c.epoch == 0 {
		c.epoch = unixMicro - now.Microseconds()
	}
	c.offset = max(c.offset, c.highestReading-now)
}

// GetTime returns the current reading.
func (c *Clock) GetTime(now time.Duration) Time {
	return Time{Epoch: c.epoch, Elapsed: max(now+c.offset, c.highestReading), Correction: c.ballot.correction.Offset}
}

// Merge takes a peer's reading. The older epoch prevails, and of two equally old ones the lower.
func (c *Clock) Merge(now time.Duration, reading Time) {
	if reading.IsZero() {
		return
	}
	previous := c.GetTime(now)
	lead := reading.Elapsed - previous.Elapsed
	if lead > tieMargin || (lead >= -tieMargin && reading.Epoch < c.epoch) {
		c.epoch = reading.Epoch
	}
	c.highestReading = max(c.highestReading, reading.Elapsed)
	if c.epoch != previous.Epoch {
		c.ballot.shiftVotes(previous.Sub(c.GetTime(now)))
	}
}
