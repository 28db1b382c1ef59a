package mqtt

import (
	"bytes"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// proposalTimeout outlasts two failovers.
	proposalTimeout = 5 * time.Second
	minRetryDelay   = 2 * time.Millisecond
	maxRetryDelay   = 200 * time.Millisecond
	// outageTimeout is how long a request of an open connection waits for an unavailable shard. The
	// connection may not be read meanwhile, so without a limit, that of a vanished client would stay.
	outageTimeout = 2 * time.Minute
)

// result is the answer to a proposal. A status that is neither an acknowledgment nor a conflict
// leaves open whether the command took effect.
type result struct {
	status   wire.Status
	position wire.Position
	value    []byte
	// hasUnansweredCopy means that an earlier copy of the command may have taken effect, or still may.
	hasUnansweredCopy bool
}

// getVersion applies to a command on a keyed record.
func (r result) getVersion() wire.RecordVersion { return wire.RecordVersion(r.position) }

func (r result) isAcknowledged() bool { return r.status == wire.StatusAcknowledged }

// isMemoryRefusal reports whether the broker has refused the command for its memory, and not the shard for one of its
// limits.
func (r result) isMemoryRefusal() bool {
	return len(r.value) > 0 && (r.status == wire.StatusSubjectQuota || r.status == wire.StatusMemoryLimit)
}

// describe returns the status, with the broker's explanation of a refusal for memory.
func (r result) describe() string {
	if !r.isMemoryRefusal() {
		return r.status.String()
	}
	return r.status.String() + ": " + string(r.value)
}

// isTransient reports whether the same command can succeed later without any change by the client.
func (r result) isTransient() bool {
	return r.status == wire.StatusRetry || r.status.IsTransient() || r.status == wire.StatusUnavailable ||
		r.status == wire.StatusMemoryLimit
}

// isOutage reports whether the shard has not answered.
func (r result) isOutage() bool { return r.isTransient() && r.status != wire.StatusMemoryLimit }

// proposal repeats an idempotent command until it has a final answer or times out.
type proposal struct {
	server            *Server
	shard             wire.ShardID
	command           []byte
	deadline          time.Duration
	failureCount      int
	hasUnansweredCopy bool
	// endsInIsolation ends the repetitions once the gateway is isolated from the shard.
	endsInIsolation bool
	// droppedBytes is the size of a dropped result, from then until the next one.
	droppedBytes int
	done         func(answer result)
}

// propose calls done once, from Poll.
func (s *Server) propose(shard wire.ShardID, command []byte, done func(answer result)) {
	s.newProposal(shard, command, done).send()
}

func (s *Server) newProposal(shard wire.ShardID, command []byte, done func(answer result)) *proposal {
	return &proposal{server: s, shard: shard, command: command, deadline: s.clock.Now + proposalTimeout, done: done}
}

func (s *Server) proposeRecord(shard wire.ShardID, command wire.RecordCommand, done func(answer result)) {
	s.propose(shard, s.encodeRecordCommand(command), done)
}

// proposeForHandshake is proposeRecord for a client that awaits its CONNACK, and so tries no other gateway meanwhile.
func (s *Server) proposeForHandshake(shard wire.ShardID, command wire.RecordCommand, done func(answer result)) {
	p := s.newProposal(shard, s.encodeRecordCommand(command), done)
	p.endsInIsolation = true
	p.send()
}

func (s *Server) encodeRecordCommand(command wire.RecordCommand) []byte {
	command.Request = s.drawID()
	s.commandScratch = command.Append(s.commandScratch[:0])
	return bytes.Clone(s.commandScratch)
}

// proposeUntilAnswered is propose for a request that must not fail because of an outage. If the shard
// stays unavailable, it closes the connection before it calls done.
func (c *client) proposeUntilAnswered(shard wire.ShardID, command wire.Command, done func(answer result)) {
	s := c.server
	deadline := s.clock.Now + outageTimeout
	var handleAnswer func(answer result)
	handleAnswer = func(answer result) {
		switch {
		case !answer.isTransient() || c.IsClosed():
			done(answer)
		case s.clock.Now < deadline:
			s.schedule(maxRetryDelay, func() { s.propose(shard, command.Append(nil), handleAnswer) })
		default:
			c.disconnect(packet.NewError(packet.ReasonServerUnavailable, "shard %d did not answer for %s: %s", shard,
				outageTimeout, answer.status))
			done(answer)
		}
	}
	s.propose(shard, command.Append(nil), handleAnswer)
}

// resend does nothing long after the deadline, as after a pause of the gateway, so that the age of any copy is bounded.
func (p *proposal) resend() {
	if p.server.clock.Now > p.deadline+proposalTimeout {
		p.server.endRepeatedRead(p)
		p.done(result{status: wire.StatusTooOld, hasUnansweredCopy: p.hasUnansweredCopy})
	} else {
		p.send()
	}
}

func (p *proposal) send() {
	if !p.server.gateway.Ingress.Propose(p, ingress.Tag{}, p.shard, p.command) {
		p.HandleResult(ingress.Tag{}, wire.StatusBusy, wire.Position{}, nil)
	}
}

// HandleResult implements ingress.Sink.
func (p *proposal) HandleResult(_ ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	s := p.server
	s.endRepeatedRead(p)
	if len(value) > maxSmallValueBytes && s.answers.queuedBytes > maxAnswerBytes {
		// Only reads and conflicts have large values, so the command can be repeated.
		s.dropAnswer(p, len(value))
		return
	}
	p.hasUnansweredCopy = p.hasUnansweredCopy || status == wire.StatusRetry
	if (status == wire.StatusRetry || status.IsTransient()) && p.mayRepeat() {
		s.schedule(timer.ComputeBackoff(minRetryDelay, maxRetryDelay, p.failureCount, s.random.Uint64()), p.resend)
		p.failureCount++
		return
	}
	answer := result{status, position, bytes.Clone(value), p.hasUnansweredCopy}
	s.answers.queuedBytes += len(value)
	s.schedule(0, func() {
		s.answers.queuedBytes -= len(answer.value)
		s.repeatDroppedReads()
		p.done(answer)
	})
}

func (p *proposal) mayRepeat() bool {
	s := p.server
	return s.clock.Now < p.deadline && (!p.endsInIsolation || s.gateway.CheckIsolation(p.shard) == nil)
}

// ResumeProposals implements ingress.Sink. The proposal waits for its own timer.
func (p *proposal) ResumeProposals() {}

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
