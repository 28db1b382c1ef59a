package replica

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// Where deliveries wait for the leaders, nearly every append asks for a report at once, and belongs to another group
// than the one before it. One wire.Receipt then stands for the progress reports of a run of a session's appends.
//
// The leaders' broker remembers the appends that have wire.AppendReceipt, in the session's order. The other broker
// answers each of them exactly once and in that order: as accepted, which reports a match up to its last entry, or as
// skipped, which reports nothing. A receipt precedes the session's later progress reports.

// receiptBatchCount is the number of appends whose memory is loaded together when a receipt accepts them.
const receiptBatchCount = 24

// session is a Link with the state of its receipts.
type session struct {
	Link
	// awaited[answeredCount:] is no longer than the appends that the Link has queued or in flight. A ring buffer would
	// cycle through all of the memory that its largest backlog took.
	awaited       []awaitedAppend
	answeredCount int
	// unsent covers the appends that this broker has accepted since its last receipt.
	unsent wire.Receipt
}

type awaitedAppend struct {
	group    *Group
	term     uint64
	follower wire.MemberID
	endIndex uint64
	shard    wire.ShardID
}

func (link *session) awaitReceipt(g *Group, follower wire.MemberID, endIndex uint64) {
	// The fields are set in place, for the reason given at makeHeader.
	link.awaited = append(link.awaited, awaitedAppend{})
	added := &link.awaited[len(link.awaited)-1]
	added.group, added.term, added.follower, added.endIndex, added.shard = g, g.term, follower, endIndex, g.shard
}

// addToReceipt accepts an append that came over link, which is nil if that session has ended.
func (s *Set) addToReceipt(link *session, shard wire.ShardID, endIndex uint64) {
	if link == nil {
		return
	}
	if link.unsent.AcceptedCount == 0 {
		s.unanswered = append(s.unanswered, link)
	}
	link.unsent.Accept(shard, endIndex)
}

// skipReceipt follows an append with flags that was not accepted.
func (s *Set) skipReceipt(sender wire.NodeID, flags wire.AppendFlags) {
	if link := s.links[sender]; link != nil && flags&wire.AppendReceipt != 0 {
		link.unsent.SkipsNext = true
		link.sendReceipt()
	}
}

func (s *Set) sendReceipts() {
	for _, link := range s.unanswered {
		link.sendReceipt()
	}
	clear(s.unanswered)
	s.unanswered = s.unanswered[:0]
}

func (link *session) sendReceipt() {
	if link.unsent != (wire.Receipt{}) {
		link.Commit(link.unsent.Append(link.Buffer(0)), stream.Immediate)
		link.unsent = wire.Receipt{}
	}
}

func (link *session) sendProgress(progress *wire.Progress, header *wire.GroupHeader, urgency stream.Urgency) {
	link.sendReceipt()
	link.Commit(progress.Append(link.Buffer(0), header), urgency)
}

func (s *Set) handleReceipt(sender wire.NodeID, body []byte) error {
	var receipt wire.Receipt
	link := s.links[sender]
	if err := receipt.Decode(body); err != nil || link == nil {
		return err
	}
	awaited := link.awaited[link.answeredCount:]
	if err := checkReceipt(&receipt, awaited); err != nil {
		return err
	}
	for batch := range slices.Chunk(awaited[:receipt.AcceptedCount], receiptBatchCount) {
		s.prefetchAwaitedAppends(batch)
		for index := range batch {
			batch[index].group.handleAcceptance(link, &batch[index])
		}
	}
	link.answeredCount += receipt.CountAppends()
	if 2*link.answeredCount >= len(link.awaited) {
		link.awaited, link.answeredCount = slices.Delete(link.awaited, 0, link.answeredCount), 0
	}
	return nil
}

// checkReceipt ends a session whose ends disagree on its appends, before that can commit an entry.
func checkReceipt(receipt *wire.Receipt, awaited []awaitedAppend) error {
	if receipt.CountAppends() > len(awaited) {
		return fmt.Errorf("%w receipt %+v: only %d appends await one", wire.ErrMalformed, *receipt, len(awaited))
	}
	var expected wire.Receipt
	for index := range awaited[:receipt.AcceptedCount] {
		expected.Accept(awaited[index].shard, awaited[index].endIndex)
	}
	if receipt.Checksum != expected.Checksum {
		return fmt.Errorf("%w receipt %+v: expected checksum=%d", wire.ErrMalformed, *receipt, expected.Checksum)
	}
	return nil
}

func (g *Group) handleAcceptance(link *session, accepted *awaitedAppend) {
	if g.role != roleLeader || g.term != accepted.term {
		return
	}
	if f := g.leadership.findFollower(accepted.follower); f != nil && f.link == link {
		f.isMissing = false
		g.recordProgress(f, &wire.Progress{MatchIndex: accepted.endIndex, Flags: f.getStatusFlags()})
	}
	if invariant.IsEnabled {
		g.checkInvariants()
	}
}
