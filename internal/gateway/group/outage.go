package group

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A member has an outage if outageCallCount calls for different topics have failed since its last success, which is
	// at least minOutageDuration ago. For a member with fewer shards it is their number, but at least 2.
	outageCallCount   = 8
	minOutageDuration = 500 * time.Millisecond
	// relapsePeriod is the time after a recovery in which an outage is taken for the return of the previous one.
	relapsePeriod = 10 * time.Second
)

// failureSeries describes a member's failures since its last success.
type failureSeries struct {
	// failingCalls has the first topics of up to outageCallCount failed calls. newFailingCalls omits the messages that
	// have used up their attempts.
	failingCalls, newFailingCalls []wire.GroupCall
	// lastSuccessSentAt is the latest delivery.sentAt of a success.
	lastSuccessAt, lastSuccessSentAt time.Duration
	// relapseEndsAt follows the success of a message that had used up its attempts.
	relapseEndsAt time.Duration
}

func (m *Member) endFailureSeries(acknowledged *delivery) {
	m.failingCalls, m.newFailingCalls = m.failingCalls[:0], m.newFailingCalls[:0]
	m.lastSuccessAt, m.lastSuccessSentAt = m.tier.getTime(), max(m.lastSuccessSentAt, acknowledged.sentAt)
	if acknowledged.strand.isAtLastAttempt() {
		m.relapseEndsAt = m.lastSuccessAt + relapsePeriod
	}
}

func (m *Member) extendFailureSeries(s *strand) {
	addCall := func(calls *[]wire.GroupCall) {
		if len(*calls) < outageCallCount && !slices.Contains(*calls, s.getCall()) {
			*calls = append(*calls, s.getCall())
		}
	}
	if addCall(&m.failingCalls); !s.isAtLastAttempt() {
		addCall(&m.newFailingCalls)
	}
}

func (m *Member) isOutage(failedCalls []wire.GroupCall) bool {
	return len(failedCalls) >= min(max(m.coordination.countShards(), 2), outageCallCount) &&
		(m.lastSuccessSequence == 0 || m.tier.getTime()-m.lastSuccessAt >= minOutageDuration)
}

// hasOutage also holds between two successes of a member with many invalid messages.
func (m *Member) hasOutage() bool { return m.isOutage(m.failingCalls) }

// hasEvidentOutage does not, since those messages would then excuse each other for good.
func (m *Member) hasEvidentOutage() bool {
	return m.isOutage(m.newFailingCalls) || (m.tier.getTime() < m.relapseEndsAt && m.hasOutage())
}
