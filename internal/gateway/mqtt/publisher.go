package mqtt

import (
	"errors"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxBufferedBytes limits a publisher's unresolved publishes. Beyond it, the connection is not read.
const maxBufferedBytes = 1 << 20

var errConnectionEnded = errors.New("the connection has ended")

// publisher retries a client's publishes on its behalf. Its methods accept a nil receiver where noted.
type publisher struct {
	connection *connection
	producer   *producer.Producer
	id         uint64
	// timerAt is the earliest scheduled call of handleTimer.
	timerAt   time.Duration
	isSending bool
	// unchecked are the attempts on the will's topic that wait for readWill.
	unchecked []uncheckedAttempt
	// isFirstAttemptAnswered means that the latest result was that of a first attempt, which has no retry age.
	isFirstAttemptAnswered bool
}

func newPublisher(c *connection, id uint64) *publisher {
	config := producer.Config{MaxBufferedBytes: maxBufferedBytes, HandleOutcome: c.handleOutcome}
	return &publisher{connection: c, producer: producer.New(config), id: id, timerAt: stream.Never}
}

// countUnresolved accepts a nil receiver.
func (p *publisher) countUnresolved() int {
	if p == nil {
		return 0
	}
	return p.producer.CountUnresolved()
}

// hasUnresolved accepts a nil receiver.
func (p *publisher) hasUnresolved(topic []byte) bool {
	return p != nil && p.producer.HasUnresolved(topic)
}

// isFull accepts a nil receiver.
func (p *publisher) isFull() bool { return p != nil && p.producer.IsFull() }

// sendAttempts follows every call of a producer: it sends the attempts and the answers that are due.
func (c *connection) sendAttempts() {
	c.renumberUnstoredPublishes()
	for _, next := range [...]*publisher{c.inbox.own, c.inbox.named} {
		if next != nil && !next.isSending && c.inbox.awaitedSaveCount == 0 {
			next.sendAttempts()
		}
	}
	c.UpdateUsage()
	c.sendDueAcks()
	c.ResumeProposals()
	c.continueClosing()
}

func (p *publisher) sendAttempts() {
	c, s := p.connection, p.connection.server
	p.isSending = true
	var attempt wire.Publish
	// An attempt can be refused at once, which starts a save. TakeAttempt can itself end a publish, so isAbandoning
	// is read after it.
	for c.inbox.awaitedSaveCount == 0 && p.producer.TakeAttempt(s.clock.Now, &attempt) && !c.inbox.isAbandoning {
		if c.inbox.delayedClose.withholdsPublish(attempt.Topic, attempt.Counter) {
			p.producer.Abandon(s.clock.Now, attempt.Counter, errWithheld)
			continue
		}
		// A result is resolved permanently only once the client has seen it, which only the client knows.
		if p == c.inbox.named {
			attempt.LowestCounter = 0
		} else {
			attempt.LowestCounter = min(attempt.LowestCounter, c.getLowestReceiptCounter())
			if attempt.Counter <= c.inbox.lastLookupCounter {
				attempt.RetryAgeMillis = wire.LookupRetryAgeMillis
			}
		}
		tag := ingress.Tag{Counter: attempt.Counter, Attempt: attempt.Attempt}
		publish := ingress.Publish{
			Producer: p.id, PublishHeader: attempt.PublishHeader,
			Topic: attempt.Topic, Publisher: c.GetPublisher(), Headers: attempt.Headers, Payload: attempt.Payload,
		}
		if p.needsWillCheck(attempt.Topic) {
			p.forwardAfterWillCheck(tag, publish)
		} else {
			p.forward(tag, &publish)
		}
	}
	p.isSending = false
	if deadline := p.producer.GetDeadline(); deadline < p.timerAt {
		p.timerAt = deadline
		s.timers.Add(deadline, c.bindWeakly((*connection).handlePublisherTimers))
	}
}

func (p *publisher) forward(tag ingress.Tag, publish *ingress.Publish) {
	c, sink := p.connection, ingress.Sink(p)
	publish.PublishExtension = p.buildExtension(publish.Flags)
	if p == c.inbox.own && getPublishedQoS(publish.Flags) == 2 && omitRetryAge(&publish.PublishHeader) {
		sink = retrySink{p}
	}
	if !c.server.gateway.Ingress.Publish(sink, tag, publish) {
		p.HandleResult(tag, wire.StatusBusy, wire.Position{}, nil)
	}
}

func (p *publisher) buildExtension(flags wire.PublishFlags) (extension wire.PublishExtension) {
	c := p.connection
	if getPublishedQoS(flags) == 2 {
		extension.RememberedSeconds = c.getRememberedSeconds()
	}
	if p == c.inbox.named {
		// The shard keeps the position of each of these, since only the client knows which it may repeat.
		extension.RememberedSeconds = min(extension.RememberedSeconds, uint32(c.server.gateway.Cluster.Retention/time.Second))
		extension.Fence = c.buildFence()
	} else if extension.RememberedSeconds > 0 {
		// Its own counter fences the earlier connections. It only has to obey the fence of a later one's lookup.
		extension.Fence = c.buildFence()
		extension.Fence.FirstCounter = 0
	}
	return extension
}

func (c *connection) handlePublisherTimers() {
	for _, next := range [...]*publisher{c.inbox.own, c.inbox.named} {
		if next != nil {
			next.handleTimer()
		}
	}
}

func (p *publisher) handleTimer() {
	c := p.connection
	if now := c.server.clock.Now; now >= p.timerAt {
		p.timerAt = stream.Never
		c.checkSessionLease()
		p.producer.Poll(now)
		p.producer.Trim()
		c.sendAttempts()
	}
}

// HandleResult implements ingress.Sink.
func (p *publisher) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, detail []byte) {
	if status == wire.StatusAcknowledged || !p.lookUpBeforeRefusal(tag, status, detail) {
		p.applyResult(tag, status, position, detail)
	}
}

func (p *publisher) applyResult(tag ingress.Tag, status wire.Status, position wire.Position, detail []byte) {
	c := p.connection
	// A client that awaits an acknowledgment can wait out an outage, and the producer repeats a busy attempt.
	if status == wire.StatusUnavailable && c.canAwaitLeader() {
		status = wire.StatusBusy
	}
	c.CountResult(status)
	p.isFirstAttemptAnswered = tag.Attempt == 1
	p.producer.HandleResult(c.server.clock.Now, &wire.PublishResult{Counter: tag.Counter, Attempt: tag.Attempt, Status: status, Position: position, Detail: detail})
	if status != wire.StatusAcknowledged {
		c.checkSessionLease()
	}
	c.sendAttempts()
}

// ResumeProposals implements ingress.Sink. The producer waits for its own timer.
func (p *publisher) ResumeProposals() {}

// stopPublishes is abandonPublishes for a caller that must not call a producer.
func (c *connection) stopPublishes() {
	c.inbox.isAbandoning = true
	c.server.schedule(0, c.abandonPublishes)
}

// abandonPublishes gives up the unresolved publishes of a closed connection.
func (c *connection) abandonPublishes() {
	for _, next := range [...]*publisher{c.inbox.own, c.inbox.named} {
		if next != nil {
			next.producer.AbandonAll(c.server.clock.Now, errConnectionEnded)
		}
	}
	c.UpdateUsage()
	c.continueClosing()
}
