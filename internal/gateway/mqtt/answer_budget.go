package mqtt

import "github.com/hivelane/hivelane/internal/base/fifo"

// Results wait for their tasks, and a link is read regardless. So while they have maxAnswerBytes, a result with more
// than maxSmallValueBytes is dropped, and its command waits in line to be repeated. A timer would not do: in a storm
// of sessions with wide filters, most repeated results would be dropped again, each after a copy on every replica.
const (
	maxAnswerBytes     = 8 << 20
	maxSmallValueBytes = 4 << 10
	// Commands are repeated up to maxRepeatedBytes, which leaves the rest to the further reads of their handshakes.
	maxRepeatedBytes = maxAnswerBytes / 4
)

type answerBudget struct {
	// queuedBytes counts the values of the results in tasks.
	queuedBytes int
	// dropped are the proposals that wait in line. Each has a connection, which bounds their number.
	dropped fifo.Queue[*proposal]
	// repeatedBytes is the sum of droppedBytes over those that have left it and have no result yet.
	repeatedBytes int
}

func (s *Server) dropAnswer(p *proposal, valueBytes int) {
	p.droppedBytes = valueBytes
	s.answers.dropped.Push(p)
}

// repeatDroppedReads follows each decrease of queuedBytes or repeatedBytes.
func (s *Server) repeatDroppedReads() {
	budget := &s.answers
	for budget.dropped.Len() > 0 && budget.queuedBytes+budget.repeatedBytes < maxRepeatedBytes {
		p := budget.dropped.Pop()
		budget.repeatedBytes += p.droppedBytes
		s.schedule(0, p.resend)
	}
}

// endRepeatedRead precedes each outcome of a proposal.
func (s *Server) endRepeatedRead(p *proposal) {
	if p.droppedBytes > 0 {
		s.answers.repeatedBytes -= p.droppedBytes
		p.droppedBytes = 0
		s.schedule(0, s.repeatDroppedReads)
	}
}
