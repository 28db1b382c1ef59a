package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// creditPeriod is the handler time for which a worker has deliveries waiting. A handover from a worker that
	// cannot return deliveries waits as long.
	creditPeriod      = 100 * time.Millisecond
	minMeasuredCredit = 8
	maxMeasuredCredit = 2048
	maxGrantedCredit  = 64 << 10
	// sampleDuration is the resolution at which acknowledgments are counted.
	sampleDuration = creditPeriod / 10
	// maxRoundTrip limits the latency that is attributed to the network instead of the handler.
	maxRoundTrip = 500 * time.Millisecond
)

// credit limits a member's deliveries in flight. It is the larger of two values: the granted credit is two batches
// for each concurrent call, and the measured credit is the acknowledgments of creditPeriod plus one round trip.
type credit struct {
	granted, concurrency int
	// samples has the recent acknowledgments, and sampledCount is their sum.
	samples      fifo.Queue[acknowledgmentSample]
	sampledCount int
	// minLatency is the shortest time from a delivery to its acknowledgment.
	minLatency time.Duration
}

type acknowledgmentSample struct {
	startedAt time.Duration
	count     int
}

func newCredit() credit { return credit{concurrency: 1, minLatency: stream.Never} }

func (c *credit) grant(batchSize, concurrency int) {
	c.granted = min(2*min(batchSize, maxGrantedCredit)*concurrency, maxGrantedCredit)
	c.concurrency = concurrency
}

func (c *credit) recordAcknowledgment(now, latency time.Duration) {
	c.minLatency = min(c.minLatency, latency)
	if c.samples.Len() == 0 || now-c.samples.Get(c.samples.Len()-1).startedAt >= sampleDuration {
		c.samples.Push(acknowledgmentSample{startedAt: now})
	}
	c.samples.GetPointer(c.samples.Len()-1).count++
	c.sampledCount++
}

// computeLimit returns the most deliveries that may be in flight.
func (c *credit) computeLimit(now time.Duration) int {
	for c.samples.Len() > 0 && now-c.samples.Get(0).startedAt > creditPeriod+min(c.minLatency, maxRoundTrip) {
		c.sampledCount -= c.samples.Pop().count
	}
	return max(min(c.sampledCount, maxMeasuredCredit), minMeasuredCredit, c.granted)
}

// computeShardLimit returns one shard's part of the limit. A shard has one call at a time, so with more it would
// leave the other calls without messages.
func (c *credit) computeShardLimit(now time.Duration) int {
	return max(c.computeLimit(now)/c.concurrency, 1)
}
