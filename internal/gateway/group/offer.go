package group

// A member that cannot handle a message offers its shard to another, which borrows it until it has failed too, or has
// no failing message left.

// maxSizeRefusalCount limits the members that are offered a message that was too large for the previous ones.
const maxSizeRefusalCount = 16

// minBrokenCallCount is the number of failed batches without a success from which their bisection is another member's.
const minBrokenCallCount = 3

// selectBorrower returns the index of the other member that gets the next attempt, or -1. After repeated failures,
// every second attempt is another member's, so that a broken worker neither stops a topic nor causes a dead letter.
func (s *strand) selectBorrower() int {
	f := s.failure
	switch {
	case f == nil || s.source.isBorrowed() || s.inFlightCount > 0:
		return -1
	case f.hasTimedOut:
		// This worker still has the topic in that call.
	case !s.hasFailedRepeatedly():
		return -1
	case !f.isIsolated && !f.wasReportedSingly && len(s.member.failingCalls) < minBrokenCallCount:
		return -1
	case f.countAtOffer > 0 && f.count-f.countAtOffer < 2:
		return -1
	case !f.hasEvidence() && s.member.lastSuccessSequence > 0 && len(s.member.failingCalls) == 0:
		// The holder's last call has succeeded, and the other member may be the broken one.
		return -1
	}
	otherCount := s.member.coordination.countOtherMembers()
	if otherCount == 0 {
		return -1
	}
	return (int(s.shard) + int(f.count/2)) % otherCount
}

// handleOversizeHead passes on a message that the sink cannot take. The last member makes it a dead letter.
func (s *strand) handleOversizeHead() {
	f, otherCount := s.ensureFailure(s.queue.getHead().end), s.member.coordination.countOtherMembers()
	if !s.source.isBorrowed() {
		// An earlier offer has ended without a refusal: its borrower has failed, has left, or has missed the notice.
		f.sizeRefusalCount = 0
	}
	if int(f.sizeRefusalCount) >= min(otherCount, maxSizeRefusalCount) {
		s.giveUpHead(reasonTooLarge)
		return
	}
	f.sizeRefusalCount++
	s.source.offerShard(s, 0)
}
