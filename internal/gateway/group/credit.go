package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/flow"
)

const (
	// creditPeriod is the handler time for which a worker has deliveries waiting. A handover from a worker that
	// cannot return deliveries waits as long.
	creditPeriod = 100 * time.Millisecond
	// The base credit is what the worker finishes in baseCreditPeriod, from 1 to maxBaseCredit. A stopping gateway
	// waits that long for a worker that cannot return deliveries, so it must be well below the shutdown timeout.
	baseCreditPeriod = 8 * time.Second
	maxBaseCredit    = 8
	// initialCreditWithoutRecall is the base credit of such a worker before its first acknowledgment.
	initialCreditWithoutRecall = 4
	maxMeasuredCredit          = 2048
	maxGrantedCredit           = 64 << 10
	// maxRoundTrip limits the latency that is attributed to the network instead of the handler.
	maxRoundTrip = 500 * time.Millisecond
)

var creditPolicy = flow.Policy{MaxSize: maxMeasuredCredit, QueueDelay: creditPeriod, RoundTripGain: 1, MaxRoundTrip: maxRoundTrip}

// credit limits a member's deliveries in flight. It is the largest of three values: the base credit, the granted
// credit of two batches for each concurrent call, and the acknowledgments of creditPeriod plus one round trip.
type credit struct {
	base, granted          int
	batchSize, concurrency int
	measured               flow.Window
	// isFixed limits the credit to granted, since the worker starts each delivery at once.
	isFixed bool
}

func newCredit(request *JoinRequest) credit {
	c := credit{base: maxBaseCredit, batchSize: 1, concurrency: 1, measured: flow.NewWindow(&creditPolicy)}
	if request.LacksRecall {
		c.base = initialCreditWithoutRecall
	}
	if request.Concurrency > 0 {
		c.granted, c.concurrency, c.isFixed = request.Concurrency, request.Concurrency, true
	}
	return c
}

func (c *credit) grant(batchSize, concurrency int) {
	c.batchSize, c.concurrency = min(batchSize, maxGrantedCredit), concurrency
	c.granted = min(2*c.batchSize*concurrency, maxGrantedCredit)
}

// hasParallelDeliveries reports whether the worker's calls can hold more than one message at a time.
func (c *credit) hasParallelDeliveries() bool { return c.granted > 2 }

func (c *credit) recordAcknowledgment(now time.Duration, acknowledged *delivery) {
	latency := now - acknowledged.sentAt
	timePerDelivery := max(latency/time.Duration(acknowledged.precedingCount+1), 1)
	c.base = int(min(max(baseCreditPeriod/timePerDelivery, 1), maxBaseCredit))
	c.measured.RecordRoundTrip(now, latency)
	c.measured.RecordDelivery(now, 1)
}

// computeLimit returns the most deliveries that may be in flight.
func (c *credit) computeLimit(now time.Duration) int {
	if c.isFixed {
		return c.granted
	}
	return max(int(c.measured.ComputeSize(now)), c.base, c.granted)
}

// computeStrandLimit returns one strand's part of the credit. A strand has one call at a time, so with more it would
// leave the other calls without messages.
func (m *Member) computeStrandLimit() int {
	// A worker without recall would run a strand's later deliveries before a retry.
	if m.request.LacksRecall && !m.areRetriesDisabled {
		return 1
	}
	return max(m.credit.computeLimit(m.tier.getTime())/m.credit.concurrency, 1)
}

// hasCredit reports whether the strand's own deliveries permit another. The second half of maxPendingBytes is
// divided among the worker's calls, so that slow ones leave some for the others.
func (s *strand) hasCredit() bool {
	m := s.member
	hasBytes := m.credit.concurrency == 1 || m.pendingBytes < maxPendingBytes/2 ||
		s.inFlightBytes < maxPendingBytes/2/m.credit.concurrency
	return hasBytes && int(s.inFlightCount-s.creditFreeCount) < m.computeStrandLimit()
}

// DisableRetries records that the worker reports no failure without leaving, so a strand can have several
// deliveries in flight.
func (m *Member) DisableRetries() { m.areRetriesDisabled = true }
