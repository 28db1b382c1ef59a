package group

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

type strandState uint8

const (
	// strandStarting has yet to get its progress.
	strandStarting strandState = iota
	// strandDelayed waits for a backoff or for another worker's call, before it reads from the cursor.
	strandDelayed
	// strandActive is the only state that has queued entries and starts deliveries.
	strandActive
	// strandRewinding follows a delivery without success, a purge or the recall of an expiring retry, and waits for the
	// results of the other deliveries.
	strandRewinding
	// strandRevoked waits for the results too, and then passes its progress to the next member.
	strandRevoked
	strandEnded
)

// strandTransitions has the states that may follow each state.
var strandTransitions = [...][]strandState{
	strandStarting:  {strandDelayed, strandActive, strandRevoked, strandEnded},
	strandDelayed:   {strandDelayed, strandActive, strandRevoked},
	strandActive:    {strandRewinding, strandRevoked, strandEnded},
	strandRewinding: {strandDelayed, strandRevoked},
	strandRevoked:   {strandEnded},
	strandEnded:     {},
}

// strandSource supplies a strand's messages and stores its progress. It is an ownedShard.
type strandSource interface {
	// openStream passes the messages after receivedEnd to the strand, until closeStream. isContinuation means that
	// the strand has kept everything that it had received.
	openStream(s *strand, isContinuation bool)
	closeStream(s *strand)
	// waitBeforeStart calls start once the strand's delay has passed. prepareActivation may then still decline.
	waitBeforeStart(s *strand, start func())
	prepareActivation(s *strand) (mayActivate bool)
	// passAcknowledgedEntries removes the first queued messages if a worker has reported them as handled.
	passAcknowledgedEntries(s *strand)
	// hasAcknowledgedEntries reports whether passAcknowledgedEntries has to see each message.
	hasAcknowledgedEntries() bool
	// canSend reports whether the entry that ends at end may be delivered. If not, the source calls listHead later.
	canSend(s *strand, end wire.ShardCursor) bool
	// needsRecall reports whether the worker has yet to be asked for the strand's deliveries.
	needsRecall(s *strand) bool

	// handleStop follows the entry into any state but strandActive.
	handleStop(s *strand)
	handleQueueChange(s *strand)
	// countInFlight follows a delivery if change is 1, and the use of its result if change is -1.
	countInFlight(change int)
	// handlePass follows the acknowledgment of an entry, and handleDelay a change of the failure's delay.
	handlePass(s *strand)
	handleDelay(s *strand)
	// handleIdle makes the transitions that wait for the strand's last result.
	handleIdle(s *strand)

	// isBorrowed means that another member has offered the shard (offer.go).
	isBorrowed() bool
	// offerShard lends it to the member at otherIndex, which is below coordination.countOtherMembers.
	offerShard(s *strand, otherIndex int)
}

// progress is what a strand has finished.
type progress struct {
	// cursor follows the last acknowledged message.
	cursor wire.ShardCursor
	// gapReceipt is that of the last notice that cursor has passed.
	gapReceipt wire.GapReceipt
	// failure is nil unless the first message after cursor was delivered without success.
	failure *failure
}

// strand is a sequence of messages that a member delivers in order, and repeats from the first that has not succeeded:
// those of one topic, or the gap notices of one shard.
type strand struct {
	member *Member
	source strandSource
	progress
	token wire.Position

	// queue is nil while no entry waits. receivedEnd follows everything that the source has passed.
	queue       *entryQueue
	receivedEnd wire.ShardCursor
	expiryEstimate
	// The inFlightCount deliveries from oldestSequence to newestSequence are linked by delivery.nextSequence.
	oldestSequence, newestSequence uint64
	// sequenceAtFailure is the member's last delivery that may have started before the first failure.
	sequenceAtFailure uint64
	inFlightBytes     int
	inFlightCount     int32
	// creditFreeCount is the part of inFlightCount with delivery.isCreditFree.
	creditFreeCount int32
	// epoch invalidates the strand's tickets.
	epoch uint32
	topicState

	shard wire.ShardID
	state strandState
	head  headState
	feed  feedState
	// isCursorHeld is set by a delivery without success. The later ones are repeated, whatever their results.
	isCursorHeld bool
}

func (s *strand) getCall() wire.GroupCall { return wire.GroupCall{Shard: s.shard, Key: s.key} }

// ticket refers to a strand from a queue or a callback. It is valid until the strand changes its state.
type ticket struct {
	*strand
	issuedEpoch uint32
}

func (s *strand) issueTicket() ticket { return ticket{s, s.epoch} }

func (t ticket) isValid() bool { return t.epoch == t.issuedEpoch }

func (s *strand) setState(next strandState) {
	if !slices.Contains(strandTransitions[s.state], next) {
		invariant.Panicf("strand of shard %d: state %d cannot follow state %d", s.shard, next, s.state)
	}
	if s.inFlightCount > 0 && (next == strandDelayed || next == strandEnded) {
		invariant.Panicf("strand of shard %d: inFlightCount=%d on entering state %d", s.shard, s.inFlightCount, next)
	}
	if s.state == strandActive && next != strandEnded {
		s.closeFeed()
		s.discardQueue()
		s.recallDeliveries()
	}
	if next != strandActive {
		s.source.handleStop(s)
	}
	s.state = next
	s.epoch++
}

// startAfterDelay reads from the cursor once the backoff has passed.
func (s *strand) startAfterDelay() {
	s.setState(strandDelayed)
	waiting := s.issueTicket()
	s.source.waitBeforeStart(s, func() {
		switch {
		case !waiting.isValid():
		case s.needsPermit():
			s.requestPermit(s.activate)
		default:
			s.activate()
		}
	})
}

func (s *strand) activate() {
	if !s.source.prepareActivation(s) {
		return
	}
	s.setState(strandActive)
	s.isCursorHeld, s.receivedEnd = false, s.cursor
	// After a failure, the worker returns the strand's deliveries until it gets the recall.
	s.member.sendRecalls()
	s.feed = feedOpen
	s.source.openStream(s, false)
}

// rewind repeats everything after the cursor.
func (s *strand) rewind() {
	s.isCursorHeld = true
	if s.state == strandActive {
		s.setState(strandRewinding)
	}
}

func (s *strand) revoke() {
	if s.state < strandRevoked {
		s.setState(strandRevoked)
		s.continueIfIdle()
	}
}

func (s *strand) continueIfIdle() {
	if s.inFlightCount == 0 && s.head != headInNotice {
		s.source.handleIdle(s)
	}
}

// passEntry follows the acknowledgment of the first entry after the cursor.
func (s *strand) passEntry(end wire.ShardCursor) {
	if end != s.cursor {
		s.resetFailure(end)
	}
	s.moveCursor(end)
	s.source.handlePass(s)
}

func (s *strand) moveCursor(end wire.ShardCursor) {
	if s.isCursorHeld {
		invariant.Panicf("strand of shard %d: the cursor moves from %v to %v past an unacknowledged message",
			s.shard, s.cursor, end)
	}
	s.cursor = end
	if s.failure == nil || end.Compare(s.failure.retryEnd) < 0 {
		return
	}
	wasRestricted := s.selectLane() != laneOrdinary
	if s.failure = nil; wasRestricted && s.head == headListed {
		// The head is no retry, so it need not wait behind those of other strands.
		s.unlistHead()
	}
}
