package httppublish

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

// publishTimeout outlasts several failovers, and is below the timeouts of common HTTP clients and proxies.
const publishTimeout = 10 * time.Second

// publish repeats one request's message until it has an outcome. It is its own ingress.Sink, because requests
// with an idempotency key all have counter 1, so a late result must not reach the next request.
type publish struct {
	connection *connection
	producerID uint64
	producer   *producer.Producer
	heldBytes  int
	// attempt is the latest one. isBlocked is set from backpressure until ResumeProposals.
	attempt              wire.Publish
	isBlocked, isSending bool
	// includesExpiry selects the fingerprint, and isSecondFingerprint says that the other one has conflicted.
	includesExpiry, isSecondFingerprint bool
	deadline                            time.Duration
}

func (c *connection) startPublish(headers wire.Headers, payload []byte) {
	g := c.server.Gateway
	p := &publish{
		connection: c, deadline: g.Clock.Now + publishTimeout,
		includesExpiry: g.Routes.GetFinalizedVersion() >= wire.Version7,
	}
	p.start(headers, payload)
}

func (p *publish) start(headers wire.Headers, payload []byte) {
	c, timeout := p.connection, max(p.deadline-p.getTime(), time.Millisecond)
	p.producer = producer.New(producer.Config{Timeout: timeout, HandleOutcome: p.handleOutcome})
	message := producer.Request{
		Topic: []byte(c.request.topic), Headers: headers, Payload: payload, Flags: c.request.flags,
	}
	p.producerID = c.identifyMessage(&message, p.includesExpiry)
	p.heldBytes = len(message.Headers) + len(payload)
	c.publish = p
	c.UpdateUsage()
	_, _ = p.producer.Add(p.getTime(), &message) // An empty producer accepts any request.
	if c.publishTimer == nil {
		c.publishTimer = time.AfterFunc(publishTimeout, func() { c.server.Post(c.pollPublish) })
	}
	p.sendAttempts()
}

// pollPublish may have been posted for an earlier publish, which does no harm.
func (c *connection) pollPublish() {
	if c.publish != nil {
		c.publish.sendAttempts()
	}
}

func (p *publish) getTime() time.Duration { return p.connection.server.Gateway.Clock.Now }

func (p *publish) isResolved() bool { return p.connection.publish != p }

func (p *publish) sendAttempts() {
	// Ingress can answer before its Publish returns.
	if p.isSending {
		return
	}
	p.isSending = true
	defer func() { p.isSending = false }()
	p.producer.Poll(p.getTime())
	for !p.isResolved() && !p.isBlocked && p.producer.TakeAttempt(p.getTime(), &p.attempt) {
		expiryAge, _ := p.producer.GetExpiryAge(p.getTime(), &p.attempt)
		p.isBlocked = !p.connection.server.Gateway.Ingress.Publish(p, p.getTag(), &ingress.Publish{
			Producer: p.producerID, PublishHeader: p.attempt.PublishHeader, ExpiryAge: expiryAge,
			Topic: p.attempt.Topic, Publisher: p.connection.GetPublisher(),
			Headers: p.attempt.Headers, Payload: p.attempt.Payload,
		})
		if p.isBlocked {
			p.producer.HandleResult(p.getTime(), &wire.PublishResult{Counter: p.attempt.Counter, Attempt: p.attempt.Attempt, Status: wire.StatusBusy})
		}
	}
	if !p.isResolved() {
		p.connection.publishTimer.Reset(max(p.producer.GetDeadline()-p.getTime(), time.Millisecond))
	}
}

func (p *publish) getTag() ingress.Tag {
	return ingress.Tag{Counter: p.attempt.Counter, Attempt: p.attempt.Attempt}
}

// ResumeProposals implements ingress.Sink.
func (p *publish) ResumeProposals() {
	p.isBlocked = false
	p.sendAttempts()
}

// HandleResult implements ingress.Sink.
func (p *publish) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, detail []byte) {
	if p.isResolved() {
		return
	}
	p.connection.CountResult(status)
	p.connection.NoteBrokerAnswer(status)
	p.producer.HandleResult(p.getTime(), &wire.PublishResult{Counter: tag.Counter, Attempt: tag.Attempt, Status: status, Position: position, Detail: detail})
	p.sendAttempts()
}

func (p *publish) abandon(cause string) { p.producer.AbandonAll(p.getTime(), errors.New(cause)) }

func (p *publish) handleOutcome(outcome producer.Outcome) {
	c := p.connection
	c.publishTimer.Stop()
	c.publish = nil
	deduplication := field{name: deduplicationHeader}
	if wire.HasMark(outcome.Detail, wire.IncompleteDeduplication) {
		deduplication.value = wire.IncompleteDeduplication
	}
	if outcome.Kind == producer.Acknowledged {
		c.sendAcknowledgment(&outcome, deduplication)
		return
	}
	if outcome.Status == wire.StatusConditionFailed {
		c.sendConflict(outcome.Position, deduplication)
		return
	}
	// The shard has another message for the key, so it has accepted no earlier attempt either.
	if outcome.Status == wire.StatusConflict && !p.isSecondFingerprint {
		second := &publish{connection: c, deadline: p.deadline, includesExpiry: !p.includesExpiry, isSecondFingerprint: true}
		second.start(outcome.Request.Headers, outcome.Request.Payload)
		return
	}
	if outcome.Status == wire.StatusConflict {
		c.sendFailure(newFailure(http.StatusUnprocessableEntity,
			"Idempotency-Key %q was used for another body, retain option, expiry or condition", c.request.idempotencyKey))
		return
	}
	failure := convertRefusal(outcome.Status, cmp.Or(string(outcome.Detail), outcome.Status.String()))
	if outcome.Err != nil {
		failure = newFailure(http.StatusServiceUnavailable, "%v", outcome.Err)
	}
	if outcome.Kind == producer.Unknown {
		line := &jsonline.Failure{Outcome: "unknown", Topic: c.request.topic, Error: failure.detail}
		c.sendResponse(http.StatusGatewayTimeout, line)
		return
	}
	c.sendFailure(failure)
}

func (c *connection) sendAcknowledgment(outcome *producer.Outcome, deduplication field) {
	r, condition, entityTag := c.request, "", field{name: "ETag"}
	if r.isConditional() {
		condition = wire.FormatCondition(r.expectedRetained)
	}
	if r.flags&wire.PublishRetain != 0 && len(outcome.Request.Payload) > 0 {
		entityTag.value = formatEntityTag(outcome.Position)
	}
	line := append(jsonline.AppendAcknowledgment(c.server.line, r.topic, outcome.Position, condition), '\n')
	c.server.line = line[:0]
	staleness := makeStalenessField(wire.HasMark(outcome.Detail, wire.PossiblyStaleState))
	c.writeResponse(http.StatusOK, jsonType, line, entityTag, deduplication, staleness)
}
