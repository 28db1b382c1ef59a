package stream

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
)

// minPause is the shortest delay of a node that counts as a pause. Shorter ones are ordinary jitter.
const minPause = 50 * time.Millisecond

// minFailoverPause is the shortest pause in which a client may have moved to another node.
const minFailoverPause = 600 * time.Millisecond

// MinLongPause is the shortest pause after which the unread input may be too old to act on.
const MinLongPause = 20 * time.Second

// Clock is the time as the driver last read it. Tiers share one Clock and only read it.
type Clock struct {
	// Now is monotonic and starts near zero with the process.
	Now time.Duration
	// UnixMicro is the wall clock. It can step, so it only labels messages and orders nothing.
	UnixMicro int64
	// Cluster is the state of GetClusterTime. The links merge their peers' readings into it.
	Cluster clustertime.Clock
	// PausedTime is the part of Now for which the node should have run and did not: it was stopped, or had no CPU.
	PausedTime time.Duration
	// FailoverPausedTime is the part of PausedTime in pauses of at least minFailoverPause.
	FailoverPausedTime time.Duration
	// PreemptedTime is the sum of the times of a few milliseconds or more for which the machine ran something else.
	PreemptedTime time.Duration
	// BusyTime is the part of Now in which the driver was not waiting for work. It includes the preemptions meanwhile.
	BusyTime time.Duration
	// ResumedAt is the value of Now at the end of the latest pause.
	ResumedAt time.Duration
	// FailoverPauseEndedAt is the ResumedAt of the latest pause of at least minFailoverPause, or 0.
	FailoverPauseEndedAt time.Duration
	// LongPauseEndedAt is the ResumedAt of the latest pause of at least MinLongPause, or 0.
	LongPauseEndedAt time.Duration
	// These measure the wait of ready sockets for the driver, in running time.
	ClientReads, SparseWrites, DeliveryWrites WaitMeter
	// HandshakeBacklogAt is the latest time at which a client had waited over a second for its handshake, or 0.
	HandshakeBacklogAt time.Duration
}

// GetRunningTime returns Now without the node's own pauses. A paused node reads nothing and refreshes
// nothing, so a timeout that judges another party, or expires its data, uses this time.
func (c *Clock) GetRunningTime() time.Duration { return c.Now - c.PausedTime }

// GetClusterTime returns the only time that may be compared with a time from another machine.
func (c *Clock) GetClusterTime() clustertime.Time { return c.Cluster.GetTime(c.Now) }

// Advance is how a driver sets the clock. deadline is the time until which the driver meant to sleep, or 0.
func (c *Clock) Advance(now, deadline time.Duration, unixMicro int64) {
	if delay := now - max(c.Now, deadline); delay > minPause {
		c.PausedTime += delay
		c.ResumedAt = now
		if delay >= minFailoverPause {
			c.FailoverPauseEndedAt = now
			c.FailoverPausedTime += delay
		}
		if delay >= MinLongPause {
			c.LongPauseEndedAt = now
		}
	}
	c.Now, c.UnixMicro = now, unixMicro
	c.Cluster.Advance(now, unixMicro)
}

// GetMedianUnixMicro is UnixMicro, or the median of the linked machines' wall clocks if this one differs from that.
func (c *Clock) GetMedianUnixMicro() int64 { return c.Cluster.GetMedianUnixMicro(c.Now, c.UnixMicro) }
