package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A call can outlast the join that has started it, when its gateway stops or its worker moves. The worker reports a
// success through its next gateway, as a late acknowledgment with a digest of each message.

const (
	// minInterruptionWait lets the announcement or the report of a worker that has just reconnected arrive.
	minInterruptionWait = 200 * time.Millisecond
	// lateReportOverheadBytes estimates the memory of a report's proposals besides its digests.
	lateReportOverheadBytes = 512
)

// interruptedCall describes the deliveries of one strand that had no result when their gateway stopped.
type interruptedCall struct {
	token wire.Position
	// end is the cursor after them, or zero if that is unknown. digestSum is the sum of their digests.
	end       wire.ShardCursor
	digestSum uint64
}

func (s *strand) getInterruptedToken() wire.Position {
	if s.failure == nil {
		return wire.Position{}
	}
	return s.failure.interrupted.token
}

// describeInterruptedCall covers first, which follows the cursor, and the pending deliveries directly after it.
func (s *strand) describeInterruptedCall(first *delivery) interruptedCall {
	call := interruptedCall{token: s.token, end: first.end, digestSum: first.digest}
	for last, count := first, int32(0); count < s.inFlightCount; count++ {
		if last = s.member.getDelivery(last.nextSequence); last.state != deliveryPending {
			break
		}
		call.end, call.digestSum = last.end, call.digestSum+last.digest
	}
	return call
}

func sumDigests(digests []byte) (sum uint64) {
	r := wire.NewReader(digests)
	for range len(digests) / wire.MessageDigestBytes {
		sum += r.ReadUint64()
	}
	return sum
}

// computeLateReportLimit admits everything that a member can have had in flight. A report beyond it is dropped.
func (t *Groups) computeLateReportLimit() int {
	return t.shardCount*lateReportOverheadBytes + maxGrantedCredit*wire.MessageDigestBytes
}

// HandleLateAcknowledgment keeps the messages of report from being repeated. It does not retain report.
func (m *Member) HandleLateAcknowledgment(report *wire.GroupLateAcknowledgment) {
	m.resultFrameCount++
	if int(report.Shard) < m.tier.shardCount && !report.Token.IsZero() {
		m.coordination.handleLateAcknowledgment(report)
	}
}
